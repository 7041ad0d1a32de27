package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StoreKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Yields the rows of one table that the record log holds, in key order. It sorts the entries of one
 * slot at a time, and only as far as they are read: most scans need the first few of a slot.
 */
final class RecordCursor implements KeyValueReader.Cursor {
  @SuppressWarnings("ArrayRecordComponent")
  private record Row(byte[] key, RecordEntry entry) implements Comparable<Row> {
    @Override
    public int compareTo(Row other) {
      return Arrays.compareUnsigned(key, other.key);
    }
  }

  private final RecordIndex.Snapshot index;
  private final SegmentFiles files;
  private final IndexKeyCodec keyCodec;
  private final Table table;
  private final byte[] endKey;
  private final int endSlot;
  private final int firstShard;
  private final boolean hasPackedRows;

  private int loadedSlot = -1;
  private List<Row> slotRows = List.of();
  private @Nullable Row current;

  /** The rows of the slot after {@link #current}, or null until {@link #next} needs them. */
  private @Nullable PriorityQueue<Row> laterRows;

  RecordCursor(
      RecordIndex.Snapshot index,
      SegmentFiles files,
      IndexKeyCodec keyCodec,
      Table table,
      byte[] endKey) {
    this.index = index;
    this.files = files;
    this.keyCodec = keyCodec;
    this.table = table;
    this.endKey = endKey;
    this.firstShard = LogKeys.getShard(table, 0);
    this.hasPackedRows = IndexKeyCodec.canPack(table);
    int slotBound = StoreKeys.decodeSlot(endKey) + (endKey.length > StoreKeys.SLOT_BYTES ? 1 : 0);

    this.endSlot = LogKeys.hasRowsOf(table) ? Math.min(Slots.COUNT, slotBound) : 0;
  }

  @Override
  public boolean seek(byte[] key) {
    return seekFromSlot(StoreKeys.decodeSlot(key), key);
  }

  @Override
  public boolean next() {
    Row previous = getRow();
    if (laterRows == null) {
      laterRows =
          new PriorityQueue<>(
              slotRows.stream().filter(row -> row.compareTo(previous) > 0).toList());
    }
    current = laterRows.poll();
    return current != null || seekFromSlot(loadedSlot + 1, previous.key());
  }

  @Override
  public byte[] getKey() {
    return getRow().key();
  }

  @Override
  public byte[] getValue() {
    RecordEntry entry = getRow().entry();
    return hasPackedRows ? keyCodec.unpackValue(getPackedKey(entry)) : files.readValue(entry);
  }

  @Override
  public void close() {}

  private Row getRow() {
    return requireNonNull(current, "the cursor is not positioned on a key");
  }

  private boolean seekFromSlot(int firstSlot, byte[] key) {
    current = null;
    laterRows = null;
    for (int slot = findUsedSlot(firstSlot);
        slot < endSlot && current == null;
        slot = findUsedSlot(slot + 1)) {
      for (Row row : loadRows(slot)) {
        if (Arrays.compareUnsigned(row.key(), key) >= 0
            && (current == null || row.compareTo(current) < 0)) {
          current = row;
        }
      }
    }
    return current != null;
  }

  private int findUsedSlot(int firstSlot) {
    return index.findUsedShard(firstShard + firstSlot) - firstShard;
  }

  private List<Row> loadRows(int slot) {
    if (slot != loadedSlot) {
      List<RecordEntry> entries = index.listEntries(firstShard + slot, table);
      loadedSlot = slot;
      slotRows = new ArrayList<>(entries.size());
      for (RecordEntry entry : entries) {
        byte[] key =
            hasPackedRows
                ? keyCodec.unpackKey(getPackedKey(entry), entry.key())
                : LogKeys.decodeKey(entry.key());
        if (Arrays.compareUnsigned(key, endKey) < 0) {
          slotRows.add(new Row(key, entry));
        }
      }
    }
    return slotRows;
  }

  private long getPackedKey(RecordEntry entry) {
    return table == Table.LISTING ? entry.listingKey() : entry.dueKey();
  }
}
