package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;

/**
 * Carries the nodes' lower bound on true time forward on this process's monotonic clock. A node
 * whose machine was suspended learns from it that time has passed. No wall clock is involved.
 */
public final class TimeWitness {
  /** A monotonic clock gains less than 1 in this. */
  private static final long DRIFT_DIVISOR = 2_000;

  /** Nodes that stay behind the bound for this long have had their time corrected. */
  private static final long CORRECTION_TIMEOUT_NANOS = SECONDS.toNanos(60);

  private long earliestMillis;
  private long receiveNanos;
  private OptionalLong contradictionStartNanos = OptionalLong.empty();

  /** Ignores a {@code nodeEarliestMillis} of 0. */
  void recordBound(long nodeEarliestMillis, long nowNanos) {
    if (nodeEarliestMillis == 0) {
      return;
    }
    long startNanos = contradictionStartNanos.orElse(nowNanos);
    if (nodeEarliestMillis > getEarliestMillis(nowNanos)
        || nowNanos - startNanos > CORRECTION_TIMEOUT_NANOS) {
      earliestMillis = nodeEarliestMillis;
      receiveNanos = nowNanos;
      contradictionStartNanos = OptionalLong.empty();
    } else {
      contradictionStartNanos = OptionalLong.of(startNanos);
    }
  }

  /** Returns 0 until a node has sent a bound. */
  long getEarliestMillis(long nowNanos) {
    long elapsedNanos = nowNanos - receiveNanos;
    return earliestMillis == 0
        ? 0
        : earliestMillis + NANOSECONDS.toMillis(elapsedNanos - elapsedNanos / DRIFT_DIVISOR);
  }
}
