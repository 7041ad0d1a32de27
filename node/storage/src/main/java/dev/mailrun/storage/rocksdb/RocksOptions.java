package dev.mailrun.storage.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.storage.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.Priority;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteOptions;

/** RocksDB's configuration (journal/compaction.md), and the owner of its native objects. */
final class RocksOptions implements AutoCloseable {
  private static final long WRITEBACK_BYTES = 256 << 10;
  private static final int BLOCK_BYTES = 8 << 10;

  /** A read consults the filter of every file in level 0. */
  private static final int BLOOM_BITS_PER_KEY = 14;

  private static final double MEMTABLE_BLOOM_RATIO = 0.002;
  private static final int ARENA_BLOCKS_PER_MEMTABLE = 128;

  /** Flushes are small and frequent, and each compaction of level 0 rewrites the next level. */
  private static final int LEVEL0_COMPACTION_FILES = 16;

  private static final int LEVEL0_SLOWDOWN_FILES = 64;
  private static final int LEVEL0_STOP_FILES = 80;
  private static final int LEVEL_SIZE_RATIO = 5;

  /**
   * Limits level 0 and the level below it. Each compaction of level 0 rewrites that level, about
   * every 20 s at any rate, which took 0.7 cores at 64 MiB.
   */
  private static final long BASE_LEVEL_BYTES = 8 << 20;

  /** The most that one compaction writes before it deletes its input. */
  static final long MAX_COMPACTION_BYTES = 400 << 20;

  private static final long FILE_BYTES = 16 << 20;

  /** A value of this size moves to a blob file when it leaves level 0, and stays there. */
  static final int MIN_BLOB_BYTES = 512;

  static final long BLOB_FILE_BYTES = 64 << 20;

  private static final int INDEX_SORTED_RUNS = 12;
  private static final int INDEX_MIN_MERGE_WIDTH = 4;
  private static final int INDEX_SIZE_RATIO_PERCENT = 20;
  private static final int INDEX_SPACE_OVERHEAD_PERCENT = 100;

  private final List<AbstractNativeReference> ownedObjects = new ArrayList<>();
  private final StoreSettings settings;
  private final Cache blockCache;

  final DBOptions database;
  final List<ColumnFamilyDescriptor> families;
  final ColumnFamilyOptions emptyFamily = own(new ColumnFamilyOptions());
  final ReadOptions read = own(new ReadOptions());
  final ReadOptions cachedRead = own(new ReadOptions()).setReadTier(ReadTier.BLOCK_CACHE_TIER);

  final WriteOptions write = own(new WriteOptions()).setDisableWAL(true);
  final CompactRangeOptions rangeCompaction = createCompactionOptions();
  final CompactRangeOptions blobCollection =
      createCompactionOptions()
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
  final CompactRangeOptions rewrite =
      createCompactionOptions()
          .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
  final FlushOptions flush = own(new FlushOptions()).setWaitForFlush(true).setAllowWriteStall(true);

  RocksOptions(StoreSettings settings) {
    this.settings = settings;
    this.blockCache = own(new HyperClockCache(settings.blockCacheBytes(), 0, -1, false));
    this.database = createDatabaseOptions();
    // On two cores, a compaction at normal priority doubles the p99 latency of the event loop.
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
    this.families =
        IntStream.range(0, ColumnFamilies.COUNT).mapToObj(this::createDescriptor).toList();
  }

  @Override
  public void close() {
    ownedObjects.reversed().forEach(AbstractNativeReference::close);
  }

  private DBOptions createDatabaseOptions() {
    return own(new DBOptions())
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        // Without RocksDB's WAL, only this keeps the column families at the same write.
        .setAtomicFlush(true)
        .setDbWriteBufferSize(settings.memtableBytes())
        // One flushes. A second compaction runs once level 0 falls behind, as it does while a merge
        // of all index rows holds the first for many seconds. Writes would stall otherwise.
        .setMaxBackgroundJobs(3)
        .setMaxOpenFiles(settings.maxOpenFiles())
        // A scan reads each blob with a call of its own, in the order of its file. Only the kernel
        // can read ahead for those calls.
        .setAdviseRandomOnOpen(false)
        // The event loop may be the last user of a memtable or a file.
        .setAvoidUnnecessaryBlockingIO(true)
        // An fsync of the Raft log waits behind whatever the disk has queued.
        .setBytesPerSync(WRITEBACK_BYTES)
        .setStrictBytesPerSync(true)
        .setWritableFileMaxBufferSize(WRITEBACK_BYTES)
        .setMaxLogFileSize(4 << 20)
        .setKeepLogFileNum(3)
        .setStatsDumpPeriodSec(0);
  }

  private CompactRangeOptions createCompactionOptions() {
    return own(new CompactRangeOptions())
        .setExclusiveManualCompaction(false)
        .setAllowWriteStall(true);
  }

  private ColumnFamilyDescriptor createDescriptor(int family) {
    ColumnFamilyOptions options =
        family == ColumnFamilies.INDEXES ? createIndexOptions() : createRunOptions(family);
    return new ColumnFamilyDescriptor(ColumnFamilies.getName(family).getBytes(UTF_8), options);
  }

  private ColumnFamilyOptions createRunOptions(int family) {
    return createCommonOptions()
        .setTableFormatConfig(
            createTableConfig()
                .setFilterPolicy(own(new BloomFilter(BLOOM_BITS_PER_KEY)))
                .setPartitionFilters(true))
        // Most large values are compressed already, and level 0 is small.
        .setCompressionPerLevel(
            List.of(CompressionType.NO_COMPRESSION, CompressionType.LZ4_COMPRESSION))
        .setEnableBlobFiles(true)
        .setMinBlobSize(MIN_BLOB_BYTES)
        // Flushes would create too many small files.
        .setBlobFileStartingLevel(1)
        .setBlobFileSize(BLOB_FILE_BYTES)
        .setBlobCompressionType(CompressionType.LZ4_COMPRESSION)
        .setBlobCompactionReadaheadSize(WRITEBACK_BYTES)
        // Files of 0.1.0 and 0.2.0 hold merge operands until a compaction drops them.
        .setMergeOperator(own(new StringAppendOperator("")))
        // Most reads miss the memtable, and a miss in its skip list costs about 3 microseconds.
        .setMemtablePrefixBloomSizeRatio(MEMTABLE_BLOOM_RATIO)
        .setMemtableWholeKeyFiltering(true)
        // The families are flushed together. Different triggers keep them from compacting together.
        .setLevel0FileNumCompactionTrigger(LEVEL0_COMPACTION_FILES + family)
        .setMaxBytesForLevelBase(BASE_LEVEL_BYTES)
        .setMaxBytesForLevelMultiplier(LEVEL_SIZE_RATIO);
  }

  /**
   * Leveled compaction rewrote this whole family for every few megabytes of changes. It is small,
   * so the extra space of universal compaction costs little.
   */
  private ColumnFamilyOptions createIndexOptions() {
    return createCommonOptions()
        .setTableFormatConfig(createTableConfig())
        .setLevel0FileNumCompactionTrigger(INDEX_SORTED_RUNS)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompactionOptionsUniversal(
            own(new CompactionOptionsUniversal())
                .setMinMergeWidth(INDEX_MIN_MERGE_WIDTH)
                .setSizeRatio(INDEX_SIZE_RATIO_PERCENT)
                .setMaxSizeAmplificationPercent(INDEX_SPACE_OVERHEAD_PERCENT));
  }

  private ColumnFamilyOptions createCommonOptions() {
    return own(new ColumnFamilyOptions())
        .setWriteBufferSize(settings.memtableBytes())
        .setArenaBlockSize(settings.memtableBytes() / ARENA_BLOCKS_PER_MEMTABLE)
        .setLevel0SlowdownWritesTrigger(LEVEL0_SLOWDOWN_FILES)
        .setLevel0StopWritesTrigger(LEVEL0_STOP_FILES)
        .setTargetFileSizeBase(FILE_BYTES)
        .setCompressionType(CompressionType.LZ4_COMPRESSION);
  }

  /**
   * Indexes and filters are in the cache, in small parts, so memory does not grow with the data.
   */
  private BlockBasedTableConfig createTableConfig() {
    return new BlockBasedTableConfig()
        .setBlockCache(blockCache)
        .setBlockSize(BLOCK_BYTES)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private <T extends AbstractNativeReference> T own(T object) {
    ownedObjects.add(object);
    return object;
  }
}
