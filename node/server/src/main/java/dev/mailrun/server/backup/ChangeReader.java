package dev.mailrun.server.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.log.Records;
import dev.mailrun.server.partition.ChangeJournal;
import dev.mailrun.server.partition.StoredPartition;
import dev.mailrun.server.partition.format.ChangeRow;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Reads a partition's {@link ChangeJournal} from the position of an earlier backup on. */
final class ChangeReader {
  /** Orders the elements of {@code ChangeRow.keys} by key, and so by slot, and then by table. */
  private static final Comparator<byte[]> KEY_ORDER =
      (first, second) -> {
        int order = Arrays.compareUnsigned(first, 1, first.length, second, 1, second.length);
        return order == 0 ? first[0] - second[0] : order;
      };

  /** The changed keys of the first slots of a range, which end at {@code endSlot}. */
  record ChangedKeys(NavigableSet<byte[]> keys, int endSlot) {}

  private interface RowVisitor {
    /** Returns false to skip the later rows that have {@code firstSlot}. */
    boolean visitRow(byte[] key, int firstSlot, ChangeRow row);
  }

  private final SlotRange slots;
  private final long startPosition;
  private final long startLogTime;

  ChangeReader(SlotRange slots, StoredPartition start) {
    this.slots = slots;
    startPosition = start.getPosition();
    startLogTime = start.getLogTime();
  }

  /**
   * Returns the slots whose rows cover every entry from the start to {@code end}. The log times
   * tell the start from an entry that took its position after a loss of data.
   */
  BitSet findCoveredSlots(KeyValueReader snapshot, StoredPartition end) {
    var covered = new BitSet();
    if (end.getPosition() == startPosition && end.getLogTime() == startLogTime) {
      covered.set(slots.firstSlot(), slots.endSlot());
      return covered;
    }
    long[] reachedPositions = new long[Slots.COUNT];
    // A split only narrows rows, so those of one slot are visited in the order of their positions.
    visitRows(
        snapshot,
        slots,
        startPosition + 1,
        (_, firstSlot, row) -> {
          int startIndex = row.getPositionsList().indexOf(startPosition);
          boolean hasStart = startIndex >= 0 && row.getLogTimes(startIndex) == startLogTime;
          long lastPosition = row.getPositionsList().getLast();
          Set<Integer> redactedSlots = Set.copyOf(row.getRedaction().getSlotsList());
          for (int slot = firstSlot;
              slot < Math.min(ChangeJournal.getEndSlot(row), slots.endSlot());
              slot++) {
            if (!redactedSlots.contains(slot)
                && (hasStart
                    || (reachedPositions[slot] > 0
                        && reachedPositions[slot] >= row.getPositions(0)))) {
              reachedPositions[slot] = lastPosition;
            }
          }
          return true;
        });
    for (int slot = slots.firstSlot(); slot < slots.endSlot(); slot++) {
      covered.set(slot, reachedPositions[slot] == end.getPosition());
    }
    return covered;
  }

  /** Returns the keys of at least one slot of {@code range}, and of as many as fit the limit. */
  ChangedKeys collectKeys(KeyValueReader snapshot, SlotRange range, int maxKeyCount) {
    NavigableSet<byte[]> keys = new TreeSet<>(KEY_ORDER);
    int[] endSlot = {range.endSlot()};
    visitRows(
        snapshot,
        new SlotRange(slots.firstSlot(), range.endSlot()),
        startPosition + 1,
        (_, firstSlot, row) -> {
          if (ChangeJournal.getEndSlot(row) <= range.firstSlot() || firstSlot >= endSlot[0]) {
            return false;
          }
          for (ByteString listed : row.getKeysList()) {
            byte[] key = listed.toByteArray();
            if (decodeSlot(key) >= range.firstSlot() && decodeSlot(key) < endSlot[0]) {
              keys.add(key);
            }
          }
          while (keys.size() > maxKeyCount && decodeSlot(keys.getLast()) > range.firstSlot()) {
            endSlot[0] = decodeSlot(keys.getLast());
            while (!keys.isEmpty() && decodeSlot(keys.getLast()) == endSlot[0]) {
              keys.removeLast();
            }
          }
          return true;
        });
    return new ChangedKeys(keys, endSlot[0]);
  }

  static int decodeSlot(byte[] changedKey) {
    return Byte.toUnsignedInt(changedKey[1]) << Byte.SIZE | Byte.toUnsignedInt(changedKey[2]);
  }

  /**
   * Returns deletions of up to {@code maxRowCount} rows that end before {@code logTime}, or by the
   * position of their partition in {@code positionsByFirstSlot}.
   */
  static WriteBatch trimRows(
      KeyValueReader store,
      Map<Integer, Long> positionsByFirstSlot,
      long logTime,
      int maxRowCount) {
    var positions = new TreeMap<>(positionsByFirstSlot);
    var deletions = new WriteBatch();
    visitRows(
        store,
        SlotRange.ALL,
        0,
        (key, firstSlot, row) -> {
          Map.Entry<Integer, Long> backedUp = positions.floorEntry(firstSlot);
          boolean isObsolete =
              (row.getLogTimesList().getLast() < logTime
                      || (backedUp != null
                          && row.getPositionsList().getLast() <= backedUp.getValue()))
                  && deletions.getMutations().size() < maxRowCount;
          if (isObsolete) {
            deletions.delete(Table.BACKUP_CHANGES, key);
          }
          return isObsolete;
        });
    return deletions;
  }

  /** Visits the rows that end at or after {@code minPosition}, in the order of their keys. */
  private static void visitRows(
      KeyValueReader store, SlotRange range, long minPosition, RowVisitor visitor) {
    try (KeyValueReader.Cursor cursor =
        store.openCursor(Table.BACKUP_CHANGES, Slots.encodeKeyPrefix(range.endSlot()))) {
      boolean found = cursor.seek(ChangeJournal.encodeRowKey(range.firstSlot(), minPosition));
      while (found) {
        byte[] key = cursor.getKey();
        int slot = RunKeys.decodeSlot(key);
        byte[] minKey = ChangeJournal.encodeRowKey(slot, minPosition);
        if (Arrays.compareUnsigned(key, minKey) < 0) {
          found = cursor.seek(minKey);
          continue;
        }
        ChangeRow row =
            Records.parse(ChangeRow.parser(), UnsafeByteOperations.unsafeWrap(cursor.getValue()));
        found =
            visitor.visitRow(key, slot, row)
                ? cursor.next()
                : cursor.seek(ChangeJournal.encodeRowKey(slot + 1, minPosition));
      }
    }
  }
}
