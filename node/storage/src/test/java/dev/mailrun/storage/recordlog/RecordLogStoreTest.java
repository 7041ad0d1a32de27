package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StateStoreContract;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FileSystemDisk;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.storage.rocksdb.RocksStateStore;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordLogStoreTest extends StateStoreContract {
  private static final int SEGMENT_BYTES = 2048;
  private static final int KEY_COUNT = 40;
  private static final int SLOT_COUNT = 4;
  private static final List<Table> TABLES =
      List.of(Table.RUNS, Table.PAYLOADS, Table.TIMERS, Table.RETENTION, Table.LISTING);
  private static final RecordLogSettings UNLIMITED = createSettings(Long.MAX_VALUE);

  private MemoryDisk disk = new MemoryDisk();
  private MemoryStateStore ordered = new MemoryStateStore();

  @Override
  public StateStore openStore() {
    return openStore(UNLIMITED);
  }

  private StateStore openStore(RecordLogSettings settings) {
    return new RecordLogStore(ordered, disk, settings, random);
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
        StateStore store = openStore(createSettings(random.nextInt(200 * KEY_COUNT)));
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
        WriteBatch batch = createRandomBatch(expected);
        expected.write(batch);
        expected.flush();
        store.write(step % 2 == 0 ? batch : batch.markFromLeader());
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
        store.write(createRandomBatch(store));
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
  void damageThatTheCleanerFindsIsReportedAndStopsNoWrite() {
    StateStore store = openStore();
    putRun(store, 0, 1);
    disk.flipBit(listPaths().getFirst(), 100, 0);

    store.beginScrub();
    for (int version = 1; version <= 100; version++) {
      putRun(store, 1, version);
      store.flush();
    }

    assertThat(store.findDamage()).isNotNull();
    assertThat(store.isScrubbing()).isTrue();
    assertThat(store.get(Table.RUNS, encodeKey(1))).isEqualTo(encodeValue(100));
  }

  @Test
  void scrubEndsOnceAFailedReadSucceeds() {
    StateStore store = openStore();
    putRun(store, 0, 1);
    String path = listPaths().getFirst();
    store.beginScrub();
    disk.failReads(path, 0);
    for (int version = 1; version <= 100; version++) {
      putRun(store, 1, version);
      store.flush();
    }
    assertThat(store.isScrubbing()).isTrue();

    disk.failReads(path, Long.MAX_VALUE);
    assertThat(store.findDamage()).isNull();
    for (int count = 0; count < 100; count++) {
      store.flush();
    }

    assertThat(store.isScrubbing()).isFalse();
    assertThat(store.get(Table.RUNS, encodeKey(0))).isEqualTo(encodeValue(1));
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
  void flushesFreeTheSpaceOfDeletedRunsOnceSnapshotsClose() {
    StateStore store = openStore();
    for (int key = 0; key < 1000; key++) {
      putRun(store, key, 1);
    }
    assertThat(readRows(ordered)).isEmpty();
    List<String> openRows = readRows(store);
    try (StateStore.Snapshot snapshot = store.openSnapshot()) {
      var batch = new WriteBatch();
      for (int key = 0; key < 1000; key++) {
        if (key % 100 != 0) {
          batch.delete(Table.RUNS, encodeKey(key));
        }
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
    assertThat(getLogBytes()).isLessThan(7 * SEGMENT_BYTES);
    assertThat(readRows(store)).hasSize(10).isSubsetOf(openRows);
  }

  @Test
  void snapshotsAndScansMatchAnOrderedStoreDuringCleaningAndEviction() {
    var expected = new MemoryStateStore();
    StateStore store = openStore(createSettings(50 * KEY_COUNT));
    for (int round = 0; round < 100; round++) {
      try (StateStore.Snapshot snapshot = store.openSnapshot();
          StateStore.Snapshot expectedSnapshot = expected.openSnapshot()) {
        for (int step = 0; step < 20; step++) {
          WriteBatch batch = createRandomBatch(expected);
          expected.write(batch);
          store.write(batch);
          store.flush();
        }
        assertThat(readRows(snapshot)).isEqualTo(readRows(expectedSnapshot));
        assertSeeksMatch(snapshot, expectedSnapshot, TABLES.get(round % TABLES.size()));
        var slots = new SlotRange(1, 3);
        snapshot.restrictTo(List.of(slots));
        assertThat(scanRows(snapshot, slots))
            .containsExactlyInAnyOrderElementsOf(scanRows(expectedSnapshot, slots));
      }
    }
  }

  private void assertSeeksMatch(KeyValueReader actual, KeyValueReader expected, Table table) {
    byte[] endKey = createIndexKey(table, random.nextInt(KEY_COUNT));
    try (var cursor = actual.openCursor(table, endKey);
        var expectedCursor = expected.openCursor(table, endKey)) {
      for (int count = 0; count < 20; count++) {
        byte[] key = createIndexKey(table, random.nextInt(KEY_COUNT));
        assertThat(actual.get(table, key)).isEqualTo(expected.get(table, key));
        byte[] prefix = Arrays.copyOf(key, random.nextInt(key.length + 2));
        assertThat(cursor.seek(prefix) ? cursor.getKey() : null)
            .isEqualTo(expectedCursor.seek(prefix) ? expectedCursor.getKey() : null);
      }
    }
  }

  @Test
  void runsAndTheirIndexRowsDoNotReachTheOrderedStore() {
    StateStore store = openStore();
    var batch = new WriteBatch();
    batch.put(Table.LISTING, createIndexKey(Table.LISTING, 1, 5), new byte[0]);
    batch.put(Table.TIMERS, createIndexKey(Table.TIMERS, 1, 9), new byte[] {7});
    batch.put(Table.RUNS, encodeKey(1), encodeValue(1));
    store.write(batch);
    assertThat(readRows(openStore())).hasSize(3);
    assertThat(readRows(ordered)).isEmpty();
  }

  @Test
  void rulesRefuseIndexRowsThatWouldLeaveACopyInTheOrderedStore() {
    StateStore store = openStore();
    var timer = new WriteBatch();
    timer.put(Table.TIMERS, createIndexKey(Table.TIMERS, 1, 9), new byte[0]);
    IndexRowRules.checkBatch(store, timer);
    store.write(timer);
    assertThatThrownBy(() -> IndexRowRules.checkBatch(store, timer))
        .hasMessageContaining("overwrites");

    var listing = new WriteBatch();
    listing.put(Table.RUNS, encodeKey(1), encodeValue(2));
    listing.put(Table.LISTING, createIndexKey(Table.LISTING, 1, 5), new byte[0]);
    IndexRowRules.checkBatch(store, listing);
    putRun(store, 1, 1);
    assertThatThrownBy(() -> IndexRowRules.checkBatch(store, listing))
        .hasMessageContaining("stored run");
  }

  @Test
  void copyOfAScanKeepsClosedRunsOutOfTheLog() {
    StateStore source = openStore();
    for (int key = 0; key < KEY_COUNT; key++) {
      var batch = new WriteBatch();
      Table dueIndex = key % 2 == 0 ? Table.TIMERS : Table.RETENTION;
      batch.put(dueIndex, createIndexKey(dueIndex, key, 9), new byte[0]);
      batch.put(Table.RUNS, encodeKey(key), encodeValue(1));
      source.write(batch);
    }
    List<String> expectedOrderedRows = readRows(ordered);
    List<Mutation> rows = listRows(source.openSnapshot(), SlotRange.ALL);
    disk = new MemoryDisk();
    ordered = new MemoryStateStore();

    StateStore copy = openStore();
    for (int start = 0; start < rows.size(); start += 10) {
      var chunk = new WriteBatch();
      rows.subList(start, start + 10).forEach(chunk::add);
      copy.write(chunk.markFromScan());
    }

    assertThat(readRows(copy)).isEqualTo(readRows(source));
    assertThat(readRows(ordered)).hasSize(KEY_COUNT).isEqualTo(expectedOrderedRows);
  }

  @Test
  void logThatIsLoadedByMoreThanOneThreadHasEveryRecord() {
    var settings = new RecordLogSettings(1 << 19, Integer.MAX_VALUE, Long.MAX_VALUE, 100);
    var batch = new WriteBatch();
    IntStream.range(0, 70_000)
        .forEach(key -> batch.put(Table.RUNS, encodeKey(key), encodeKey(key)));
    openStore(settings).write(batch);

    StateStore store = openStore(settings);

    assertThat(batch.getMutations())
        .allMatch(row -> Arrays.equals(store.get(Table.RUNS, row.key()), row.value()));
  }

  @Test
  void recordLargerThanASegmentEntryMovesToTheOrderedStoreAndBack() {
    StateStore store = openStore();
    putRun(store, 1, 1);
    byte[] value = createBytes(1 << 20);
    var batch = new WriteBatch();
    batch.put(Table.RUNS, encodeKey(1), value);
    store.write(batch);
    assertThat(store.get(Table.RUNS, encodeKey(1))).isEqualTo(value);
    putRun(store, 1, 2);
    assertThat(store.get(Table.RUNS, encodeKey(1))).isEqualTo(encodeValue(2));
    assertThat(readRows(ordered)).isEmpty();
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
  void archiveCountsTowardsTheAllowedGarbage() {
    StateStore store = createFragmentedStore();
    long logBytes = getLogBytes();
    store.setWrapperSizeBytes(10 * logBytes);
    store.flush();
    for (int step = 0; step < 2000; step++) {
      putRun(store, random.nextInt(2000), 2);
    }
    IntStream.range(0, 200).forEach(_ -> store.flush());
    assertThat(getLogBytes()).isGreaterThan(logBytes * 13 / 10);

    store.setWrapperSizeBytes(0);
    IntStream.range(0, 200).forEach(_ -> store.flush());
    assertThat(getLogBytes()).isLessThan(logBytes * 11 / 10);
  }

  @Test
  void garbageDoesNotExhaustTheSegments() {
    // The live records take about 140 segments.
    StateStore store = openStore(new RecordLogSettings(SEGMENT_BYTES, 250, Long.MAX_VALUE, 100));
    store.setWrapperSizeBytes(1L << 40);
    for (int step = 0; step < 6000; step++) {
      putRun(store, random.nextInt(1000), 1);
      store.flush();
    }
    assertThat(readRows(ordered)).isEmpty();
  }

  @Test
  void itemsUseTheIndexUntilRunsNeedIt() {
    int entryCount = 1000;
    int entryBytes = RecordEntry.KEY_OFFSET + encodeKey(0).length + Integer.BYTES;
    RecordLogSettings settings = createSettings(10L * entryCount * entryBytes / 7);
    StateStore store = openStore(settings);
    IntStream.range(0, 100).forEach(key -> putRun(store, key, 1));
    for (int key = 0; key < 700; key++) {
      var batch = new WriteBatch();
      batch.put(Table.PAYLOADS, encodeKey(key), encodeValue(1));
      store.write(batch);
    }
    assertThat(readRows(ordered)).isEmpty();

    StateStore reopened = openStore(settings);
    IntStream.range(100, 700).forEach(key -> putRun(reopened, key, 1));

    assertThat(readRows(ordered)).isNotEmpty().allMatch(row -> row.startsWith("PAYLOADS"));
    assertThat(readRows(reopened)).hasSize(1400);
  }

  @Test
  void onlyLedRunsKeepThePageCacheOnceReadsMissIt() {
    StateStore store = openStore();
    putRun(store, 0, 1);
    assertThat(countEvictions(store, Table.RUNS, 100, true)).isZero();
    assertThat(store.isPageCacheTooSmall()).isFalse();

    // Every other read of this disk misses the cache.
    for (int count = 0; count < PageCachePolicy.MIN_SAMPLE_COUNT; count++) {
      store.getIfCached(Table.RUNS, encodeKey(0));
    }

    assertThat(countEvictions(store, Table.RUNS, 200, false)).isZero();
    assertThat(store.isPageCacheTooSmall()).isTrue();
    assertThat(countEvictions(store, Table.RUNS, 300, true)).isPositive();
    assertThat(countEvictions(store, Table.PAYLOADS, 400, false)).isPositive();
  }

  @Test
  void ledRunsAreReadFromSpareIndexMemoryOnceReadsMissThePageCache() {
    StateStore store = openStore(createSettings(16 * SEGMENT_BYTES));
    putRun(store, 0, 1);
    for (int count = 0; count < PageCachePolicy.MIN_SAMPLE_COUNT; count++) {
      store.getIfCached(Table.RUNS, encodeKey(0));
    }
    store.flush();

    // All versions together exceed that memory, and the live ones do not.
    for (int version = 2; version < 100; version++) {
      for (int key = 0; key < 10; key++) {
        putRun(store, key, version);
      }
      for (int key = 0; key < 10; key++) {
        assertThat(store.getIfCached(Table.RUNS, encodeKey(key))).isEqualTo(encodeValue(version));
      }
    }
    for (int count = 0; count < PageCachePolicy.MIN_SAMPLE_COUNT; count++) {
      store.getIfCached(Table.RUNS, encodeKey(0));
    }
    store.flush();
    assertThat(store.isPageCacheTooSmall()).isFalse();
    putRun(store, 0, 99);
    for (int count = 0; count < 2; count++) {
      assertThat(store.getIfCached(Table.RUNS, encodeKey(0))).isEqualTo(encodeValue(99));
    }
    try (StateStore.Snapshot snapshot = store.openSnapshot()) {
      putRun(store, 1, 100);
      assertThat(
              snapshot.getLeadingValues(Table.RUNS, List.of(encodeKey(0), encodeKey(1)), 1 << 20))
          .containsExactly(encodeValue(99), encodeValue(99));
      putRun(store, 1, 99);
    }
    IntStream.range(10, 400).forEach(key -> putRun(store, key, 1));

    // Every other read of an evicted record misses.
    assertThat(
            IntStream.range(0, 10).mapToObj(key -> store.getIfCached(Table.RUNS, encodeKey(key))))
        .containsOnly(StateStore.UNCACHED, encodeValue(99))
        .contains(StateStore.UNCACHED);
  }

  /** Writes several segments of new rows, and returns the evictions that follow. */
  private long countEvictions(StateStore store, Table table, int firstKey, boolean isFromLeader) {
    long evictionCount = disk.getEvictionCount();
    var batch = new WriteBatch();
    IntStream.range(firstKey, firstKey + 50)
        .forEach(key -> batch.put(table, encodeKey(key), encodeValue(1)));
    store.write(isFromLeader ? batch.markFromLeader() : batch);
    store.flush();
    return disk.getEvictionCount() - evictionCount;
  }

  @Test
  void lowDiskSpaceReducesTheGarbage() {
    StateStore store = createFragmentedStore();
    long logBytes = getLogBytes();
    disk.setCapacityBytes(logBytes + 2 * SEGMENT_BYTES);
    for (int flush = 0; flush < 100; flush++) {
      store.flush();
    }
    assertThat(getLogBytes()).isLessThan(logBytes * 9 / 10);
  }

  @Test
  void cleaningDoesNotFillTheDiskWhileASnapshotKeepsTheCleanedSegments() {
    StateStore store = createFragmentedStore();
    disk.setCapacityBytes(getLogBytes() + 40 * SEGMENT_BYTES);
    try (var _ = store.openSnapshot()) {
      IntStream.range(0, 200).forEach(_ -> store.flush());
      assertThat(disk.getFreeBytes()).isGreaterThan(20 * SEGMENT_BYTES);
    }
    IntStream.range(0, 200).forEach(_ -> store.flush());
    assertThat(disk.getFreeBytes()).isGreaterThan(80 * SEGMENT_BYTES);
  }

  @Test
  void runsOfAStoreWithoutALogStayInTheOrderedStore() {
    putRun(ordered, 1, 1);
    putRun(ordered, 2, 1);
    StateStore store = openStore();
    putRun(store, 3, 1);
    assertThat(readRows(ordered)).hasSize(2);
    assertThat(readRows(store)).hasSize(3);
  }

  @Test
  void sizeEstimateIncludesTheGarbageInSegments() {
    StateStore store = createFragmentedStore();
    long fileBytes = 0;
    for (String name : disk.list(RecordLogStore.DIRECTORY)) {
      try (Disk.OpenFile file = disk.open(RecordLogStore.DIRECTORY + "/" + name)) {
        fileBytes += file.getSize();
      }
    }

    long estimatedBytes =
        store.estimateSizeBytes(new SlotRange(0, 1))
            + store.estimateSizeBytes(new SlotRange(1, SLOT_COUNT))
            - ordered.estimateSizeBytes(SlotRange.ALL);

    assertThat(estimatedBytes).isCloseTo(fileBytes, withinPercentage(5));
    assertThat(store.estimateSizeBytes(new SlotRange(Slots.COUNT, Slots.COUNT + 1))).isZero();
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

  private StateStore createFragmentedStore() {
    StateStore store = openStore();
    for (int step = 0; step < 2900; step++) {
      putRun(store, step < 2000 ? step : 2 * (step - 2000), 1);
    }
    store.flush();
    return store;
  }

  private StateStore openOnRocksDb(Path directory) {
    RocksStateStore rocks =
        RocksStateStore.open(directory, new StoreSettings(1 << 20, 8 << 20, 1 << 20));

    return new RecordLogStore(rocks, new FileSystemDisk(directory), UNLIMITED, random);
  }

  private static void writeVersion(StateStore store, int version) {
    var batch = new WriteBatch();
    // Every fourth version is too large for the log.
    int sizeBytes = version % 4 == 0 ? RecordEntry.MAX_STORED_BYTES : 200;
    batch.put(Table.RUNS, encodeKey(0), Arrays.copyOf(encodeValue(version), sizeBytes));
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

  private WriteBatch createRandomBatch(KeyValueReader stored) {
    var batch = new WriteBatch();
    List<Mutation> storedRows = listRows(stored, SlotRange.ALL);
    for (int count = random.nextInt(10); count > 0; count--) {
      int run = random.nextInt(KEY_COUNT);
      for (Mutation row : storedRows) {
        int rowRun = ByteBuffer.wrap(row.key()).getInt(row.key().length - Integer.BYTES);
        if (rowRun == run && random.nextInt(3) > 0) {
          batch.delete(row.table(), row.key());
        }
      }
      for (Table table : TABLES) {
        if (!IndexKeyCodec.canPack(table) && random.nextInt(5) > 0) {
          batch.put(table, encodeKey(run), createBytes(random.nextInt(600)));
        } else if (IndexKeyCodec.canPack(table) && random.nextInt(3) == 0) {
          byte[] key = createIndexKey(table, run);
          batch.delete(table, key);
          batch.put(table, key, new byte[random.nextInt(2)]);
        }
      }
    }
    return batch;
  }

  private byte[] createIndexKey(Table table, int run) {
    return createIndexKey(table, run, random.nextInt(10) == 0 ? Long.MAX_VALUE : random.nextInt(3));
  }

  private byte[] createIndexKey(Table table, int run, long time) {
    ByteBuffer key = ByteBuffer.allocate(32).putShort((short) (run % SLOT_COUNT));
    if (table == Table.LISTING) {
      key.put((byte) random.nextInt(2));
    }
    int workflowBytes = random.nextInt(2);
    key.putShort((short) workflowBytes).put(new byte[workflowBytes]);
    key.putLong(time).putInt(run);
    return Arrays.copyOf(key.array(), key.position());
  }

  private static List<Mutation> listRows(KeyValueReader reader, SlotRange slots) {
    List<Mutation> rows = new ArrayList<>();
    RowScan scan = reader.scanRows(TABLES, slots);
    for (Mutation row = scan.readRow(); row != null; row = scan.readRow()) {
      rows.add(row);
    }
    return rows;
  }

  private static List<String> scanRows(KeyValueReader reader, SlotRange slots) {
    return listRows(reader, slots).stream()
        .map(row -> formatRow(row.table(), row.key(), requireNonNull(row.value())))
        .toList();
  }

  private static String formatRow(Table table, byte[] key, byte[] value) {
    return table + HexFormat.of().formatHex(key) + "=" + Base64.getEncoder().encodeToString(value);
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
    for (Table table : TABLES) {
      try (var cursor = reader.openCursor(table, Slots.encodeKeyPrefix(SLOT_COUNT))) {
        for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
          rows.add(formatRow(table, cursor.getKey(), cursor.getValue()));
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

  private static RecordLogSettings createSettings(long maxIndexBytes) {
    return new RecordLogSettings(SEGMENT_BYTES, Integer.MAX_VALUE, maxIndexBytes, 100);
  }
}
