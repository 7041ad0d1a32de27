package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Sets how many timeouts and backlog tasks a partition starts per turn. They have time limits, and
 * so a guaranteed share. Storms and purges are paced by {@link SpareCapacity} instead.
 *
 * <p>Live commands share log entries with that work, so the signal is the time from proposing an
 * entry to applying it. The quota grows while that latency is close to the baseline, and shrinks
 * otherwise. The baseline is the latency without a backlog, or at the lowest quota, so a slow disk
 * or network does not count against background work. See journal/pacing-and-admission.md.
 */
public final class Pacer {
  static final int MIN_QUOTA = 4;
  static final int INITIAL_QUOTA = 16;
  static final int MAX_QUOTA = 96;
  private static final double GROWTH_FACTOR = 1.08;
  private static final double SHRINK_FACTOR = 0.8;
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(25);
  private static final long MAX_ADDED_LATENCY_NANOS = MILLISECONDS.toNanos(10);
  private static final long BASELINE_TIME_CONSTANT_NANOS = SECONDS.toNanos(2);

  /** The latency that the linger of a busy node causes, and that a quiet node does not show. */
  private static final double MIN_BASELINE_NANOS = (double) MILLISECONDS.toNanos(6);

  /** The quota per send or start, which lets ordinary timeouts keep up under any overload. */
  private static final double GUARANTEED_SHARE = 0.5;

  private final SpareCapacity spareCapacity = new SpareCapacity();
  private double quota = INITIAL_QUOTA;
  private double lowestQuota = MIN_QUOTA;
  private double baselineNanos = MIN_BASELINE_NANOS;
  private boolean quotaExhausted;
  private double latencyNanos;
  private long periodStartNanos;
  private long latencySumNanos;
  private int entryCount;
  private int liveCommandCount;

  Pacer(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Returns the number of runs that one kind of background work may start per turn. */
  public int getQuota() {
    return (int) Math.round(quota);
  }

  /** Returns the part of {@link #getQuota} that is granted whatever the latency. */
  int getGuaranteedQuota() {
    return (int) Math.round(lowestQuota);
  }

  SpareCapacity getSpareCapacity() {
    return spareCapacity;
  }

  /** Returns the mean time from proposing an entry to applying it, in the last period. */
  long getLatencyNanos() {
    return (long) latencyNanos;
  }

  /** Notes that due work waits for quota. Only then does it grow, so a storm starts slowly. */
  public void markQuotaExhausted() {
    quotaExhausted = true;
  }

  /** Records an entry with {@code liveCount} sends and starts that is applied now. */
  void recordEntry(int liveCount, long proposedNanos, long nowNanos) {
    latencySumNanos += nowNanos - proposedNanos;
    liveCommandCount += liveCount;
    entryCount++;
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      endPeriod(nowNanos - periodStartNanos);
      periodStartNanos = nowNanos;
    }
  }

  private void endPeriod(long elapsedNanos) {
    latencyNanos = (double) latencySumNanos / entryCount;
    spareCapacity.endPeriod(latencyNanos, elapsedNanos);
    lowestQuota =
        Math.clamp(GUARANTEED_SHARE * liveCommandCount / entryCount, MIN_QUOTA, MAX_QUOTA);
    quota = Math.clamp(computeQuota(), lowestQuota, MAX_QUOTA);
    if (!quotaExhausted || quota <= lowestQuota || latencyNanos < baselineNanos) {
      double weight = Math.min(1, (double) elapsedNanos / BASELINE_TIME_CONSTANT_NANOS);
      baselineNanos += weight * (Math.max(latencyNanos, MIN_BASELINE_NANOS) - baselineNanos);
    }
    quotaExhausted = false;
    latencySumNanos = 0;
    liveCommandCount = 0;
    entryCount = 0;
  }

  private double computeQuota() {
    if (latencyNanos - baselineNanos > MAX_ADDED_LATENCY_NANOS) {
      return quota * SHRINK_FACTOR;
    }
    return quotaExhausted
        ? quota * GROWTH_FACTOR
        : Math.clamp(INITIAL_QUOTA, quota * SHRINK_FACTOR, quota * GROWTH_FACTOR);
  }
}
