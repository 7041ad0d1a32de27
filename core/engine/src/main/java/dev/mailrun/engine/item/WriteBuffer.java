package dev.mailrun.engine.item;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a partition's items and archived histories that are not yet visible in the store.
 * Reads see them first, so that no result depends on the timing of checkpoints.
 */
public final class WriteBuffer {
  private static final long ENTRY_OVERHEAD_BYTES = 112;

  /** An item, event or history entry takes about as long to process as this many further bytes. */
  private static final long ITEM_COST_BYTES = 1 << 10;

  private final KeyValueReader store;
  private Map<ItemKey, WriteBatch.Mutation> dirty = new LinkedHashMap<>();
  private Map<ItemKey, WriteBatch.Mutation> inFlight = new LinkedHashMap<>();
  private Map<ItemKey, byte @Nullable []> prefetched = Map.of();
  private long dirtyBytes;
  private long costBytes;

  public WriteBuffer(KeyValueReader store) {
    this.store = store;
  }

  byte @Nullable [] get(Table table, byte[] key) {
    var bufferKey = new ItemKey(table, key);
    WriteBatch.Mutation mutation = dirty.get(bufferKey);
    if (mutation == null) {
      mutation = inFlight.get(bufferKey);
    }
    if (mutation != null) {
      return mutation.value();
    }
    return prefetched.containsKey(bufferKey) ? prefetched.get(bufferKey) : store.get(table, key);
  }

  /** Uses {@code values} in place of the store reads of their keys, until the next call. */
  public void setPrefetchedItems(Map<ItemKey, byte @Nullable []> values) {
    prefetched = values;
  }

  /** Buffers a put, or a delete if {@code value} is null. */
  void write(Table table, byte[] key, byte @Nullable [] value) {
    var mutation = new WriteBatch.Mutation(table, key, value);
    WriteBatch.Mutation replaced = dirty.put(new ItemKey(table, key), mutation);
    dirtyBytes += estimateBytes(mutation) - (replaced == null ? 0 : estimateBytes(replaced));
  }

  /** Returns the work that has been done on items so far. It must decide no result. */
  public long getCostBytes() {
    return costBytes;
  }

  void addCost(long itemCount, long sizeBytes) {
    costBytes += itemCount * ITEM_COST_BYTES + sizeBytes;
  }

  public long getDirtyBytes() {
    return dirtyBytes;
  }

  public void drainWrites(WriteBatch batch) {
    for (WriteBatch.Mutation mutation : dirty.values()) {
      byte[] value = mutation.value();
      if (value == null) {
        batch.delete(mutation.table(), mutation.key());
      } else {
        batch.put(mutation.table(), mutation.key(), value);
      }
    }
    inFlight = dirty;
    dirty = new LinkedHashMap<>();
    dirtyBytes = 0;
  }

  public void onWritesStored() {
    inFlight = new LinkedHashMap<>();
  }

  private static long estimateBytes(WriteBatch.Mutation mutation) {
    byte[] value = mutation.value();
    return ENTRY_OVERHEAD_BYTES + mutation.key().length + (value == null ? 0 : value.length);
  }
}
