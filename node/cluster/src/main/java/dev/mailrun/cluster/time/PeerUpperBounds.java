package dev.mailrun.cluster.time;

import dev.mailrun.cluster.wire.ClockMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * The upper bounds of true time with which peers have recently confirmed this node's.
 *
 * <p>A peer's interval may be wider than this node's, which then extends as far. But one peer may
 * be wrong, so whatever exceeds the allowed skew counts only as a possible lag.
 */
final class PeerUpperBounds {
  /**
   * One reading of a peer.
   *
   * @param latestNanos the end of its interval, which this node's own soon passes
   * @param lagOffset the end of its possible lag, which advances with time, or the lowest value
   */
  private record Bound(long latestNanos, long lagOffset, long requestTime, long expiryTime) {
    long getOffset(long now) {
      return Math.max(latestNanos - now, lagOffset);
    }
  }

  private final long lifetimeNanos;
  private final long maxSkewNanos;
  private final Map<Integer, Bound> boundsByNodeId = new HashMap<>();

  PeerUpperBounds(ClockSettings settings) {
    this.lifetimeNanos = settings.getSampleLifetimeNanos();
    this.maxSkewNanos = settings.maxSkew().toNanos();
  }

  /** Records the bound in the {@code reply} of a synchronized peer. */
  void recordBound(int nodeId, ClockMessage reply, long now) {
    boundsByNodeId.values().removeIf(bound -> now >= bound.expiryTime);
    boundsByNodeId.put(nodeId, createBound(reply, now, now + lifetimeNanos));
  }

  /** A later reading confirms whatever the earlier one did, so a lag ends with the peer's. */
  void lowerBound(int nodeId, ClockMessage reply, long now) {
    Bound bound = boundsByNodeId.get(nodeId);
    if (bound != null && reply.hasAgreement() && reply.getRequestTimeNanos() > bound.requestTime) {
      Bound later = createBound(reply, now, bound.expiryTime);
      if (later.getOffset(now) < bound.getOffset(now)) {
        boundsByNodeId.put(nodeId, later);
      }
    }
  }

  void clear() {
    boundsByNodeId.clear();
  }

  /** Returns how far the highest bound, with its possible lag, is beyond {@code range}, or 0. */
  long computeLag(OffsetRange range, long now) {
    long lag = 0;
    for (Bound bound : boundsByNodeId.values()) {
      if (now < bound.expiryTime) {
        lag = Math.max(lag, bound.getOffset(now) - range.upper());
      }
    }
    return lag;
  }

  /** Returns the part of {@link #computeLag} that is only the width of a peer's interval. */
  long computeExtension(OffsetRange range, long now) {
    long extension = 0;
    for (Bound bound : boundsByNodeId.values()) {
      long excess = bound.latestNanos - now - range.upper();
      if (now < bound.expiryTime && excess <= maxSkewNanos) {
        extension = Math.max(extension, excess);
      }
    }
    return extension;
  }

  private static Bound createBound(ClockMessage reply, long now, long expiryTime) {
    long latestNanos;
    long lagNanos;
    if (reply.hasAgreement()) {
      latestNanos = reply.getAgreement().getLatestNanos();
      lagNanos = reply.getAgreement().getPossibleLagNanos();
    } else {
      // The peer may have been suspended until the time of its wall clock.
      latestNanos =
          reply.getSteadyTimeNanos()
              + reply.getUncertaintyNanos()
              + SteadyClock.READING_ERROR_NANOS;
      lagNanos =
          Math.max(reply.getWallTimeNanos() + SteadyClock.READING_ERROR_NANOS - latestNanos, 0);
    }
    long requestTime = reply.getRequestTimeNanos();
    return SteadyClock.isStep(lagNanos)
        ? new Bound(latestNanos, latestNanos + lagNanos - now, requestTime, expiryTime)
        : new Bound(latestNanos + lagNanos, Long.MIN_VALUE, requestTime, expiryTime);
  }
}
