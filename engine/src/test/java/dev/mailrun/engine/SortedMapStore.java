package dev.mailrun.engine;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A store in memory that counts its reads. */
final class SortedMapStore implements KeyValueReader {
  private final Map<Table, NavigableMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);
  long readCount;

  SortedMapStore() {
    for (Table table : Table.values()) {
      tables.put(table, new TreeMap<>(Arrays::compareUnsigned));
    }
  }

  void write(WriteBatch batch) {
    for (WriteBatch.Mutation mutation : batch.getMutations()) {
      if (mutation.value() == null) {
        tables.get(mutation.table()).remove(mutation.key());
      } else {
        tables.get(mutation.table()).put(mutation.key(), mutation.value());
      }
    }
  }

  List<DueIndex.Entry> getDueEntries(Table index) {
    return tables.get(index).keySet().stream().map(DueIndex::decodeKey).toList();
  }

  int getKeyCount(Table table) {
    return tables.get(table).size();
  }

  /** Returns every key and value as text, for comparison. */
  List<String> dumpContents() {
    HexFormat hex = HexFormat.of();
    List<String> lines = new ArrayList<>();
    tables.forEach(
        (table, entries) ->
            entries.forEach(
                (key, value) ->
                    lines.add(table + " " + hex.formatHex(key) + " " + hex.formatHex(value))));
    return lines;
  }

  @Override
  public byte[] get(Table table, byte[] key) {
    readCount++;
    return tables.get(table).get(key);
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    NavigableMap<byte[], byte[]> view = new TreeMap<>(tables.get(table).headMap(endKey, false));
    return new Cursor() {
      private Map.Entry<byte[], byte[]> current;

      @Override
      public boolean seek(byte[] key) {
        readCount++;
        current = view.ceilingEntry(key);
        return current != null;
      }

      @Override
      public boolean next() {
        current = view.higherEntry(current.getKey());
        return current != null;
      }

      @Override
      public byte[] getKey() {
        return current.getKey();
      }

      @Override
      public byte[] getValue() {
        return current.getValue();
      }

      @Override
      public void close() {}
    };
  }
}
