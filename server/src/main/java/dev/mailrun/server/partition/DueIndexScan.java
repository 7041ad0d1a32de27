package dev.mailrun.server.partition;

import dev.mailrun.engine.DueIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One bounded pass over some slots of a due index. It runs off the loop. */
final class DueIndexScan {
  /** The first key of a slot that has not been read, and the due time of that key. */
  @SuppressWarnings("ArrayRecordComponent")
  record SlotPosition(int slot, long dueTime, byte @Nullable [] key) {}

  final List<DueRun> runs = new ArrayList<>();

  /** The first entry before {@code minDueTime} of each slot that has one. */
  final List<SlotPosition> earlierPositions = new ArrayList<>();

  /** The first entry after {@code maxDueTime} of each slot that has one. */
  final List<SlotPosition> laterPositions = new ArrayList<>();

  /** The positions that remained when the scan had {@code maxRunCount} runs. */
  final List<SlotPosition> unread = new ArrayList<>();

  final long minDueTime;
  private final long maxDueTime;
  private final Table table;
  private final String workflow;
  private final List<SlotPosition> starts;
  private final int maxRunCount;

  /** {@code starts} is ordered by slot. Both due times are inclusive. */
  DueIndexScan(
      Table table,
      String workflow,
      List<SlotPosition> starts,
      long minDueTime,
      long maxDueTime,
      int maxRunCount) {
    this.table = table;
    this.workflow = workflow;
    this.starts = starts;
    this.minDueTime = minDueTime;
    this.maxDueTime = maxDueTime;
    this.maxRunCount = maxRunCount;
  }

  /** Returns a view, because the queues of many workflows can wait for their scans at once. */
  static List<SlotPosition> listSlotStarts(SlotRange slots) {
    return new AbstractList<>() {
      @Override
      public SlotPosition get(int offset) {
        return new SlotPosition(slots.firstSlot() + offset, 0, null);
      }

      @Override
      public int size() {
        return slots.size();
      }
    };
  }

  DueIndexScan execute(KeyValueReader store) {
    byte[] endKey = DueIndex.encodeSeekKey(starts.getLast().slot(), workflow, Long.MAX_VALUE);
    try (KeyValueReader.Cursor cursor = store.openCursor(table, endKey)) {
      byte[] key = new byte[0];
      for (SlotPosition start : starts) {
        if (key == null) {
          break;
        }
        if (runs.size() >= maxRunCount) {
          unread.add(start);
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
        key = readSlot(cursor, start.slot(), key);
      }
    }
    return this;
  }

  /** Reads from {@code firstKey} on, and returns the key at which the cursor stops. */
  private byte @Nullable [] readSlot(
      KeyValueReader.Cursor cursor, int slot, byte @Nullable [] firstKey) {
    byte[] key = firstKey;
    while (key != null) {
      DueIndex.Entry entry = DueIndex.decodeKey(key);
      if (entry.slot() != slot || !entry.workflow().equals(workflow)) {
        break;
      }
      long dueTime = entry.dueTime();
      if (dueTime > maxDueTime || runs.size() >= maxRunCount) {
        (dueTime > maxDueTime ? laterPositions : unread).add(new SlotPosition(slot, dueTime, key));
        break;
      }
      boolean hasKey;
      if (dueTime < minDueTime) {
        earlierPositions.add(new SlotPosition(slot, dueTime, key));
        hasKey = cursor.seek(DueIndex.encodeSeekKey(slot, workflow, minDueTime));
      } else {
        int group = table == Table.TIMERS ? DueIndex.decodeWorkflowHash(cursor.getValue()) : 0;
        runs.add(new DueRun(entry.runId(), slot, group, dueTime, dueTime));
        hasKey = cursor.next();
      }
      key = hasKey ? cursor.getKey() : null;
    }
    return key;
  }
}
