package dev.mailrun.cluster.time;

import dev.mailrun.cluster.wire.ClockMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * The upper bounds of true time with which peers have recently confirmed this node's. One peer may
 * be wrong, so its bound moves no interval, and counts only as a possible lag.
 */
final class PeerUpperBounds {
  private record Bound(long offset, long requestTime, long expiryTime) {}

  private final long lifetimeNanos;
  private final Map<Integer, Bound> boundsByNodeId = new HashMap<>();

  PeerUpperBounds(ClockSettings settings) {
    this.lifetimeNanos = settings.getSampleLifetimeNanos();
  }

  /** Records the bound in the {@code reply} of a synchronized peer. */
  void recordBound(int nodeId, ClockMessage reply, long now) {
    boundsByNodeId.values().removeIf(bound -> now >= bound.expiryTime);
    boundsByNodeId.merge(
        nodeId, createBound(reply, now, now + lifetimeNanos), PeerUpperBounds::selectLaterBound);
  }

  /** A later reading confirms whatever the earlier one did, so a lag ends with the peer's. */
  void updateBound(int nodeId, ClockMessage reply, long now) {
    if (reply.hasAgreement()) {
      boundsByNodeId.computeIfPresent(
          nodeId, (_, bound) -> selectLaterBound(bound, createBound(reply, now, bound.expiryTime)));
    }
  }

  void clear() {
    boundsByNodeId.clear();
  }

  /** Returns how far the highest bound is beyond {@code range}, or 0. */
  long computeLag(OffsetRange range, long now) {
    long lag = 0;
    for (Bound bound : boundsByNodeId.values()) {
      if (now < bound.expiryTime) {
        lag = Math.max(lag, bound.offset - range.upper());
      }
    }
    return lag;
  }

  private static Bound selectLaterBound(Bound first, Bound second) {
    return second.requestTime >= first.requestTime ? second : first;
  }

  private static Bound createBound(ClockMessage reply, long now, long expiryTime) {
    // A peer without an agreement may have been suspended until the time of its wall clock.
    long upperBoundNanos =
        reply.hasAgreement()
            ? reply.getAgreement().getLatestNanos() + reply.getAgreement().getPossibleLagNanos()
            : SteadyClock.READING_ERROR_NANOS
                + Math.max(
                    reply.getSteadyTimeNanos() + reply.getUncertaintyNanos(),
                    reply.getWallTimeNanos());
    return new Bound(upperBoundNanos - now, reply.getRequestTimeNanos(), expiryTime);
  }
}
