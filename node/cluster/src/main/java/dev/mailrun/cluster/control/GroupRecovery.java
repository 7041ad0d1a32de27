package dev.mailrun.cluster.control;

import static dev.mailrun.cluster.AdminErrors.createError;
import static dev.mailrun.cluster.wire.AdminError.Code.FAILED_PRECONDITION;
import static dev.mailrun.cluster.wire.AdminError.Code.UNAVAILABLE;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.ForceRequest;
import dev.mailrun.cluster.wire.RecoveryReport;
import dev.mailrun.cluster.wire.ReplicaInspection;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request to recover a group that has lost its majority. A subclass inspects the replicas and
 * bans the lost nodes. The most complete replica then becomes the only voter, or the group is
 * created anew if none is left.
 */
abstract sealed class GroupRecovery permits ControllerRecovery, PartitionRecovery {
  private static final long BOOTSTRAP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int BOOTSTRAP_POLL_COUNT = 100;

  final ControlContext context;
  final CallClient calls;
  final PartitionInfo group;
  final boolean execute;
  final Map<Integer, ReplicaInspection> inspectionsByNodeId = new TreeMap<>();
  private final Consumer<AdminResponse> onResponse;

  GroupRecovery(
      ControlContext context,
      CallClient calls,
      PartitionInfo group,
      boolean execute,
      Consumer<AdminResponse> onResponse) {
    this.context = context;
    this.calls = calls;
    this.group = group;
    this.execute = execute;
    this.onResponse = onResponse;
  }

  static ReplicaInspection inspectReplica(@Nullable ReplicaStatus replica) {
    if (replica == null) {
      return ReplicaInspection.getDefaultInstance();
    }
    return ReplicaInspection.newBuilder()
        .setHasData(true)
        .setLeading(replica.role() == ReplicaStatus.Role.LEADER)
        .setTerm(replica.term())
        .setSuspect(replica.suspect())
        .addAllVoterIds(replica.voters())
        // A promotion counts once it is in the log, and only a majority can commit it.
        .addAllVoterIds(replica.changePending() ? replica.learners() : List.of())
        .setLastIndex(replica.lastIndex())
        .setCommitIndex(replica.commitIndex())
        .setEndSlot(replica.slots().endSlot())
        .build();
  }

  abstract void start();

  /** Creates the group anew on this node, and calls {@link #awaitReplica}. */
  abstract void recreateGroup();

  /** Returns the nodes that the recovery bans. */
  abstract Collection<Integer> listLostNodeIds();

  abstract String describeLoss(int survivorId);

  private boolean isUsable(int nodeId) {
    return getInspection(nodeId).getHasData();
  }

  final ReplicaInspection getInspection(int nodeId) {
    return inspectionsByNodeId.getOrDefault(nodeId, ReplicaInspection.getDefaultInstance());
  }

  /** Returns 0 if no replica is usable. */
  final int chooseSurvivor() {
    var usable = new TreeMap<>(inspectionsByNodeId);
    usable.keySet().removeIf(nodeId -> !isUsable(nodeId));
    return chooseMostCompleteLog(usable);
  }

  /**
   * Compares logs as an election does. The order does not change when a replica restarts, and a
   * forced replica is first in it, so overlapping requests choose the same one. Only if a replica
   * does not report its last term does the commit index, which a restart can lower, replace it.
   */
  static int chooseMostCompleteLog(SortedMap<Integer, ReplicaInspection> inspections) {
    boolean hasTerms = inspections.values().stream().allMatch(log -> log.getLastTerm() > 0);
    Comparator<ReplicaInspection> order =
        Comparator.<ReplicaInspection>comparingLong(
                log -> hasTerms ? log.getLastTerm() : log.getCommitIndex())
            .thenComparingLong(ReplicaInspection::getLastIndex)
            // The logs of all dormant replicas are equal, whatever their states hold.
            .thenComparingLong(ReplicaInspection::getAncestorTerm)
            .thenComparingLong(ReplicaInspection::getAncestorIndex);
    return inspections.entrySet().stream()
        .max(Map.Entry.comparingByValue(order))
        .map(Map.Entry::getKey)
        .orElse(0);
  }

  /** Refuses the request and returns true if the inspected replicas have a leader or a majority. */
  final boolean refuseIfMajorityExists() {
    List<Integer> voters = getInspection(chooseSurvivor()).getVoterIdsList();
    long healthyCount =
        voters.stream().filter(id -> isUsable(id) && !getInspection(id).getSuspect()).count();
    boolean exists =
        2 * healthyCount > voters.size()
            || inspectionsByNodeId.values().stream().anyMatch(ReplicaInspection::getLeading);
    if (exists) {
      refuse(
          FAILED_PRECONDITION,
          "Group %d has a majority and needs no recovery".formatted(group.getId()));
    }
    return exists;
  }

  /** Refuses the request and returns true if an inspection may omit a replica or a voter. */
  final boolean refuseIfReplaying() {
    List<Integer> nodeIds =
        inspectionsByNodeId.keySet().stream()
            .filter(id -> getInspection(id).getReplaying())
            .toList();
    if (!nodeIds.isEmpty()) {
      refuse(
          UNAVAILABLE,
          "Nodes %s are still replaying their logs; repeat the command".formatted(nodeIds));
    }
    return !nodeIds.isEmpty();
  }

  final void rebuildGroup() {
    int survivorId = chooseSurvivor();
    if (survivorId == 0) {
      recreateGroup();
      return;
    }
    var force =
        ForceRequest.newBuilder()
            .setGroupId(group.getId())
            .setTerm(getInspection(survivorId).getTerm())
            .setMapVersion(context.history().getVersion())
            .addAllBannedNodeIds(listLostNodeIds());
    calls.send(
        () -> survivorId, Call.newBuilder().setForce(force), reply -> finish(reply.getForced()));
  }

  final void awaitReplica(int groupId) {
    pollReplica(groupId, BOOTSTRAP_POLL_COUNT);
  }

  private void pollReplica(int groupId, int remainingPollCount) {
    boolean exists = context.replicas().getStatus(groupId) != null;
    if (exists || remainingPollCount == 0) {
      finish(exists);
    } else {
      context
          .environment()
          .loop()
          .schedule(BOOTSTRAP_POLL_NANOS, () -> pollReplica(groupId, remainingPollCount - 1));
    }
  }

  final void finish(boolean confirmed) {
    if (confirmed) {
      sendReport();
    } else {
      refuse(UNAVAILABLE, "The recovery was not confirmed; repeat the command");
    }
  }

  final void refuse(AdminError.Code code, String message) {
    onResponse.accept(createError(code, message));
  }

  final void sendReport() {
    int survivorId = chooseSurvivor();
    String warning = describeLoss(survivorId);
    if (!listLostNodeIds().isEmpty()) {
      warning +=
          (" Nodes %s are removed with all their replicas, and can join again only with empty data"
                  + " directories.")
              .formatted(listLostNodeIds());
    }
    Topology topology = context.getTopology();
    RecoveryReport.Builder report =
        RecoveryReport.newBuilder()
            .setPartitionId(group.getId())
            .setFirstSlot(group.getFirstSlot())
            .setEndSlot(group.getEndSlot())
            .setSurvivorNodeId(survivorId)
            .setSurvivorLastIndex(getInspection(survivorId).getLastIndex())
            .addAllLostNodeIds(listLostNodeIds())
            .setWarning(warning)
            .setClusterId(topology.getMap().getClusterId())
            .setExecuted(execute);
    topology.getMap().getNodesList().stream()
        .filter(node -> listLostNodeIds().contains(node.getId()) && !topology.isAddressReused(node))
        .forEach(report::addLostNodes);
    onResponse.accept(AdminResponse.newBuilder().setRecovery(report).build());
  }
}
