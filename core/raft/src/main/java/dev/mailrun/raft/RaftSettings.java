package dev.mailrun.raft;

/**
 * Timeouts and limits of a replica. A leader sends heartbeats on every tick.
 *
 * @param minElectionTicks the shortest election timeout
 * @param maxElectionTicks the longest election timeout, and the time after which a leader without
 *     replies from a quorum steps down
 * @param maxAppendBytes the size limit of one append message, which one large entry may exceed
 * @param maxInflightBytes the unacknowledged bytes at which replication to a follower pauses
 */
public record RaftSettings(
    int minElectionTicks, int maxElectionTicks, int maxAppendBytes, int maxInflightBytes) {
  /** For a tick of 100 ms. */
  public static final RaftSettings DEFAULT = new RaftSettings(8, 13, 1 << 20, 4 << 20);

  public RaftSettings {
    if (minElectionTicks < 4 || maxElectionTicks <= minElectionTicks) {
      throw new IllegalArgumentException(
          "expected 4 <= minElectionTicks < maxElectionTicks, got %d and %d"
              .formatted(minElectionTicks, maxElectionTicks));
    }
    if (maxAppendBytes <= 0 || maxInflightBytes <= 0) {
      throw new IllegalArgumentException(
          "expected positive maxAppendBytes and maxInflightBytes, got %d and %d"
              .formatted(maxAppendBytes, maxInflightBytes));
    }
  }
}
