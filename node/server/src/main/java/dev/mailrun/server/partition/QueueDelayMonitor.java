package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Measures how long a node's log entries wait for a processor, a disk or a link, here or on its
 * followers. That is the time from proposing an entry to applying it, less the shortest such time
 * of late: a disk or network that is slow for every entry is no queue.
 */
public final class QueueDelayMonitor {
  /** The minimum is that of the current window and the previous one. */
  private static final long WINDOW_NANOS = SECONDS.toNanos(5);

  private long windowStartNanos;
  private long minLatencyNanos = Long.MAX_VALUE;
  private long previousMinLatencyNanos = Long.MAX_VALUE;
  private long delaySumNanos;
  private int entryCount;

  QueueDelayMonitor(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void recordEntry(long proposedNanos, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      previousMinLatencyNanos = minLatencyNanos;
      minLatencyNanos = Long.MAX_VALUE;
    }
    long latencyNanos = nowNanos - proposedNanos;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    delaySumNanos += latencyNanos - Math.min(minLatencyNanos, previousMinLatencyNanos);
    entryCount++;
  }

  /** Returns the mean delay of the entries since the previous call, or 0 if there were none. */
  public long pollMeanDelayNanos() {
    long meanNanos = delaySumNanos / Math.max(entryCount, 1);
    delaySumNanos = 0;
    entryCount = 0;
    return meanNanos;
  }
}
