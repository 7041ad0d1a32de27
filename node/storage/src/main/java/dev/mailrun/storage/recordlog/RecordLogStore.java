package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.StoreSettings;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FileSystemDisk;
import dev.mailrun.storage.rocksdb.RocksStateStore;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the records of runs, and large items, in an append-only log under a hash index, and
 * everything else in an ordered store. A run's entry in that index also holds its rows of LISTING
 * and of TIMERS or RETENTION, so most changes of a run do not reach the ordered store.
 *
 * <p><b>Recovery.</b> The ordered store recovers a prefix of its writes, and may make a write
 * durable at any time. That prefix alone decides what this store holds:
 *
 * <ol>
 *   <li>A commit appends its records and syncs them. Only then does it give the ordered store its
 *       other mutations and the changes of the {@link RecordManifest}, in one batch. So every
 *       extent that can be recovered is on disk, and belongs to the same write as the other tables.
 *   <li>Recovery indexes the records in those extents that the manifest does not call obsolete.
 *       Damage within an extent is a {@code CorruptionException}. Bytes beyond it are never read,
 *       and are overwritten; a torn sector at its end has the same committed bytes in each version.
 *   <li>Cleaning is such a commit, which changes no row.
 *   <li>A file is reused or deleted only after a flush has made the drop of its segment durable,
 *       and when no snapshot or read uses it.
 *   <li>{@link #deleteSlots} needs two writes to the ordered store. The first records the range in
 *       the manifest, and recovery repeats the second if it finds a range.
 *   <li>After a failed write or sync the files are unknown, so all later writes fail too.
 * </ol>
 *
 * <p><b>Visibility.</b> A snapshot sees all of a write or none. A read outside a snapshot does not
 * wait for a write, during which it finds each key's old or new value: a record that moves between
 * the log and the ordered store is added to the one before it is removed from the other.
 */
public class RecordLogStore implements StateStore {
  public static final String DIRECTORY = "records";

  private static final int SEGMENT_BYTES = 32 << 20;
  private static final int MIN_ITEM_BYTES = 512;

  /** The most bytes that cleaning copies for each byte that is written. */
  private static final int CLEANING_RATIO = 4;

  /** Cleaning proceeds in steps of about this part of a segment, each of which costs a sync. */
  private static final int CLEANING_STEPS_PER_SEGMENT = 8;

  private static final int MAX_SPARE_FILE_COUNT = 16;

  private final StateStore ordered;
  private final RecordLogSettings settings;

  private final RecordLog log;
  private final SegmentFiles files;
  private final BatchRouter router;
  private final RecordCleaner cleaner;

  /** Guards the changes of {@link #log}, and the fields that are not volatile. */
  private final Lock writeLock = new ReentrantLock(true);

  /** Shared by reads outside snapshots, from the lookup of an entry until it has been read. */
  private final ReadWriteLock readBarrier = new ReentrantReadWriteLock();

  private final AtomicLong unflushedBytes = new AtomicLong();

  private volatile boolean cleaningDue;
  private volatile boolean isScrubbingLog;
  private volatile double limitUsage;
  private volatile long totalSegmentBytes;
  private volatile long wrapperSizeBytes;
  private long cleaningBudgetBytes;

  private @Nullable RuntimeException failure;

  /**
   * Opens a store that owns {@code ordered}.
   *
   * @param random the source of a new log's salt
   */
  public RecordLogStore(
      StateStore ordered, Disk disk, RecordLogSettings settings, RandomGenerator random) {
    this.ordered = ordered;
    this.settings = settings;

    log = new RecordLog(ordered, disk, settings, random);
    files = log.manifest.files;
    router = new BatchRouter(log, ordered, this, settings);
    cleaner = new RecordCleaner(log, settings);
    cleaningDue = log.manifest.isStored();
    updateSegmentBytes();
  }

  /** Opens the files of a node in {@code directory}. */
  public static RecordLogStore openOnRocksDb(Path directory, StoreSettings settings) {
    // The log gets half of the file descriptors, and needs two for a segment.
    var ordered =
        RocksStateStore.open(directory, settings.withMaxOpenFiles(settings.maxOpenFiles() / 2));
    var logSettings =
        new RecordLogSettings(
            SEGMENT_BYTES,
            settings.maxOpenFiles() / 4,
            settings.recordIndexBytes(),
            MIN_ITEM_BYTES);

    try {
      var disk = new FileSystemDisk(directory);
      return new RecordLogStore(ordered, disk, logSettings, new SecureRandom());
    } catch (RuntimeException e) {
      try (ordered) {
        throw e;
      }
    }
  }

  @Override
  public void write(WriteBatch batch) {
    runExclusively(
        () -> {
          router.routeBatch(batch);
          log.commitChanges();
          unflushedBytes.addAndGet(batch.getSizeBytes());
          cleaningBudgetBytes += CLEANING_RATIO * batch.getSizeBytes();
          if (cleaningBudgetBytes >= getCleaningStepBytes()) {
            cleaner.cleanLog(cleaningBudgetBytes);
            cleaningBudgetBytes = 0;
          }
          limitUsage = log.computeLimitUsage();
          cleaningDue = cleaner.isDue();
        });
  }

  @Override
  public void deleteSlots(SlotRange slots) {
    runExclusively(
        () -> {
          log.deleteSlots(slots);
          cleaningDue = cleaner.isDue();
        });
  }

  /**
   * Also cleans up to one segment, less what the writes have, so that space returns without any.
   */
  @Override
  public void flush() {
    long writtenBytes = unflushedBytes.getAndSet(0);
    long freeBytes = files.getFreeBytes();
    cleaner.setDiskUsage(ordered.estimateSizeBytes(SlotRange.ALL), wrapperSizeBytes, freeBytes);
    cleaningDue = true;
    for (long budgetBytes = settings.segmentBytes() - CLEANING_RATIO * writtenBytes;
        budgetBytes > 0 && cleaningDue;
        budgetBytes -= getCleaningStepBytes()) {
      runExclusively(() -> cleaningDue = cleaner.cleanLog(getCleaningStepBytes()));
    }
    List<Integer> unusedSegmentIds = log.listUnusedSegmentIds();
    log.cachePolicy.evictSegments(files);
    ordered.flush();
    if (!unusedSegmentIds.isEmpty()) {
      waitForReads();
      unusedSegmentIds.forEach(log::releaseSegment);
    }
    if (isScrubbingLog && !files.hasRetiredFiles()) {
      ordered.beginScrub();
      isScrubbingLog = false;
    }
    // Spare files are for a busy log, and take at most a quarter of the free space.
    boolean isBusy = writtenBytes >= getCleaningStepBytes();
    files.trimSpareFiles(
        isBusy ? Math.min(MAX_SPARE_FILE_COUNT, freeBytes / 4 / settings.segmentBytes()) : 0);
  }

  /**
   * Returns the used fraction of the index's memory or of the segment count, whichever is higher.
   */
  public double getLimitUsage() {
    return limitUsage;
  }

  /** Any segment may hold an earlier version of any run, so the cleaner rewrites them all. */
  @Override
  public void beginScrub() {
    runExclusively(
        () -> {
          log.sealTails();
          cleaner.beginScrub();
          files.retireFiles(log.manifest.getNextSegmentId());
          isScrubbingLog = true;
        });
  }

  @Override
  public @Nullable CorruptionException findDamage() {
    return cleaner.findDamage();
  }

  @Override
  public boolean isScrubbing() {
    return isScrubbingLog || ordered.isScrubbing();
  }

  @Override
  public boolean isPageCacheTooSmall() {
    return log.cachePolicy.isCacheTooSmall();
  }

  @Override
  public boolean canFlushFreeSpace() {
    return cleaningDue
        || log.countDroppedSegments() > 0
        || files.hasSpareFiles()
        || ordered.canFlushFreeSpace();
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return readValue(table, key, true);
  }

  @Override
  public byte @Nullable [] getIfCached(Table table, byte[] key) {
    return readValue(table, key, false);
  }

  /** Starts the disk reads of all records in the log before it waits for the first. */
  @SuppressWarnings("ReferenceEquality")
  @Override
  public List<byte @Nullable []> getAll(Table table, List<byte[]> keys) {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    for (byte[] key : keys) {
      values.add(readFromLog(table, key, false));
    }
    for (int index = 0; index < keys.size(); index++) {
      if (values.get(index) == null || values.get(index) == UNCACHED) {
        values.set(index, get(table, keys.get(index)));
      }
    }
    return values;
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    // Commands wait for cursors over OVERFLOW.
    RecordSnapshot snapshot = table == Table.OVERFLOW ? log.openItemSnapshot() : log.openSnapshot();
    return snapshot.openCursor(table, endKey, snapshot::close);
  }

  @Override
  public Snapshot openSnapshot() {
    return log.openSnapshot();
  }

  /** A segment mixes all slots, so each gets the share of the files that it has of the records. */
  @Override
  public long estimateSizeBytes(SlotRange slots) {
    double share =
        (double) log.index.getStoredBytes(slots)
            / (double) Math.max(1, log.index.getStoredBytes(SlotRange.ALL));
    return (long) (Math.min(1, share) * (double) totalSegmentBytes)
        + ordered.estimateSizeBytes(slots);
  }

  @Override
  public void setWrapperSizeBytes(long sizeBytes) {
    wrapperSizeBytes = sizeBytes;
  }

  @Override
  public void reclaimSpace() {
    ordered.reclaimSpace();
  }

  @Override
  public void close() {
    writeLock.lock();
    readBarrier.writeLock().lock();
    try (log;
        ordered) {
      failure = new IllegalStateException("the store is closed");
    } finally {
      readBarrier.writeLock().unlock();
      writeLock.unlock();
    }
  }

  private byte @Nullable [] readValue(Table table, byte[] key, boolean mayBlock) {
    long commitCount = log.getCommitCount();
    byte[] value = readFromLog(table, key, mayBlock);
    if (value == null) {
      value = mayBlock ? ordered.get(table, key) : ordered.getIfCached(table, key);
    }
    // A commit between the two lookups may have moved the record into the log.
    if (value != null || (commitCount == log.getCommitCount() && !IndexKeyCodec.canPack(table))) {
      return value;
    }
    if (!mayBlock) {
      return UNCACHED;
    }
    try (Snapshot snapshot = openSnapshot()) {
      return snapshot.get(table, key);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private byte @Nullable [] readFromLog(Table table, byte[] key, boolean mayBlock) {
    byte[] logKey = LogKeys.encodeKey(table, key);
    if (logKey == null) {
      return null;
    }
    Lock lock = readBarrier.readLock();
    if (mayBlock) {
      lock.lock();
    } else if (!lock.tryLock()) {
      return UNCACHED;
    }
    try {
      RecordEntry entry = log.index.findEntry(logKey);
      if (entry == null) {
        return null;
      }
      byte[] copy = log.cache.findValue(entry);
      if (copy != null) {
        log.cachePolicy.countCopyRead();
        return copy;
      }
      if (mayBlock) {
        return files.readValue(entry);
      }
      byte[] value = files.getFile(entry.segmentId()).readCachedValue(entry.location());
      if (table == Table.RUNS) {
        log.cachePolicy.countRunRead(value != UNCACHED);
      }
      return value;
    } finally {
      lock.unlock();
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // Acquiring the lock is all that is needed.
  private void waitForReads() {
    readBarrier.writeLock().lock();
    readBarrier.writeLock().unlock();
  }

  private long getCleaningStepBytes() {
    return Math.ceilDiv(settings.segmentBytes(), CLEANING_STEPS_PER_SEGMENT);
  }

  private void updateSegmentBytes() {
    totalSegmentBytes =
        log.manifest.getSegments().stream().mapToLong(RecordSegment::getSizeBytes).sum();
  }

  private void runExclusively(Runnable write) {
    writeLock.lock();
    try {
      if (failure != null) {
        throw failure;
      }
      write.run();
      updateSegmentBytes();
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    } catch (Error e) {
      failure = new IllegalStateException("an earlier write to the record log failed", e);
      throw e;
    } finally {
      writeLock.unlock();
    }
  }
}
