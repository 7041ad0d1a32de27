package dev.mailrun.engine.command;

import dev.mailrun.engine.format.RewindState;
import dev.mailrun.protocol.PartitionPolicy;

/**
 * The inputs of a command besides the command and its run.
 *
 * @param now the log time, a lower bound on true time
 * @param latest an upper bound on true time at the proposal, from which timeouts start
 * @param possibleLagMillis how far true time is beyond {@code latest} if cluster time lags
 * @param totalCatchUpMillis the value of the partition's {@code CatchUpCounter}
 * @param skippedVersion2 whether the runs from before version 3 come directly from version 1
 * @param version1EndTime a log time after which version 1 accepted no event
 */
public record LogContext(
    long now,
    long latest,
    long possibleLagMillis,
    long totalCatchUpMillis,
    RewindState rewinds,
    PartitionPolicy policy,
    boolean skippedVersion2,
    long version1EndTime) {
  /** Returns how far true time may be beyond {@code latest} if a rewind followed slow clocks. */
  public long getRewoundMillis() {
    return Math.max(rewinds.getHighestLogTime() - latest, 0);
  }

  /** Returns whether the behaviour that state machine {@code version} introduced is in effect. */
  public boolean isVersionAtLeast(int version) {
    return policy.getStateMachineVersion() >= version;
  }

  /** Returns this context with a log time of at least {@code time}. */
  public LogContext advanceTo(long time) {
    return new LogContext(
        Math.max(now, time),
        Math.max(latest, time),
        possibleLagMillis,
        totalCatchUpMillis,
        rewinds,
        policy,
        skippedVersion2,
        version1EndTime);
  }

  /** Returns the context for runs that an upgrade or a restore brings to version 3 now. */
  public LogContext withEarlierRuns(boolean skipped, long endTime) {
    return new LogContext(
        now, latest, possibleLagMillis, totalCatchUpMillis, rewinds, policy, skipped, endTime);
  }

  /** Adds a non-negative duration to a non-negative time, saturating at {@link Long#MAX_VALUE}. */
  public static long addSaturated(long time, long durationMillis) {
    long sum = time + durationMillis;
    return sum < 0 ? Long.MAX_VALUE : sum;
  }
}
