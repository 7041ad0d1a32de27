package dev.mailrun.replication;

import dev.mailrun.raft.RaftNode;
import java.util.Comparator;

/** Chooses the follower that takes over from a leader which should no longer lead. */
final class Successors {
  private Successors() {}

  /**
   * Starts or continues a transfer to the responsive voter with the longest log.
   *
   * @return false if no such voter has acknowledged {@code minMatchIndex}
   */
  static boolean transferLeadership(RaftNode leader, long minMatchIndex) {
    return !leader.canPropose()
        || leader.getMembership().voters().stream()
            .filter(
                id -> leader.isFollowerResponsive(id) && leader.getMatchIndex(id) >= minMatchIndex)
            .max(Comparator.comparingLong(leader::getMatchIndex))
            .map(leader::transferLeadership)
            .orElse(false);
  }
}
