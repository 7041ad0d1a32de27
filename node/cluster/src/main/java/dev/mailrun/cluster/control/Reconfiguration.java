package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.replication.ReplicaStatus;
import java.util.List;
import java.util.Optional;

/**
 * The next membership change of a group. A new member is a caught-up voter before an old one is
 * removed, so a move never lowers the number of copies. A leader that is to leave waits until
 * {@link LeaderPreference} has replaced it.
 *
 * @param otherId the second of two learners or voters. For one learner, the voter to replace in a
 *     joint configuration, or 0. The two are usually in one failure domain, whose loss would leave
 *     no majority of the combined voters.
 */
record Reconfiguration(Action action, int nodeId, int otherId) {
  enum Action {
    ADD_LEARNER,
    PROMOTE_LEARNER,
    PROMOTE_TWO_LEARNERS,
    REMOVE_MEMBER,
    REMOVE_TWO_VOTERS
  }

  /** Returns the step that {@code leader} can take now toward the {@code desired} members. */
  static Optional<Reconfiguration> chooseNext(
      ReplicaStatus leader, int leaderNodeId, List<Integer> desired, long servingNodeCount) {
    if (leader.changePending()) {
      return Optional.empty();
    }
    List<Integer> surplus = listSurplusVoters(leader, desired);
    if (leader.resizing()) {
      return surplus.containsAll(leader.jointVoters()) && leader.voters().containsAll(desired)
          ? removeTwoVoters(leader.jointVoters(), leaderNodeId)
          : create(Action.PROMOTE_LEARNER, leader.jointVoters().getFirst());
    }
    boolean isOneRemovalLeft =
        surplus.size() == 1
            && leader.jointVoters().containsAll(surplus)
            && leader.voters().containsAll(desired);
    if (!leader.jointVoters().isEmpty() && !isOneRemovalLeft) {
      return leaveJointConfiguration(leader, leaderNodeId, surplus);
    }
    // A group grows and shrinks by two if it can. A dead member of desired is about to be replaced.
    int voterCount = leader.voters().size();
    boolean growsByTwo =
        voterCount % 2 == 1
            && voterCount + 2 <= desired.size()
            && (voterCount + 2 <= servingNodeCount || !Topology.canGrowByOne(voterCount));
    List<Integer> promotable =
        leader.learners().stream()
            .filter(id -> desired.contains(id) && isCaughtUp(leader, id))
            .toList();
    if (growsByTwo && promotable.size() >= 2) {
      return Optional.of(
          new Reconfiguration(Action.PROMOTE_TWO_LEARNERS, promotable.get(0), promotable.get(1)));
    }
    for (int learner : leader.learners()) {
      if (!desired.contains(learner)) {
        return create(Action.REMOVE_MEMBER, learner);
      }
      if (promotable.contains(learner) && (!growsByTwo || promotable.size() >= 2)) {
        // With an even number of voters, a joint configuration would need more of them, not fewer.
        boolean replaces =
            surplus.size() == 1
                && leader.voters().size() == desired.size()
                && desired.size() % 2 == 1;
        return Optional.of(
            new Reconfiguration(
                Action.PROMOTE_LEARNER, learner, replaces ? surplus.getFirst() : 0));
      }
    }
    for (int nodeId : desired) {
      if (!leader.voters().contains(nodeId) && !leader.learners().contains(nodeId)) {
        return create(Action.ADD_LEARNER, nodeId);
      }
    }
    if (voterCount % 2 == 1
        && surplus.size() == 2
        && listInSyncVoters(leader, leaderNodeId).containsAll(desired)) {
      return removeTwoVoters(surplus, leaderNodeId);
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

  private static List<Integer> listSurplusVoters(ReplicaStatus leader, List<Integer> desired) {
    return leader.voters().stream().filter(voter -> !desired.contains(voter)).toList();
  }

  /** The target has changed during a replacement. No other voter can change until that ends. */
  private static Optional<Reconfiguration> leaveJointConfiguration(
      ReplicaStatus leader, int leaderNodeId, List<Integer> surplus) {
    List<Integer> inSync = listInSyncVoters(leader, leaderNodeId);
    for (int voter : leader.jointVoters()) {
      if (surplus.contains(voter) && !inSync.contains(voter)) {
        return create(Action.REMOVE_MEMBER, voter);
      }
    }
    return 2 * inSync.size() > leader.voters().size()
        ? create(Action.PROMOTE_LEARNER, leader.jointVoters().getFirst())
        : Optional.empty();
  }

  private static Optional<Reconfiguration> chooseRemoval(
      ReplicaStatus leader, int leaderNodeId, List<Integer> desired) {
    List<Integer> inSync = listInSyncVoters(leader, leaderNodeId);
    List<Integer> surplus = listSurplusVoters(leader, desired);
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

  private static Optional<Reconfiguration> removeTwoVoters(List<Integer> ids, int leaderNodeId) {
    return ids.contains(leaderNodeId)
        ? Optional.empty()
        : Optional.of(new Reconfiguration(Action.REMOVE_TWO_VOTERS, ids.getFirst(), ids.getLast()));
  }

  private static boolean isCaughtUp(ReplicaStatus leader, int nodeId) {
    return leader.followers().stream().anyMatch(f -> f.nodeId() == nodeId && f.caughtUp());
  }

  private static Optional<Reconfiguration> create(Action action, int nodeId) {
    return Optional.of(new Reconfiguration(action, nodeId, 0));
  }
}
