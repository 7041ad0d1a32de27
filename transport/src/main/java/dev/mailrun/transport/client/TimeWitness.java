package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Carries the nodes' lower bound on true time forward on this process's monotonic clock. A node
 * whose machine was suspended learns from it that time has passed. No wall clock is involved.
 *
 * <p>A restart of all nodes begins a new epoch of cluster time. If that is behind the previous one,
 * either may be wrong, so there is a bound for the current epoch and one across epochs.
 */
public final class TimeWitness {
  /** A monotonic clock gains less than 1 in this. */
  private static final long DRIFT_DIVISOR = 2_000;

  /** Nodes whose time decreased, and that stay behind the bound for this long, were corrected. */
  private static final long CORRECTION_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** Other nodes that are behind may have stopped clocks, which NTP sets within 1,024 s. */
  private static final long STOPPED_CLOCK_TIMEOUT_NANOS = SECONDS.toNanos(1_200);

  /** A longer interval between two frames may be a suspension, so the excess does not count. */
  private static final long MAX_FRAME_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** The frames of different nodes may be out of order by this much. */
  private static final long MAX_SKEW_MILLIS = 1_000;

  private long earliestMillis;
  private long receiveNanos;
  private long lastFrameNanos;
  private long contradictionNanos;
  private boolean hasTimeDecreased;
  private long epoch;
  private long epochEarliestMillis;
  private long epochReceiveNanos;

  /** Ignores a {@code nodeEarliestMillis} of 0. A {@code nodeEpoch} of 0 is unknown. */
  void recordBound(long nodeEarliestMillis, long nodeEpoch, long nowNanos) {
    if (nodeEarliestMillis == 0) {
      return;
    }
    contradictionNanos += Math.min(nowNanos - lastFrameNanos, MAX_FRAME_INTERVAL_NANOS);
    lastFrameNanos = nowNanos;
    hasTimeDecreased |= nodeEarliestMillis < earliestMillis - MAX_SKEW_MILLIS;
    long timeoutNanos = hasTimeDecreased ? CORRECTION_TIMEOUT_NANOS : STOPPED_CLOCK_TIMEOUT_NANOS;
    boolean hasExpired = contradictionNanos > timeoutNanos;
    if (nodeEpoch != 0 && nodeEpoch != epoch) {
      epoch = nodeEpoch;
      epochEarliestMillis = 0;
    }
    if (nodeEarliestMillis > getEpochEarliestMillis(nowNanos) || hasExpired) {
      epochEarliestMillis = nodeEarliestMillis;
      epochReceiveNanos = nowNanos;
    }
    if (nodeEarliestMillis > getEarliestMillis(nowNanos) || hasExpired) {
      earliestMillis = nodeEarliestMillis;
      receiveNanos = nowNanos;
      contradictionNanos = 0;
      hasTimeDecreased = false;
    }
  }

  long getReceivedEarliestMillis() {
    return earliestMillis;
  }

  /** Returns 0 until a node has sent a bound. */
  long getEarliestMillis(long nowNanos) {
    return extrapolateBound(earliestMillis, nowNanos - receiveNanos);
  }

  long getEpoch() {
    return epoch;
  }

  long getEpochEarliestMillis(long nowNanos) {
    return extrapolateBound(epochEarliestMillis, nowNanos - epochReceiveNanos);
  }

  private static long extrapolateBound(long earliestMillis, long elapsedNanos) {
    return earliestMillis == 0
        ? 0
        : earliestMillis + NANOSECONDS.toMillis(elapsedNanos - elapsedNanos / DRIFT_DIVISOR);
  }
}
