package dev.mailrun.engine.cache;

import dev.mailrun.engine.item.ItemKey;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the values that an {@link ItemPrefetch} reads. A page needs consecutive events and history
 * entries, so after the first few of those it reads them in ranges, at a fraction of the cost of
 * point reads.
 */
final class RecordingReader implements KeyValueReader {
  private static final int POINT_READ_COUNT = 8;
  private static final int RANGE_ITEM_COUNT = 128;

  /** Bounds the unused values that scattered reads can cause. */
  private static final int MAX_RANGE_READ_COUNT = 64;

  /** The heap of a kept item besides its key and value. */
  private static final int ITEM_OVERHEAD_BYTES = 96;

  /** Ends the operation whose reads are recorded. */
  static final class ReservationRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ReservationRefusedException() {
      super(null, null, false, false);
    }
  }

  private final KeyValueReader store;
  private final LongPredicate tryReserve;
  private final Map<ItemKey, byte @Nullable []> values = new HashMap<>();

  /** Remains true if the store has thrown from {@link #get}. */
  boolean isReadingStore;

  private int numberedReadCount;
  private int rangeReadCount;
  private long loadedBytes;

  RecordingReader(KeyValueReader store, LongPredicate tryReserve) {
    this.tryReserve = tryReserve;
    this.store = store;
  }

  /** Returns the values that were read, with null for a key that is absent. */
  Map<ItemKey, byte @Nullable []> getValues() {
    return values;
  }

  /** The reads of one operation do not show that those of the next are consecutive. */
  void beginOperation() {
    numberedReadCount = 0;
  }

  long getLoadedBytes() {
    return loadedBytes;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    var itemKey = new ItemKey(table, key);
    if (!values.containsKey(itemKey)) {
      isReadingStore = true;
      if (table == Table.OVERFLOW
          && RunItems.isNumbered(key)
          && ++numberedReadCount > POINT_READ_COUNT
          && rangeReadCount < MAX_RANGE_READ_COUNT) {
        readRange(table, key);
      } else {
        keepValue(table, key, store.get(table, key));
      }
      isReadingStore = false;
    }
    return values.get(itemKey);
  }

  private void readRange(Table table, byte[] firstKey) {
    rangeReadCount++;
    try (Cursor cursor = openCursor(table, RunItems.advanceKey(firstKey, RANGE_ITEM_COUNT))) {
      for (boolean valid = cursor.seek(firstKey); valid; valid = cursor.next()) {
        keepValue(table, cursor.getKey(), cursor.getValue());
      }
    }
  }

  private void keepValue(Table table, byte[] key, byte @Nullable [] value) {
    loadedBytes += ITEM_OVERHEAD_BYTES + key.length + (value == null ? 0 : value.length);
    if (!tryReserve.test(loadedBytes)) {
      throw new ReservationRefusedException();
    }
    values.put(new ItemKey(table, key), value);
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    return store.openCursor(table, endKey);
  }
}
