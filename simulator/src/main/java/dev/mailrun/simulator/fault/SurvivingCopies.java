package dev.mailrun.simulator.fault;

import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides whether every committed entry would survive the loss of some disks at this instant. */
public final class SurvivingCopies {
  private SurvivingCopies() {}

  /** Returns false also if that is unknown, because a group has no leader or is changing. */
  public static boolean exist(SimulatedCluster cluster, Collection<Integer> lostNodeIds) {
    Map<Integer, ReplicaStatus> leaders = cluster.findLeadersOfAllGroups();
    return leaders != null
        && leaders.values().stream().allMatch(leader -> hasSurvivor(leader, lostNodeIds))
        && cluster.getNodes().stream()
            .flatMap(node -> node.listReplicas().stream())
            .noneMatch(replica -> isAheadOfLeader(replica, leaders.get(replica.groupId())))
        && cluster.getNodes().stream()
            .filter(node -> !lostNodeIds.contains(node.getLastNodeId()))
            .allMatch(node -> hasOnlyCurrentReplicas(node, leaders));
  }

  /** A deposed leader's view is stale. */
  private static boolean isAheadOfLeader(ReplicaStatus replica, @Nullable ReplicaStatus leader) {
    return leader == null || replica.term() > leader.term();
  }

  /**
   * A removed replica could elect itself with the votes of the nodes that lose the record of its
   * removal, which is undetectable.
   */
  private static boolean hasOnlyCurrentReplicas(
      SimulatedNode node, Map<Integer, ReplicaStatus> leaders) {
    return node.getMember() != null
        && node.listReplicas().stream()
            .allMatch(
                replica -> {
                  ReplicaStatus leader = leaders.get(replica.groupId());
                  return leader != null
                      && (leader.voters().contains(node.getLastNodeId())
                          || leader.learners().contains(node.getLastNodeId()));
                });
  }

  private static boolean hasSurvivor(ReplicaStatus status, Collection<Integer> lostNodeIds) {
    if (status.changePending()) {
      return false;
    }
    // A leader applies, and so acknowledges, only what it has synced itself.
    if (!lostNodeIds.contains(status.leaderNodeId())) {
      return status.appliedIndex() == status.commitIndex();
    }
    // A new leader's commit index may be behind what its predecessor acknowledged.
    return status.followers().stream()
        .anyMatch(
            follower ->
                !lostNodeIds.contains(follower.nodeId())
                    && status.voters().contains(follower.nodeId())
                    && follower.caughtUp()
                    && follower.matchIndex() >= status.lastIndex());
  }
}
