package dev.mailrun.cluster.control;

import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.cluster.wire.NodeReport;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds this node's report. */
final class ReportCollector {
  private record CommandCount(long term, SlotRange slots, long count, long nanoTime) {}

  private final ControlContext context;
  private Map<Integer, CommandCount> countsByGroupId = new HashMap<>();
  private List<PartitionInfo> ownGroups = List.of();
  private long freeDiskBytes;
  private boolean measuringDisk;

  ReportCollector(ControlContext context) {
    this.context = context;
    findOwnGroups(context.getTopology());
    context.history().addListener(this::findOwnGroups);
  }

  private void findOwnGroups(Topology topology) {
    ownGroups =
        topology.listGroups().stream()
            .filter(group -> group.getReplicaNodeIdsList().contains(context.getNodeId()))
            .toList();
  }

  NodeReport collectReport() {
    measureFreeDiskBytes();
    NodeReport.Builder report =
        NodeReport.newBuilder()
            .setNodeId(context.getNodeId())
            .setConnectionCount(context.messenger().getConnectionCount())
            .addAllBannedNodeIds(context.getPeers().listUnpublishedBans())
            .setFreeDiskBytes(freeDiskBytes)
            .setDiskState(context.replicas().getDiskState())
            .setCapacityPercent(context.replicas().getCapacityPercent())
            .setAcceptsLeadership(context.replicas().acceptsLeadership())
            .setFitness(context.replicas().getFitness());
    NodeInfo listed = context.getTopology().findNode(context.getNodeId());
    if (listed != null
        && !listed.toBuilder().clearState().clearIntent().build().equals(context.self())) {
      report.setChangedInfo(context.self());
    }
    Map<Integer, CommandCount> counts = new HashMap<>();
    for (ReplicaStatus replica : context.replicas().listReplicas()) {
      if (replica.role() == ReplicaStatus.Role.LEADER) {
        GroupReport.Builder group = describeGroup(replica);
        if (replica.groupId() != Topology.CONTROLLER_GROUP_ID) {
          counts.put(replica.groupId(), measureLoad(replica, group));
          group.setSettings(context.loadSource().get().getSettingsReport(replica.groupId()));
        }
        report.addGroups(group);
      }
    }
    countsByGroupId = counts;
    for (PartitionInfo group : ownGroups) {
      if (isSuspect(group)) {
        report.addSuspectGroupIds(group.getId());
      }
    }
    return report.build();
  }

  /** A replica without state counts, unless a pending split is about to create it. */
  private boolean isSuspect(PartitionInfo group) {
    ReplicaStatus replica = context.replicas().getStatus(group.getId());
    return replica == null ? group.getParentId() == 0 : replica.suspect();
  }

  private CommandCount measureLoad(ReplicaStatus leader, GroupReport.Builder group) {
    long count = context.loadSource().get().getCommandCount(leader.groupId());
    long now = context.environment().loop().getNanoTime();
    CommandCount previous = countsByGroupId.get(leader.groupId());
    if (previous != null
        && previous.term() == leader.term()
        && previous.slots().equals(leader.slots())
        && previous.count() <= count) {
      group.setLoad(Math.round((count - previous.count()) * 1e9 / (now - previous.nanoTime())));
    }
    return new CommandCount(leader.term(), leader.slots(), count, now);
  }

  private GroupReport.Builder describeGroup(ReplicaStatus leader) {
    GroupReport.Builder group =
        GroupReport.newBuilder()
            .setGroupId(leader.groupId())
            .setTerm(leader.term())
            .setEndSlot(leader.slots().endSlot())
            .addAllInSyncNodeIds(Reconfiguration.listInSyncVoters(leader, context.getNodeId()))
            .setSizeBytes(leader.sizeBytes());
    if (leader.learners().isEmpty() && !leader.changePending() && !leader.resizing()) {
      group.addAllStableVoterIds(leader.voters());
    }
    return group;
  }

  /** Refreshes the value for the next report, off the loop. */
  private void measureFreeDiskBytes() {
    if (measuringDisk) {
      return;
    }
    measuringDisk = true;
    MemberEnvironment environment = context.environment();
    environment.runBlocking(
        () -> environment.directory().getDisk().getFreeBytes(),
        freeBytes -> {
          freeDiskBytes = freeBytes;
          measuringDisk = false;
        });
  }
}
