package dev.mailrun.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/** Detects whether the work of a loop needed a given share of a core in the last window. */
final class SaturationDetector {
  static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  private final int saturatedPercent;
  private final LongSupplier workNanos;
  private long windowStartNanos;
  private long windowStartWorkNanos;
  private boolean isSaturated;

  /** {@code workNanos} returns the time that the loop's work has taken so far, on any thread. */
  SaturationDetector(int saturatedPercent, long nowNanos, LongSupplier workNanos) {
    this.saturatedPercent = saturatedPercent;
    this.workNanos = workNanos;
    windowStartNanos = nowNanos;
  }

  boolean isSaturated(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long usedNanos = workNanos.getAsLong() - windowStartWorkNanos;
      isSaturated = 100 * usedNanos >= saturatedPercent * elapsedNanos;
      windowStartNanos = nowNanos;
      windowStartWorkNanos += usedNanos;
    }
    return isSaturated;
  }
}
