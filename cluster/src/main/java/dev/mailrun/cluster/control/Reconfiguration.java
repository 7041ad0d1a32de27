package dev.mailrun.cluster.control;

import dev.mailrun.replication.ReplicaStatus;
import java.util.List;
import java.util.Optional;

/**
 * The next membership change of a group. A new member is a caught-up voter before an old one is
 * removed, so a move never lowers the number of copies. A leader that is to leave waits until
 * {@link LeaderPreference} has replaced it.
 */
record Reconfiguration(Action action, int nodeId) {
  enum Action {
    ADD_LEARNER,
    PROMOTE_LEARNER,
    REMOVE_MEMBER
  }

  /** Returns the step that {@code leader} can take now toward the {@code desired} members. */
  static Optional<Reconfiguration> chooseNext(
      ReplicaStatus leader, int leaderNodeId, List<Integer> desired) {
    if (leader.changePending()) {
      return Optional.empty();
    }
    for (int learner : leader.learners()) {
      if (!desired.contains(learner)) {
        return create(Action.REMOVE_MEMBER, learner);
      }
      if (isCaughtUp(leader, learner)) {
        return create(Action.PROMOTE_LEARNER, learner);
      }
    }
    for (int nodeId : desired) {
      if (!leader.voters().contains(nodeId) && !leader.learners().contains(nodeId)) {
        return create(Action.ADD_LEARNER, nodeId);
      }
    }
    return leader.voters().size() > desired.size()
        ? chooseRemoval(leader, leaderNodeId, desired)
        : Optional.empty();
  }

  static List<Integer> listInSyncVoters(ReplicaStatus leader, int leaderNodeId) {
    return leader.voters().stream()
        .filter(voter -> voter == leaderNodeId || isCaughtUp(leader, voter))
        .toList();
  }

  private static Optional<Reconfiguration> chooseRemoval(
      ReplicaStatus leader, int leaderNodeId, List<Integer> desired) {
    List<Integer> inSync = listInSyncVoters(leader, leaderNodeId);
    List<Integer> surplus =
        leader.voters().stream().filter(voter -> !desired.contains(voter)).toList();
    for (int voter : surplus) {
      if (!inSync.contains(voter)) {
        return create(Action.REMOVE_MEMBER, voter);
      }
    }
    // A voter that missed the move knows only the former voters. If those lost their disks, they
    // would elect it, although the new voter has the data. So a healthy voter waits for it.
    if (!inSync.containsAll(desired)) {
      return Optional.empty();
    }
    return surplus.stream()
        .filter(voter -> voter != leaderNodeId)
        .findFirst()
        .flatMap(voter -> create(Action.REMOVE_MEMBER, voter));
  }

  private static boolean isCaughtUp(ReplicaStatus leader, int nodeId) {
    return leader.followers().stream().anyMatch(f -> f.nodeId() == nodeId && f.caughtUp());
  }

  private static Optional<Reconfiguration> create(Action action, int nodeId) {
    return Optional.of(new Reconfiguration(action, nodeId));
  }
}
