package dev.mailrun.server.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Permit;

/**
 * The delays that one queue has measured, for its next request to a rate limit. It outlives the
 * queue, which is empty while its only run has a task.
 */
public final class PermitTiming {
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(20);

  long roundTripNanos;

  private long requiredValidityNanos;

  /** Notes that {@code permit} has started no step, and could not have before {@code useNanos}. */
  public void recordMiss(Permit permit, long useNanos) {
    // One paused worker at most doubles the validity.
    long increaseNanos =
        Math.min(useNanos - permit.getExpiresAtNanos() + MARGIN_NANOS, permit.getValidityNanos());
    if (increaseNanos > 0) {
      requiredValidityNanos =
          Math.max(requiredValidityNanos, permit.getValidityNanos() + increaseNanos);
    }
  }

  /** Returns what the misses since the previous call needed, or 0. */
  long takeRequiredValidityNanos() {
    long nanos = requiredValidityNanos;
    requiredValidityNanos = 0;
    return nanos;
  }
}
