package dev.mailrun.replication.group;

import dev.mailrun.raft.RaftNode;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tracks how much of the log each follower has yet to apply, which it must do before it can serve.
 *
 * <p>Ends the term of a new leader that has far more of the log left to apply than a follower. An
 * election compares only logs, so a replica that is catching up can win it, and would then serve
 * nothing until it has caught up. The successor has under half the backlog, so hand-overs end.
 */
public final class BacklogHandover {
  private static final int TIMEOUT_TICKS = 3;
  private static final int MAX_HISTORY_TICKS = 30;

  /** By node ID, as of the last heartbeat reply. */
  private final Map<Integer, Long> appliedIndexes = new TreeMap<>();

  /** The commit index at each of the last ticks of this leadership, from the latest. */
  private final ArrayDeque<Long> commitIndexes = new ArrayDeque<>();

  private int waitingTicks;

  public void onHeartbeatReply(int nodeId, long appliedIndex) {
    appliedIndexes.put(nodeId, appliedIndex);
  }

  /** Returns whether the follower has applied what was committed {@code tickCount} ticks ago. */
  public boolean hasApplied(int nodeId, long tickCount) {
    long commitIndex = commitIndexes.stream().limit(tickCount + 1).reduce(Math::min).orElse(0L);
    return appliedIndexes.getOrDefault(nodeId, 0L) >= commitIndex;
  }

  void tick(RaftNode raft, long appliedIndex) {
    if (!raft.isLeader()) {
      waitingTicks = 0;
      appliedIndexes.clear();
      commitIndexes.clear();
      return;
    }
    commitIndexes.addFirst(raft.getCommitIndex());
    if (commitIndexes.size() > MAX_HISTORY_TICKS) {
      commitIndexes.removeLast();
    }
    long firstIndex = raft.getLeaderFirstIndex();
    if (appliedIndex >= firstIndex || raft.getCommitIndex() < firstIndex) {
      waitingTicks = 0;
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
