package dev.mailrun.storage;

/**
 * The memory budget of a node's store, outside the Java heap. Its total is the index, the cache,
 * and up to twice {@code memtableBytes}.
 *
 * @param recordIndexBytes the limit of the index of the {@code RecordLogStore}
 * @param blockCacheBytes RocksDB's cache of data blocks, indexes and filters
 * @param memtableBytes the size at which RocksDB flushes buffered writes to files
 * @param maxOpenFiles the file descriptors that the store may use
 */
public record StoreSettings(
    long recordIndexBytes, long blockCacheBytes, long memtableBytes, int maxOpenFiles) {
  public static final StoreSettings DEFAULT = new StoreSettings(1L << 30, 256L << 20, 128L << 20);

  private static final long MIN_BYTES = 1 << 20;

  public StoreSettings {
    if (recordIndexBytes < MIN_BYTES || blockCacheBytes < MIN_BYTES || memtableBytes < MIN_BYTES) {
      throw new IllegalArgumentException(
          "recordIndexBytes=%d, blockCacheBytes=%d and memtableBytes=%d must be at least %d"
              .formatted(recordIndexBytes, blockCacheBytes, memtableBytes, MIN_BYTES));
    }
  }

  public StoreSettings(long recordIndexBytes, long blockCacheBytes, long memtableBytes) {
    this(recordIndexBytes, blockCacheBytes, memtableBytes, Integer.MAX_VALUE);
  }

  public StoreSettings withMaxOpenFiles(int fileCount) {
    return new StoreSettings(recordIndexBytes, blockCacheBytes, memtableBytes, fileCount);
  }
}
