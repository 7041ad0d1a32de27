package dev.mailrun.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mailrun.storage.disk.Checksums;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FailedReadException;
import dev.mailrun.storage.disk.FileSystemDisk;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.storage.wal.WalRecovery.Status;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
  private static final int RECORD_BYTES = 1024 - WalRecord.HEADER_BYTES;

  /** Three records fit a segment. */
  private static final WalSettings SETTINGS = new WalSettings(4096, 2);

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final List<ByteString> replayed = new ArrayList<>();

  @Test
  void newDiskHasNoLog() {
    assertThat(replay(disk).getStatus()).isEqualTo(Status.MISSING);
    openLog(disk).close();
    assertThat(replay(disk).getStatus()).isEqualTo(Status.INTACT);
  }

  @Test
  void sealedSegmentsLeaveThePageCacheOnlyOnRequest() {
    try (WriteAheadLog log = openLog(disk)) {
      for (boolean evictsPages : List.of(false, true)) {
        log.setEvictsPages(evictsPages);
        for (int count = 0; count < 6; count++) {
          log.append(List.of(createRecord(RECORD_BYTES)));
        }
        assertThat(disk.getEvictionCount()).isEqualTo(evictsPages ? 2 : 0);
      }
    }
  }

  @Test
  void recordsOfAllSizesSurviveReopeningOnRealFiles(@TempDir Path directory) {
    Disk realDisk = new FileSystemDisk(directory);
    List<ByteString> records =
        List.of(ByteString.EMPTY, createRecord(1), createRecord(WriteAheadLog.MAX_RECORD_BYTES));
    try (WriteAheadLog log = openLog(realDisk)) {
      assertThat(log.append(records)).containsExactly(0, 12, 25);
      log.append(records.subList(0, 2));
    }
    try (WriteAheadLog log = openLog(realDisk)) {
      assertThat(replayed).hasSize(5).startsWith(records.toArray(ByteString[]::new));
      assertThat(log.read(25)).isEqualTo(records.get(2));
    }
  }

  @Test
  void appendToARecycledSegmentOverwritesItsLastBlockToTheEnd() {
    var settings = new WalSettings(1 << 20, 2);
    WriteAheadLog log = replay(disk).openLog(settings, Runnable::run, random);
    for (int i = 0; i < 6; i++) {
      log.append(List.of(createRecord(settings.segmentBytes() - 1024)));
      log.releaseBelow(log.getEndPosition());
    }

    log.append(List.of(createRecord(RECORD_BYTES)));

    long endOffset = getOffset(log.getEndPosition());
    ByteBuffer rest = ByteBuffer.allocate(4096 - (int) endOffset + Long.BYTES);
    disk.open(findSegment(log.getEndPosition())).read(endOffset, rest);
    int blockRestBytes = rest.capacity() - Long.BYTES;
    assertThat(rest.slice(0, blockRestBytes)).isEqualTo(ByteBuffer.allocate(blockRestBytes));
    assertThat(rest.getLong(blockRestBytes)).as("the next block").isNotZero();
  }

  @Test
  void oversizedRecordIsRefusedAndTheLogStaysWritable() {
    WriteAheadLog log = openLog(disk);
    assertThatThrownBy(() -> log.append(List.of(createRecord(WriteAheadLog.MAX_RECORD_BYTES + 1))))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(log.append(List.of(createRecord(1)))).containsExactly(0);
  }

  @Test
  void failedSyncRefusesAllLaterWrites() {
    WriteAheadLog log = openLog(disk);
    disk.failAfter(1);
    assertThatThrownBy(() -> appendRecords(log, 1)).isInstanceOf(UncheckedIOException.class);
    disk.failAfter(Long.MAX_VALUE);
    assertThatThrownBy(() -> appendRecords(log, 1)).isInstanceOf(IllegalStateException.class);
    assertThat(log.getEndPosition()).isZero();
  }

  @Test
  void appendsContinueWhenNoSpareSegmentIsReady() {
    WriteAheadLog log = replay(disk).openLog(SETTINGS, _ -> {}, random);
    List<ByteString> records = appendRecords(log, 10);
    assertThat(replay(disk).getStatus()).isEqualTo(Status.INTACT);
    assertThat(replayed).isEqualTo(records);
  }

  @Test
  void releasedSegmentsAreReusedAndTheirRecordsNeverReplayed() {
    WriteAheadLog log = openLog(disk);
    disk.setCapacityBytes(5L * SETTINGS.segmentBytes());
    for (int i = 0; i < 100; i++) {
      ByteString record = appendRecords(log, 1).getFirst();
      log.releaseBelow(log.getEndPosition());
      assertThat(replay(disk).getEndPosition()).isEqualTo(log.getEndPosition());
      assertThat(replayed).hasSizeLessThanOrEqualTo(3).endsWith(record);
    }
    assertThat(log.read(0)).isNull();
  }

  @Test
  void readsRacingWithReleaseReturnTheRecordOrNull(@TempDir Path directory) {
    try (WriteAheadLog log = openLog(new FileSystemDisk(directory))) {
      ByteString record = createRecord(RECORD_BYTES);
      log.append(List.of(record));
      AtomicBoolean stopped = new AtomicBoolean();
      CompletableFuture<Void> reader =
          CompletableFuture.runAsync(
              () -> {
                while (!stopped.get()) {
                  assertThat(log.read(log.getStartPosition())).isIn(record, null);
                }
              });
      for (int i = 0; i < 300; i++) {
        log.append(List.of(record));
        log.releaseBelow(log.getEndPosition());
      }
      stopped.set(true);
      reader.join();
    }
  }

  @Test
  void unsyncedIncompleteBatchIsTornTail() {
    List<ByteString> synced = appendRecords(openLog(disk), 1);
    appendUnsyncedBatch(createRecord(RECORD_BYTES), createRecord(RECORD_BYTES));
    disk.flipBit(findSegment(2048), getOffset(2048) + 20, 0);
    assertThat(replay(disk).getStatus()).isEqualTo(Status.TORN_TAIL);
    assertThat(replayed).isEqualTo(synced);
  }

  @Test
  void discardedBatchIsNotCompletedByLaterWrites() {
    appendRecords(openLog(disk), 1);
    appendUnsyncedBatch(createRecord(RECORD_BYTES), createRecord(RECORD_BYTES));
    disk.flipBit(findSegment(1024), getOffset(1024) + 20, 0);
    // The new record ends exactly where the intact last record of the discarded batch starts.
    appendRecords(openLog(disk), 1);
    assertThat(replay(disk).getEndPosition()).isEqualTo(2048);
  }

  @Test
  void everyFlippedBitOfSyncedDataIsCorruption() {
    WriteAheadLog log = openLog(disk);
    List<ByteString> records = appendRecords(log, 5);
    disk.killProcess();
    List<Long> bases = new ArrayList<>(WalSegment.listBasePositions(disk));
    bases.add(log.getEndPosition());
    for (int i = 0; i < bases.size() - 1; i++) {
      String path = WalSegment.getPath(bases.get(i));
      long usedBytes = WalSegment.HEADER_BYTES + bases.get(i + 1) - bases.get(i);
      for (int offset = 0; offset < usedBytes; offset++) {
        disk.flipBit(path, offset, offset % 8);
        assertThat(replay(disk).getStatus()).as("%s at %d", path, offset).isEqualTo(Status.CORRUPT);
        assertThat(replayed).isEqualTo(records.subList(0, replayed.size()));
        disk.flipBit(path, offset, offset % 8);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, WalSegment.HEADER_BYTES})
  void failedReadEndsRecoveryAndDiscardsNothing(int firstUnreadableOffset) {
    appendRecords(openLog(disk), 1);

    disk.failReads(findSegment(0), firstUnreadableOffset);
    assertThatThrownBy(() -> openLog(disk)).isInstanceOf(FailedReadException.class);

    disk.failReads(findSegment(0), Long.MAX_VALUE);
    assertThat(replay(disk).getStatus()).isEqualTo(Status.INTACT);
  }

  @Test
  void truncatedNewestSegmentIsCorruption() {
    appendRecords(openLog(disk), 3);
    disk.truncate(findSegment(2048), getOffset(2048));
    assertThat(replay(disk).getStatus()).isEqualTo(Status.CORRUPT);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 3", "2, 6"})
  void missingSegmentIsCorruptionAndThePrefixCanBeReopened(int index, int survivingCount) {
    WriteAheadLog log = openLog(disk);
    appendRecords(log, 1);
    List<ByteString> records = appendRecords(log, 9);
    log.releaseBelow(1024);
    disk.delete(WalSegment.getPath(WalSegment.listBasePositions(disk).get(index)));

    assertThat(replay(disk).getStatus()).isEqualTo(Status.CORRUPT);
    List<ByteString> expected = new ArrayList<>(records.subList(0, survivingCount));
    assertThat(replayed).isEqualTo(expected);

    expected.addAll(appendRecords(openLog(disk), 4));
    assertThat(replay(disk).getStatus()).isEqualTo(Status.INTACT);
    assertThat(replayed).isEqualTo(expected);
  }

  @Test
  void readOfDamagedRecordIsCorruption() {
    WriteAheadLog log = openLog(disk);
    appendRecords(log, 2);
    disk.flipBit(findSegment(0), getOffset(0) + 100, 3);
    assertThatThrownBy(() -> log.read(0)).isInstanceOf(CorruptionException.class);
  }

  @Test
  void segmentOfNewerFormatIsRefused() {
    openLog(disk).close();
    ByteBuffer body = ByteBuffer.allocate(WalSegment.HEADER_BYTES - Checksums.BYTES).putInt(0, 2);
    disk.open(WalSegment.getPath(0)).write(0, Checksums.addChecksum(body));
    assertThatThrownBy(() -> replay(disk)).hasMessageContaining("format version 2");
  }

  @Test
  void batchWhoseSyncFailedIsDurableOnceARestartHasReplayedIt() {
    ByteString record = createRecord(2_000);
    appendUnsyncedBatch(record);
    openLog(disk);
    assertThat(replayed).containsExactly(record);

    disk.losePower(() -> 0); // No unsynced sector survives.
    assertThat(replay(disk).getStatus()).isEqualTo(Status.INTACT);
    assertThat(replayed).containsExactly(record);
  }

  /** Leaves the batch in the page cache, as a process does that dies before its sync. */
  private void appendUnsyncedBatch(ByteString... records) {
    WriteAheadLog log = replay(disk).openLog(new WalSettings(1 << 20, 1), _ -> {}, random);
    disk.failSyncs();
    assertThatThrownBy(() -> log.append(List.of(records))).hasMessageContaining("sync");
    disk.killProcess();
  }

  private WalRecovery replay(Disk source) {
    replayed.clear();
    return WalRecovery.replay(source, (_, record) -> replayed.add(record));
  }

  private WriteAheadLog openLog(Disk source) {
    return replay(source).openLog(SETTINGS, Runnable::run, random);
  }

  private List<ByteString> appendRecords(WriteAheadLog log, int count) {
    List<ByteString> records = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      records.add(createRecord(RECORD_BYTES));
      log.append(List.of(records.getLast()));
    }
    return records;
  }

  private ByteString createRecord(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private long findBasePosition(long position) {
    return WalSegment.listBasePositions(disk).stream()
        .filter(b -> b <= position)
        .toList()
        .getLast();
  }

  private String findSegment(long position) {
    return WalSegment.getPath(findBasePosition(position));
  }

  private long getOffset(long position) {
    return WalSegment.HEADER_BYTES + position - findBasePosition(position);
  }
}
