package dev.mailrun.storage;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Frees the disk space of deleted keys in the background. RocksDB would wait for further writes to
 * their column family, which never come if the node has no other slots in it, or refuses writes
 * because its disk is nearly full.
 */
final class RangeCompactor {
  private final RocksDB database;
  private final CompactRangeOptions options;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("mailrun-reclaim").daemon().factory());

  private final AtomicBoolean reclaiming = new AtomicBoolean();

  RangeCompactor(RocksDB database, CompactRangeOptions options) {
    this.database = database;
    this.options = options;
  }

  void scheduleCompaction(ColumnFamilyHandle family, byte[] startKey, byte[] endKey) {
    executor.execute(() -> compactRange(family, startKey, endKey));
  }

  /** Compacts each of {@code families} that holds deletions, unless that is already under way. */
  void scheduleReclamation(List<ColumnFamilyHandle> families, LongSupplier freeBytes) {
    if (reclaiming.compareAndSet(false, true)) {
      families.forEach(family -> executor.execute(() -> compactDeletions(family, freeBytes)));
      executor.execute(() -> reclaiming.set(false));
    }
  }

  private void compactDeletions(ColumnFamilyHandle family, LongSupplier freeBytes) {
    try {
      long fileBytes = database.getLongProperty(family, "rocksdb.live-sst-files-size");
      Map<String, String> totals =
          database.getMapProperty(family, "rocksdb.aggregated-table-properties");
      if (!"0".equals(totals.get("num_deletions"))
          && Math.min(fileBytes, RocksOptions.MAX_COMPACTION_BYTES) < freeBytes.getAsLong()) {
        database.compactRange(family, null, null, options);
      }
    } catch (RocksDBException cancelledOrFailed) {
      // As in compactRange.
    }
  }

  /** Cancels all compactions, and waits until none uses the database. */
  void stop() {
    options.setCanceled(true);
    executor.close();
  }

  private void compactRange(ColumnFamilyHandle family, byte[] startKey, byte[] endKey) {
    try {
      database.compactRange(family, startKey, endKey, options);
    } catch (RocksDBException cancelledOrFailed) {
      // RocksDB keeps an I/O error or a corruption, and reports it to the next write.
    }
  }
}
