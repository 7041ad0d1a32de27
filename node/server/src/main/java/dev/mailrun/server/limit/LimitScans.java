package dev.mailrun.server.limit;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The reads of LIMITED, whose keys are ordered by slot first. All of them block. */
public final class LimitScans {
  /** Beyond this many entries, a count is extrapolated from the slots so far. */
  private static final int MAX_COUNTED_ENTRIES = 20_000;

  private LimitScans() {}

  /** Returns up to {@code maxCount} names of queues that have entries and are not {@code known}. */
  public static List<String> findQueueNames(
      KeyValueReader store, SlotRange slots, Set<String> known, int maxCount) {
    Set<String> names = new LinkedHashSet<>();
    try (KeyValueReader.Cursor cursor = openCursor(store, slots)) {
      byte[] key = Slots.encodeKeyPrefix(slots.firstSlot());
      while (names.size() < maxCount && cursor.seek(key)) {
        DueIndex.Entry entry = DueIndex.decodeKey(cursor.getKey());
        if (!known.contains(entry.workflow())) {
          names.add(entry.workflow());
        }
        key = DueIndex.encodeSeekKey(entry.slot(), entry.workflow(), Long.MAX_VALUE);
      }
    }
    return List.copyOf(names);
  }

  /** Returns the first {@code maxCount} entries of a queue from {@code first} on. */
  static NavigableSet<QueuedRun> readOldest(
      KeyValueReader store, SlotRange slots, String queueName, QueuedRun first, int maxCount) {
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
  static long estimateCount(KeyValueReader store, SlotRange slots, String queueName) {
    long[] count = {0};
    for (int slot = slots.firstSlot(); slot < slots.endSlot(); ) {
      int endSlot = Math.min(slots.endSlot(), slot + Math.ceilDiv(slots.size(), 64));
      visitEntries(store, new SlotRange(slot, endSlot), queueName, 0, _ -> ++count[0] > 0);
      slot = endSlot;
      if (count[0] >= MAX_COUNTED_ENTRIES) {
        return count[0] * slots.size() / (slot - slots.firstSlot());
      }
    }
    return count[0];
  }

  /** Passes each slot's entries from {@code minTime} on to {@code visitor}, while that is true. */
  private static void visitEntries(
      KeyValueReader store,
      SlotRange slots,
      String queueName,
      long minTime,
      Predicate<DueIndex.Entry> visitor) {
    try (KeyValueReader.Cursor cursor = openCursor(store, slots)) {
      int slot = slots.firstSlot();
      while (slot < slots.endSlot()
          && cursor.seek(DueIndex.encodeSeekKey(slot, queueName, minTime))) {
        DueIndex.Entry entry = DueIndex.decodeKey(cursor.getKey());
        while (entry.slot() == slot
            && entry.workflow().equals(queueName)
            && visitor.test(entry)
            && cursor.next()) {
          entry = DueIndex.decodeKey(cursor.getKey());
        }
        slot = Math.max(slot + 1, entry.slot());
      }
    }
  }

  private static KeyValueReader.Cursor openCursor(KeyValueReader store, SlotRange slots) {
    return store.openCursor(Table.LIMITED, Slots.encodeKeyPrefix(slots.endSlot()));
  }
}
