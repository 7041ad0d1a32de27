package dev.mailrun.simulator.fault;

import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.SimulatedCluster;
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
            .noneMatch(replica -> isAheadOfLeader(replica, leaders.get(replica.groupId())));
  }

  /** A deposed leader's view is stale. */
  private static boolean isAheadOfLeader(ReplicaStatus replica, @Nullable ReplicaStatus leader) {
    return leader == null || replica.term() > leader.term();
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
