package dev.mailrun.storage;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import java.util.function.LongSupplier;

/**
 * The applied state of all replicas of a node. Every method blocks and is thread-safe. After a
 * crash, the store holds a prefix of its writes that includes all writes before the last flush.
 */
public interface StateStore extends KeyValueReader, AutoCloseable {
  /** Applies {@code batch} atomically. It is visible at once, and durable after a flush. */
  void write(WriteBatch batch);

  /** Deletes the keys of {@code slots} in every table but REPLICAS, ordered like a write. */
  void deleteSlots(SlotRange slots);

  /** Makes all earlier writes durable. */
  void flush();

  /** Returns whether a flush would free disk space even without writes. It does not block. */
  default boolean canFlushFreeSpace() {
    return false;
  }

  /** Returns a view of the current contents. */
  Snapshot openSnapshot();

  long estimateSizeBytes(SlotRange slots);

  /**
   * Starts to free the disk space of flushed deletions in the background.
   *
   * @param freeBytes returns the free disk space, which temporary files must not exhaust
   */
  default void reclaimSpace(LongSupplier freeBytes) {}

  @Override
  void close();

  /** An immutable view of the store. */
  interface Snapshot extends KeyValueReader, AutoCloseable {
    @Override
    void close();
  }
}
