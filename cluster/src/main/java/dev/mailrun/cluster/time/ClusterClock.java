package dev.mailrun.cluster.time;

import org.jspecify.annotations.Nullable;

/** Bounds on true time that a majority of clocks agree on. Confined to the node's loop. */
public interface ClusterClock {
  /** Returns the current bounds, or null while they are not confirmed. */
  @Nullable Interval getInterval();

  /** Milliseconds since the epoch, rounded outward: earliest ≤ true time ≤ latest. */
  record Interval(long earliest, long latest) {}
}
