package dev.mailrun.engine.context;

import dev.mailrun.engine.format.ClusterHold;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.PartitionPolicy;

/**
 * The inputs of a command besides the command and its run. Any thread may read through an instance,
 * but only the engine's thread may apply a command with it, which changes {@code deliveries}.
 *
 * @param holdReleasedAt the log time at which the cluster's last timeout hold ended, or 0
 */
public record LogContext(
    PartitionClock clock,
    PartitionPolicy policy,
    DeliveryRules deliveries,
    EarlierLogRules rules,
    RunUpgrader upgrader,
    long holdReleasedAt,
    ClusterHold lastHold,
    ArchiveHorizons horizons) {
  /** Returns the log time. */
  public long now() {
    return clock.getLogTime();
  }

  /** Returns when the run retention that began at the log time {@code startTime} ends. */
  public long computeExpiryTime(long startTime) {
    return computeExpiryTime(startTime, policy.getRunRetentionMs());
  }

  /**
   * Returns when a retention that began at the log time {@code startTime} ends. A change of the
   * policy or a correction of time changes the result, so a stored result may only schedule work.
   */
  public long computeExpiryTime(long startTime, long retentionMillis) {
    return Millis.addSaturated(clock.getRetentionStartTime(startTime), retentionMillis);
  }
}
