package dev.mailrun.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.engine.store.ArchiveExpiry;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.ErasureMark;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.RowScan;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.storage.recordlog.RecordLogSettings;
import dev.mailrun.storage.recordlog.RecordLogStore;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveStoreTest {
  private static final ArchiveSettings SMALL = new ArchiveSettings(4_096, 256, 4);
  private static final int SLOT_COUNT = 8;
  private static final byte[] END_KEY = Slots.encodeKeyPrefix(Slots.COUNT);
  private static final byte[] POSITION_KEY = {0, 0, 0, 1};
  private static final HexFormat HEX = HexFormat.of();

  private record Key(Table table, String hex) implements Comparable<Key> {
    byte[] toBytes() {
      return HEX.parseHex(hex);
    }

    int getSlot() {
      return HexFormat.fromHexDigits(hex, 0, 4);
    }

    @Override
    public int compareTo(Key other) {
      return table == other.table ? hex.compareTo(other.hex) : table.compareTo(other.table);
    }
  }

  private SplittableRandom random = new SplittableRandom(1);
  private MemoryDisk disk = new MemoryDisk();
  private MemoryStateStore inner = new MemoryStateStore();
  private ArchiveStore store = new ArchiveStore(inner, disk, SMALL, random);
  private NavigableMap<Key, String> expectedRows = new TreeMap<>();
  private long time = 1_000;
  private boolean scrubsBeforeFlushes;

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void readsMatchAModelThroughCrashesAtAnyDiskOperation() {
    assertThat(crashRepeatedly(60)).isGreaterThan(200);
  }

  /** Returns the number of failed disk operations. */
  private int crashRepeatedly(int seedCount) {
    int failureCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      random = new SplittableRandom(seed);
      replaceStore(drawSettings());
      for (int round = 0; round < 12; round++) {
        failureCount += changeUntilCrash() ? 1 : 0;
      }
    }
    return failureCount;
  }

  @Test
  void scrubsChangeNoRowThroughCrashesAtAnyDiskOperation() {
    scrubsBeforeFlushes = true;
    assertThat(crashRepeatedly(15)).isGreaterThan(50);
  }

  @Test
  void scrubRewritesOnlyTheFilesWithGarbage() {
    writeRuns(0, 2_000);
    flushUntilIdle();
    List<String> earlierFiles = listFiles();
    var batch = new WriteBatch();
    batch.put(Table.ARCHIVED_RUNS, createRunKey(7), ArchiveRows.encodeTombstone(++time));
    expectedRows.remove(new Key(Table.ARCHIVED_RUNS, HEX.formatHex(createRunKey(7))));
    ErasureMark.addMark(batch, 0, 5);
    store.write(batch);
    store.flush();
    reopenStore(SMALL);
    assertThat(store.getScrubState()).isEqualTo(new ScrubState(5, true, 0));

    store.beginScrub();
    store.deleteSlots(new SlotRange(100, 101));
    while (store.isScrubbing()) {
      store.flush();
    }
    store.finishScrub(9);

    assertThat(listFiles())
        .hasSameSizeAs(earlierFiles)
        .filteredOn(name -> !earlierFiles.contains(name))
        .hasSize(1);
    assertThat(store.getScrubState()).isEqualTo(new ScrubState(0, true, 9));
    assertReadsMatch(store, expectedRows);
  }

  /** Returns whether a disk operation failed. */
  private boolean changeUntilCrash() {
    List<NavigableMap<Key, String>> versions = new ArrayList<>();
    writePosition(new WriteBatch(), versions);
    store.flush();
    disk.failAfter(random.nextInt(120));
    int flushedPosition = 0;
    boolean hasFailed = false;
    try {
      for (int step = 0; step < 60; step++) {
        if (changeStore(versions)) {
          flushedPosition = versions.size() - 1;
        }
      }
    } catch (UncheckedIOException e) {
      hasFailed = true;
    }
    inner = inner.copyAfterCrash(random);
    if (random.nextBoolean()) {
      disk.losePower(random);
    } else {
      disk.killProcess();
    }
    reopenStore(drawSettings());
    int position = ByteBuffer.wrap(store.get(Table.REPLICAS, POSITION_KEY)).getInt();
    assertThat(position).isGreaterThanOrEqualTo(flushedPosition);
    // A deletion of slots cannot carry a position.
    expectedRows = readRows(store);
    assertThat(expectedRows)
        .isIn(versions.subList(position, Math.min(position + 2, versions.size())));
    return hasFailed;
  }

  /** Returns whether it has flushed. */
  private boolean changeStore(List<NavigableMap<Key, String>> versions) {
    int choice = random.nextInt(20);
    if (choice < 4) {
      if (scrubsBeforeFlushes && !store.isScrubbing()) {
        store.beginScrub();
      }
      store.flush();
      return true;
    }
    if (choice == 4) {
      SlotRange slots = drawSlots();
      expectedRows.keySet().removeIf(key -> slots.contains(key.getSlot()));
      versions.add(new TreeMap<>(expectedRows));
      store.deleteSlots(slots);
      writePosition(new WriteBatch(), versions);
    } else if (choice < 8) {
      assertReadsMatch(store, expectedRows);
    } else {
      writePosition(drawBatch(), versions);
    }
    return false;
  }

  private void writePosition(WriteBatch batch, List<NavigableMap<Key, String>> versions) {
    batch.put(Table.REPLICAS, POSITION_KEY, ByteBuffer.allocate(4).putInt(versions.size()).array());
    versions.add(new TreeMap<>(expectedRows));
    store.write(batch);
  }

  @Test
  void snapshotKeepsItsRowsAndFilesThroughMergesExpiryAndDeletion() {
    writeBatches(100);
    var pinnedRows = new TreeMap<>(expectedRows);
    try (StateStore.Snapshot snapshot = store.openSnapshot()) {
      writeBatches(100);
      store.deleteSlots(SlotRange.ALL);
      store.flush();
      assertThat(store.getFileCount()).isZero();

      assertReadsMatch(snapshot, pinnedRows);
      assertThat(listFiles()).isNotEmpty();
    }
    flushUntilIdle();

    assertThat(listFiles()).isEmpty();
  }

  @Test
  void scanOfOneStoreFillsAnother() {
    writeBatches(200);
    var slots = new SlotRange(2, 6);
    var batch = new WriteBatch();
    try (StateStore.Snapshot snapshot = store.openSnapshot()) {
      RowScan scan = snapshot.scanRows(List.of(Table.values()), slots);
      for (var row = scan.readRow(); row != null; row = scan.readRow()) {
        batch.add(row);
      }
    }
    expectedRows.keySet().removeIf(key -> !slots.contains(key.getSlot()));

    try (var copy = new ArchiveStore(new MemoryStateStore(), new MemoryDisk(), SMALL, random)) {
      copy.write(batch.markFromScan());

      assertThat(expectedRows).isNotEmpty();
      assertReadsMatch(copy, expectedRows);
    }
  }

  @Test
  void importsMatchAModelAlthoughLaterWritesPrecedeTheirFiles() {
    for (int seed = 0; seed < 100; seed++) {
      random = new SplittableRandom(seed);
      replaceStore(drawSettings());
      writeBatches(random.nextInt(100));
      // The second import copies shares of copies.
      for (int round = 0; round < 2; round++) {
        moveSlots(drawSlots());
        assertReadsMatch(store, expectedRows);
        flushUntilIdle();
        reopenStore(drawSettings());
        assertReadsMatch(store, expectedRows);
        writeBatches(random.nextInt(30));
      }
    }
  }

  /** Replaces the store by a new one that has imported {@code slots}. */
  private void moveSlots(SlotRange slots) {
    try (ArchiveStore source = store;
        ArchiveExport export = source.openExport(slots)) {
      source.deleteSlots(SlotRange.ALL);
      source.flush();
      disk = new MemoryDisk();
      inner = new MemoryStateStore();
      store = new ArchiveStore(inner, disk, drawSettings(), random);
      expectedRows.keySet().removeIf(key -> !slots.contains(key.getSlot()));
      store.write(export.takeMutations(Integer.MAX_VALUE));
      writeBatches(random.nextInt(40));
      var files = new ArchiveImport(store, slots, export.getShares());
      copyFrames(export, files);
      assertThat(files.addToStore()).isTrue();
    }
  }

  private void replaceStore(ArchiveSettings settings) {
    disk = new MemoryDisk();
    inner = new MemoryStateStore();
    expectedRows = new TreeMap<>();
    reopenStore(settings);
  }

  private void copyFrames(ArchiveExport export, ArchiveImport files) {
    export.skipShares(files.listCopiedShares());
    while (export.hasFrames()) {
      assertThat(files.writeFrames(export.readFrames(1 << random.nextInt(14)))).isTrue();
    }
  }

  @Test
  void importResumesAfterAPowerLossAtAnyDiskOperation() {
    writeRuns(0, 2_000);
    flushUntilIdle();
    var slots = new SlotRange(2, 6);
    expectedRows.keySet().removeIf(key -> !slots.contains(key.getSlot()));
    try (ArchiveStore source = store) {
      disk = new MemoryDisk();
      inner = new MemoryStateStore();
      store = new ArchiveStore(inner, disk, SMALL, random);
      int crashCount = 0;
      for (boolean isComplete = false; !isComplete; crashCount++) {
        try (ArchiveExport export = source.openExport(slots)) {
          var files = new ArchiveImport(store, slots, export.getShares());
          disk.failAfter(crashCount % 40);
          copyFrames(export, files);
          isComplete = true;
        } catch (UncheckedIOException _) {
          assertThat(crashCount).isLessThan(1_000);
        }
        int copyCount = store.getCopies().getCount();
        disk.losePower(random);
        reopenStore(SMALL);
        assertThat(store.getCopies().getCount()).isGreaterThanOrEqualTo(copyCount);
        assertThat(readRows(store)).isEmpty();
      }
      assertThat(crashCount).isGreaterThan(10);
      try (ArchiveExport export = source.openExport(slots)) {
        store.write(export.takeMutations(Integer.MAX_VALUE));
        assertThat(new ArchiveImport(store, slots, export.getShares()).addToStore()).isTrue();
        assertThat(listFiles()).hasSameSizeAs(export.getShares());
      }
    }
    assertReadsMatch(store, expectedRows);
  }

  @Test
  void largeSharesOfSeveralPartitionsAreNotRewritten() {
    writeRuns(0, 40_000);
    flushUntilIdle();
    try (ArchiveStore source = store) {
      disk = new MemoryDisk();
      inner = new MemoryStateStore();
      store = new ArchiveStore(inner, disk, SMALL, random);
      for (int slot = 0; slot < SLOT_COUNT; slot += 2) {
        var slots = new SlotRange(slot, slot + 2);
        try (ArchiveExport export = source.openExport(slots)) {
          var files = new ArchiveImport(store, slots, export.getShares());
          copyFrames(export, files);
          assertThat(files.addToStore()).isTrue();
        }
      }
      assertThat(sumFileBytes()).isLessThan(source.getFileBytes() * 5 / 4);
    }
    List<String> copiedNames = listFiles();
    flushUntilIdle();

    long rewrittenBytes =
        listFiles().stream()
            .filter(name -> !copiedNames.contains(name))
            .mapToLong(name -> getSize(ArchiveStore.DIRECTORY + "/" + name))
            .sum();
    assertThat(rewrittenBytes).isLessThan(sumFileBytes() / 8);
    assertThat(readRows(store)).isEqualTo(expectedRows);
  }

  @Test
  void exportDetectsADamagedBlockBeforeItIsSent() {
    writeRuns(0, 24);
    flushUntilIdle();
    disk.flipBit(ArchiveStore.DIRECTORY + "/" + listFiles().getFirst(), 20, 0);

    try (ArchiveExport export = store.openExport(SlotRange.ALL)) {
      assertThatThrownBy(() -> export.getShares().forEach(_ -> export.readFrames(1 << 20)))
          .isInstanceOf(CorruptionException.class);
    }
  }

  @Test
  void scrubberFindsDamageInAnyFileFromAnyStart() {
    writeRuns(0, 500);
    flushUntilIdle();
    assertThat(listFiles()).hasSizeGreaterThan(2);
    int stepCount = (int) (2 * sumFileBytes() / SMALL.blockBytes()) + 2 * listFiles().size();
    for (String name : listFiles()) {
      String path = ArchiveStore.DIRECTORY + "/" + name;
      var scrubber = new ArchiveScrubber(store, random.nextLong());
      Runnable scrub =
          () ->
              IntStream.range(0, stepCount).forEach(_ -> scrubber.verifyBlocks(SMALL.blockBytes()));
      scrub.run();

      disk.flipBit(path, getSize(path) / 3, 0);

      assertThatThrownBy(scrub::run)
          .isInstanceOf(CorruptionException.class)
          .hasMessageContaining(name);
      disk.flipBit(path, getSize(path) / 3, 0);
    }
  }

  @Test
  void eachKindOfFileIsDeletedAtItsOwnHorizon() {
    writeRuns(0, 500);
    flushUntilIdle();
    long lastTime = time;

    expire(SlotRange.ALL, 0, lastTime);
    flushUntilIdle();
    assertThat(listFiles()).isNotEmpty().allMatch(name -> name.endsWith(".runs"));
    assertReadsMatch(store, expectedRows);

    expire(SlotRange.ALL, lastTime, lastTime);
    flushUntilIdle();
    assertThat(listFiles()).isEmpty();
    assertThat(store.estimateSizeBytes(SlotRange.ALL)).isZero();
  }

  @Test
  void partitionThatArchivesNothingMoreDoesNotKeepTheFilesOfOthers() {
    writeRuns(0, SLOT_COUNT);
    long idleTime = time;
    for (int index = 1; index < 200; index++) {
      writeRuns(index * SLOT_COUNT + 1, SLOT_COUNT - 1);
    }
    flushUntilIdle();

    expire(new SlotRange(0, 1), idleTime, idleTime);
    expire(new SlotRange(1, Slots.COUNT), time, time);
    flushUntilIdle();

    assertThat(listFiles()).isEmpty();
  }

  @Test
  void spaceOfDeletedSlotsReturnsAndEstimatesFollowTheFiles() {
    writeRuns(0, 4_000);
    flushUntilIdle();
    long fileBytes = sumFileBytes();
    assertThat(store.estimateSizeBytes(SlotRange.ALL)).isBetween(fileBytes - 200, fileBytes);
    assertThat(store.estimateSizeBytes(new SlotRange(0, 2)))
        .isBetween(fileBytes / 5, fileBytes / 3);

    store.deleteSlots(new SlotRange(2, SLOT_COUNT));
    expectedRows.keySet().removeIf(key -> key.getSlot() >= 2);
    flushUntilIdle();

    assertThat(sumFileBytes()).isLessThan(fileBytes * 2 / 5);
    assertReadsMatch(store, expectedRows);
  }

  @Test
  void fileCountStaysBoundedWithoutFlushes() {
    for (int index = 0; index < 400; index++) {
      writeRuns(index * 50, 50);
    }

    assertThat(store.getFileCount()).isLessThan(200);
    flushUntilIdle();
    assertThat(listFiles()).filteredOn(name -> name.endsWith(".runs")).hasSizeLessThan(40);
  }

  @Test
  void mergeOfRunsIsPacedByNewRunsAndNotByHistories() {
    for (int file = 0; file < 5; file++) {
      var batch = new WriteBatch();
      for (int index = 100 * file; index < 100 * (file + 1); index++) {
        putRow(
            batch, new Key(Table.ARCHIVED_RUNS, HEX.formatHex(createRunKey(index))), new byte[40]);
      }
      batch.sort();
      var rows = new ArrayDeque<>(batch.getMutations());
      store.addFile(store.prepareFile(rows::poll, rows.size()));
    }
    for (int index = 0; index < 40; index++) {
      var batch = new WriteBatch();
      byte[] body = new byte[SMALL.sealBytes()];
      random.nextBytes(body);
      putRow(batch, new Key(Table.ARCHIVED_HISTORIES, HEX.formatHex(createRunKey(index))), body);
      store.write(batch);
      store.flush();
    }
    // The five inputs, and the unfinished output.
    assertThat(listFiles()).filteredOn(name -> name.endsWith(".runs")).hasSize(6);

    flushUntilIdle();

    assertThat(listFiles()).filteredOn(name -> name.endsWith(".runs")).hasSizeLessThan(4);
    assertReadsMatch(store, expectedRows);
  }

  @Test
  void smallFilesStillMergeWhileTheDiskHasNoRoomForALargeMerge() {
    reopenStore(new ArchiveSettings(512, 256, 4));
    writeRuns(0, 40_000);
    flushUntilIdle();
    int fileCount = listFiles().size();

    for (int index = 0; index < 400; index++) {
      disk.setCapacityBytes(sumFileBytes() + 30_000);
      writeRuns(40_000 + 8 * index, 8);
      store.flush();
    }

    assertThat(listFiles()).hasSizeLessThan(fileCount + 150);
  }

  @Test
  void newFilesLeaveThePageCacheOnlyWhileRunsMissIt() {
    store.close();
    var settings = new RecordLogSettings(1 << 16, Integer.MAX_VALUE, Long.MAX_VALUE, 100);
    store =
        new ArchiveStore(new RecordLogStore(inner, disk, settings, random), disk, SMALL, random);
    var batch = new WriteBatch();
    batch.put(Table.RUNS, createRunKey(0), new byte[1]);
    store.write(batch);
    writeRuns(1, 100);
    flushUntilIdle();
    assertThat(disk.getEvictionCount()).isZero();

    // Every other read of this disk misses the cache.
    IntStream.range(0, 2_000).forEach(_ -> store.getIfCached(Table.RUNS, createRunKey(0)));
    store.flush();
    writeRuns(101, 100);
    flushUntilIdle();

    assertThat(disk.getEvictionCount()).isPositive();
  }

  @Test
  void filtersRuleOutNearlyAllAbsentRunsWithoutARead() {
    writeRuns(0, 5_000);
    flushUntilIdle();

    long readCount =
        IntStream.range(5_000, 15_000)
            .filter(index -> store.getIfCached(Table.ARCHIVED_RUNS, createRunKey(index)) != null)
            .count();

    assertThat(readCount).isLessThan(500);
    assertThat(store.getIfCached(Table.ARCHIVED_RUNS, createRunKey(7)))
        .isSameAs(StateStore.UNCACHED);
  }

  @Test
  void seeksReadNoFileThatIsTooOldOrLacksTheWorkflow() {
    for (int index = 0; index < 2_000; index++) {
      var batch = new WriteBatch();
      String hex = "%04x04000161%04x".formatted(index % SLOT_COUNT, index);
      putRow(batch, new Key(Table.ARCHIVED_COMPLETIONS, hex), new byte[0]);
      store.write(batch);
    }
    flushUntilIdle();

    try (StateStore.Snapshot snapshot = store.openSnapshot();
        var all = snapshot.openCursor(Table.ARCHIVED_COMPLETIONS, END_KEY);
        var none = snapshot.openCursorAfter(Table.ARCHIVED_COMPLETIONS, END_KEY, time);
        var last = snapshot.openCursorAfter(Table.ARCHIVED_COMPLETIONS, END_KEY, time - 1)) {
      assertThat(all.seekInPrefix(HEX.parseHex("000304000162"), 6)).isFalse();
      assertThat(none.seek(new byte[0])).isFalse();
      assertThat(all.getBlockReadCount() + none.getBlockReadCount()).isZero();
      assertThat(all.seekInPrefix(HEX.parseHex("000304000161"), 6)).isTrue();
      assertThat(last.seek(new byte[0])).isTrue();
      assertThat(HEX.formatHex(last.getKey())).isEqualTo("00070400016107cf");
    }
  }

  @Test
  void everyDamagedByteIsDetectedBeforeItIsUsed() {
    writeRuns(0, 24);
    flushUntilIdle();
    for (String name : listFiles()) {
      String path = ArchiveStore.DIRECTORY + "/" + name;
      for (long offset = 0; offset < getSize(path); offset++) {
        MemoryDisk flipped = disk.copyFiles();
        flipped.flipBit(path, offset, (int) (offset % Byte.SIZE));
        assertCorruptionIsDetected(flipped);
        MemoryDisk truncated = disk.copyFiles();
        truncated.truncate(path, offset);
        assertCorruptionIsDetected(truncated);
      }
      MemoryDisk incomplete = disk.copyFiles();
      incomplete.delete(path);
      assertCorruptionIsDetected(incomplete);
    }
    assertThat(listFiles()).hasSize(2);
  }

  private void assertCorruptionIsDetected(MemoryDisk damaged) {
    assertThatThrownBy(
            () -> {
              try (var copy = new ArchiveStore(inner.copyFlushed(), damaged, SMALL, random)) {
                assertReadsMatch(copy, expectedRows);
              }
            })
        .isInstanceOf(CorruptionException.class);
  }

  @Test
  void fullDiskLosesNothingAndExpiryFreesIt() {
    writeRuns(0, 2_000);
    flushUntilIdle();
    disk.setCapacityBytes(sumFileBytes());

    for (int index = 0; index < 20; index++) {
      writeRuns(2_000 + 10 * index, 10);
      store.flush();
    }
    inner = inner.copyFlushed();
    disk.losePower(random);
    reopenStore(SMALL);
    assertReadsMatch(store, expectedRows);

    expire(SlotRange.ALL, time - 500, time - 500);
    flushUntilIdle();
    assertThat(disk.getFreeBytes()).isPositive();
    assertReadsMatch(store, expectedRows);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void scrubWithoutSpaceDoesNotPreventExpiry(int keptRowCount) {
    writeRuns(0, 2_000);
    flushUntilIdle();
    // Each file has a replaced row, so the scrub needs them all.
    IntStream.range(0, 100).forEach(index -> writeRuns(20 * index, 1));
    store.flush();
    store.beginScrub();
    long fullBytes = sumFileBytes();
    disk.setCapacityBytes(fullBytes + fullBytes / 100);
    IntStream.range(0, 100).forEach(_ -> store.flush());
    assertThat(store.isScrubbing()).isTrue();

    expire(SlotRange.ALL, time - keptRowCount, time - keptRowCount);
    IntStream.range(0, 100).forEach(_ -> store.flush());

    assertThat(store.isScrubbing()).isFalse();
    assertThat(sumFileBytes()).isLessThan(fullBytes / 4);
    assertReadsMatch(store, expectedRows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageThatAMergeOrScrubFindsIsReportedAndStopsNeitherWritesNorExpiry(boolean scrubs) {
    writeRuns(0, 100);
    flushUntilIdle();
    for (String name : listFiles()) {
      disk.flipBit(ArchiveStore.DIRECTORY + "/" + name, 20, 0);
    }

    if (scrubs) {
      store.beginScrub();
    }
    for (int index = 1; index <= 40; index++) {
      writeRuns(100 * index, 100);
      store.flush();
    }

    assertThat(store.findDamage()).isNotNull();
    assertThat(store.isScrubbing()).isEqualTo(scrubs);
    expire(SlotRange.ALL, time, time);
    flushUntilIdle();
    assertThat(listFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void scrubEndsOnceAFailedReadSucceeds(int earlierFlushCount) {
    writeRuns(0, 2_000);
    flushUntilIdle();
    writeRuns(0, 1);
    flushUntilIdle();
    store.beginScrub();
    IntStream.range(0, earlierFlushCount).forEach(_ -> store.flush());
    listFiles().forEach(name -> disk.failReads(ArchiveStore.DIRECTORY + "/" + name, 0));
    IntStream.range(0, 100).forEach(_ -> store.flush());
    assertThat(store.isScrubbing()).isTrue();

    listFiles()
        .forEach(name -> disk.failReads(ArchiveStore.DIRECTORY + "/" + name, Long.MAX_VALUE));
    IntStream.range(0, 1_000).forEach(_ -> store.flush());

    assertThat(store.isScrubbing()).isFalse();
    assertThat(store.findDamage()).isNull();
    assertReadsMatch(store, expectedRows);
  }

  @Test
  void eachFlushOfAScrubExecutesABoundedPartOfItsPreparation() {
    var pageCount = new AtomicInteger();
    assertThat(store.tryBeginScrub(_ -> pageCount.incrementAndGet() == 100)).isTrue();
    assertThat(pageCount).hasValue(0);

    store.flush();
    assertThat(pageCount.get()).isBetween(1, 99);
    while (store.isScrubbing()) {
      store.flush();
    }

    assertThat(pageCount).hasValue(100);
  }

  @Test
  void storeWithoutArchivedRunsHasNothingThatAnEarlierReleaseLacks() {
    var batch = new WriteBatch();
    batch.put(Table.RUNS, createRunKey(1), new byte[] {8, 1});
    store.write(batch);
    store.deleteSlots(new SlotRange(4, 8));
    flushUntilIdle();

    assertThat(disk.exists(ArchiveStore.DIRECTORY)).isFalse();
    try (var cursor = inner.openCursor(Table.REPLICAS, HEX.parseHex("ff".repeat(16)))) {
      assertThat(cursor.seek(new byte[0])).isFalse();
    }
  }

  @Test
  void snapshotFindsEachRunInExactlyOneTableWhileRunsAreArchived() {
    int runCount = 3_000;
    var open = new WriteBatch();
    IntStream.range(0, runCount)
        .forEach(index -> open.put(Table.RUNS, createRunKey(index), new byte[] {8}));
    store.write(open);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; index < runCount; index++) {
                var batch = new WriteBatch();
                batch.delete(Table.RUNS, createRunKey(index));
                batch.put(
                    Table.ARCHIVED_RUNS,
                    createRunKey(index),
                    ArchiveRows.encodeValue(1, new byte[40]));
                store.write(batch);
              }
            },
            Thread.ofPlatform()::start);
    CompletableFuture<Void> flusher =
        CompletableFuture.runAsync(
            () -> {
              while (!writer.isDone()) {
                store.flush();
              }
            },
            Thread.ofPlatform()::start);

    do {
      try (StateStore.Snapshot snapshot = store.openSnapshot()) {
        assertThat(countRows(snapshot, Table.RUNS) + countRows(snapshot, Table.ARCHIVED_RUNS))
            .isEqualTo(runCount);
      }
    } while (!flusher.isDone());
    writer.join();
    flusher.join();
  }

  private ArchiveSettings drawSettings() {
    return new ArchiveSettings(
        64 << random.nextInt(8), 1 << random.nextInt(12), random.nextInt(2, 6));
  }

  private void reopenStore(ArchiveSettings settings) {
    store.close();
    store = new ArchiveStore(inner, disk, settings, random);
  }

  private SlotRange drawSlots() {
    int firstSlot = random.nextInt(SLOT_COUNT);
    return new SlotRange(firstSlot, random.nextInt(firstSlot, SLOT_COUNT) + 1);
  }

  private WriteBatch drawBatch() {
    var batch = new WriteBatch();
    for (int count = random.nextInt(8); count > 0; count--) {
      Key key = drawKey();
      if (random.nextInt(6) == 0) {
        batch.put(key.table(), key.toBytes(), ArchiveRows.encodeTombstone(++time));
        expectedRows.remove(key);
      } else {
        byte[] body = new byte[random.nextInt(10) == 0 ? 3_000 : random.nextInt(60)];
        Arrays.fill(body, (byte) random.nextInt());
        putRow(batch, key, body);
      }
    }
    if (random.nextInt(5) == 0) {
      addExpiry(batch, drawSlots(), time - random.nextInt(400), time - random.nextInt(100));
    }
    return batch;
  }

  private Key drawKey() {
    return drawKey(ArchiveRows.TABLES.get(random.nextInt(ArchiveRows.TABLES.size())));
  }

  /** All but the last byte is the label, or the status and the workflow. */
  private Key drawKey(Table table) {
    return new Key(
        table,
        (table == Table.ARCHIVED_LABELS ? "%04x0001%02x%02x" : "%04x040001%02x%02x")
            .formatted(random.nextInt(SLOT_COUNT), 85 * random.nextInt(4), random.nextInt(3)));
  }

  private void putRow(WriteBatch batch, Key key, byte[] body) {
    byte[] value = ArchiveRows.encodeValue(++time, body);
    batch.put(key.table(), key.toBytes(), value);
    expectedRows.put(key, HEX.formatHex(value));
  }

  private void addExpiry(WriteBatch batch, SlotRange slots, long runHorizon, long historyHorizon) {
    var expiry = new ArchiveExpiry(slots, runHorizon, historyHorizon);
    expiry.addTo(batch);
    expectedRows
        .entrySet()
        .removeIf(
            row ->
                slots.contains(row.getKey().getSlot())
                    && HexFormat.fromHexDigitsToLong(row.getValue(), 2, 18)
                        <= expiry.getHorizon(row.getKey().table()));
  }

  private void expire(SlotRange slots, long runHorizon, long historyHorizon) {
    var batch = new WriteBatch();
    addExpiry(batch, slots, runHorizon, historyHorizon);
    store.write(batch);
  }

  private void writeBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      store.write(drawBatch());
      if (index % 5 == 0) {
        store.flush();
      }
    }
  }

  private void writeRuns(int firstIndex, int runCount) {
    var batch = new WriteBatch();
    for (int index = firstIndex; index < firstIndex + runCount; index++) {
      for (Table table : List.of(Table.ARCHIVED_RUNS, Table.ARCHIVED_HISTORIES)) {
        byte[] body = new byte[40];
        random.nextBytes(body);
        putRow(batch, new Key(table, HEX.formatHex(createRunKey(index))), body);
      }
      if (index % 50 == 49) {
        store.write(batch);
        batch = new WriteBatch();
      }
    }
    store.write(batch);
  }

  private static byte[] createRunKey(int index) {
    byte[] runId = ("run-" + index).getBytes(UTF_8);
    return ByteBuffer.allocate(2 + runId.length)
        .putShort((short) (index % SLOT_COUNT))
        .put(runId)
        .array();
  }

  private void flushUntilIdle() {
    int flushCount = 0;
    do {
      store.flush();
      assertThat(++flushCount).isLessThan(10_000);
    } while (store.canFlushFreeSpace());
  }

  private List<String> listFiles() {
    return disk.list(ArchiveStore.DIRECTORY);
  }

  private long sumFileBytes() {
    return listFiles().stream().mapToLong(n -> getSize(ArchiveStore.DIRECTORY + "/" + n)).sum();
  }

  private long getSize(String path) {
    try (Disk.OpenFile file = disk.open(path)) {
      return file.getSize();
    }
  }

  private void assertReadsMatch(KeyValueReader reader, NavigableMap<Key, String> rows) {
    assertThat(readRows(reader)).isEqualTo(rows);
    for (Key key : rows.keySet()) {
      assertThat(formatValue(reader.get(key.table(), key.toBytes()))).isEqualTo(rows.get(key));
    }
    for (Table table : ArchiveRows.TABLES) {
      try (var cursor = reader.openCursor(table, END_KEY)) {
        for (int count = 0; count < 10; count++) {
          Key key = drawKey(table);
          assertThat(formatValue(reader.get(table, key.toBytes()))).isEqualTo(rows.get(key));
          Key ceiling = rows.subMap(key, true, new Key(table, "ff"), false).ceilingKey(key);
          String prefix =
              random.nextBoolean() ? "" : key.hex().substring(0, key.hex().length() - 2);
          Key next = rows.ceilingKey(new Key(table, key.hex().substring(0, 4)));
          assertThat(cursor.skipEmptySlots(key.getSlot()))
              .isBetween(
                  key.getSlot(),
                  next != null && next.table() == table ? next.getSlot() : Slots.COUNT);
          boolean found =
              prefix.isEmpty()
                  ? cursor.seek(key.toBytes())
                  : cursor.seekInPrefix(key.toBytes(), prefix.length() / 2);
          assertThat(found ? HEX.formatHex(cursor.getKey()) : null)
              .isEqualTo(
                  ceiling != null && ceiling.hex().startsWith(prefix) ? ceiling.hex() : null);
        }
      }
    }
  }

  private static String formatValue(byte[] value) {
    return value == null ? null : HEX.formatHex(value);
  }

  private static NavigableMap<Key, String> readRows(KeyValueReader reader) {
    NavigableMap<Key, String> rows = new TreeMap<>();
    for (Table table : ArchiveRows.TABLES) {
      try (var cursor = reader.openCursor(table, END_KEY)) {
        for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
          var key = new Key(table, HEX.formatHex(cursor.getKey()));
          Map.Entry<Key, String> previous = rows.lastEntry();
          assertThat(previous == null || previous.getKey().compareTo(key) < 0).isTrue();
          rows.put(key, HEX.formatHex(cursor.getValue()));
        }
      }
    }
    return rows;
  }

  private static int countRows(KeyValueReader reader, Table table) {
    int rowCount = 0;
    try (var cursor = reader.openCursor(table, END_KEY)) {
      for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
        rowCount++;
      }
    }
    return rowCount;
  }
}
