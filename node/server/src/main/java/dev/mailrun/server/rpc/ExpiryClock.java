package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * The clock on which requests expire: the event loop's, plus every forward step of the wall clock.
 * The loop's clock stops while the machine is suspended, and that of a client does not. A step that
 * was no suspension only refuses the requests in flight, which their clients repeat.
 */
final class ExpiryClock {
  /** Exceeds the rounding error of two readings. */
  private static final long STEP_THRESHOLD_MILLIS = 2;

  private final LongSupplier wallMillis;
  private long wallOffsetMillis;
  private long totalStepMillis;

  ExpiryClock(LongSupplier wallMillis, long loopNanos) {
    this.wallMillis = wallMillis;
    this.wallOffsetMillis = wallMillis.getAsLong() - loopNanos / 1_000_000;
  }

  /** Returns the time at {@code loopNanos}, which must be a current reading. */
  long readMillis(long loopNanos) {
    long loopMillis = loopNanos / 1_000_000;
    long stepMillis = wallMillis.getAsLong() - loopMillis - wallOffsetMillis;
    if (Math.abs(stepMillis) > STEP_THRESHOLD_MILLIS) {
      wallOffsetMillis += stepMillis;
      totalStepMillis += Math.max(stepMillis, 0);
    }
    return loopMillis + totalStepMillis;
  }

  long toLoopNanos(long expiryMillis) {
    return MILLISECONDS.toNanos(expiryMillis - totalStepMillis);
  }
}
