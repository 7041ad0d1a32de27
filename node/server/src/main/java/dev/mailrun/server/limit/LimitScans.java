package dev.mailrun.server.limit;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The reads of LIMITED, whose keys are ordered by slot first. All of them block. */
public final class LimitScans {
  /** Beyond this many entries, a count is extrapolated from the slots so far. */
  private static final int MAX_COUNTED_ENTRIES = 20_000;

  private LimitScans() {}

  /**
   * Returns one entry each of up to {@code maxCount} queues that are not {@code known}. The scan
   * begins after the queue of {@code previous} in its slot, and wraps around.
   */
  public static List<DueIndex.Entry> findQueues(
      KeyValueReader store,
      SlotRange slots,
      DueIndex.@Nullable Entry previous,
      Set<String> known,
      int maxCount) {
    byte[] firstKey = Slots.encodeKeyPrefix(slots.firstSlot());
    byte[] startKey = previous == null ? firstKey : encodeKeyAfterQueue(previous);
    Map<String, DueIndex.Entry> entriesByName = new LinkedHashMap<>();
    for (byte[][] range :
        new byte[][][] {{startKey, Slots.encodeKeyPrefix(slots.endSlot())}, {firstKey, startKey}}) {
      try (KeyValueReader.Cursor cursor = store.openCursor(Table.LIMITED, range[1])) {
        byte[] key = range[0];
        while (entriesByName.size() < maxCount && cursor.seek(key)) {
          DueIndex.Entry entry = DueIndex.decodeKey(cursor.getKey());
          if (!known.contains(entry.workflow())) {
            entriesByName.putIfAbsent(entry.workflow(), entry);
          }
          key = encodeKeyAfterQueue(entry);
        }
      }
    }
    return List.copyOf(entriesByName.values());
  }

  private static byte[] encodeKeyAfterQueue(DueIndex.Entry entry) {
    return DueIndex.encodeSeekKey(entry.slot(), entry.workflow(), Long.MAX_VALUE);
  }

  /** Returns the first {@code maxCount} entries of a queue from {@code first} on. */
  static NavigableSet<QueuedRun> readOldest(
      KeyValueReader store, int[] slots, String queueName, QueuedRun first, int maxCount) {
    var oldest = new TreeSet<QueuedRun>();
    visitEntries(
        store,
        slots,
        queueName,
        first.queueTime(),
        entry -> {
          var run = new QueuedRun(entry.dueTime(), entry.runId());
          if (run.compareTo(first) >= 0) {
            oldest.add(run);
          }
          if (oldest.size() > maxCount) {
            oldest.removeLast();
          }
          return oldest.size() < maxCount || oldest.last().queueTime() >= run.queueTime();
        });
    return oldest;
  }

  /** Run IDs are hashed to slots, which makes the first slots a random sample. */
  static long estimateCount(KeyValueReader store, int[] slots, String queueName) {
    long[] count = {0};
    for (int index = 0; index < slots.length; ) {
      int endIndex = Math.min(slots.length, index + Math.ceilDiv(slots.length, 64));
      visitEntries(
          store, Arrays.copyOfRange(slots, index, endIndex), queueName, 0, _ -> ++count[0] > 0);
      index = endIndex;
      if (count[0] >= MAX_COUNTED_ENTRIES) {
        return count[0] * slots.length / index;
      }
    }
    return count[0];
  }

  /**
   * Passes the entries from {@code minTime} on to {@code visitor}, in each of the ascending {@code
   * slots} for as long as that is true.
   */
  private static void visitEntries(
      KeyValueReader store,
      int[] slots,
      String queueName,
      long minTime,
      Predicate<DueIndex.Entry> visitor) {
    if (slots.length == 0) {
      return;
    }
    try (KeyValueReader.Cursor cursor = openCursor(store, slots[slots.length - 1] + 1)) {
      int cursorSlot = 0;
      for (int slot : slots) {
        if (slot < cursorSlot) {
          continue;
        }
        if (!cursor.seek(DueIndex.encodeSeekKey(slot, queueName, minTime))) {
          return;
        }
        DueIndex.Entry entry = DueIndex.decodeKey(cursor.getKey());
        while (entry.slot() == slot
            && entry.workflow().equals(queueName)
            && visitor.test(entry)
            && cursor.next()) {
          entry = DueIndex.decodeKey(cursor.getKey());
        }
        cursorSlot = entry.slot();
      }
    }
  }

  private static KeyValueReader.Cursor openCursor(KeyValueReader store, int endSlot) {
    return store.openCursor(Table.LIMITED, Slots.encodeKeyPrefix(endSlot));
  }
}
