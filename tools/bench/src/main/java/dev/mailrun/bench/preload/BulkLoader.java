package dev.mailrun.bench.preload;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StoreKeys;
import dev.mailrun.storage.rocksdb.ColumnFamilies;
import dev.mailrun.storage.rocksdb.RecordHeaders;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.ConfigOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.OptionsUtil;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Adds levels to the RocksDB of a closed store, from the last level upwards, on all cores. It uses
 * the options that the store recorded, so its files are those that compactions would write.
 */
final class BulkLoader implements AutoCloseable {
  /** The slots of one task, which are in one column family. */
  private static final int SLOTS_PER_TASK = 512;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private interface Task<T> {
    void run(T argument) throws RocksDBException;
  }

  private final Path directory;
  private final DBOptions databaseOptions = new DBOptions();
  private final List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final RocksDB database;

  BulkLoader(Path directory) throws RocksDBException {
    this.directory = directory;
    try (var config = new ConfigOptions()) {
      OptionsUtil.loadLatestOptions(config, directory.toString(), databaseOptions, descriptors);
    }
    descriptors.forEach(descriptor -> descriptor.getOptions().setDisableAutoCompactions(true));
    databaseOptions
        .setMaxBackgroundJobs(2 * Runtime.getRuntime().availableProcessors())
        .setStrictBytesPerSync(false)
        .setBytesPerSync(0);
    database = RocksDB.open(databaseOptions, directory.toString(), descriptors, families);
  }

  /** Stores the rows of each slot above all earlier ones. No key may be stored already. */
  void addLevel(IntFunction<WriteBatch> rowsBySlot) {
    Map<String, Integer> familiesByPath = new ConcurrentHashMap<>();
    runInParallel(
        IntStream.range(0, Slots.COUNT / SLOTS_PER_TASK).boxed().toList(),
        task -> writeFiles(task * SLOTS_PER_TASK, rowsBySlot, familiesByPath));
    Set<String> earlierFiles = new HashSet<>();
    database.getLiveFilesMetaData().forEach(file -> earlierFiles.add(file.fileName()));
    runInParallel(
        List.copyOf(new HashSet<>(familiesByPath.values())),
        family -> {
          List<String> paths = new ArrayList<>(familiesByPath.keySet());
          paths.removeIf(path -> !family.equals(familiesByPath.get(path)));
          try (var options = new IngestExternalFileOptions()) {
            database.ingestExternalFile(families.get(family), paths, options.setMoveFiles(true));
          }
        });
    List<LiveFileMetaData> newFiles = new ArrayList<>(database.getLiveFilesMetaData());
    newFiles.removeIf(file -> earlierFiles.contains(file.fileName()) || file.level() == 0);
    runInParallel(newFiles, this::extractBlobs);
  }

  /** Runs the compactions that are due, so that a node does not start with a backlog. */
  void finishCompactions() throws RocksDBException {
    database.enableAutoCompaction(families);
    while (database.getAggregatedLongProperty("rocksdb.compaction-pending") > 0
        || database.getLongProperty("rocksdb.num-running-compactions") > 0) {
      if (database.getLongProperty("rocksdb.background-errors") > 0) {
        throw new RocksDBException("A compaction failed; see " + directory.resolve("LOG"));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  long getSizeBytes() throws RocksDBException {
    return database.getAggregatedLongProperty("rocksdb.live-sst-files-size")
        + database.getAggregatedLongProperty("rocksdb.live-blob-file-size");
  }

  @Override
  public void close() throws RocksDBException {
    families.forEach(ColumnFamilyHandle::close);
    database.closeE();
    descriptors.forEach(descriptor -> descriptor.getOptions().close());
    databaseOptions.close();
  }

  private void writeFiles(
      int firstSlot, IntFunction<WriteBatch> rowsBySlot, Map<String, Integer> familiesByPath)
      throws RocksDBException {
    Map<Table, SstFileWriter> writers = new EnumMap<>(Table.class);
    try {
      for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_TASK; slot++) {
        WriteBatch batch = rowsBySlot.apply(slot);
        batch.sort();
        for (WriteBatch.Mutation row : batch.getMutations()) {
          SstFileWriter writer = writers.get(row.table());
          if (writer == null) {
            int family = ColumnFamilies.findFamily(row.table(), row.key());
            String path = directory.resolve(row.table() + "-" + firstSlot + ".bulk").toString();
            writer = createWriter(family);
            writers.put(row.table(), writer);
            writer.open(path);
            familiesByPath.put(path, family);
          }
          writer.put(StoreKeys.encodeKey(row.table(), row.key()), encodeValue(row));
        }
      }
      for (SstFileWriter writer : writers.values()) {
        writer.finish();
      }
    } finally {
      writers.values().forEach(SstFileWriter::close);
    }
  }

  private SstFileWriter createWriter(int family) {
    try (var environment = new EnvOptions();
        var options = new Options(databaseOptions, descriptors.get(family).getOptions())) {
      return new SstFileWriter(environment, options);
    }
  }

  private static byte[] encodeValue(WriteBatch.Mutation row) {
    byte[] value = requireNonNull(row.value());
    ByteBuffer stored =
        ByteBuffer.allocate(RecordHeaders.getHeaderBytes(row.table(), value) + value.length);
    RecordHeaders.writeHeader(stored, row.table(), value);
    return stored.put(value).array();
  }

  /** Only a compaction moves large values to blob files. This one stays within the file's level. */
  private void extractBlobs(LiveFileMetaData file) throws RocksDBException {
    int family =
        ColumnFamilies.findFamily(findTable(file), StoreKeys.decodeKey(file.smallestKey()));
    ColumnFamilyOptions familyOptions = descriptors.get(family).getOptions();
    if (familyOptions.enableBlobFiles()) {
      try (var options = new CompactionOptions()) {
        options.setCompression(familyOptions.compressionType());
        options.setOutputFileSizeLimit(familyOptions.targetFileSizeBase());
        database.compactFiles(
            options, families.get(family), List.of(file.fileName()), file.level(), 0, null);
      }
    }
  }

  private static Table findTable(LiveFileMetaData file) {
    return StoreKeys.SLOTTED_TABLES.stream()
        .filter(table -> table.getFormatId() == file.smallestKey()[0])
        .findAny()
        .orElseThrow();
  }

  private <T> void runInParallel(List<T> arguments, Task<T> task) {
    arguments.parallelStream()
        .forEach(
            argument -> {
              try {
                task.run(argument);
              } catch (RocksDBException e) {
                throw new IllegalStateException("Cannot load the store in " + directory, e);
              }
            });
  }
}
