package dev.mailrun.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordLogStoreTest extends StateStoreContract {
  private static final int SEGMENT_BYTES = 2048;
  private static final int KEY_COUNT = 40;
  private static final int SLOT_COUNT = 4;
  private static final RecordLogSettings ENABLED = createSettings(true, Integer.MAX_VALUE);

  private boolean logAllowed = true;
  private MemoryDisk disk = new MemoryDisk();
  private MemoryStateStore ordered = new MemoryStateStore();

  @Override
  StateStore openStore() {
    return openStore(ENABLED);
  }

  private StateStore openStore(RecordLogSettings settings) {
    return RecordLogStore.open(
        ordered, disk, settings, RecordLogStoreTest::isOpenRun, () -> logAllowed, random);
  }

  @Test
  void crashAtAnyOperationRecoversAPrefixWithAllFlushedWrites() {
    // The contents after each write since the last flush.
    List<MemoryStateStore> versions = new ArrayList<>(List.of(new MemoryStateStore()));
    for (int round = 0; round < 1500; round++) {
      if (random.nextInt(10) == 0) {
        disk.setCapacityBytes(getLogBytes() + random.nextInt(8 * SEGMENT_BYTES));
      }
      disk.failAfter(random.nextInt(120));
      try {
        StateStore store =
            openStore(createSettings(random.nextInt(4) > 0, random.nextInt(4 * KEY_COUNT)));
        List<String> recovered = readRows(store);
        versions.removeIf(version -> !readRows(version).equals(recovered));
        assertThat(versions).as("versions that match round %d", round).isNotEmpty();
        writeRandomly(store, versions);
      } catch (UncheckedIOException injected) {
        // The crash follows.
      }
      if (random.nextBoolean()) {
        disk.losePower(random);
      } else {
        disk.killProcess();
      }
      disk.setCapacityBytes(Long.MAX_VALUE);
      ordered = ordered.copyAfterCrash(random);
    }
  }

  private void writeRandomly(StateStore store, List<MemoryStateStore> versions) {
    for (int step = 0; step < 20; step++) {
      MemoryStateStore expected = versions.getLast().copyFlushed();
      versions.add(expected);
      if (random.nextInt(20) == 0) {
        int slot = random.nextInt(SLOT_COUNT);
        expected.deleteSlots(new SlotRange(slot, slot + 2));
        expected.flush();
        store.deleteSlots(new SlotRange(slot, slot + 2));
      } else {
        WriteBatch batch = createRandomBatch();
        expected.write(batch);
        expected.flush();
        store.write(batch);
      }
      if (random.nextInt(5) == 0) {
        store.flush();
        versions.subList(0, versions.size() - 1).clear();
      } else if (random.nextInt(50) == 0) {
        disk.failSyncs();
      }
    }
  }

  @Test
  void damagedFileIsReportedOrHarmless() {
    int reportedCount = 0;
    for (int round = 0; round < 300; round++) {
      disk = new MemoryDisk();
      ordered = new MemoryStateStore();
      StateStore store = openStore();
      for (int step = 0; step < 10; step++) {
        store.write(createRandomBatch());
      }
      store.flush();
      List<String> expected = readRows(store);
      damageRandomFile();
      try {
        assertThat(readRows(openStore())).isEqualTo(expected);
      } catch (CorruptionException e) {
        reportedCount++;
      }
    }
    assertThat(reportedCount).isGreaterThan(200);
  }

  @Test
  void writesFailAfterAFailedWrite() {
    StateStore store = openStore();
    disk.setCapacityBytes(0);
    assertThatThrownBy(() -> putRun(store, 1, 1)).hasMessageContaining("no space");
    disk.setCapacityBytes(Long.MAX_VALUE);
    assertThatThrownBy(() -> putRun(store, 2, 1)).hasMessageContaining("no space");
    assertThat(readRows(store)).isEmpty();
  }

  @Test
  void closedRunsLeaveTheLogAndFlushesFreeItsSpaceOnceSnapshotsClose() {
    StateStore store = openStore();
    for (int key = 0; key < 1000; key++) {
      putRun(store, key, 1);
    }
    assertThat(readRows(ordered)).isEmpty();
    List<String> openRows = readRows(store);
    try (StateStore.Snapshot snapshot = store.openSnapshot()) {
      var batch = new WriteBatch();
      for (int key = 0; key < 1000; key++) {
        batch.put(Table.RUNS, encodeKey(key), new byte[1]);
      }
      store.write(batch);
      for (int flush = 0; flush < 100; flush++) {
        store.flush();
      }
      assertThat(readRows(snapshot)).isEqualTo(openRows);
    }
    assertThat(store.canFlushFreeSpace()).isTrue();
    store.flush();
    assertThat(store.canFlushFreeSpace()).isFalse();
    assertThat(getLogBytes()).isLessThan(4 * SEGMENT_BYTES);
    assertThat(readRows(ordered)).hasSize(1000).isEqualTo(readRows(store));
  }

  @Test
  void logStaysBoundedWhileOneOfManyRecordsIsOverwritten() {
    StateStore store = openStore();
    for (int key = 0; key < 500; key++) {
      putRun(store, key, 1);
    }
    long liveBytes = getLogBytes();
    for (int step = 1; step <= 5000; step++) {
      putRun(store, 0, 1);
      if (step % 50 == 0) {
        store.flush();
        assertThat(getLogBytes()).isLessThan(2 * liveBytes);
      }
    }
  }

  @Test
  void lowDiskSpaceReducesTheGarbage() {
    StateStore store = openStore();
    for (int step = 0; step < 2900; step++) {
      putRun(store, step % 2000, 1);
    }
    store.flush();
    long logBytes = getLogBytes();
    disk.setCapacityBytes(logBytes + 2 * SEGMENT_BYTES);
    for (int flush = 0; flush < 100; flush++) {
      store.flush();
    }
    assertThat(getLogBytes()).isLessThan(logBytes * 9 / 10);
  }

  @Test
  void orderedStoreHoldsEverythingUntilTheLogIsAllowed() {
    logAllowed = false;
    openStore().deleteSlots(new SlotRange(0, 1));
    putRun(openStore(), 1, 1);
    StateStore store = openStore();
    putRun(store, 2, 1);
    assertThat(readRows(ordered)).hasSize(2);
    logAllowed = true;
    putRun(store, 3, 1);
    assertThat(readRows(ordered)).hasSize(2);
    assertThat(readRows(store)).hasSize(3);
  }

  @Test
  void disabledLogIsDrainedAndRemoved() {
    StateStore store = openStore();
    for (int key = 0; key < 100; key++) {
      putRun(store, key, 1);
    }
    List<String> expected = readRows(store);
    StateStore drainingStore = openStore(createSettings(false, 0));
    for (int flush = 0; flush < 100 && drainingStore.canFlushFreeSpace(); flush++) {
      drainingStore.flush();
    }
    assertThat(openStore(createSettings(false, 0))).isSameAs(ordered);
    assertThat(readRows(ordered)).isEqualTo(expected);
    assertThat(disk.list(RecordLogStore.DIRECTORY)).isEmpty();
  }

  @Test
  void concurrentReadsOnRocksDbNeverSeeAnOlderVersion(@TempDir Path directory) {
    int lastVersion = 300;
    try (StateStore store = openOnRocksDb(directory)) {
      writeVersion(store, 0);
      var writer =
          CompletableFuture.runAsync(
              () -> {
                for (int version = 1; version <= lastVersion; version++) {
                  writeVersion(store, version);
                  if (version % 20 == 0) {
                    store.flush();
                  }
                }
                writeVersion(store, lastVersion + 1);
              });
      for (int seenVersion = 0; !writer.isDone(); ) {
        int version = readVersion(store, Table.RUNS);
        assertThat(version).isGreaterThanOrEqualTo(seenVersion);
        seenVersion = version;
        try (StateStore.Snapshot snapshot = store.openSnapshot()) {
          assertThat(readVersion(snapshot, Table.RUNS))
              .isEqualTo(readVersion(snapshot, Table.TIMERS));
        }
      }
      writer.join();
    }
    try (StateStore store = openOnRocksDb(directory)) {
      assertThat(readVersion(store, Table.RUNS)).isEqualTo(lastVersion + 1);
    }
  }

  private StateStore openOnRocksDb(Path directory) {
    RocksStateStore rocks = RocksStateStore.open(directory, new StoreSettings(8 << 20, 1 << 20));
    rocks.setRecordLogMarker(true);
    return RecordLogStore.open(
        rocks,
        new FileSystemDisk(directory),
        ENABLED,
        RecordLogStoreTest::isOpenRun,
        () -> true,
        random);
  }

  private static void writeVersion(StateStore store, int version) {
    var batch = new WriteBatch();
    batch.put(Table.RUNS, encodeKey(0), encodeValue(version));
    batch.put(Table.TIMERS, encodeKey(0), encodeValue(version));
    store.write(batch);
  }

  private static int readVersion(KeyValueReader reader, Table table) {
    return ByteBuffer.wrap(requireNonNull(reader.get(table, encodeKey(0)))).getInt(1);
  }

  private static void putRun(StateStore store, int key, int version) {
    var batch = new WriteBatch();
    batch.put(Table.RUNS, encodeKey(key), encodeValue(version));
    store.write(batch);
  }

  private WriteBatch createRandomBatch() {
    var batch = new WriteBatch();
    for (int count = random.nextInt(10); count > 0; count--) {
      Table table = random.nextInt(5) == 0 ? Table.TIMERS : Table.RUNS;
      byte[] key = encodeKey(random.nextInt(KEY_COUNT));
      if (random.nextInt(5) == 0) {
        batch.delete(table, key);
      } else {
        batch.put(
            table,
            key,
            random.nextBoolean()
                ? createBytes(random.nextInt(600))
                : encodeValue(random.nextInt()));
      }
    }
    return batch;
  }

  private void damageRandomFile() {
    List<String> paths = listPaths();
    String path = paths.get(random.nextInt(paths.size()));
    long offset = random.nextLong(getFileBytes(path));
    switch (random.nextInt(4)) {
      case 0 -> disk.delete(path);
      case 1 -> disk.truncate(path, offset);
      default -> disk.flipBit(path, offset, random.nextInt(Byte.SIZE));
    }
  }

  private List<String> listPaths() {
    return disk.list(RecordLogStore.DIRECTORY).stream()
        .map(name -> RecordLogStore.DIRECTORY + "/" + name)
        .toList();
  }

  private long getLogBytes() {
    return listPaths().stream().mapToLong(this::getFileBytes).sum();
  }

  private long getFileBytes(String path) {
    try (Disk.OpenFile file = disk.open(path)) {
      return file.getSize();
    }
  }

  private static List<String> readRows(KeyValueReader reader) {
    List<String> rows = new ArrayList<>();
    HexFormat hex = HexFormat.of();
    for (Table table : List.of(Table.RUNS, Table.TIMERS)) {
      try (var cursor = reader.openCursor(table, Slots.encodeKeyPrefix(SLOT_COUNT))) {
        for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
          rows.add(table + hex.formatHex(cursor.getKey()) + "=" + hex.formatHex(cursor.getValue()));
        }
      }
    }
    return rows;
  }

  private static byte[] encodeKey(int key) {
    return ByteBuffer.allocate(6).putShort((short) (key % SLOT_COUNT)).putInt(key).array();
  }

  private static byte[] encodeValue(int version) {
    return ByteBuffer.allocate(200).put((byte) version).putInt(version).array();
  }

  /** Every fourth version stands for a closed run. */
  private static boolean isOpenRun(byte[] value) {
    return value.length == 0 || value[0] % 4 != 0;
  }

  private static RecordLogSettings createSettings(boolean enabled, int maxRecordCount) {
    return new RecordLogSettings(enabled, SEGMENT_BYTES, Integer.MAX_VALUE, maxRecordCount);
  }
}
