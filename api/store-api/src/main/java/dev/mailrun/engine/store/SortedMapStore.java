package dev.mailrun.engine.store;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store on the heap for an engine without a node. All use must be on one thread at a time. */
public final class SortedMapStore implements KeyValueReader {
  private final Map<Table, NavigableMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);

  public void write(WriteBatch batch) {
    for (WriteBatch.Mutation mutation : batch.getMutations()) {
      byte[] value = mutation.value();
      if (mutation.table() == Table.ARCHIVE_EXPIRY) {
        expireRows(ArchiveExpiry.decode(mutation));
      } else if (value == null
          || (ArchiveRows.isArchiveTable(mutation.table()) && ArchiveRows.isTombstone(value))) {
        getEntries(mutation.table()).remove(mutation.key());
      } else if (mutation.table() != Table.ERASURES) {
        getEntries(mutation.table()).put(mutation.key(), value);
      }
    }
  }

  private void expireRows(ArchiveExpiry expiry) {
    byte[] firstKey = Slots.encodeKeyPrefix(expiry.slots().firstSlot());
    byte[] endKey = Slots.encodeKeyPrefix(expiry.slots().endSlot());
    for (Table table : ArchiveRows.TABLES) {
      getEntries(table)
          .subMap(firstKey, endKey)
          .values()
          .removeIf(value -> ArchiveRows.getTime(value) <= expiry.getHorizon(table));
    }
  }

  /** Returns a live view of {@code table}. */
  public NavigableMap<byte[], byte[]> getEntries(Table table) {
    return tables.computeIfAbsent(table, unused -> new TreeMap<>(Arrays::compareUnsigned));
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return getEntries(table).get(key);
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    return new MapCursor(new TreeMap<>(getEntries(table).headMap(endKey, false)));
  }

  @Override
  public Cursor openCursorAfter(Table table, byte[] endKey, long time) {
    var entries = new TreeMap<>(getEntries(table).headMap(endKey, false));
    entries.values().removeIf(value -> ArchiveRows.getTime(value) <= time);
    return new MapCursor(entries);
  }

  private static final class MapCursor implements Cursor {
    private final NavigableMap<byte[], byte[]> entries;
    private Map.@Nullable Entry<byte[], byte[]> current;

    MapCursor(NavigableMap<byte[], byte[]> entries) {
      this.entries = entries;
    }

    @Override
    public boolean seek(byte[] key) {
      current = entries.ceilingEntry(key);
      return current != null;
    }

    @Override
    public boolean next() {
      current = entries.higherEntry(getKey());
      return current != null;
    }

    @Override
    public byte[] getKey() {
      return requireNonNull(current).getKey();
    }

    @Override
    public byte[] getValue() {
      return requireNonNull(current).getValue();
    }

    @Override
    public void close() {}
  }
}
