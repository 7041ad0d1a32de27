package dev.mailrun.replication.fitness;

/**
 * Expresses the packet loss on one connection as a latency. Loss delays few batches, each by up to
 * a retransmission timeout, so it sets the senders' p99 and no median of round trips shows it.
 */
final class LossEstimator {
  /**
   * At 1%, retransmissions reach the p99, and the penalty the margin of {@link SlownessDetector}.
   */
  private static final double PENALTY_MICROS_PER_PERCENT = 20_000;

  private static final double DECAY_PER_TICK = 0.9;

  private long lastRetransmissionCount = Long.MAX_VALUE;
  private int tickBatchCount;
  private double sentBatchCount;
  private double delayedBatchCount;

  void countBatch() {
    tickBatchCount++;
  }

  /** {@code retransmissionCount} is the connection's total, which restarts with the connection. */
  void tick(long retransmissionCount) {
    long delayedCount =
        Math.clamp(retransmissionCount - lastRetransmissionCount, 0, tickBatchCount);
    delayedBatchCount = DECAY_PER_TICK * delayedBatchCount + (double) delayedCount;
    sentBatchCount = DECAY_PER_TICK * sentBatchCount + tickBatchCount;
    lastRetransmissionCount = retransmissionCount;
    tickBatchCount = 0;
  }

  /** Returns a lower bound: one retransmission says nothing about an idle connection. */
  long getMinPenaltyMicros() {
    return computePenaltyMicros(Math.max(0, delayedBatchCount - 1));
  }

  /** Returns an upper bound: the next batch may be lost. */
  long getMaxPenaltyMicros() {
    return computePenaltyMicros(delayedBatchCount + 1);
  }

  private long computePenaltyMicros(double delayedCount) {
    return (long) (100 * delayedCount / (sentBatchCount + 1) * PENALTY_MICROS_PER_PERCENT);
  }
}
