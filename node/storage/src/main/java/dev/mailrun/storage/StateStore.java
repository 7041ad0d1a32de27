package dev.mailrun.storage;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.disk.CorruptionException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of all replicas of a node. Every method blocks and is thread-safe. After a
 * crash, the store holds a prefix of its writes that includes all writes before the last flush.
 */
public interface StateStore extends KeyValueReader, AutoCloseable {
  /** The result of {@link #getIfCached} if only the disk has the answer. Compare by identity. */
  @SuppressWarnings("MutablePublicArray")
  byte[] UNCACHED = new byte[0];

  /** Returns what {@link #get} does, or {@link #UNCACHED}. It does not block. */
  byte @Nullable [] getIfCached(Table table, byte[] key);

  /**
   * Applies {@code batch} atomically. It is visible at once, and durable after a flush.
   *
   * <p>Index rows must follow their run's record. A put to TIMERS, RETENTION or LISTING does not
   * overwrite a row. A batch that changes a stored run and puts its LISTING row deletes its
   * previous one or, if it had none, its RETENTION row.
   */
  void write(WriteBatch batch);

  /** Deletes the keys of {@code slots} in every table but REPLICAS, ordered like a write. */
  void deleteSlots(SlotRange slots);

  /** Makes all earlier writes durable. */
  void flush();

  /** Returns whether a flush would free disk space even without writes. It does not block. */
  default boolean canFlushFreeSpace() {
    return false;
  }

  /**
   * Returns whether reads of runs miss the page cache, so that other files should not take it. It
   * does not block.
   */
  default boolean isPageCacheTooSmall() {
    return false;
  }

  /** Returns a view of the current contents. */
  Snapshot openSnapshot();

  /** Returns the share of the store's files, with their garbage, that {@code slots} take. */
  long estimateSizeBytes(SlotRange slots);

  /** Reports the size of the files of a store that wraps this one. It does not block. */
  default void setWrapperSizeBytes(long sizeBytes) {}

  /** Starts to free the disk space of all flushed deletions in the background, at any cost. */
  default void reclaimSpace() {}

  /**
   * Starts a <i>scrub</i>, which removes from the files every byte of the rows that have been
   * replaced or deleted so far. Each flush continues it. None may be in progress.
   */
  void beginScrub();

  /** Returns whether the last scrub needs further flushes. It does not block. */
  boolean isScrubbing();

  @Override
  void close();

  /** An immutable view of the store. */
  interface Snapshot extends KeyValueReader, AutoCloseable {
    /** Promises that no other slots will be read, which makes a long-lived view cheaper. */
    default void restrictTo(List<SlotRange> slotRanges) {}

    @Override
    void close();
  }

  /**
   * Returns damage that the store's own maintenance has found, or null. Reads and writes that do
   * not need the damaged data go on. It does not block.
   */
  default @Nullable CorruptionException findDamage() {
    return null;
  }
}
