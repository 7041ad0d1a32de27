package dev.mailrun.storage;

/**
 * The memory budget of {@link RocksStateStore}, outside the Java heap. Its total is the cache, up
 * to twice {@code memtableBytes}, and under 1% of the stored bytes for the files' indexes and
 * filters.
 *
 * @param blockCacheBytes the cache of data blocks
 * @param memtableBytes the size at which buffered writes are flushed to files
 * @param maxOpenFiles the file descriptors that the store may use
 * @param recordLog whether open runs are written to a {@link RecordLogStore}. It saves 9 to 19% of
 *     the CPU of a send. It is off because it needs more disk space and bandwidth, and is
 *     unmeasured beyond the page cache. Turn it on where CPU is the limit and the open runs fit in
 *     memory (journal/record-log.md).
 */
public record StoreSettings(
    long blockCacheBytes, long memtableBytes, int maxOpenFiles, boolean recordLog) {
  public static final StoreSettings DEFAULT = new StoreSettings(256L << 20, 128L << 20);

  private static final long MIN_BYTES = 1 << 20;

  public StoreSettings {
    if (blockCacheBytes < MIN_BYTES || memtableBytes < MIN_BYTES) {
      throw new IllegalArgumentException(
          "blockCacheBytes=%d and memtableBytes=%d must be at least %d"
              .formatted(blockCacheBytes, memtableBytes, MIN_BYTES));
    }
  }

  public StoreSettings(long blockCacheBytes, long memtableBytes) {
    this(blockCacheBytes, memtableBytes, Integer.MAX_VALUE, false);
  }

  public StoreSettings withMaxOpenFiles(int fileCount) {
    return new StoreSettings(blockCacheBytes, memtableBytes, fileCount, recordLog);
  }

  public StoreSettings withRecordLog(boolean enabled) {
    return new StoreSettings(blockCacheBytes, memtableBytes, maxOpenFiles, enabled);
  }
}
