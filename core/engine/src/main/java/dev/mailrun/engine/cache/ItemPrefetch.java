package dev.mailrun.engine.cache;

import dev.mailrun.engine.item.ItemKey;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.WriteBuffer;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the items that an operation needs outside a run's record, off the engine's thread. It finds
 * them by executing the operation on a private copy of the run as it was last encoded.
 *
 * <p>A prefetch never changes a result: the operation reads buffered writes first, and reads from
 * the store whatever was not prefetched.
 */
public final class ItemPrefetch {
  private final RunHandle handle;
  private final byte[] encodedRecord;
  private final List<Consumer<Run>> operations = new ArrayList<>(1);
  private final int storedCheckpointCount;
  private final long expectedBytes;
  private Map<ItemKey, byte @Nullable []> values = Map.of();
  private long loadedBytes;
  private long costBytes;
  private boolean isComplete;

  public ItemPrefetch(RunHandle handle, byte[] encodedRecord, Consumer<Run> operation) {
    this.handle = handle;
    this.encodedRecord = encodedRecord;
    operations.add(operation);
    this.storedCheckpointCount = handle.getStoredCheckpointCount();
    this.expectedBytes = handle.estimateItemBytes();
  }

  public Consumer<Run> getOperation() {
    return operations.getFirst();
  }

  /**
   * Adds the operation of {@code later} if it starts from the same record, which is then decoded
   * once. Returns whether this prefetch now serves both. Neither may have begun to read.
   */
  public boolean tryMerge(ItemPrefetch later) {
    return Arrays.equals(encodedRecord, later.encodedRecord) && operations.addAll(later.operations);
  }

  /** Returns an estimate of the bytes that {@link #readItems} loads. It is not a bound. */
  public long getExpectedBytes() {
    return expectedBytes;
  }

  /**
   * Returns whether {@link #readItems} has ended early because items may await a checkpoint. If
   * that is stored before the operation, the engine's thread reads them from the store.
   */
  public boolean hasMissedUnstoredItems() {
    return !isComplete
        && (handle.hasUnstoredChanges()
            || handle.getStoredCheckpointCount() != storedCheckpointCount);
  }

  /** Returns the heap of the values that {@link #readItems} has read. */
  public long getLoadedBytes() {
    return loadedBytes;
  }

  /** Returns the {@link WriteBuffer#getCostBytes cost} that the operation had on the copy. */
  public long getCostBytes() {
    return costBytes;
  }

  /**
   * Reads the items. It blocks, may run on any thread, and may be repeated.
   *
   * @param tryReserve gets the total size so far before each value is kept. If it returns false,
   *     the read ends and keeps nothing.
   */
  public void readItems(KeyValueReader store, LongPredicate tryReserve) {
    var reader = new RecordingReader(store, tryReserve);
    values = reader.getValues();
    var buffer = new WriteBuffer(reader);
    var items = new RunItems(handle.getKey(), buffer);
    try {
      Run copy = Run.decode(handle.getRunId(), encodedRecord, items, handle.getInlineLimits());
      for (Consumer<Run> operation : operations) {
        reader.beginOperation();
        operation.accept(copy);
      }
      isComplete = true;
    } catch (RecordingReader.ReservationRefusedException e) {
      values = Map.of();
    } catch (RuntimeException e) {
      // Corruption or an I/O error must not make the engine's thread repeat the blocking read. A
      // store that is closed throws an IllegalStateException.
      if (reader.isReadingStore && !(e instanceof IllegalStateException)) {
        throw e;
      }
      // The store is at another checkpoint than the record, so an item may be missing or belong to
      // a later run with the same ID. The values so far are valid, and a real error recurs in the
      // operation itself.
    }
    loadedBytes = reader.getLoadedBytes();
    costBytes = Math.max(buffer.getCostBytes(), loadedBytes);
  }

  /**
   * Runs {@code action} on the engine's thread, with the values of {@link #readItems} in place of
   * store reads. The run must have stayed pinned since the prefetch was created.
   */
  public void runWithItems(Runnable action) {
    exposeItems();
    action.run();
    handle.setPrefetchedItems(Map.of());
  }

  /** Like {@link #runWithItems}, for an operation with a result. */
  public <T> T callWithItems(Supplier<T> operation) {
    exposeItems();
    T result = operation.get();
    handle.setPrefetchedItems(Map.of());
    return result;
  }

  private void exposeItems() {
    // A checkpoint that was stored meanwhile may have changed an item after it was read.
    if (handle.getStoredCheckpointCount() != storedCheckpointCount && !values.isEmpty()) {
      values
          .entrySet()
          .removeIf(
              item ->
                  handle.hasDeletedRun()
                      || !item.getKey().isImmutable()
                      || item.getValue() == null);
    }
    handle.setPrefetchedItems(values);
  }
}
