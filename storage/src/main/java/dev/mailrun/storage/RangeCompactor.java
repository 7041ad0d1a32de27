package dev.mailrun.storage;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Frees the disk space of deleted key ranges in the background. RocksDB would wait for further
 * writes to their column family, which never come if the node has no other slots in it.
 */
final class RangeCompactor {
  private final RocksDB database;
  private final CompactRangeOptions options;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("mailrun-reclaim").daemon().factory());

  RangeCompactor(RocksDB database, CompactRangeOptions options) {
    this.database = database;
    this.options = options;
  }

  void scheduleCompaction(ColumnFamilyHandle family, byte[] startKey, byte[] endKey) {
    executor.execute(() -> compactRange(family, startKey, endKey));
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
