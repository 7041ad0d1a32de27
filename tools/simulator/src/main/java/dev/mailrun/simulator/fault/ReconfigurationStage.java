package dev.mailrun.simulator.fault;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.SimulatedNode;

/** The stages of a split and of a move, as one node sees them. Faults are aimed at each. */
public enum ReconfigurationStage {
  SPLIT_PLANNED,
  SPLIT_PROPOSED,
  /** The child exists on this node, and the map does not show that yet. */
  SPLIT_APPLIED,
  MOVE_PLANNED,
  LEARNER_PROPOSED,
  LEARNER_ADDED,
  SNAPSHOT_INSTALLED,
  PROMOTION_PROPOSED,
  LEARNER_PROMOTED,
  REMOVAL_PROPOSED,
  /** The old replica has left the group, and the map does not show that yet. */
  REPLICA_REMOVED;

  boolean isReachedBy(SimulatedNode node) {
    ClusterMember member = node.getMember();
    ClusterMap map = member == null ? null : member.getMap();
    if (map == null) {
      return false;
    }
    for (PartitionInfo partition : map.getPartitionsList()) {
      if ((partition.getParentId() != 0 || partition.getTargetNodeIdsCount() > 0)
          && node.listReplicas().stream()
              .anyMatch(replica -> isReachedBy(replica, partition, node.getLastNodeId()))) {
        return true;
      }
    }
    return false;
  }

  private boolean isReachedBy(ReplicaStatus replica, PartitionInfo partition, int nodeId) {
    if (partition.getParentId() == replica.groupId() && partition.getParentId() != 0) {
      return this == (replica.changePending() ? SPLIT_PROPOSED : SPLIT_PLANNED);
    }
    if (partition.getId() != replica.groupId()) {
      return false;
    }
    return this
        == (partition.getParentId() != 0
            ? SPLIT_APPLIED
            : getMoveStage(replica, partition, nodeId));
  }

  private static ReconfigurationStage getMoveStage(
      ReplicaStatus replica, PartitionInfo partition, int nodeId) {
    boolean pending = replica.changePending();
    if (replica.learners().contains(nodeId) && !pending) {
      return SNAPSHOT_INSTALLED;
    }
    if (!replica.learners().isEmpty()) {
      return pending ? PROMOTION_PROPOSED : LEARNER_ADDED;
    }
    if (replica.voters().size() > partition.getTargetNodeIdsCount()) {
      return pending ? REMOVAL_PROPOSED : LEARNER_PROMOTED;
    }
    if (replica.voters().containsAll(partition.getTargetNodeIdsList())) {
      return REPLICA_REMOVED;
    }
    return pending ? LEARNER_PROPOSED : MOVE_PLANNED;
  }
}
