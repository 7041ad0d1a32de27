package dev.mailrun.replication.group;

import dev.mailrun.raft.RaftNode;
import java.util.Map;
import java.util.TreeMap;

/**
 * Ends the term of a new leader that has far more of the log left to apply than a follower. An
 * election compares only logs, so a replica that is catching up can win it, and would then serve
 * nothing until it has caught up. The successor has under half the backlog, so hand-overs end.
 */
public final class BacklogHandover {
  private static final int TIMEOUT_TICKS = 3;

  /** By node ID, as of the last heartbeat reply. */
  private final Map<Integer, Long> appliedIndexes = new TreeMap<>();

  private int waitingTicks;

  public void onHeartbeatReply(int nodeId, long appliedIndex) {
    appliedIndexes.put(nodeId, appliedIndex);
  }

  void tick(RaftNode raft, long appliedIndex) {
    long firstIndex = raft.getLeaderFirstIndex();
    if (appliedIndex >= firstIndex || raft.getCommitIndex() < firstIndex) {
      waitingTicks = 0;
      appliedIndexes.clear();
    } else if (++waitingTicks >= TIMEOUT_TICKS) {
      long midpointIndex = appliedIndex + (firstIndex - appliedIndex) / 2;
      appliedIndexes.entrySet().stream()
          .filter(entry -> entry.getValue() > midpointIndex)
          .filter(entry -> raft.getMembership().isVoter(entry.getKey()))
          .filter(entry -> raft.isFollowerResponsive(entry.getKey()))
          .max(Map.Entry.comparingByValue())
          .ifPresent(entry -> raft.transferLeadership(entry.getKey()));
    }
  }
}
