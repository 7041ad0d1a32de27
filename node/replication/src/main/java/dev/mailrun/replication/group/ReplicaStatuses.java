package dev.mailrun.replication.group;

import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.ReplicaStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the {@link ReplicaStatus} of a member that has state. */
public final class ReplicaStatuses {
  private ReplicaStatuses() {}

  public static ReplicaStatus describeReplica(Group group, Applier applier) {
    RaftNode leader = group.getLeader();
    return new ReplicaStatus(
        group.id,
        applier.getSlots(),
        describeRole(group.getRaft()),
        group.getLeaderId(),
        applier.getTerm(),
        applier.getMembership().voters(),
        applier.getMembership().learners(),
        applier.getMembership().jointVoters(),
        applier.getMembership().resizing(),
        applier.getOutline().getConfigurationVersion(),
        applier.hasPendingChange(),
        group.getLastIndex(),
        group.durable.getCommitIndex(),
        applier.getAppliedIndex(),
        group.durable.isSuspect(),
        group.sizeBytes,
        leader == null ? List.of() : describeFollowers(group, leader));
  }

  private static ReplicaStatus.Role describeRole(@Nullable RaftNode raft) {
    if (raft == null) {
      return ReplicaStatus.Role.FOLLOWER;
    }
    return switch (raft.getRole()) {
      case FOLLOWER -> ReplicaStatus.Role.FOLLOWER;
      case PRE_CANDIDATE, CANDIDATE -> ReplicaStatus.Role.CANDIDATE;
      case LEADER -> ReplicaStatus.Role.LEADER;
    };
  }

  private static List<ReplicaStatus.Follower> describeFollowers(Group group, RaftNode leader) {
    return leader.getMembership().getMembers().stream()
        .filter(id -> id != leader.getLeaderId())
        .map(
            id ->
                new ReplicaStatus.Follower(
                    id, leader.getMatchIndex(id), group.isFollowerCurrent(id)))
        .toList();
  }

  /** A follower that is served from memory lags by a bounded number of bytes. */
  public static boolean isCaughtUp(Group group, int nodeId) {
    RaftNode leader = group.getLeader();
    return leader != null
        && leader.isFollowerResponsive(nodeId)
        && leader.getMatchIndex(nodeId) + 1 >= group.log.cache.getFirstIndex();
  }
}
