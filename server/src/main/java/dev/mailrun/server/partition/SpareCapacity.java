package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Estimates the quota that a node can spend without delaying live traffic, for work that has no
 * time limit: storms, and purges beyond their guaranteed share.
 *
 * <p>The quota shrinks while log entries take longer than a target and than they did without that
 * work, and while checkpoints are slow. The second signal is needed because the store's threads
 * have a lower priority than the loop, so they run out of CPU first. Followers whose checkpoints
 * are late execute the log themselves, which saturates them too. See
 * journal/pacing-and-admission.md.
 */
final class SpareCapacity {
  static final int MIN_QUOTA = 1;
  static final int INITIAL_QUOTA = 16;
  static final int MAX_QUOTA = 96;

  private static final double GROWTH_FACTOR = 1.08;
  private static final double SHRINK_FACTOR = 0.8;

  /** The p99 latency of an acknowledgement is about three times an entry's mean latency. */
  private static final double TARGET_LATENCY_NANOS = (double) MILLISECONDS.toNanos(16);

  /** The latency may exceed the target, as long as it is within this ratio of the baseline. */
  private static final double MAX_LATENCY_RATIO = 1.25;

  private static final long MAX_CHECKPOINT_NANOS = MILLISECONDS.toNanos(100);
  private static final long BASELINE_TIME_CONSTANT_NANOS = SECONDS.toNanos(2);

  /** During a backlog, the baseline rises by 10% a second at most, so no overload resets it. */
  private static final double MAX_BASELINE_GROWTH = 1.2;

  private double quota = INITIAL_QUOTA;
  private double baselineNanos = TARGET_LATENCY_NANOS / MAX_LATENCY_RATIO;
  private boolean hasBacklog;
  private boolean quotaExhausted;
  private boolean isCheckpointSlow;

  int getQuota() {
    return (int) Math.round(quota);
  }

  /**
   * Notes that due work remains.
   *
   * @param waitsForQuota whether a larger quota would start more of it. Only then does it grow.
   */
  void markBacklog(boolean waitsForQuota) {
    hasBacklog = true;
    quotaExhausted |= waitsForQuota;
  }

  /** Notes that a checkpoint has been waiting for the store for {@code elapsedNanos}. */
  void recordCheckpointInFlight(long elapsedNanos) {
    isCheckpointSlow |= elapsedNanos > MAX_CHECKPOINT_NANOS;
  }

  /** Adapts the quota to a period whose entries took a mean of {@code latencyNanos}. */
  void endPeriod(double latencyNanos, long elapsedNanos) {
    quota = Math.clamp(computeQuota(latencyNanos), MIN_QUOTA, MAX_QUOTA);
    double sampleNanos = Math.max(latencyNanos, TARGET_LATENCY_NANOS / MAX_LATENCY_RATIO);
    if (hasBacklog) {
      double maxRatio = quota == MIN_QUOTA ? MAX_BASELINE_GROWTH : 1;
      sampleNanos = Math.min(sampleNanos, maxRatio * baselineNanos);
    }
    double weight = Math.min(1, (double) elapsedNanos / BASELINE_TIME_CONSTANT_NANOS);
    baselineNanos += weight * (sampleNanos - baselineNanos);
    hasBacklog = false;
    quotaExhausted = false;
    isCheckpointSlow = false;
  }

  private double computeQuota(double latencyNanos) {
    if (isCheckpointSlow || latencyNanos > MAX_LATENCY_RATIO * baselineNanos) {
      return quota * SHRINK_FACTOR;
    }
    if (hasBacklog) {
      return quotaExhausted ? quota * GROWTH_FACTOR : quota;
    }
    return Math.clamp(INITIAL_QUOTA, quota * SHRINK_FACTOR, quota * GROWTH_FACTOR);
  }
}
