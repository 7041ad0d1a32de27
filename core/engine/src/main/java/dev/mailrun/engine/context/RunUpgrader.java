package dev.mailrun.engine.context;

import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Task;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a run that an earlier release stored the fields that the present rules expect. The defaults
 * suit a partition without such runs, and the migration module overrides them. Instances are
 * immutable.
 */
public interface RunUpgrader {
  RunUpgrader NONE = new RunUpgrader() {};

  /**
   * Converts {@code record}, and returns whether it changed. The engine calls it when it decodes a
   * record and after each change, so the effect must be idempotent and must leave the index keys
   * unchanged. The result is stored by the run's next change, by the sweep, or by a restore.
   */
  default boolean upgradeRecord(RunRecord.Builder record) {
    return false;
  }

  /** Converts a copy of a stored record for a backup, which lacks the partition's metadata. */
  default void exportRecord(RunRecord.Builder record, PartitionClock clock) {}

  /** Returns whether {@link #recoverLastRead} may read the history. */
  default boolean isReadSearchNeeded(Run run) {
    return false;
  }

  /**
   * Begins to search the history for a last read that the record lacks, before the generation ends.
   */
  default void recoverLastRead(Run run, LogContext context) {}

  /**
   * The entries that a reset discards, each with its prior state.
   *
   * @param risk why the reset needs force, or null if each state is certain
   */
  record DiscardedStates(List<HistoryEntry> entries, @Nullable String risk) {}

  /** Adds the prior states that are missing in {@code discarded}, the end of the run's history. */
  default DiscardedStates completePriorStates(Run run, List<HistoryEntry> discarded) {
    return new DiscardedStates(discarded, null);
  }

  /**
   * Tells the worker of {@code task} what is known of the codec of a generation that records none.
   *
   * @param protocol1ActiveAt the last index time at which a worker of 0.1.0 could get tasks, or 0
   */
  default void describeUnrecordedCodec(Task.Builder task, Run run, long protocol1ActiveAt) {}

  /** Returns the value of {@code Task.first_worker_unknown}. */
  default boolean isFirstWorkerUnknown(Run run) {
    return false;
  }

  /** Returns whether a run that a client starts at {@code indexTime} must have position keys. */
  default boolean requiresPositionKeys(long indexTime, long protocol1ActiveAt) {
    return false;
  }

  /**
   * Returns whether a purged run may have stored a send with {@code stamp} that made attempts
   * before it was bound, given the answer to its lookup.
   */
  default boolean mayHaveReachedPurgedRun(long stamp, CommandResult receiver, LogContext context) {
    return false;
  }

  /** Returns whether the cursor of a listing of runs may be in an order that no longer exists. */
  default boolean isObsoleteCursor(byte[] position) {
    return false;
  }

  /** Adds what is known of the origin of the partition's runs. */
  default void writeTo(PartitionMetadata.Builder metadata) {}
}
