package dev.mailrun.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.Priority;
import org.rocksdb.ReadOptions;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteOptions;

/** RocksDB's configuration (journal/rocksdb-tuning.md), and the owner of its native objects. */
final class RocksOptions implements AutoCloseable {
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int LEVEL0_COMPACTION_FILES = 8;
  private static final int INDEX_SPACE_OVERHEAD_PERCENT = 60;
  private static final double MEMTABLE_BLOOM_RATIO = 0.01;

  private final List<AbstractNativeReference> ownedObjects = new ArrayList<>();
  private final StoreSettings settings;
  private final Cache blockCache;

  final DBOptions database;
  final List<ColumnFamilyDescriptor> families;
  final ReadOptions read = own(new ReadOptions());
  final WriteOptions write = own(new WriteOptions()).setDisableWAL(true);
  final FlushOptions flush = own(new FlushOptions()).setWaitForFlush(true).setAllowWriteStall(true);

  RocksOptions(StoreSettings settings) {
    this.settings = settings;
    this.blockCache = own(new HyperClockCache(settings.blockCacheBytes(), 0, -1, false));
    this.database = createDatabaseOptions();
    // On two cores, a compaction at normal priority doubles the p99 latency of the event loop.
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
    this.families = Arrays.stream(ColumnFamily.values()).map(this::createDescriptor).toList();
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
        .setMaxBackgroundJobs(2)
        .setBytesPerSync(1 << 20)
        .setMaxLogFileSize(4 << 20)
        .setKeepLogFileNum(3)
        .setStatsDumpPeriodSec(0);
  }

  private ColumnFamilyDescriptor createDescriptor(ColumnFamily family) {
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    if (family != ColumnFamily.INDEXES) {
      table.setFilterPolicy(own(new BloomFilter(BLOOM_BITS_PER_KEY)));
    }
    long memtableBytes = settings.memtableBytes() / (family == ColumnFamily.RECORDS ? 1 : 2);
    ColumnFamilyOptions options =
        own(new ColumnFamilyOptions())
            .setWriteBufferSize(memtableBytes)
            .setLevel0FileNumCompactionTrigger(LEVEL0_COMPACTION_FILES)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(table);
    if (family == ColumnFamily.RECORDS) {
      // Most reads miss the memtable, and a miss in its skip list costs about 3 microseconds.
      options
          .setMergeOperator(own(new StringAppendOperator("")))
          .setMemtablePrefixBloomSizeRatio(MEMTABLE_BLOOM_RATIO)
          .setMemtableWholeKeyFiltering(true);
    }
    if (family == ColumnFamily.INDEXES) {
      // Leveled compaction rewrote this whole family for every few megabytes of changes. It is
      // small, so the extra space of universal compaction costs little.
      options
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setCompactionOptionsUniversal(
              own(new CompactionOptionsUniversal())
                  .setMaxSizeAmplificationPercent(INDEX_SPACE_OVERHEAD_PERCENT));
    }
    return new ColumnFamilyDescriptor(family.getStoredName().getBytes(UTF_8), options);
  }

  private <T extends AbstractNativeReference> T own(T object) {
    ownedObjects.add(object);
    return object;
  }
}
