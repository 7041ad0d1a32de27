package dev.mailrun.cluster.peer;

import java.util.concurrent.TimeUnit;

/** The lowest sample of the current and the previous period, so that it follows a new route. */
final class RecentMinimum {
  static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(5);

  private long periodStartNanos;
  private long current = Long.MAX_VALUE;
  private long previous = Long.MAX_VALUE;

  RecentMinimum(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  void addSample(long sample, long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      previous = current;
      current = Long.MAX_VALUE;
    }
    current = Math.min(current, sample);
  }

  /** Returns 0 without a sample. */
  long getMinimum() {
    return current == Long.MAX_VALUE ? 0 : Math.min(current, previous);
  }
}
