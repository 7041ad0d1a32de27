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

  /** Nodes whose time decreased in a new epoch, and stays behind for this long, were corrected. */
  private static final long CORRECTION_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** Other nodes that are behind may have stopped clocks, which NTP sets within 1,024 s. */
  private static final long STOPPED_CLOCK_TIMEOUT_NANOS = SECONDS.toNanos(1_200);

  /** A longer interval between two frames may be a suspension, so the excess does not count. */
  private static final long MAX_FRAME_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** The frames of different nodes may be out of order by this much. */
  private static final long MAX_SKEW_MILLIS = 1_000;

  private final Bound overallBound = new Bound();
  private Bound epochBound = new Bound();
  private long lastFrameNanos;
  private long epoch;

  /** Ignores a {@code nodeEarliestMillis} of 0. A {@code nodeEpoch} of 0 is unknown. */
  void recordBound(long nodeEarliestMillis, long nodeEpoch, long nowNanos) {
    if (nodeEarliestMillis == 0) {
      return;
    }
    long intervalNanos = Math.min(nowNanos - lastFrameNanos, MAX_FRAME_INTERVAL_NANOS);
    lastFrameNanos = nowNanos;
    if (nodeEpoch != 0 && nodeEpoch != epoch) {
      epoch = nodeEpoch;
      epochBound = new Bound();
    }
    if (epochBound.recordFrame(nodeEarliestMillis, nodeEpoch, intervalNanos, nowNanos)) {
      epochBound.setReading(nodeEarliestMillis, nodeEpoch, nowNanos);
    }
    if (overallBound.recordFrame(nodeEarliestMillis, nodeEpoch, intervalNanos, nowNanos)) {
      overallBound.setReading(epochBound.earliestMillis, epochBound.epoch, epochBound.receiveNanos);
    }
  }

  long getReceivedEarliestMillis() {
    return overallBound.earliestMillis;
  }

  /** Returns 0 until a node has sent a bound. */
  long getEarliestMillis(long nowNanos) {
    return overallBound.extrapolateTo(nowNanos);
  }

  long getEpoch() {
    return epoch;
  }

  long getEpochEarliestMillis(long nowNanos) {
    return epochBound.extrapolateTo(nowNanos);
  }

  private static final class Bound {
    private long earliestMillis;
    private long epoch;
    private long receiveNanos;
    private long contradictionNanos;
    private boolean hasTimeDecreased;

    /** Returns whether this bound is obsolete: the frame is ahead of it, or it has expired. */
    boolean recordFrame(
        long nodeEarliestMillis, long nodeEpoch, long intervalNanos, long nowNanos) {
      // Within an epoch, a decrease is a delayed frame, or a node that stopped before the others.
      boolean mayBeCorrected = nodeEpoch == 0 || nodeEpoch != epoch;
      hasTimeDecreased |= mayBeCorrected && nodeEarliestMillis < earliestMillis - MAX_SKEW_MILLIS;
      contradictionNanos += intervalNanos;
      long timeoutNanos = hasTimeDecreased ? CORRECTION_TIMEOUT_NANOS : STOPPED_CLOCK_TIMEOUT_NANOS;
      return nodeEarliestMillis > extrapolateTo(nowNanos) || contradictionNanos > timeoutNanos;
    }

    void setReading(long nodeEarliestMillis, long nodeEpoch, long frameNanos) {
      earliestMillis = nodeEarliestMillis;
      epoch = nodeEpoch;
      receiveNanos = frameNanos;
      contradictionNanos = 0;
      hasTimeDecreased = false;
    }

    long extrapolateTo(long nowNanos) {
      long elapsedNanos = nowNanos - receiveNanos;
      return earliestMillis == 0
          ? 0
          : earliestMillis + NANOSECONDS.toMillis(elapsedNanos - elapsedNanos / DRIFT_DIVISOR);
    }
  }
}
