package dev.mailrun.engine.store;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Blocking reads, safe from any thread. An I/O error or corruption is an unchecked exception. */
public interface KeyValueReader {
  byte @Nullable [] get(Table table, byte[] key);

  /** Returns the values in the order of {@code keys}, with null for a missing key. */
  default List<byte @Nullable []> getAll(Table table, List<byte[]> keys) {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    for (byte[] key : keys) {
      values.add(get(table, key));
    }
    return values;
  }

  /**
   * Like {@link #getAll} for the first of distinct keys, until their values reach about {@code
   * maxBytes}. A snapshot reads them in the order that is cheapest.
   */
  default List<byte @Nullable []> getLeadingValues(Table table, List<byte[]> keys, long maxBytes) {
    List<byte @Nullable []> values = new ArrayList<>();
    for (long sizeBytes = 0; values.size() < keys.size() && sizeBytes < maxBytes; ) {
      byte[] value = get(table, keys.get(values.size()));
      values.add(value);
      sizeBytes += value == null ? 0 : value.length;
    }
    return values;
  }

  /** Opens an unpositioned cursor over a consistent view of the keys below {@code endKey}. */
  Cursor openCursor(Table table, byte[] endKey);

  /** Opens a cursor over a table of {@link ArchiveRows} that may omit rows up to {@code time}. */
  default Cursor openCursorAfter(Table table, byte[] endKey, long time) {
    return openCursor(table, endKey);
  }

  /** Scans the rows of {@code tables} in {@code slots}. The reader must be a snapshot. */
  default RowScan scanRows(List<Table> tables, SlotRange slots) {
    return new OrderedRowScan(this, tables, slots);
  }

  /** A forward iterator for one thread. */
  interface Cursor extends AutoCloseable {
    /** Moves to the first key at or after {@code key}, and returns whether one exists. */
    boolean seek(byte[] key);

    /**
     * Like {@link #seek}, but finds only keys that have the first {@code prefixLength} bytes of
     * {@code key}. A store may then skip other keys until the next seek.
     */
    default boolean seekInPrefix(byte[] key, int prefixLength) {
      if (!seek(key)) {
        return false;
      }
      byte[] found = getKey();
      return found.length >= prefixLength
          && Arrays.equals(found, 0, prefixLength, key, 0, prefixLength);
    }

    /**
     * Returns a slot from {@code firstSlot} on before which no key is, at most {@link Slots#COUNT}.
     * It may cost less than a seek, and leaves the cursor unpositioned.
     */
    default int skipEmptySlots(int firstSlot) {
      return seek(Slots.encodeKeyPrefix(firstSlot))
          ? ByteBuffer.wrap(getKey()).getChar()
          : Slots.COUNT;
    }

    /** Moves to the next key, and returns whether one exists. */
    boolean next();

    byte[] getKey();

    byte[] getValue();

    /** Counts the reads so far if they vary widely, as when a seek reads a block of many files. */
    default long getBlockReadCount() {
      return 0;
    }

    @Override
    void close();
  }
}
