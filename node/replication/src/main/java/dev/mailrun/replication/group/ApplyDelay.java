package dev.mailrun.replication.group;

import java.util.ArrayDeque;

/** Counts the ticks for which a member's oldest committed entry has waited to be applied. */
public final class ApplyDelay {
  private static final int MAX_TICKS = 600;

  /** The commit index at each tick, from the oldest one that is not applied. */
  private final ArrayDeque<Long> commitIndexes = new ArrayDeque<>();

  private boolean wasLeader;

  /**
   * A follower waits for checkpoints on purpose, so that time does not count for it as a leader.
   */
  void tick(boolean isLeader, long commitIndex, long appliedIndex) {
    if (isLeader != wasLeader) {
      wasLeader = isLeader;
      reset();
    }
    if (commitIndexes.size() < MAX_TICKS) {
      commitIndexes.add(commitIndex);
    }
    commitIndexes.removeIf(index -> index <= appliedIndex);
  }

  void reset() {
    commitIndexes.clear();
  }

  public int getTickCount() {
    return Math.max(0, commitIndexes.size() - 1);
  }
}
