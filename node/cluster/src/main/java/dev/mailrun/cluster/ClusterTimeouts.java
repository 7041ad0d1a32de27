package dev.mailrun.cluster;

import java.time.Duration;

/**
 * The timeouts of membership. Raft elections do not depend on them.
 *
 * @param reportInterval the period of a node's reports and of the controller's planning
 * @param nodeTimeout how long a node may send no report before it is marked dead
 * @param repairDelay how long a node stays dead before its replicas are rebuilt elsewhere
 */
public record ClusterTimeouts(Duration reportInterval, Duration nodeTimeout, Duration repairDelay) {
  public static final ClusterTimeouts DEFAULT =
      new ClusterTimeouts(Duration.ofSeconds(1), Duration.ofSeconds(10), Duration.ofMinutes(2));

  private static final int MIN_REPORTS_PER_TIMEOUT = 4;

  public ClusterTimeouts {
    if (!reportInterval.isPositive()
        || nodeTimeout.compareTo(reportInterval.multipliedBy(MIN_REPORTS_PER_TIMEOUT)) < 0) {
      throw new IllegalArgumentException(
          "nodeTimeout %s must be at least %d times a positive reportInterval %s"
              .formatted(nodeTimeout, MIN_REPORTS_PER_TIMEOUT, reportInterval));
    }
    if (repairDelay.isNegative()) {
      throw new IllegalArgumentException("repairDelay must not be negative: " + repairDelay);
    }
  }

  /** Converts {@code duration} to report intervals, rounding up. */
  public long countIntervals(Duration duration) {
    return Math.ceilDiv(duration.toNanos(), reportInterval.toNanos());
  }

  public ClusterTimeouts withRepairDelay(Duration newRepairDelay) {
    return new ClusterTimeouts(reportInterval, nodeTimeout, newRepairDelay);
  }
}
