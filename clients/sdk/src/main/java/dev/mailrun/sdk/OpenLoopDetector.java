package dev.mailrun.sdk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Finds out whether a client's request rate is independent of its latency. It declares a steady
 * load open-loop, which lets nodes linger for longer, and retracts that if the rate then falls, as
 * that of callers who wait for answers does. See journal/turns.md.
 */
final class OpenLoopDetector {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);

  /** Below this, the noise of a window's count hides a change. */
  private static final double MIN_REQUESTS_PER_SECOND = 200;

  private static final double MIN_RATE_RATIO = 2.0 / 3;
  private static final long MIN_BACKOFF_NANOS = SECONDS.toNanos(5);
  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(160);

  private long windowStartNanos;
  private long requestCount;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  /** The start of the current state, or the end of the last window with a low rate. */
  private long steadySinceNanos;

  /** The rate before the load was declared open-loop, or 0 while it is not. */
  private double baselineRate;

  OpenLoopDetector(long nowNanos) {
    windowStartNanos = nowNanos;
    steadySinceNanos = nowNanos;
  }

  void recordRequests(int count) {
    requestCount += count;
  }

  boolean isOpenLoop(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      evaluateRate((double) requestCount * 1e9 / (double) elapsedNanos, nowNanos);
      windowStartNanos = nowNanos;
      requestCount = 0;
    }
    return baselineRate > 0;
  }

  private void evaluateRate(double rate, long nowNanos) {
    boolean isSteady = nowNanos - steadySinceNanos >= backoffNanos;
    if (rate < baselineRate * MIN_RATE_RATIO) {
      backoffNanos = isSteady ? MIN_BACKOFF_NANOS : Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
      baselineRate = 0;
      steadySinceNanos = nowNanos;
    } else if (baselineRate == 0 && (isSteady || rate < MIN_REQUESTS_PER_SECOND)) {
      baselineRate = rate < MIN_REQUESTS_PER_SECOND ? 0 : rate;
      steadySinceNanos = nowNanos;
    }
  }
}
