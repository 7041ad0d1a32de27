package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Carries the nodes' lower bound on true time forward on this process's monotonic clock. A node
 * whose machine was suspended learns from it that time has passed. No wall clock is involved.
 *
 * <p>The bound belongs to one time epoch, and nodes of another one ignore it.
 */
public final class ClusterTimeTracker {
  /** A monotonic clock gains less than 1 in this. */
  private static final long DRIFT_DIVISOR = 2_000;

  /** Nodes that are behind may have stopped clocks, which NTP sets within 1,024 s. */
  private static final long CONTRADICTION_TIMEOUT_NANOS = SECONDS.toNanos(1_200);

  /** A longer interval between two frames may be a suspension, so the excess does not count. */
  private static final long MAX_FRAME_INTERVAL_NANOS = SECONDS.toNanos(1);

  private long epoch;
  private long receivedMillis;
  private long receiveNanos;
  private long lastFrameNanos;

  /** For how long all frames have been behind the bound. */
  private long contradictionNanos;

  /** Ignores a {@code nodeEarliestMillis} of 0. */
  void recordBound(long nodeEarliestMillis, long nodeEpoch, long nowNanos) {
    if (nodeEarliestMillis == 0) {
      return;
    }
    contradictionNanos += Math.min(nowNanos - lastFrameNanos, MAX_FRAME_INTERVAL_NANOS);
    lastFrameNanos = nowNanos;
    if (nodeEpoch != epoch
        || nodeEarliestMillis > getEarliestMillis(nowNanos)
        || contradictionNanos > CONTRADICTION_TIMEOUT_NANOS) {
      epoch = nodeEpoch;
      receivedMillis = nodeEarliestMillis;
      receiveNanos = nowNanos;
      contradictionNanos = 0;
    }
  }

  long getEpoch() {
    return epoch;
  }

  /** Returns 0 until a node has sent a bound. */
  long getEarliestMillis(long nowNanos) {
    long elapsedNanos = nowNanos - receiveNanos;
    return receivedMillis == 0
        ? 0
        : receivedMillis + NANOSECONDS.toMillis(elapsedNanos - elapsedNanos / DRIFT_DIVISOR);
  }
}
