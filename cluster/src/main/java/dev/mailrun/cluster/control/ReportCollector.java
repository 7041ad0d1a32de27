package dev.mailrun.cluster.control;

import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.cluster.wire.NodeReport;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.ReplicaStatus;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds this node's report. Followers measure load too, so a new leader has a history. */
final class ReportCollector {
  /** The number of reports over which load is smoothed. */
  private static final int SMOOTHING_SAMPLES = 20;

  private record LoadEstimate(
      SlotRange slots, long commandCount, long nanoTime, int sampleCount, double perSecond) {}

  private final ControlContext context;
  private Map<Integer, LoadEstimate> estimatesByGroupId = new HashMap<>();
  private long freeDiskBytes;
  private boolean measuringDisk;

  ReportCollector(ControlContext context) {
    this.context = context;
  }

  NodeReport collectReport() {
    measureFreeDiskBytes();
    NodeReport.Builder report =
        NodeReport.newBuilder()
            .setNodeId(context.getNodeId())
            .setConnectionCount(context.messenger().getConnectionCount())
            .setFreeDiskBytes(freeDiskBytes);
    NodeInfo listed = context.getTopology().findNode(context.getNodeId());
    if (listed != null
        && !listed.toBuilder().clearState().clearIntent().build().equals(context.self())) {
      report.setChangedInfo(context.self());
    }
    Map<Integer, LoadEstimate> estimates = new HashMap<>();
    for (ReplicaStatus replica : context.replicas().listReplicas()) {
      LoadEstimate estimate = estimateLoad(replica, estimatesByGroupId.get(replica.groupId()));
      estimates.put(replica.groupId(), estimate);
      if (replica.role() == ReplicaStatus.Role.LEADER) {
        report.addGroups(describeGroup(replica, Math.round(estimate.perSecond())));
      }
    }
    estimatesByGroupId = estimates;
    return report.build();
  }

  private LoadEstimate estimateLoad(ReplicaStatus replica, @Nullable LoadEstimate previous) {
    long count =
        replica.groupId() == Topology.CONTROLLER_GROUP_ID
            ? 0
            : context.commandCounter().applyAsLong(replica.groupId());
    long now = context.environment().loop().getNanoTime();
    if (previous == null || !previous.slots().equals(replica.slots())) {
      return new LoadEstimate(replica.slots(), count, now, 0, 0);
    }
    boolean counterRestarted = count < previous.commandCount();
    double sample =
        counterRestarted
            ? previous.perSecond()
            : (count - previous.commandCount()) * 1e9 / Math.max(1, now - previous.nanoTime());
    int sampleCount = Math.min(previous.sampleCount() + 1, SMOOTHING_SAMPLES);
    double perSecond = previous.perSecond() + (sample - previous.perSecond()) / sampleCount;
    return new LoadEstimate(replica.slots(), count, now, sampleCount, perSecond);
  }

  private GroupReport describeGroup(ReplicaStatus leader, long load) {
    GroupReport.Builder group =
        GroupReport.newBuilder()
            .setGroupId(leader.groupId())
            .setTerm(leader.term())
            .addAllInSyncNodeIds(Reconfiguration.listInSyncVoters(leader, context.getNodeId()))
            .setLoad(load)
            .setSizeBytes(leader.sizeBytes());
    if (leader.learners().isEmpty() && !leader.changePending()) {
      group.addAllStableVoterIds(leader.voters());
    }
    return group.build();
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
