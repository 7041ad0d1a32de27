package dev.mailrun.storage.rocksdb;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.KeyValueReader.Cursor;
import dev.mailrun.engine.store.SortedMapStore;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.ChildProcess;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StateStoreContract;
import dev.mailrun.storage.StoreKeys;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FileSystemDisk;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksStateStoreTest extends StateStoreContract {
  private static final StoreSettings SMALL_SETTINGS = new StoreSettings(1 << 20, 8 << 20, 1 << 20);
  private static final byte[] COUNTER_KEY = encodeKey(0);
  private static final byte[] END_KEY = {0x40, 0};

  /** In the first, a middle and the last column family of the runs. */
  private static final List<byte[]> COUNTER_KEYS =
      List.of(COUNTER_KEY, Slots.encodeKeyPrefix(8000), Slots.encodeKeyPrefix(16_383));

  @TempDir Path directory;

  @Override
  public StateStore openStore() {
    return RocksStateStore.open(directory, SMALL_SETTINGS);
  }

  @Test
  void killedProcessLeavesAllTablesAtTheSameWriteAndNoLibraryFile() throws IOException {
    ChildProcess.start(CrashingWriter.class, directory).close();
    assertThat(directory).isDirectoryNotContaining("glob:**.so");
    try (StateStore store = openStore()) {
      // Full memtables caused flushes after the explicit one, and the last writes are lost.
      assertThat(readCounter(store))
          .isStrictlyBetween(CrashingWriter.FLUSHED_COUNT, CrashingWriter.WRITE_COUNT);
    }
  }

  /** A family that is empty when a flush starts may receive a write before the flush switches. */
  @Test
  void killDuringFlushesLeavesEveryPatchUpToOneWrite() throws IOException {
    ChildProcess.start(FlushingWriter.class, directory).close();
    try (StateStore store = openStore()) {
      int writeCount = ByteBuffer.wrap(store.get(Table.REPLICAS, COUNTER_KEY)).getInt();
      var expected = new SortedMapStore();
      for (int counter = 1; counter <= writeCount; counter++) {
        expected.write(FlushingWriter.createBatch(counter, expected));
      }
      try (Cursor cursor = store.openCursor(Table.RUNS, END_KEY)) {
        assertThat(readAllValues(cursor))
            .containsExactlyElementsOf(expected.getEntries(Table.RUNS).values());
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"RUNS", "PAYLOADS", "TIMERS"})
  void damagedValueIsCorruptionInEveryKindOfRead(Table table) {
    List<byte[]> keys = writeValues(table);
    Disk disk = new FileSystemDisk(directory);
    try (Disk.OpenFile file = disk.open(findLargestDataFile(disk))) {
      file.write(file.getSize() / 2, ByteBuffer.allocate(16));
    }
    try (StateStore store = openStore();
        Cursor cursor = store.openCursor(table, END_KEY)) {
      assertThatThrownBy(() -> store.getAll(table, keys)).isInstanceOf(CorruptionException.class);
      assertThatThrownBy(() -> keys.forEach(key -> store.get(table, key)))
          .isInstanceOf(CorruptionException.class);
      assertThatThrownBy(() -> readAllValues(cursor)).isInstanceOf(CorruptionException.class);
    }
  }

  /** The store has no merge operator for TIMERS, so the read fails even if its block is cached. */
  @Test
  void failedReadFromTheCacheIsNoMissingKey() throws RocksDBException {
    RocksDB.loadLibrary();
    try (var options = new Options().setCreateIfMissing(true).setMergeOperatorName("max");
        var database = RocksDB.open(options, directory.toString());
        var flushOptions = new FlushOptions()) {
      database.merge(StoreKeys.encodeKey(Table.TIMERS, COUNTER_KEY), new byte[1]);
      database.flush(flushOptions);
    }
    try (StateStore store = openStore()) {
      assertThatThrownBy(() -> store.get(Table.TIMERS, COUNTER_KEY))
          .isInstanceOf(UncheckedIOException.class);
      assertThat(store.getIfCached(Table.TIMERS, COUNTER_KEY)).isSameAs(StateStore.UNCACHED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "MANIFEST-.*", ".*\\.sst"})
  void missingFileIsCorruption(String namePattern) {
    writeValues(Table.RUNS);
    Disk disk = new FileSystemDisk(directory);
    disk.list("").stream().filter(name -> name.matches(namePattern)).forEach(disk::delete);
    assertThatThrownBy(this::openStore).isInstanceOf(CorruptionException.class);
  }

  @Test
  void truncatedManifestIsCorruptionOrAnEarlierWriteInAllTables(@TempDir Path copies)
      throws IOException {
    for (int counter = 1; counter <= 3; counter++) {
      try (StateStore store = openStore()) {
        store.write(createCounterBatch(counter));
      }
    }
    String manifest = Files.readString(directory.resolve("CURRENT")).strip();
    byte[] contents = Files.readAllBytes(directory.resolve(manifest));
    Set<Integer> counters = new HashSet<>();
    for (int length = contents.length; length >= 0; length -= 11) {
      Path copy = Files.createDirectory(copies.resolve("length-" + length));
      for (String name : new FileSystemDisk(directory).list("")) {
        Files.copy(directory.resolve(name), copy.resolve(name));
      }
      Files.write(copy.resolve(manifest), Arrays.copyOf(contents, length));
      try (StateStore store = RocksStateStore.open(copy, SMALL_SETTINGS)) {
        counters.add(readCounter(store));
      } catch (CorruptionException e) {
        counters.add(-1);
      }
    }
    assertThat(counters).containsExactlyInAnyOrder(-1, 2, 3);
  }

  @Test
  @Timeout(120)
  void deletedSlotsFreeTheirDiskSpaceWithoutFurtherWrites() throws InterruptedException {
    byte[] keptKey = Slots.encodeKeyPrefix(100);
    byte[] keptValue = createBytes(100);
    WriteBatch batch = new WriteBatch();
    batch.put(Table.RUNS, keptKey, keptValue);
    for (int slot = 0; slot < 100; slot++) {
      batch.put(Table.RUNS, Slots.encodeKeyPrefix(slot), createBytes(160_000));
    }
    try (StateStore store = openStore()) {
      store.write(batch);
      store.flush();
      assertThat(measureDirectoryBytes()).isGreaterThan(16_000_000);

      store.deleteSlots(new SlotRange(0, 100));

      while (measureDirectoryBytes() > 2_000_000) {
        Thread.sleep(20);
      }
      assertThat(store.get(Table.RUNS, keptKey)).isEqualTo(keptValue);
    }
  }

  @Test
  @Timeout(120)
  void deletedBlobsFreeTheirDiskSpaceWithoutFurtherWrites() throws InterruptedException {
    byte[] value = createBytes(20_000);
    try (StateStore store = openStore()) {
      for (int round = 0; round < 3; round++) {
        var batch = new WriteBatch();
        for (int number = 0; number < 2000; number++) {
          if (round == 0) {
            batch.put(Table.PAYLOADS, encodeKey(number), value);
          } else if (round == 1 ? number % 5 >= 3 : number % 100 != 0) {
            batch.delete(Table.PAYLOADS, encodeKey(number));
          }
        }
        store.write(batch);
        assertThat(store.canFlushFreeSpace()).isTrue();
        store.flush();
        // Each round of deletions exceeds the garbage that blob files may keep.
        while (measureDirectoryBytes() > List.of(50_000_000, 27_000_000, 10_000_000).get(round)) {
          Thread.sleep(20);
        }
      }
      // A finished compaction requests a flush, but not without end.
      while (store.canFlushFreeSpace()) {
        store.flush();
        Thread.sleep(20);
      }
      assertThat(store.get(Table.PAYLOADS, encodeKey(100))).isEqualTo(value);
    }
  }

  /** Slots 0 and 1 share a column family, and hold a quarter and three quarters of its values. */
  @Test
  @Timeout(120)
  void sizeEstimateIncludesBlobFiles() throws InterruptedException {
    byte[] value = createBytes(4_000);
    try (StateStore store = openStore()) {
      var puts = new WriteBatch();
      for (int number = 0; number < 9_600; number++) {
        short slot = (short) (number % 4 == 0 ? 0 : 1);
        byte[] key = ByteBuffer.allocate(6).putShort(slot).putInt(number).array();
        puts.put(Table.PAYLOADS, key, value);
      }
      store.write(puts);
      store.flush();
      // These 38.4 MB exceed level 0, so a compaction moves them to a blob file.
      File[] blobFiles = {};
      while (Stream.of(blobFiles).mapToLong(File::length).sum() < 38_000_000
          || measureDirectoryBytes() > 41_000_000) {
        blobFiles =
            requireNonNull(directory.toFile().listFiles((_, name) -> name.endsWith(".blob")));
        Thread.sleep(20);
      }

      assertThat(directory).isDirectoryContaining("glob:**.blob");
      assertThat(store.estimateSizeBytes(SlotRange.ALL)).isBetween(38_000_000L, 41_000_000L);
      assertThat(store.estimateSizeBytes(new SlotRange(0, 1))).isBetween(7_000_000L, 12_000_000L);
      assertThat(store.estimateSizeBytes(new SlotRange(2, Slots.COUNT))).isLessThan(3_000_000);
    }
  }

  @Test
  void useAfterCloseIsAnExceptionNotNativeCrash() {
    StateStore store = openStore();
    StateStore.Snapshot snapshot = store.openSnapshot();
    Cursor cursor = snapshot.openCursor(Table.RUNS, END_KEY);
    store.close();
    assertThatThrownBy(() -> cursor.seek(COUNTER_KEY)).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> snapshot.get(Table.RUNS, COUNTER_KEY))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(store::flush).isInstanceOf(IllegalStateException.class);
    cursor.close();
    snapshot.close();
    store.close();
  }

  private static WriteBatch createCounterBatch(int counter) {
    WriteBatch batch = new WriteBatch();
    for (Table table : Table.values()) {
      COUNTER_KEYS.forEach(key -> batch.put(table, key, encodeKey(counter)));
    }
    return batch;
  }

  /** Returns the counter, which must be the same in all tables. */
  private static int readCounter(StateStore store) {
    byte[] counter = store.get(Table.REPLICAS, COUNTER_KEY);
    for (Table table : Table.values()) {
      assertThat(store.getAll(table, COUNTER_KEYS)).as("%s", table).containsOnly(counter);
    }
    return ByteBuffer.wrap(counter).getInt();
  }

  private List<byte[]> writeValues(Table table) {
    List<byte[]> keys = new ArrayList<>();
    WriteBatch batch = new WriteBatch();
    for (int i = 0; i < 50; i++) {
      keys.add(encodeKey(i));
      batch.put(table, keys.getLast(), createBytes(8000));
    }
    try (StateStore store = openStore()) {
      store.write(batch);
    }
    return keys;
  }

  private static List<byte[]> readAllValues(Cursor cursor) {
    List<byte[]> values = new ArrayList<>();
    for (boolean found = cursor.seek(COUNTER_KEY); found; found = cursor.next()) {
      values.add(cursor.getValue());
    }
    return values;
  }

  private String findLargestDataFile(Disk disk) {
    return disk.list("").stream()
        .filter(name -> name.endsWith(".sst") || name.endsWith(".blob"))
        .max(Comparator.comparingLong(name -> directory.resolve(name).toFile().length()))
        .orElseThrow();
  }

  private long measureDirectoryBytes() {
    return Arrays.stream(directory.toFile().listFiles()).mapToLong(File::length).sum();
  }

  private static byte[] encodeKey(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  /** Appends to the records of one column family after another, while a thread flushes. */
  static final class FlushingWriter {
    private static final int WRITES_PER_SLOT = 50;
    private static final int MAX_WRITE_COUNT = 200_000;
    private static final int FLUSH_COUNT = 45;

    public static void main(String[] args) throws IOException {
      StateStore store = RocksStateStore.open(Path.of(args[0]), SMALL_SETTINGS);
      store.write(createBatch(1, store));
      Thread.ofPlatform().daemon().start(() -> writeBatches(store));
      for (int count = 0; count < FLUSH_COUNT; count++) {
        store.flush();
      }
      ChildProcess.signalReady();
      store.flush();
      ChildProcess.waitForParentExit();
    }

    static WriteBatch createBatch(int counter, KeyValueReader store) {
      byte[] key = Slots.encodeKeyPrefix((1 + counter / WRITES_PER_SLOT * 2064) % Slots.COUNT);
      byte[] base = store.get(Table.RUNS, key);
      WriteBatch batch = new WriteBatch();
      batch.put(Table.REPLICAS, COUNTER_KEY, encodeKey(counter));
      byte[] previous = base == null ? new byte[0] : base;
      byte[] suffix = encodeKey(counter);
      batch.put(
          Table.RUNS,
          key,
          ByteBuffer.allocate(previous.length + suffix.length).put(previous).put(suffix).array());
      return batch;
    }

    private static void writeBatches(StateStore store) {
      for (int counter = 2; counter <= MAX_WRITE_COUNT; counter++) {
        store.write(createBatch(counter, store));
      }
    }
  }

  /** Writes a counter to every table, and enough to RUNS that only its memtable fills up. */
  static final class CrashingWriter {
    static final int FLUSHED_COUNT = 10;
    static final int WRITE_COUNT = 2_000;

    public static void main(String[] args) throws IOException {
      StateStore store = RocksStateStore.open(Path.of(args[0]), SMALL_SETTINGS);
      for (int counter = 1; counter <= WRITE_COUNT; counter++) {
        WriteBatch batch = createCounterBatch(counter);
        batch.put(Table.RUNS, encodeKey(counter), new byte[4000]);
        store.write(batch);
        if (counter == FLUSHED_COUNT) {
          store.flush();
        }
      }
      ChildProcess.signalReady();
      ChildProcess.waitForParentExit();
    }
  }
}
