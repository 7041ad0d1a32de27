package dev.mailrun.engine.retention;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.item.WriteBuffer;
import dev.mailrun.engine.key.KeySchedule;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.seal.Sealer;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.wait.EventDeadlines;
import dev.mailrun.engine.wait.TimerEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * One bounded scan of RUNS for the records that a purge would convert to the current format, or
 * schedule earlier.
 *
 * @param nextKey the least key that the scan has not covered
 */
@SuppressWarnings("ArrayRecordComponent")
public record SweepPage(List<String> runIds, byte[] nextKey, int scannedBytes) {
  private static final int MAX_RECORD_COUNT = 256;

  /**
   * Scans from {@code firstKey} toward {@code endSlot}. It blocks, and may run on any thread.
   *
   * @param needsSchedule selects further runs, without reading their items
   */
  public static SweepPage readPage(
      KeyValueReader store,
      byte[] firstKey,
      int endSlot,
      InlineLimits limits,
      RunUpgrader upgrader,
      Predicate<Run> needsSchedule) {
    byte[] endKey = Slots.encodeKeyPrefix(endSlot);
    List<String> runIds = new ArrayList<>();
    int scannedBytes = 0;
    try (KeyValueReader.Cursor cursor = store.openCursor(Table.RUNS, endKey)) {
      boolean found = cursor.seek(firstKey);
      for (int count = 0;
          found && count < MAX_RECORD_COUNT && scannedBytes < Limits.PAGE_BYTES;
          count++) {
        byte[] record = cursor.getValue();
        scannedBytes += record.length;
        byte[] runKey = cursor.getKey();
        var items = new RunItems(runKey, new WriteBuffer(store));
        Run run = Run.decode(RunKeys.decodeRunId(runKey), record, items, limits);
        RunRecord.Builder decoded = run.record;
        if (Sealer.isConversionDue(decoded, limits)
            || TimerEntry.lacksGroup(decoded)
            || upgrader.upgradeRecord(decoded)
            || needsSchedule.test(run)) {
          runIds.add(run.runId);
        }
        found = cursor.next();
      }
      return new SweepPage(runIds, found ? cursor.getKey() : endKey, scannedBytes);
    }
  }

  /**
   * Returns whether {@code run}, a copy, has work before the time at which its record schedules it.
   */
  public static boolean isScheduleLate(Run run, LogContext context) {
    return Archiver.isUnscheduled(run, context)
        || (context.rules().restartsSweeps()
            && (Retention.isExpiryScheduledLate(run, context)
                || EventDeadlines.isClosingUnscheduled(run, context)
                || KeySchedule.isLate(run, context)));
  }

  /** Returns the exclusive end of the slots that this page and the earlier ones cover in full. */
  public int getEndSlot() {
    return RunKeys.decodeSlot(nextKey);
  }
}
