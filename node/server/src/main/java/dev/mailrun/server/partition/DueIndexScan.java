package dev.mailrun.server.partition;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.wait.TimerIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One bounded pass over some slots of a due index, off the loop. {@code starts} is ordered by slot,
 * and both due times are inclusive.
 */
record DueIndexScan(
    Table table,
    String workflow,
    List<SlotPosition> starts,
    long minDueTime,
    long maxDueTime,
    int maxRunCount) {
  /** The first key of a slot that has not been read, and the due time of that key. */
  @SuppressWarnings("ArrayRecordComponent")
  record SlotPosition(int slot, long dueTime, byte @Nullable [] key) {
    /** Among entries with one due time, only a seek to that time is sure to find them all. */
    SlotPosition selectEarlier(SlotPosition other) {
      return dueTime == other.dueTime
          ? new SlotPosition(slot, dueTime, null)
          : dueTime < other.dueTime ? this : other;
    }
  }

  static final class Result {
    final List<DueRun> runs = new ArrayList<>();

    /** The first entry before {@code minDueTime} of each slot that has one. */
    final List<SlotPosition> earlierPositions = new ArrayList<>();

    /** The first entry after {@code maxDueTime} of each slot that has one. */
    final List<SlotPosition> laterPositions = new ArrayList<>();

    /** The positions that remained when the scan had {@code maxRunCount} runs. */
    final List<SlotPosition> unread = new ArrayList<>();
  }

  Result execute(KeyValueReader store) {
    var result = new Result();
    byte[] endKey = DueIndex.encodeSeekKey(starts.getLast().slot(), workflow, Long.MAX_VALUE);
    try (KeyValueReader.Cursor cursor = store.openCursor(table, endKey)) {
      byte[] key = new byte[0];
      for (SlotPosition start : starts) {
        if (key == null) {
          break;
        }
        if (result.runs.size() >= maxRunCount) {
          result.unread.add(start);
          continue;
        }
        byte[] seekKey = start.key();
        if (seekKey == null) {
          seekKey = DueIndex.encodeSeekKey(start.slot(), workflow, start.dueTime());
        }
        // A cursor that is already past the seek key has skipped an empty slot for free.
        if (Arrays.compareUnsigned(key, seekKey) < 0) {
          key = cursor.seek(seekKey) ? cursor.getKey() : null;
        }
        key = readSlot(store, cursor, start.slot(), key, result);
      }
    }
    return result;
  }

  /** Reads from {@code key} on, and returns the key at which the cursor stops. */
  private byte @Nullable [] readSlot(
      KeyValueReader store,
      KeyValueReader.Cursor cursor,
      int slot,
      byte @Nullable [] key,
      Result result) {
    while (key != null) {
      DueIndex.Entry entry = DueIndex.decodeKey(key);
      if (entry.slot() != slot || !entry.workflow().equals(workflow)) {
        break;
      }
      long dueTime = entry.dueTime();
      if (dueTime > maxDueTime || result.runs.size() >= maxRunCount) {
        (dueTime > maxDueTime ? result.laterPositions : result.unread)
            .add(new SlotPosition(slot, dueTime, key));
        break;
      }
      boolean hasKey;
      if (dueTime < minDueTime) {
        result.earlierPositions.add(new SlotPosition(slot, dueTime, key));
        hasKey = cursor.seek(DueIndex.encodeSeekKey(slot, workflow, minDueTime));
      } else {
        int group =
            table == Table.TIMERS ? readTimerGroup(store, entry.runId(), cursor.getValue()) : 0;
        result.runs.add(new DueRun(entry.runId(), slot, group, dueTime, dueTime));
        hasKey = cursor.next();
      }
      key = hasKey ? cursor.getKey() : null;
    }
    return key;
  }

  /**
   * State machine version 1 stores no group. A backlog scan, whose {@code minDueTime} is 0, does
   * not look it up, because it reads in key order only what the buffer has room for.
   */
  private int readTimerGroup(KeyValueReader store, String runId, byte[] value) {
    return value.length == 0 && minDueTime > 0
        ? TimerIndex.readGroup(store, runId)
        : DueIndex.decodeGroup(value);
  }
}
