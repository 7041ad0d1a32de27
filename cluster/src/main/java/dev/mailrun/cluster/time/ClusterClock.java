package dev.mailrun.cluster.time;

import org.jspecify.annotations.Nullable;

/** Bounds on true time that a majority of clocks agree on. Confined to the node's loop. */
public interface ClusterClock {
  /** Returns the current bounds, or null while they are not confirmed. */
  @Nullable Interval getInterval();

  /** Returns whether the bounds are confirmed, apart from a confirmation of one round trip. */
  default boolean isAvailable() {
    return getInterval() != null;
  }

  /**
   * Takes a lower bound on true time that a worker has carried forward from {@code receivedMillis}
   * on its monotonic clock. By itself it moves nothing: it has the bounds confirmed again, or
   * supports this node's wall clock.
   */
  default void onWitnessedTime(long earliestMillis, long receivedMillis) {}

  /**
   * Milliseconds since the epoch, rounded outward: earliest ≤ true time ≤ latest +
   * possibleLagMillis.
   *
   * @param possibleLagMillis normally 0; how far a majority of wall clocks is beyond {@code latest}
   *     after a suspension of those machines or a wrong step, which no node can tell apart
   */
  record Interval(long earliest, long latest, long possibleLagMillis) {}
}
