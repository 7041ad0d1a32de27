package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard of RUNS. The value of a cell is an encoded {@link RecordEntry} without its key. */
final class RunShardIndex extends ShardIndex {
  private static final int VALUE_BYTES = RecordEntry.KEY_LENGTH_OFFSET;

  /** The load factor is at most 0.75, because a cell has at least 36 bytes. */
  private static final int CAPACITY_BYTES_PER_BUCKET = 27;

  private int timerCount;
  private int retentionCount;

  RunShardIndex(int hashSeed) {
    super(hashSeed);
  }

  static int computeEntryBytes(int keyBytes) {
    return computeCellBytes(keyBytes, VALUE_BYTES);
  }

  @Override
  @Nullable RecordEntry findEntry(byte[] key) {
    ByteBuffer bytes = getBytes();
    int offset = findOffset(bytes, key);
    return offset < 0 ? null : RecordEntry.readFrom(bytes, getValueOffset(bytes, offset), key);
  }

  @Override
  @Nullable RecordEntry replaceEntry(byte[] key, @Nullable RecordEntry entry) {
    ByteBuffer bytes = getBytes();
    int offset = findOffset(bytes, key);
    if (offset < 0) {
      if (entry != null) {
        addEntry(entry);
      }
      return null;
    }
    RecordEntry previous = RecordEntry.readFrom(bytes, getValueOffset(bytes, offset), key);
    countEntry(previous, -1);
    if (entry == null) {
      removeCell(bytes, offset);
    } else {
      entry.writeWithoutKey(bytes, getValueOffset(bytes, offset));
      countEntry(entry, 1);
    }
    return previous;
  }

  @Override
  void addEntry(RecordEntry entry) {
    ByteBuffer value = appendCell(entry.key(), VALUE_BYTES);
    entry.writeWithoutKey(value, value.position());
    countEntry(entry, 1);
  }

  @Override
  List<RecordEntry> listEntries(Table table) {
    boolean hasNoRows =
        (table == Table.TIMERS && timerCount == 0)
            || (table == Table.RETENTION && retentionCount == 0);
    return hasNoRows ? new ArrayList<>() : super.listEntries(table);
  }

  @Override
  void collectEntries(ByteBuffer bytes, int offset, Table table, List<RecordEntry> entries) {
    int valueOffset = getValueOffset(bytes, offset);
    int field =
        table == Table.LISTING ? RecordEntry.LISTING_KEY_OFFSET : RecordEntry.DUE_KEY_OFFSET;
    if (!IndexKeyCodec.canPack(table)
        || IndexKeyCodec.isKeyOf(table, bytes.getLong(valueOffset + field))) {
      entries.add(RecordEntry.readFrom(bytes, valueOffset, readKey(bytes, offset)));
    }
  }

  @Override
  int readValueBytes(ByteBuffer bytes, int valueOffset) {
    return VALUE_BYTES;
  }

  @Override
  int getCapacityBytesPerBucket() {
    return CAPACITY_BYTES_PER_BUCKET;
  }

  private void countEntry(RecordEntry entry, int sign) {
    timerCount += IndexKeyCodec.isKeyOf(Table.TIMERS, entry.dueKey()) ? sign : 0;
    retentionCount += IndexKeyCodec.isKeyOf(Table.RETENTION, entry.dueKey()) ? sign : 0;
  }
}
