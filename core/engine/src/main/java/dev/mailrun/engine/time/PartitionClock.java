package dev.mailrun.engine.time;

import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.WaitEntry;

/**
 * The time of a partition at one log entry, and the only source of time for commands and queries.
 * An instance is immutable, and any thread may use it.
 *
 * <p>Log time is a lower bound on true time, and is corrected when the cluster's clocks are. A
 * correction rewrites no run: the due indexes use index time, which never decreases, and {@link
 * #adjustRecord} brings a stored record up to date when it is next used.
 */
public interface PartitionClock {
  /** Converts a log time of {@code record} to index time. */
  static long toIndexTime(RunRecord.Builder record, long logTime) {
    long totalMillis = record.getTotalRewindMs();
    return totalMillis == 0 ? logTime : Millis.addSaturated(Math.max(logTime, 0), totalMillis);
  }

  /** Returns the log time at which {@code wait}, which has a deadline, times out. */
  static long getExpiryTime(WaitEntry wait) {
    return wait.getDeadline() + wait.getPostponedMs();
  }

  long getLogTime();

  /** Returns how far index time is ahead of log time, which is normally 0. */
  long getIndexOffsetMillis();

  default long getIndexTime() {
    return getLogTime() + getIndexOffsetMillis();
  }

  /** Returns an upper bound on cluster time at the proposal of the entry. */
  long getLatestTime();

  /** Returns whether {@code deadline}, a log time of an adjusted record, has certainly passed. */
  default boolean isExpired(long deadline) {
    return getLogTime() >= deadline;
  }

  /** Sets the deadline of a wait that opens now, keeping a requested one that is earlier. */
  void computeDeadline(WaitEntry.Builder wait);

  /**
   * Returns the log time from which the retention of a run that closed at {@code closedAt} counts.
   */
  long getRetentionStartTime(long closedAt);

  /** Marks the record of a run that starts now as up to date. */
  void initializeRecord(RunRecord.Builder record);

  /**
   * Applies the corrections since the last change of {@code record}. Returns whether it changed.
   */
  boolean adjustRecord(RunRecord.Builder record);

  /** Applies the corrections that the index keys of {@code record} need before it is stored. */
  boolean adjustIndexTimes(RunRecord.Builder record);

  /** Adjusts a copy of a stored record, unless it has changed after this clock's entry. */
  void adjustCopy(RunRecord.Builder record);

  /** Returns the open wait that the next command will store, without changing {@code record}. */
  WaitEntry getAdjustedWait(RunRecord.Builder record);

  /** Makes a copy of a stored record independent of this partition, for a backup. */
  void exportRecord(RunRecord.Builder record);

  /** Adopts a record of a backup. */
  void importRecord(RunRecord.Builder record);

  /** Returns whether log time may lag, so that an interval without entries delays timeouts. */
  boolean isLagPossible();

  /** Returns whether log time is over 1 s beyond {@code upperBound}, which needs a correction. */
  boolean isLogTimeAheadOf(long upperBound);

  /** Returns the highest time epoch in the log. */
  long getTimeEpoch();

  /** Returns the clock of the next entry, whose commands have {@code policy}. */
  PartitionClock advance(CommandBatch batch, PartitionPolicy policy, boolean isRestoring);

  /** Adds the state from which the clock is opened again. */
  void writeTo(PartitionMetadata.Builder metadata);
}
