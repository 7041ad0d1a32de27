package dev.mailrun.storage.rocksdb;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.TableProperties;

/**
 * Frees the disk space of deleted keys in the background. RocksDB would wait for further writes to
 * their column family, which may never come.
 *
 * <p>It also decides when blob files are collected. RocksDB would copy the oldest blobs in every
 * compaction, however little garbage their files hold.
 */
final class RangeCompactor {
  /** The least amount of data that is worth a compaction, unless the disk is nearly full. */
  static final long MIN_RECLAIMED_BYTES = 8 << 20;

  /** A column family is compacted once this fraction of its entries are deletions. */
  private static final double MAX_DELETION_FRACTION = 0.2;

  /** The same where values are large, since a compaction does not rewrite blob files. */
  private static final double MAX_BLOB_DELETION_FRACTION = 0.1;

  private static final double MAX_BLOB_GARBAGE_FRACTION = 0.3;

  /** Pass n collects the oldest n of this many parts of the blob files. */
  private static final int BLOB_PASS_COUNT = 4;

  /** Multiplies the allowed blob garbage while the disk is nearly full. */
  private static final double FULL_DISK_FACTOR = 0.1;

  private final RocksDB database;
  private final RocksOptions options;
  private final LongSupplier freeBytes;
  private final Runnable requestFlush;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("mailrun-reclaim").daemon().factory());

  /** The sequence number of the oldest snapshot at the last compaction of a family's deletions. */
  private final Map<Integer, Long> snapshotSequencesByFamilyId = new HashMap<>();

  private final AtomicBoolean reclamationQueued = new AtomicBoolean();
  private final AtomicBoolean diskNearlyFull = new AtomicBoolean();
  private final AtomicBoolean scrubQueued = new AtomicBoolean();

  /**
   * Creates an idle compactor.
   *
   * @param freeBytes returns the free disk space, which temporary files must not exhaust
   * @param requestFlush runs when the store has shrunk, which lets the record log shrink too, and
   *     when a compaction has to be tried again
   */
  RangeCompactor(
      RocksDB database, RocksOptions options, LongSupplier freeBytes, Runnable requestFlush) {
    this.requestFlush = requestFlush;
    this.database = database;
    this.options = options;
    this.freeBytes = freeBytes;
  }

  /** Frees the space of a range that was deleted as a whole. */
  void scheduleCompaction(ColumnFamilyHandle family, byte[] startKey, byte[] endKey) {
    submitTask(
        () -> {
          database.compactRange(family, startKey, endKey, options.rangeCompaction);
          collectBlobFiles(family, false);
          requestFlush.run();
        });
  }

  /** Frees the space of the flushed deletions in {@code families}, where there are many. */
  void scheduleReclamation(List<ColumnFamilyHandle> families, boolean isDiskNearlyFull) {
    diskNearlyFull.compareAndSet(false, isDiskNearlyFull);
    if (reclamationQueued.compareAndSet(false, true)) {
      submitTask(
          () -> {
            reclamationQueued.set(false);
            boolean isUrgent = diskNearlyFull.getAndSet(false);
            for (ColumnFamilyHandle family : families) {
              compactDeletions(family, isUrgent);
              collectBlobFiles(family, isUrgent);
            }
          });
    }
  }

  /** Continues {@code scrub} in the background, unless that is already scheduled. */
  void scheduleScrub(RocksScrub scrub) {
    if (scrubQueued.compareAndSet(false, true)) {
      submitTask(
          () -> {
            try {
              scrub.continueScrub();
            } finally {
              scrubQueued.set(false);
            }
          });
    }
  }

  /**
   * Copies every live key and value of {@code family}, or returns false if the disk lacks the
   * space.
   */
  boolean tryRewriteFamily(ColumnFamilyHandle family) throws RocksDBException {
    long sizeBytes =
        database.getLongProperty(family, "rocksdb.live-sst-files-size")
            + database.getLongProperty(family, "rocksdb.live-blob-file-size");
    if (sizeBytes >= freeBytes.getAsLong() / 2) {
      return false;
    }
    setCollectedFraction(family, 1);
    try {
      database.compactRange(family, null, null, options.rewrite);
    } finally {
      setCollectedFraction(family, 0);
    }
    return true;
  }

  /** Cancels all compactions, and waits until none uses the database. */
  void stop() {
    options.rangeCompaction.setCanceled(true);
    options.blobCollection.setCanceled(true);
    options.rewrite.setCanceled(true);
    executor.close();
  }

  void compactDeletions(ColumnFamilyHandle family, boolean isUrgent) throws RocksDBException {
    long tableBytes = database.getLongProperty(family, "rocksdb.live-sst-files-size");
    long blobBytes = database.getLongProperty(family, "rocksdb.live-blob-file-size");
    if (!isUrgent && tableBytes + blobBytes < MIN_RECLAIMED_BYTES) {
      return;
    }
    Counts counts = countEntries(family);
    double maxFraction =
        tableBytes + blobBytes > counts.entryCount * RocksOptions.MIN_BLOB_BYTES
            ? MAX_BLOB_DELETION_FRACTION
            : MAX_DELETION_FRACTION;
    // The indexes are compacted in one step.
    long temporaryBytes =
        family.getID() == ColumnFamilies.INDEXES
            ? tableBytes
            : Math.min(tableBytes, RocksOptions.MAX_COMPACTION_BYTES);
    if (counts.deletionCount > (isUrgent ? 0 : maxFraction * counts.entryCount)
        && temporaryBytes < freeBytes.getAsLong()) {
      if (hasOldestSnapshotChanged(family)) {
        database.compactRange(family, null, null, options.rangeCompaction);
      }
      requestFlush.run();
    }
  }

  private record Counts(long entryCount, long deletionCount) {}

  /**
   * RocksDB loads the counts of only 20 files for each flush, from level 0 down, and reports 0 for
   * the others. After a start, a few deletions would then cause a rewrite of the whole family.
   */
  private Counts countEntries(ColumnFamilyHandle family) throws RocksDBException {
    List<SstFileMetaData> files =
        database.getColumnFamilyMetaData(family).levels().stream()
            .flatMap(level -> level.files().stream())
            .toList();
    if (files.stream().allMatch(file -> file.numEntries() > 0)) {
      return new Counts(
          files.stream().mapToLong(SstFileMetaData::numEntries).sum(),
          files.stream().mapToLong(SstFileMetaData::numDeletions).sum());
    }
    Collection<TableProperties> tables = database.getPropertiesOfAllTables(family).values();
    return new Counts(
        tables.stream().mapToLong(TableProperties::getNumEntries).sum(),
        tables.stream().mapToLong(TableProperties::getNumDeletions).sum());
  }

  /** A snapshot keeps later deletions, so a second compaction during it would be wasted. */
  private boolean hasOldestSnapshotChanged(ColumnFamilyHandle family) throws RocksDBException {
    long sequence = database.getLongProperty("rocksdb.oldest-snapshot-sequence");
    Long previous = snapshotSequencesByFamilyId.put(family.getID(), sequence);
    return sequence == 0 || previous == null || previous != sequence;
  }

  /** Each pass copies the live values of the oldest files, and rewrites all keys. */
  private void collectBlobFiles(ColumnFamilyHandle family, boolean isUrgent)
      throws RocksDBException {
    for (int pass = 1; pass <= BLOB_PASS_COUNT; pass++) {
      long blobBytes = database.getLongProperty(family, "rocksdb.live-blob-file-size");
      long garbageBytes = database.getLongProperty(family, "rocksdb.live-blob-file-garbage-size");
      double maxGarbageBytes =
          Math.max(MAX_BLOB_GARBAGE_FRACTION * blobBytes, (double) MIN_RECLAIMED_BYTES);
      // The copies take space until the pass ends.
      long maxCopiedBytes = freeBytes.getAsLong() / 3;
      long liveBytes = Math.max(1, blobBytes - garbageBytes);
      if (garbageBytes <= maxGarbageBytes * (isUrgent ? FULL_DISK_FACTOR : 1)
          || maxCopiedBytes < Math.min(liveBytes, RocksOptions.BLOB_FILE_BYTES)) {
        return;
      }
      setCollectedFraction(
          family,
          Math.min((double) pass / BLOB_PASS_COUNT, (double) maxCopiedBytes / (double) liveBytes));
      try {
        database.compactRange(family, null, null, options.blobCollection);
      } finally {
        setCollectedFraction(family, 0);
      }
      if (database.getLongProperty(family, "rocksdb.live-blob-file-size") < blobBytes) {
        requestFlush.run();
      }
    }
  }

  private void setCollectedFraction(ColumnFamilyHandle family, double fraction)
      throws RocksDBException {
    database.setOptions(
        family,
        MutableColumnFamilyOptions.builder()
            .setEnableBlobGarbageCollection(fraction > 0)
            .setBlobGarbageCollectionAgeCutoff(fraction)
            .build());
  }

  private void submitTask(NativeGuard.Action task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (RocksDBException cancelledOrFailed) {
            // RocksDB keeps an I/O error or a corruption, and reports it to the next write.
          }
        });
  }
}
