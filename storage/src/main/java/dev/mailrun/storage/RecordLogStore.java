package dev.mailrun.storage;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.ValuePatch;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the records of open runs in an append-only log under a hash index, and everything else in
 * an ordered store. A key of RUNS that the index has is read from the log; any other from the
 * ordered store. A record in the log may shadow a stale one, so the batch that takes a key out of
 * the log also overwrites or deletes it in the ordered store.
 *
 * <p><b>Recovery.</b> The ordered store recovers a prefix of its writes, and may make a write
 * durable at any time. That prefix alone decides what this store holds:
 *
 * <ol>
 *   <li>A write appends its entries and syncs them. Only then does it give the ordered store its
 *       other mutations and the log's new extent ({@link RecordLogState}), in one batch. So every
 *       extent that can be recovered is on disk, and belongs to the same write as the other tables.
 *   <li>Recovery rebuilds the index from exactly that extent. Any damage within it is a {@link
 *       CorruptionException}. Bytes beyond it are never read, and are overwritten; a torn sector at
 *       its end has the same committed bytes in each version.
 *   <li>Cleaning is such a write: it rewrites the current records of the oldest segment, before the
 *       mutations of its batch, and the extent loses the segment with the last of them. The
 *       segment's deletions are then needless, because the extent has no older put.
 *   <li>A file is deleted only after a flush has made an extent without it durable, and when no
 *       snapshot or read uses it.
 *   <li>{@link #deleteSlots} needs two writes to the ordered store. The first records the range
 *       with the extent, and recovery repeats the second if it finds a range.
 *   <li>After a failed write or sync the tail is unknown, so all later writes fail too.
 * </ol>
 *
 * <p><b>Collisions.</b> A write identifies its key by a {@link Fingerprint}, without a read. The
 * salt is secret and differs between nodes, and a slot has at most 2^14 records in the log, so a
 * key collides with a probability of at most 2^-82. A read still compares the whole key.
 *
 * <p><b>Visibility.</b> A snapshot sees all of a write or none. A read outside a snapshot does not
 * wait for a write, during which it finds each key's old or new value: the index changes last, so a
 * key leaves it only when the ordered store is current.
 */
public final class RecordLogStore implements StateStore {
  public static final String DIRECTORY = "records";

  /** Bounds the keys that a cursor sorts, and the duration of a resize of the index. */
  private static final int MAX_RECORDS_PER_SLOT = 1 << 14;

  // Beyond one segment, the log keeps as much garbage as the disk has free space, within these
  // fractions of its current records.
  private static final double MIN_GARBAGE_RATIO = 0.15;
  private static final double MAX_GARBAGE_RATIO = 0.5;

  /** The most bytes that a write copies for each of its own. MAX_GARBAGE_RATIO needs at most 2. */
  private static final int CLEANING_RATIO = 3;

  /** A flush copies up to one segment in this many steps, between which writes proceed. */
  private static final int FLUSH_CLEANING_STEPS = 32;

  private final StateStore ordered;
  private final RecordLogSettings settings;
  private final Predicate<byte[]> isOpenRun;
  private final BooleanSupplier tryActivate;
  private final long salt;
  private final RecordIndex index = new RecordIndex();
  private final RecordSegments segments;
  private final RecordAppender appender;
  private final RecordCleaner cleaner;
  private final Set<LogSnapshot> snapshots = ConcurrentHashMap.newKeySet();

  /** Guards {@link #appender}, {@link #cleaner} and {@link #failure}. */
  private final Lock writeLock = new ReentrantLock(true);

  /** Held while the ordered store, the index and {@link #state} may disagree. */
  private final Object commitLock = new Object();

  /** Shared by reads outside snapshots, from the lookup of a location until it has been read. */
  private final ReadWriteLock readBarrier = new ReentrantReadWriteLock();

  private volatile RecordLogState state;
  private volatile boolean active;
  private volatile boolean cleaningDue;
  private volatile long freeDiskBytes = Long.MAX_VALUE;
  private @Nullable RuntimeException failure;

  private RecordLogStore(
      StateStore ordered,
      Disk disk,
      RecordLogSettings settings,
      Predicate<byte[]> isOpenRun,
      BooleanSupplier tryActivate,
      RecordLogState state) {
    this.ordered = ordered;
    this.settings = settings;
    this.isOpenRun = isOpenRun;
    this.tryActivate = tryActivate;
    this.state = state;
    this.salt = state.salt();
    this.segments = new RecordSegments(disk, salt);
    this.appender = new RecordAppender(segments, settings.segmentBytes(), salt);
    this.cleaner = new RecordCleaner(segments, index, state.firstSegment());
  }

  /**
   * Returns a store that owns {@code ordered}, or {@code ordered} itself if the log is disabled and
   * holds no record.
   *
   * @param isOpenRun returns whether a value of RUNS belongs in the log
   * @param tryActivate returns whether a new log may be used. It is called before each write until
   *     it returns true; until then {@code ordered} alone holds everything.
   * @param random the source of a new log's salt
   */
  public static StateStore open(
      StateStore ordered,
      Disk disk,
      RecordLogSettings settings,
      Predicate<byte[]> isOpenRun,
      BooleanSupplier tryActivate,
      RandomGenerator random) {
    RecordLogState recovered = RecordLogState.read(ordered);
    // Files are deleted below on the evidence of this state.
    ordered.flush();
    if (recovered != null || settings.enabled()) {
      RecordLogState state =
          recovered == null ? new RecordLogState(random.nextLong(), 0, 0, 0, 0, null) : recovered;
      var store = new RecordLogStore(ordered, disk, settings, isOpenRun, tryActivate, state);
      try {
        if (recovered == null) {
          store.createLog(disk);
        } else {
          store.recoverLog(disk);
        }
      } catch (RuntimeException e) {
        store.closeLog();
        throw e;
      }
      if (settings.enabled() || store.index.getRecordCount() > 0) {
        return store;
      }
      store.closeLog();
      ordered.write(RecordLogState.createDeletion());
      ordered.flush();
    }
    RecordSegments.deleteFiles(disk, _ -> true);
    return ordered;
  }

  private void createLog(Disk disk) {
    disk.createDirectory(DIRECTORY);
    RecordSegments.deleteFiles(disk, _ -> true);
    segments.createSegment(state.tailSegment());
  }

  private void recoverLog(Disk disk) {
    active = true;
    appender.recoverEntries(state, index::applyEntry);
    RecordSegments.deleteFiles(disk, segment -> !state.containsSegment(segment));
    if (!settings.enabled() && state.tailBytes() > 0) {
      // Only sealed segments are drained.
      appender.sealTail();
    }
    commitWrite(new WriteBatch(), state.deletedSlots());
  }

  @Override
  public void write(WriteBatch batch) {
    runExclusively(
        () -> {
          if (!activateIfAllowed()) {
            ordered.write(batch);
            return;
          }
          var orderedBatch = new WriteBatch();
          cleanLog(CLEANING_RATIO * batch.getSizeBytes(), orderedBatch);
          Map<Fingerprint, Mutation> changes = new LinkedHashMap<>();
          for (Mutation mutation : batch.getMutations()) {
            if (isRunKey(mutation.table(), mutation.key())) {
              changes.compute(
                  Fingerprint.compute(salt, mutation.key()),
                  (_, previous) -> resolvePatch(mutation, previous));
            } else {
              orderedBatch.add(mutation);
            }
          }
          changes.forEach((fingerprint, change) -> routeChange(fingerprint, change, orderedBatch));
          commitWrite(orderedBatch, null);
        });
  }

  private boolean activateIfAllowed() {
    if (!active && tryActivate.getAsBoolean()) {
      active = true;
    }
    return active;
  }

  /** Returns a put or a delete. {@code previous} is the last one of that key in the same batch. */
  private Mutation resolvePatch(Mutation mutation, @Nullable Mutation previous) {
    byte[] patch = mutation.value();
    if (!mutation.isPatch() || patch == null) {
      return mutation;
    }
    byte[] base = previous == null ? get(Table.RUNS, mutation.key()) : previous.value();
    byte[] value = base == null ? null : ValuePatch.apply(base, ByteBuffer.wrap(patch));
    if (value == null) {
      throw new CorruptionException(
          "a patch of " + patch.length + " bytes does not match the stored run record");
    }
    return new Mutation(Table.RUNS, mutation.key(), value, false);
  }

  private void routeChange(Fingerprint fingerprint, Mutation change, WriteBatch orderedBatch) {
    byte[] value = change.value();
    if (value != null && isOpenRun.test(value) && hasCapacity(fingerprint)) {
      appender.appendPut(fingerprint, RecordBody.encode(change.key(), value));
      return;
    }
    orderedBatch.add(change);
    if (index.findLocation(fingerprint) != null) {
      appender.appendDeletion(RecordEntry.DELETE, fingerprint);
    }
  }

  /** The limits are checked against committed writes, so one batch can exceed them. */
  private boolean hasCapacity(Fingerprint fingerprint) {
    boolean isIndexFull =
        index.getRecordCount() >= settings.maxRecordCount()
            || index.getRecordCount(fingerprint.slot()) >= MAX_RECORDS_PER_SLOT;
    return settings.enabled()
        && segments.getSegmentCount() < settings.maxSegmentCount()
        && (!isIndexFull || index.findLocation(fingerprint) != null);
  }

  private boolean isCleaningDue() {
    long logBytes = appender.getTotalBytes() - cleaner.getCleanedBytes();
    long liveBytes = index.getLiveBytes();
    double maxGarbageBytes =
        Math.clamp(
            (double) freeDiskBytes, MIN_GARBAGE_RATIO * liveBytes, MAX_GARBAGE_RATIO * liveBytes);
    return cleaner.getFirstSegment() < state.tailSegment()
        && (!settings.enabled()
            || logBytes - liveBytes > maxGarbageBytes + settings.segmentBytes());
  }

  private void cleanLog(long budgetBytes, WriteBatch orderedBatch) {
    for (long costBytes = 0; costBytes < budgetBytes && isCleaningDue(); ) {
      // Copies take space until the next flush, and must not be what fills the disk.
      if (costBytes == 0 && segments.getFreeBytes() < budgetBytes + settings.segmentBytes()) {
        return;
      }
      costBytes +=
          cleaner.cleanRange(
              budgetBytes - costBytes,
              (fingerprint, body) -> rewriteRecord(fingerprint, body, orderedBatch));
    }
  }

  private void rewriteRecord(Fingerprint fingerprint, ByteBuffer body, WriteBatch orderedBatch) {
    if (settings.enabled()) {
      appender.appendPut(fingerprint, body);
    } else {
      orderedBatch.put(Table.RUNS, RecordBody.readKey(body), RecordBody.readValue(body));
      appender.appendDeletion(RecordEntry.DELETE, fingerprint);
    }
  }

  private void commitWrite(WriteBatch orderedBatch, @Nullable SlotRange deletedSlots) {
    List<RecordEntry> entries = appender.syncEntries();
    RecordLogState newState = appender.getState(cleaner.getFirstSegment());
    synchronized (commitLock) {
      if (deletedSlots != null) {
        ordered.write(newState.withDeletedSlots(deletedSlots).addTo(new WriteBatch()));
        ordered.deleteSlots(deletedSlots);
      }
      ordered.write(newState.addTo(orderedBatch));
      entries.forEach(index::applyEntry);
      state = newState;
    }
    cleaningDue = isCleaningDue();
  }

  private void runExclusively(Runnable write) {
    writeLock.lock();
    try {
      if (failure != null) {
        throw failure;
      }
      write.run();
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

  @Override
  public void deleteSlots(SlotRange slots) {
    runExclusively(
        () -> {
          if (!activateIfAllowed()) {
            ordered.deleteSlots(slots);
            return;
          }
          int endSlot = Math.min(slots.endSlot(), Slots.COUNT);
          for (int slot = slots.firstSlot(); slot < endSlot; slot++) {
            if (index.getRecordCount(slot) > 0) {
              appender.appendDeletion(RecordEntry.DELETE_SLOT, new Fingerprint(slot, 0, 0));
            }
          }
          commitWrite(new WriteBatch(), slots);
        });
  }

  /** Also cleans, so that space returns without writes. */
  @Override
  public void flush() {
    freeDiskBytes = segments.getFreeBytes();
    runExclusively(() -> cleaningDue = isCleaningDue());
    for (int step = 0; step < FLUSH_CLEANING_STEPS && cleaningDue; step++) {
      runExclusively(
          () -> {
            var orderedBatch = new WriteBatch();
            cleanLog(Math.ceilDiv(settings.segmentBytes(), FLUSH_CLEANING_STEPS), orderedBatch);
            commitWrite(orderedBatch, null);
          });
    }
    int firstSegment = state.firstSegment();
    ordered.flush();
    int[] obsoleteSegments =
        segments.listSegments(
            segment ->
                segment < firstSegment
                    && snapshots.stream().noneMatch(view -> view.extent.containsSegment(segment)));
    if (obsoleteSegments.length > 0) {
      waitForReads();
      Arrays.stream(obsoleteSegments).forEach(segments::deleteSegment);
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // Acquiring the lock is all that is needed.
  private void waitForReads() {
    readBarrier.writeLock().lock();
    readBarrier.writeLock().unlock();
  }

  @Override
  public boolean canFlushFreeSpace() {
    RecordLogState extent = state;
    return cleaningDue
        || segments.getSegmentCount() > extent.tailSegment() - extent.firstSegment() + 1;
  }

  @Override
  public boolean prefersPatches() {
    return !active;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    if (isRunKey(table, key)) {
      Fingerprint fingerprint = Fingerprint.compute(salt, key);
      readBarrier.readLock().lock();
      try {
        RecordLocation location = index.findLocation(fingerprint);
        if (location != null) {
          return readValue(key, location);
        }
      } finally {
        readBarrier.readLock().unlock();
      }
    }
    return ordered.get(table, key);
  }

  @Override
  public List<byte @Nullable []> getAll(Table table, List<byte[]> keys) {
    return table == Table.RUNS ? StateStore.super.getAll(table, keys) : ordered.getAll(table, keys);
  }

  private byte[] readValue(byte[] key, RecordLocation location) {
    ByteBuffer body = segments.readBody(location);
    if (!Arrays.equals(RecordBody.readKey(body), key)) {
      throw segments.createCorruptionError(location.segment(), location.offset());
    }
    return RecordBody.readValue(body);
  }

  private static boolean isRunKey(Table table, byte[] key) {
    return table == Table.RUNS
        && key.length >= Short.BYTES
        && Fingerprint.decodeSlot(key) < Slots.COUNT;
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    if (table != Table.RUNS) {
      return ordered.openCursor(table, endKey);
    }
    LogSnapshot snapshot = createSnapshot();
    return snapshot.openRecordCursor(endKey, snapshot::close);
  }

  @Override
  public Snapshot openSnapshot() {
    return createSnapshot();
  }

  private LogSnapshot createSnapshot() {
    synchronized (commitLock) {
      var snapshot = new LogSnapshot();
      snapshots.add(snapshot);
      return snapshot;
    }
  }

  @Override
  public long estimateSizeBytes(SlotRange slots) {
    return index.getLiveBytes(slots) + ordered.estimateSizeBytes(slots);
  }

  @Override
  public void reclaimSpace(LongSupplier freeBytes) {
    ordered.reclaimSpace(freeBytes);
  }

  @Override
  public void close() {
    writeLock.lock();
    try (ordered) {
      failure = new IllegalStateException("the store is closed");
    } finally {
      closeLog();
      writeLock.unlock();
    }
  }

  private void closeLog() {
    segments.close();
    index.close();
  }

  private final class LogSnapshot implements Snapshot {
    private final Snapshot orderedSnapshot = ordered.openSnapshot();
    private final RecordIndex.Snapshot indexSnapshot = index.openSnapshot();
    private final RecordLogState extent = state;

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      RecordLocation location =
          isRunKey(table, key) ? indexSnapshot.findLocation(Fingerprint.compute(salt, key)) : null;
      return location == null ? orderedSnapshot.get(table, key) : readValue(key, location);
    }

    @Override
    public Cursor openCursor(Table table, byte[] endKey) {
      return table == Table.RUNS
          ? openRecordCursor(endKey, () -> {})
          : orderedSnapshot.openCursor(table, endKey);
    }

    Cursor openRecordCursor(byte[] endKey, Runnable onClose) {
      Cursor orderedCursor = orderedSnapshot.openCursor(Table.RUNS, endKey);
      return new RecordCursor(segments, indexSnapshot, orderedCursor, endKey, onClose);
    }

    @Override
    public void close() {
      orderedSnapshot.close();
      indexSnapshot.close();
      snapshots.remove(this);
    }
  }
}
