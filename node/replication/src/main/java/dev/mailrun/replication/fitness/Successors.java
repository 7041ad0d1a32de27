package dev.mailrun.replication.fitness;

import dev.mailrun.protocol.Fitness;
import dev.mailrun.raft.RaftNode;
import java.util.Comparator;
import java.util.function.IntPredicate;

/** Chooses the follower that takes over from a leader which should no longer lead. */
public final class Successors {
  private Successors() {}

  /**
   * Starts or continues a transfer to the fittest responsive voter. Among equals, it prefers the
   * one that leads the fewest groups, and then the longest log.
   *
   * @param leastFitness the last acceptable state, in the order of their numbers
   * @param isReady tests whether a voter could serve soon enough
   * @return false if there is no such voter
   */
  public static boolean transferLeadership(
      RaftNode leader, PeerFitness peers, Fitness leastFitness, IntPredicate isReady) {
    if (!leader.canPropose()) {
      return true;
    }
    int successorId =
        leader.getMembership().voters().stream()
            .filter(leader::isFollowerResponsive)
            .filter(isReady::test)
            .filter(id -> peers.getReport(id).getFitness() <= leastFitness.getNumber())
            .min(
                Comparator.<Integer>comparingInt(id -> peers.getReport(id).getFitness())
                    .thenComparingInt(peers::estimateLeaderCount)
                    .thenComparingLong(id -> -leader.getMatchIndex(id)))
            .orElse(0);
    peers.countTransfer(successorId);
    return successorId != 0 && leader.transferLeadership(successorId);
  }
}
