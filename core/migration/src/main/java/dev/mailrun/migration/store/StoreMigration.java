package dev.mailrun.migration.store;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FileSystemDisk;
import dev.mailrun.storage.rocksdb.RocksStateStore;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts a store of 0.1.0 to 0.3.0 to the present format, once.
 *
 * <p>No step changes what a row stands for, so a crash only repeats the work. Release 0.3.0 reads
 * the result, and writes nothing that would need another conversion. Releases 0.1.0 and 0.2.0
 * would, but they cannot open a store that RocksDB has opened with the present column families.
 */
public final class StoreMigration {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMigration.class);

  /** An empty file, which RocksDB and 0.3.0 ignore. */
  static final String COMPLETION_FILE = "FORMAT-4";

  /** The empty column family that 0.2.0 added beside a {@link LegacyRecordLog}. */
  static final String LEGACY_LOG_FAMILY = "record-log-1";

  private static final int SCAN_PART_COUNT = 8;
  private static final int BATCH_BYTES = 4 << 20;

  private StoreMigration() {}

  /** Prepares {@code directory}, which may be empty or missing, for the store to open it. */
  public static void migrateStore(Path directory, StoreSettings settings) {
    Disk disk = new FileSystemDisk(directory);
    if (disk.exists(COMPLETION_FILE)) {
      return;
    }
    if (!disk.list("").isEmpty()) {
      LOG.info("Converting the store of an earlier release; this reads its run records once");
      try (var store =
          RocksStateStore.openForMigration(directory, settings, List.of(LEGACY_LOG_FAMILY))) {
        LegacyRecordLog.migrateRecords(store, disk);
        long patchedCount =
            IntStream.range(0, SCAN_PART_COUNT)
                .parallel()
                .mapToLong(part -> replacePatchChains(store, part))
                .sum();
        store.flush();
        store.dropObsoleteFamilies();
        LOG.info("Converted the store, and rewrote {} run records that had patches", patchedCount);
      }
    }
    try (Disk.OpenFile file = disk.open(COMPLETION_FILE)) {
      file.sync();
    }
    disk.syncDirectory("");
  }

  /** A store of 0.3.0 still has the chains of runs that have not changed since its upgrade. */
  private static long replacePatchChains(StateStore store, int part) {
    int slotCount = Slots.COUNT / SCAN_PART_COUNT;
    byte[] startKey = Slots.encodeKeyPrefix(part * slotCount);
    byte[] endKey = Slots.encodeKeyPrefix((part + 1) * slotCount);
    long patchedCount = 0;
    var batch = new WriteBatch();
    try (StateStore.Snapshot snapshot = store.openSnapshot();
        KeyValueReader.Cursor cursor = snapshot.openCursor(Table.RUNS, endKey)) {
      for (boolean hasRow = cursor.seek(startKey); hasRow; hasRow = cursor.next()) {
        byte[] record = PatchChain.applyPatches(cursor.getValue());
        if (record != null) {
          batch.put(Table.RUNS, cursor.getKey(), record);
          patchedCount++;
        }
        if (batch.getSizeBytes() >= BATCH_BYTES) {
          store.write(batch);
          batch = new WriteBatch();
        }
      }
    }
    store.write(batch);
    return patchedCount;
  }
}
