package dev.mailrun.migration.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreKeys;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.StringAppendOperator;

class StoreMigrationTest {
  private static final StoreSettings SETTINGS = new StoreSettings(1 << 20, 8 << 20, 1 << 20);
  private static final List<Integer> SLOTS = List.of(0, 2_047, 2_048, 9_000, Slots.COUNT - 1);

  @TempDir private Path directory;

  /** The families are those of 0.1.0, of 0.2.0 with its record log, and of 0.3.0. */
  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {StoreMigration.LEGACY_LOG_FAMILY, "record-log"})
  void patchedRecordsOfEveryReleaseOpenWhole(String extraFamily) throws Exception {
    try (var earlier = new EarlierStore(extraFamily)) {
      for (int slot : SLOTS) {
        earlier.putRecord(slot, "base");
        earlier.patchRecord(slot, "base", "-first");
        earlier.patchRecord(slot, "base-first", "-second");
      }
      earlier.putRecord(5, "whole");
    }

    StoreMigration.migrateStore(directory, SETTINGS);
    // A crash before this file is durable repeats the migration.
    Files.delete(directory.resolve(StoreMigration.COMPLETION_FILE));
    StoreMigration.migrateStore(directory, SETTINGS);

    try (StateStore store = RecordLogStore.openOnRocksDb(directory, SETTINGS)) {
      assertThat(SLOTS).map(slot -> readRecord(store, slot)).containsOnly("base-first-second");
      assertThat(readRecord(store, 5)).isEqualTo("whole");
    }
  }

  @Test
  void only030CanOpenTheConvertedStore() throws Exception {
    new EarlierStore(StoreMigration.LEGACY_LOG_FAMILY).close();

    StoreMigration.migrateStore(directory, SETTINGS);

    assertThatThrownBy(() -> new EarlierStore(null)).hasMessageContaining("record-log");
    new EarlierStore("record-log").close();
  }

  /** The stored value is missing, shorter than the patch's base, or as long but different. */
  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"ba", "else"})
  void patchOfAnotherValueIsCorruption(String storedValue) throws Exception {
    try (var earlier = new EarlierStore(null)) {
      if (storedValue != null) {
        earlier.putRecord(0, storedValue);
      }
      earlier.patchRecord(0, "base", "-first");
    }

    assertThatThrownBy(() -> StoreMigration.migrateStore(directory, SETTINGS))
        .isInstanceOf(CorruptionException.class);
    assertThat(directory.resolve(StoreMigration.COMPLETION_FILE)).doesNotExist();
  }

  @Test
  void newStoreIsNeverScanned() throws Exception {
    StoreMigration.migrateStore(directory, SETTINGS);

    // The store's lock would fail a migration that opened it.
    try (StateStore _ = RecordLogStore.openOnRocksDb(directory, SETTINGS)) {
      StoreMigration.migrateStore(directory, SETTINGS);
    }
    assertThat(directory.resolve(StoreMigration.COMPLETION_FILE)).exists();
  }

  private static String readRecord(StateStore store, int slot) {
    return new String(store.get(Table.RUNS, Slots.encodeKeyPrefix(slot)), UTF_8);
  }

  /** Writes rows as the earlier releases did. Every length is below 64, and so takes one byte. */
  private final class EarlierStore implements AutoCloseable {
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final RocksDB database;

    EarlierStore(String extraFamily) throws RocksDBException {
      RocksDB.loadLibrary();
      List<String> names = new ArrayList<>(List.of("default"));
      for (int family = 1; family <= 8; family++) {
        names.add("runs-" + family);
      }
      if (extraFamily != null) {
        names.add(extraFamily);
      }
      var options = new ColumnFamilyOptions().setMergeOperator(new StringAppendOperator(""));
      database =
          RocksDB.open(
              new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true),
              directory.toString(),
              names.stream()
                  .map(name -> new ColumnFamilyDescriptor(name.getBytes(UTF_8), options))
                  .toList(),
              families);
    }

    void putRecord(int slot, String record) throws RocksDBException {
      ByteBuffer part = ByteBuffer.allocate(1 + record.length());
      part.put((byte) (2 * record.length())).put(record.getBytes(UTF_8));
      database.put(getFamily(slot), StoreKeys.encodeSlotStart(Table.RUNS, slot), part.array());
    }

    /** The patch has an empty literal, a copy of all of {@code base}, and {@code suffix}. */
    void patchRecord(int slot, String base, String suffix) throws RocksDBException {
      var checksum = new CRC32C();
      checksum.update((base + suffix).getBytes(UTF_8));
      int patchBytes = Integer.BYTES + 5 + suffix.length();
      ByteBuffer part = ByteBuffer.allocate(1 + patchBytes).put((byte) (2 * patchBytes + 1));
      part.putInt((int) checksum.getValue()).put((byte) (base + suffix).length());
      part.put(new byte[] {0, 0, (byte) base.length(), (byte) suffix.length()});
      part.put(suffix.getBytes(UTF_8));
      database.merge(getFamily(slot), StoreKeys.encodeSlotStart(Table.RUNS, slot), part.array());
    }

    private ColumnFamilyHandle getFamily(int slot) {
      return families.get(1 + slot * 8 / Slots.COUNT);
    }

    @Override
    public void close() throws RocksDBException {
      database.flush(new FlushOptions(), families);
      database.closeE();
    }
  }
}
