package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.ControlMessage;
import dev.mailrun.cluster.wire.RemovalConfirmation;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.replication.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves the local replicas toward the map. It keeps no progress: each pass compares the map with
 * the replica's state, so a crash or a leader change at any stage needs no recovery.
 *
 * <p>The map may be stale. That can cause a needless change, which Raft keeps safe, but it never
 * deletes data: only the group's leader can confirm that a replica has been removed.
 */
final class Reconciler {
  private final ControlContext context;
  private final ControlChannel channel;
  private final ReportRoute route;
  private final ReplicaManager replicas;
  private Map<Integer, Long> splitNanoTimesByGroupId = new HashMap<>();

  Reconciler(ControlContext context, ControlChannel channel, ReportRoute route) {
    this.context = context;
    this.channel = channel;
    this.route = route;
    this.replicas = context.replicas();
  }

  /** Takes one step in each group that this node leads, and prepares followers for splits. */
  void reconcileGroups() {
    Map<Integer, Long> splitTimes = new HashMap<>();
    for (ReplicaStatus replica : replicas.listReplicas()) {
      PartitionInfo group = context.getTopology().findGroup(replica.groupId());
      if (group == null) {
        continue;
      }
      if (replica.slots().endSlot() > group.getEndSlot()) {
        splitTimes.put(group.getId(), advanceSplit(replica, group));
      } else if (replica.role() == ReplicaStatus.Role.LEADER && route.isMapCurrent()) {
        advanceMove(replica, group);
      }
    }
    splitNanoTimesByGroupId = splitTimes;
  }

  private void advanceMove(ReplicaStatus leader, PartitionInfo group) {
    Reconfiguration.chooseNext(
            leader,
            context.getNodeId(),
            Topology.getDesiredNodeIds(group),
            context.getTopology().getActiveNodeCount())
        .ifPresent(step -> executeStep(group.getId(), step));
  }

  /**
   * The new half has no leader until a follower has executed the log up to the split, so the leader
   * gives its followers one report interval to catch up. Returns when that interval ends.
   */
  private long advanceSplit(ReplicaStatus replica, PartitionInfo parent) {
    Duration interval = context.timeouts().reportInterval();
    long now = context.environment().loop().getNanoTime();
    long splitTime = splitNanoTimesByGroupId.getOrDefault(parent.getId(), now + interval.toNanos());
    if (replica.role() != ReplicaStatus.Role.LEADER) {
      replicas.executeLog(parent.getId(), interval);
    } else if (now - splitTime >= 0 || context.hasMissedSplit(parent.getId())) {
      splitGroup(replica);
    }
    return splitTime;
  }

  /** Asks about each local replica that the map does not assign to this node. */
  void checkUnlistedReplicas() {
    Topology topology = context.getTopology();
    for (ReplicaStatus replica : replicas.listReplicas()) {
      int groupId = replica.groupId();
      PartitionInfo group = topology.findGroup(groupId);
      if (group == null) {
        // IDs enter the map in order, so an operator has replaced a lower one that is missing.
        if (groupId < topology.getLastPartitionId()) {
          replicas.destroyReplica(groupId, Long.MAX_VALUE);
        }
      } else if (!Topology.getDesiredNodeIds(group).contains(context.getNodeId())) {
        for (int nodeId : Topology.getDesiredNodeIds(group)) {
          channel.send(nodeId, ControlMessage.newBuilder().setRemovalCheckGroupId(groupId));
        }
      }
    }
  }

  void onRemovalCheck(int senderId, int groupId) {
    ReplicaStatus replica = replicas.getStatus(groupId);
    if (replica != null
        && replica.role() == ReplicaStatus.Role.LEADER
        && !replica.changePending()
        && !replica.voters().contains(senderId)
        && !replica.learners().contains(senderId)) {
      RemovalConfirmation.Builder confirmation =
          RemovalConfirmation.newBuilder()
              .setGroupId(groupId)
              .setConfigurationVersion(replica.configurationVersion());
      channel.send(senderId, ControlMessage.newBuilder().setRemovalConfirmation(confirmation));
    }
  }

  void onRemovalConfirmation(RemovalConfirmation confirmation) {
    replicas.destroyReplica(confirmation.getGroupId(), confirmation.getConfigurationVersion());
  }

  /** A forked or recovered replica may be several splits behind, so its last slots leave first. */
  private void splitGroup(ReplicaStatus parent) {
    int parentId = parent.groupId();
    boolean forced = parent.voters().size() == 1 && replicas.getRecoveryEpoch(parentId) > 0;
    for (PartitionInfo child : context.getTopology().getMap().getPartitionsList()) {
      if (child.getEndSlot() != parent.slots().endSlot()) {
        continue;
      }
      // A child that has run may have newer replicas, so it needs a recovery of its own.
      if (forced && child.getParentId() != parentId) {
        replicas.splitOffDormantReplica(parentId, child.getFirstSlot(), child.getId());
      } else {
        replicas.splitGroup(parentId, child.getFirstSlot(), child.getId());
      }
    }
  }

  private void executeStep(int groupId, Reconfiguration step) {
    switch (step.action()) {
      case ADD_LEARNER -> replicas.addLearner(groupId, step.nodeId());
      case PROMOTE_LEARNER -> {
        if (step.otherId() != 0) {
          replicas.replaceVoter(groupId, step.nodeId(), step.otherId());
        } else {
          replicas.promoteLearner(groupId, step.nodeId());
        }
      }
      case PROMOTE_TWO_LEARNERS ->
          replicas.promoteLearners(groupId, List.of(step.nodeId(), step.otherId()));
      case REMOVE_TWO_VOTERS ->
          replicas.removeVoters(groupId, List.of(step.nodeId(), step.otherId()));
      case REMOVE_MEMBER -> replicas.removeMember(groupId, step.nodeId());
    }
  }
}
