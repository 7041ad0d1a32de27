package dev.mailrun.server.partition;

import dev.mailrun.engine.DueIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One bounded pass over some slots of a due index. It runs off the loop. */
final class DueIndexScan {
  /** The first key of a slot that has not been read, and the due time of that key. */
  @SuppressWarnings("ArrayRecordComponent")
  record SlotPosition(int slot, long dueTime, byte @Nullable [] key) {}

  private final Table table;
  private final String workflow;
  private final List<SlotPosition> starts;
  private final long horizon;
  private final long skippedDueTime;
  private final int maxEntries;
  private final List<DueIndex.Entry> entries = new ArrayList<>();
  private final List<SlotPosition> remainders = new ArrayList<>();

  /**
   * @param starts ordered by slot
   * @param horizon the largest due time to read
   * @param skippedDueTime the due time whose entries are left out, or -1
   */
  DueIndexScan(
      Table table,
      String workflow,
      List<SlotPosition> starts,
      long horizon,
      long skippedDueTime,
      int maxEntries) {
    this.table = table;
    this.workflow = workflow;
    this.starts = starts;
    this.horizon = horizon;
    this.skippedDueTime = skippedDueTime;
    this.maxEntries = maxEntries;
  }

  List<DueIndex.Entry> getEntries() {
    return entries;
  }

  /** Returns the next position of every slot that has further entries. */
  List<SlotPosition> getRemainders() {
    return remainders;
  }

  DueIndexScan execute(KeyValueReader store) {
    byte[] endKey = DueIndex.encodeSeekKey(starts.getLast().slot(), workflow, Long.MAX_VALUE);
    try (KeyValueReader.Cursor cursor = store.openCursor(table, endKey)) {
      byte[] key = new byte[0];
      for (SlotPosition start : starts) {
        if (key == null) {
          break;
        }
        if (entries.size() >= maxEntries) {
          remainders.add(start);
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
      if (entry.dueTime() > horizon || entries.size() >= maxEntries) {
        remainders.add(new SlotPosition(slot, entry.dueTime(), key));
        break;
      }
      if (entry.dueTime() == skippedDueTime) {
        byte[] nextKey = DueIndex.encodeSeekKey(slot, workflow, skippedDueTime + 1);
        key = cursor.seek(nextKey) ? cursor.getKey() : null;
      } else {
        entries.add(entry);
        key = cursor.next() ? cursor.getKey() : null;
      }
    }
    return key;
  }
}
