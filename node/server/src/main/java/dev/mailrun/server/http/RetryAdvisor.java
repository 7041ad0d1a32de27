package dev.mailrun.server.http;

import java.util.random.RandomGenerator;

/**
 * Chooses the Retry-After of a refusal, so that refused senders return at about the rate at which
 * this server accepts requests. With a constant delay, they would return at a rate that grows with
 * their number, until refusals took all of the CPU.
 *
 * <p>Refused requests form a virtual queue that drains at the recent rate of successes. The delay
 * is a random half to whole of the queue's drain time. See journal/overload.md.
 */
final class RetryAdvisor {
  static final int MAX_DELAY_SECONDS = 60;

  /** Refusals at this rate cost about 1% of a core, even if no request succeeds. */
  private static final double MIN_DRAIN_RATE = 500;

  private static final double RATE_AVERAGING_SECONDS = 5;

  private final RandomGenerator random;
  private double queuedCount;
  private double drainRate = MIN_DRAIN_RATE;
  private int successCount;

  RetryAdvisor(RandomGenerator random) {
    this.random = random;
  }

  double getDrainRate() {
    return drainRate;
  }

  void recordSuccess() {
    successCount++;
  }

  /** Counts a refusal, and returns its Retry-After in seconds. */
  int scheduleRetry() {
    queuedCount = Math.min(queuedCount + 1, drainRate * MAX_DELAY_SECONDS);
    return (int) Math.ceil(queuedCount / drainRate * random.nextDouble(0.5, 1));
  }

  void advanceTime(long elapsedNanos) {
    double seconds = Math.max(elapsedNanos, 1) / 1e9;
    queuedCount = Math.max(queuedCount - drainRate * seconds, 0);
    double weight = Math.min(seconds / RATE_AVERAGING_SECONDS, 1);
    double successRate = Math.max(successCount / seconds, MIN_DRAIN_RATE);
    // The rate rises at once, because an overload often begins after a time of little traffic.
    drainRate = Math.max(drainRate + weight * (successRate - drainRate), successRate);
    successCount = 0;
  }
}
