package dev.mailrun.storage;

/**
 * The memory budget of a node's store, outside the Java heap. Its total is the index, the cache,
 * and up to twice {@code memtableBytes}.
 *
 * @param recordIndexBytes the limit of the index of the {@code RecordLogStore} and of its cache
 * @param blockCacheBytes RocksDB's cache of data blocks, indexes and filters
 * @param memtableBytes the size at which RocksDB flushes buffered writes to files
 * @param maxOpenFiles the file descriptors that the store may use
 */
public record StoreSettings(
    long recordIndexBytes, long blockCacheBytes, long memtableBytes, int maxOpenFiles) {
  public static final StoreSettings DEFAULT = new StoreSettings(1L << 30, 256L << 20, 128L << 20);

  private static final long MIN_BYTES = 1 << 20;

  /** The JVM's own memory outside the heap, and a minimal page cache. */
  private static final long RESERVED_BYTES = 768L << 20;

  /** {@link #fitMemory} scales in this many steps, so that each size is in whole MiB. */
  private static final int SCALE_PARTS = 16;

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

  /**
   * Returns {@link #DEFAULT}, scaled down as far as a machine or container with {@code memoryBytes}
   * requires. The launcher gives the heap three eighths of a small memory.
   */
  public static StoreSettings fitMemory(long memoryBytes) {
    long defaultBytes =
        DEFAULT.recordIndexBytes + DEFAULT.blockCacheBytes + 2 * DEFAULT.memtableBytes;
    long availableBytes = memoryBytes / 8 * 5 - RESERVED_BYTES;
    long parts = Math.clamp(availableBytes / (defaultBytes / SCALE_PARTS), 1, SCALE_PARTS);
    return new StoreSettings(
        DEFAULT.recordIndexBytes / SCALE_PARTS * parts,
        DEFAULT.blockCacheBytes / SCALE_PARTS * parts,
        DEFAULT.memtableBytes / SCALE_PARTS * parts);
  }

  public StoreSettings withMaxOpenFiles(int fileCount) {
    return new StoreSettings(recordIndexBytes, blockCacheBytes, memtableBytes, fileCount);
  }
}
