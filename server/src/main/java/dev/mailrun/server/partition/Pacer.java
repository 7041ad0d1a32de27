package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Sets how much background work (timeouts, backlog, purges) a partition starts per turn, so that it
 * uses the capacity that live traffic leaves. The quota grows while entries are applied about as
 * quickly as the fastest recent one, and shrinks while they queue. Since the reference is measured,
 * a slow disk or network does not count as queueing. See journal/pacing-and-admission.md.
 */
public final class Pacer {
  static final int MIN_QUOTA = 8;
  static final int MAX_QUOTA = 64;
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_QUEUEING_NANOS = MILLISECONDS.toNanos(20);
  private static final long REFERENCE_PERIOD_NANOS = SECONDS.toNanos(5);
  private static final int QUOTA_INCREMENT = 4;

  /** Under overload, the quota is at least the mean size of an entry divided by this. */
  private static final int OVERLOAD_SHARE_DIVISOR = 4;

  private int quota = 4 * MIN_QUOTA;
  private long periodStartNanos;
  private long referenceStartNanos;
  private long latencySumNanos;
  private int entryCount;
  private int commandCount;
  private long minLatencyNanos = Long.MAX_VALUE;
  private long previousMinLatencyNanos = Long.MAX_VALUE;

  Pacer(long nowNanos) {
    periodStartNanos = nowNanos;
    referenceStartNanos = nowNanos;
  }

  /** Returns the number of runs that one kind of background work may start per turn. */
  public int getQuota() {
    return quota;
  }

  /** Records an entry of {@code size} commands that is applied at {@code nowNanos}. */
  void recordEntry(int size, long proposedNanos, long nowNanos) {
    long latencyNanos = nowNanos - proposedNanos;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    latencySumNanos += latencyNanos;
    commandCount += size;
    entryCount++;
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      adjustQuota();
      startPeriod(nowNanos);
    }
  }

  private void adjustQuota() {
    long referenceNanos = Math.min(minLatencyNanos, previousMinLatencyNanos);
    boolean isQueueing = latencySumNanos / entryCount - referenceNanos > MAX_QUEUEING_NANOS;
    int guaranteedShare = commandCount / entryCount / OVERLOAD_SHARE_DIVISOR;
    int adjusted = isQueueing ? quota * 3 / 4 : quota + QUOTA_INCREMENT;
    quota = Math.clamp(Math.max(adjusted, guaranteedShare), MIN_QUOTA, MAX_QUOTA);
  }

  private void startPeriod(long nowNanos) {
    periodStartNanos = nowNanos;
    latencySumNanos = 0;
    commandCount = 0;
    entryCount = 0;
    if (nowNanos - referenceStartNanos >= REFERENCE_PERIOD_NANOS) {
      referenceStartNanos = nowNanos;
      previousMinLatencyNanos = minLatencyNanos;
      minLatencyNanos = Long.MAX_VALUE;
    }
  }
}
