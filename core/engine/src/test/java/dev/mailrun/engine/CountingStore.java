package dev.mailrun.engine;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.SortedMapStore;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** A store in memory that counts its point reads. */
public final class CountingStore implements KeyValueReader {
  private final SortedMapStore store = new SortedMapStore();
  public long readCount;
  long readBytes;
  long payloadReadCount;

  void write(WriteBatch batch) {
    store.write(batch);
  }

  public List<DueIndex.Entry> getDueEntries(Table index) {
    return store.getEntries(index).keySet().stream().map(DueIndex::decodeKey).toList();
  }

  public int getKeyCount(Table table) {
    return store.getEntries(table).size();
  }

  /** Returns every key and value as text, for comparison. */
  public List<String> dumpContents() {
    HexFormat hex = HexFormat.of();
    List<String> lines = new ArrayList<>();
    for (Table table : Table.values()) {
      store
          .getEntries(table)
          .forEach(
              (key, value) ->
                  lines.add(table + " " + hex.formatHex(key) + " " + hex.formatHex(value)));
    }
    return lines;
  }

  @Override
  public byte[] get(Table table, byte[] key) {
    readCount++;
    payloadReadCount += table == Table.PAYLOADS ? 1 : 0;
    byte[] value = store.get(table, key);
    readBytes += value == null ? 0 : value.length;
    return value;
  }

  @Override
  public Cursor openCursorAfter(Table table, byte[] endKey, long time) {
    return store.openCursorAfter(table, endKey, time);
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    return store.openCursor(table, endKey);
  }
}
