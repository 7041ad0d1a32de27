package dev.mailrun.engine.parking;

import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEntry;
import dev.mailrun.engine.format.StoredListOrBuilder;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyScheme;

/** Tells since when a run has been runnable, and thus which builds may have had its task. */
public final class RunnableTime {
  private RunnableTime() {}

  /** Returns a log time that is not after any dispatch since the run last suspended. */
  public static long getRunnableSince(RunRecord.Builder record) {
    long recorded = getRecordedRunnableSince(record);
    if (record.getKeyScheme() != KeyScheme.KEY_SCHEME_UNSPECIFIED) {
      return recorded;
    }
    if (record.getTaskFailureCount() == 0) {
      // A resume before version 3 leaves only its own time.
      return Math.min(recorded, PartitionClock.toIndexTime(record, getLastProgressTime(record)));
    }
    // A failure at version 1 leaves only its retry time, which a later version records instead.
    long startedAt = PartitionClock.toIndexTime(record, record.getStartedAt());
    return Math.min(recorded, Math.max(startedAt, recorded - Parking.MAX_RETRY_DELAY_MILLIS));
  }

  /**
   * Like {@link #getRunnableSince}, but reads the last entry of a run without a key scheme,
   * wherever it is stored. So a resume before version 3 hides no lost task, also after a later
   * failure.
   */
  public static long findRunnableSince(Run run) {
    long runnableSince = getRunnableSince(run.record);
    int length = run.history.getLength();
    if (run.record.getKeyScheme() != KeyScheme.KEY_SCHEME_UNSPECIFIED || length == 0) {
      return runnableSince;
    }
    long recordedAt = run.history.readPage(length - 1, 1, false).getFirst().getRecordedAt();
    return Math.min(runnableSince, PartitionClock.toIndexTime(run.record, recordedAt));
  }

  /** Returns the time of the last entry or the start, or dispatch_at if the record lacks it. */
  private static long getLastProgressTime(RunRecord.Builder record) {
    if (record.getHistoryBytes() == 0 && record.getGeneration() == 0) {
      return record.getStartedAt();
    }
    StoredListOrBuilder entries = record.getHistoryOrBuilder();
    if (entries.getInlineItemsCount() == 0 || entries.getSpilledEnd() > entries.getSpilledStart()) {
      return record.getDispatchAt();
    }
    StoredEntry last =
        StoredMessages.parse(
            StoredEntry.parser(), entries.getInlineItems(entries.getInlineItemsCount() - 1));
    return last.hasEntry()
        ? StoredMessages.parse(HistoryEntry.parser(), last.getEntry()).getRecordedAt()
        : record.getDispatchAt();
  }

  static long getRecordedRunnableSince(RunRecord.Builder record) {
    long runnableSince = record.getRunnableSince();
    return runnableSince == 0
        ? PartitionClock.toIndexTime(record, record.getDispatchAt())
        : runnableSince;
  }
}
