package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Sets how much background work (timeouts, backlog, purges) a partition starts per turn, so that it
 * uses the capacity that live traffic leaves.
 *
 * <p>Live commands share log entries with that work, so the signal is the time from proposing an
 * entry to applying it. Only the fastest entry of a period counts: a queue delays every entry,
 * while a collection or a slow fsync delays some, and less work would not have prevented it. The
 * reference is measured, so a slow disk or network does not count as a queue either. See
 * journal/pacing-and-admission.md.
 */
public final class Pacer {
  static final int MIN_QUOTA = 16;
  static final int MAX_QUOTA = 96;
  private static final int QUOTA_INCREMENT = 2;
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(25);
  private static final long MAX_QUEUEING_NANOS = MILLISECONDS.toNanos(Long.getLong("q", 6));
  private static final long REFERENCE_PERIOD_NANOS = SECONDS.toNanos(5);

  /** The latency that the linger of a busy node causes, and that a quiet node does not show. */
  private static final long MIN_REFERENCE_NANOS = MILLISECONDS.toNanos(6);

  /** Under overload, the quota is at least the mean size of an entry divided by this. */
  private static final int OVERLOAD_SHARE_DIVISOR = 4;

  private int quota = MIN_QUOTA;
  private boolean quotaExhausted;
  private long periodStartNanos;
  private long referenceStartNanos;
  private int entryCount;
  private int commandCount;
  private long periodMinLatencyNanos = Long.MAX_VALUE;
  private long recentMinLatencyNanos = Long.MAX_VALUE;
  private long previousMinLatencyNanos = Long.MAX_VALUE;

  Pacer(long nowNanos) {
    periodStartNanos = nowNanos;
    referenceStartNanos = nowNanos;
  }

  /** Returns the number of runs that one kind of background work may start per turn. */
  public int getQuota() {
    return quota;
  }

  /** Notes that due work waits for quota. Only then does it grow, so a storm starts slowly. */
  public void markQuotaExhausted() {
    quotaExhausted = true;
  }

  /** Records an entry of {@code size} commands that is applied at {@code nowNanos}. */
  void recordEntry(int size, long proposedNanos, long nowNanos) {
    periodMinLatencyNanos = Math.min(periodMinLatencyNanos, nowNanos - proposedNanos);
    commandCount += size;
    entryCount++;
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      adjustQuota(periodMinLatencyNanos - updateReference(nowNanos) > MAX_QUEUEING_NANOS);
      startPeriod(nowNanos);
    }
  }

  /** Returns the lowest latency of the last one to two reference periods. */
  private long updateReference(long nowNanos) {
    if (nowNanos - referenceStartNanos >= REFERENCE_PERIOD_NANOS) {
      referenceStartNanos = nowNanos;
      previousMinLatencyNanos = recentMinLatencyNanos;
      recentMinLatencyNanos = Long.MAX_VALUE;
    }
    recentMinLatencyNanos = Math.min(recentMinLatencyNanos, periodMinLatencyNanos);
    return Math.max(MIN_REFERENCE_NANOS, Math.min(recentMinLatencyNanos, previousMinLatencyNanos));
  }

  private void adjustQuota(boolean isQueueing) {
    int guaranteedShare = commandCount / entryCount / OVERLOAD_SHARE_DIVISOR;
    int adjusted = quotaExhausted && !isQueueing ? quota + QUOTA_INCREMENT : quota * 7 / 8;
    quota = Math.clamp(Math.max(adjusted, guaranteedShare), MIN_QUOTA, MAX_QUOTA);
  }

  private void startPeriod(long nowNanos) {
    periodStartNanos = nowNanos;
    periodMinLatencyNanos = Long.MAX_VALUE;
    quotaExhausted = false;
    commandCount = 0;
    entryCount = 0;
  }
}
