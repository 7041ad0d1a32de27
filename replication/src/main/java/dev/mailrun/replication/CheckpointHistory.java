package dev.mailrun.replication;

import com.google.protobuf.ByteString;
import dev.mailrun.replication.proto.Checkpoint;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent checkpoints of one group, for a member that restarts: it has lost those since its last
 * flush, and has missed later ones. Followers keep them too, because that member may be the leader.
 * The history may have gaps, whose entries the member executes (journal/checkpoint-history.md).
 */
final class CheckpointHistory {
  /** Covers the period and the duration of a flush, and a failover. */
  static final int RETENTION_TICKS = 100;

  /** A checkpoint whose rows are in the pool. */
  record Retained(Checkpoint header, PagePool.Block rows, long expiryTick) {
    Checkpoint load() {
      return replaceRows(header, rows.copyToHeap()).build();
    }
  }

  private final PagePool pool;
  private final NavigableMap<Long, Retained> retainedByIndex = new TreeMap<>();
  private long pinnedIndex = Long.MAX_VALUE;
  private long tickCount;

  CheckpointHistory(PagePool pool) {
    this.pool = pool;
  }

  /**
   * Retains {@code checkpoint} unless the pool is full of pinned ones. A member needs the oldest
   * first, and frees their memory as it stores them.
   */
  void add(Checkpoint checkpoint) {
    PagePool.Block rows = pool.store(checkpoint.getRows().getData());
    while (rows == null && evictOldest(Long.MAX_VALUE)) {
      rows = pool.store(checkpoint.getRows().getData());
    }
    if (rows != null) {
      // The metadata of a received checkpoint is a view of its whole frame.
      ByteString metadata = ByteString.copyFrom(checkpoint.getMetadata().toByteArray());
      Checkpoint header = replaceRows(checkpoint, ByteString.EMPTY).setMetadata(metadata).build();
      Retained replaced =
          retainedByIndex.put(
              checkpoint.getIndex(), new Retained(header, rows, tickCount + RETENTION_TICKS));
      if (replaced != null) {
        pool.release(replaced.rows());
      }
    }
  }

  /** Returns the first checkpoint that ends after {@code index}. */
  @Nullable Retained findNext(long index) {
    Map.Entry<Long, Retained> next = retainedByIndex.higherEntry(index);
    return next == null ? null : next.getValue();
  }

  /** Evicts expired checkpoints, but from now on none that ends after {@code newPinnedIndex}. */
  void tick(long newPinnedIndex) {
    pinnedIndex = newPinnedIndex;
    tickCount++;
    if (pool.isNearlyFull()) {
      // Makes room for the groups that have a member down, which can evict nothing.
      evictOldest(Long.MAX_VALUE);
    }
    boolean evicted = true;
    while (evicted) {
      evicted = evictOldest(tickCount);
    }
  }

  void clear() {
    retainedByIndex.values().forEach(retained -> pool.release(retained.rows()));
    retainedByIndex.clear();
  }

  private boolean evictOldest(long maxExpiryTick) {
    Map.Entry<Long, Retained> oldest = retainedByIndex.firstEntry();
    if (oldest == null
        || oldest.getKey() > pinnedIndex
        || oldest.getValue().expiryTick() > maxExpiryTick) {
      return false;
    }
    pool.release(retainedByIndex.pollFirstEntry().getValue().rows());
    return true;
  }

  private static Checkpoint.Builder replaceRows(Checkpoint checkpoint, ByteString data) {
    return checkpoint.toBuilder().setRows(checkpoint.getRows().toBuilder().setData(data));
  }
}
