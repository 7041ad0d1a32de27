package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.disk.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Changes the record log and the ordered store together. One thread uses it at a time, except where
 * a method says otherwise. {@link RecordLogStore} states why the order of a commit is safe.
 */
final class RecordLog implements AutoCloseable {
  final RecordManifest manifest;
  final RecordIndex index;
  final IndexKeyCodec keyCodec;
  final PageCachePolicy cachePolicy = new PageCachePolicy();
  final RecordCache cache = new RecordCache();
  private final StateStore ordered;
  private final RecordLogSettings settings;
  private final Map<RecordStream, RecordAppender> appenders = new EnumMap<>(RecordStream.class);

  /** Held while the ordered store and the index may disagree. */
  private final Object commitLock = new Object();

  /** Held, within {@link #commitLock}, for the shorter time in which they may disagree on items. */
  private final Object itemCommitLock = new Object();

  private final Set<RecordSnapshot> snapshots = ConcurrentHashMap.newKeySet();

  /** For each segment that a commit has dropped, the snapshots that can read it. */
  private final Map<Integer, List<RecordSnapshot>> readersByDroppedId =
      new ConcurrentSkipListMap<>();

  private volatile long commitCount;
  private int committedSegmentCount;

  // The changes of the next commit.
  private final List<RecordEntry> addedRunEntries = new ArrayList<>();
  private final List<RecordEntry> addedItemEntries = new ArrayList<>();
  private final List<byte[]> removedKeys = new ArrayList<>();
  private WriteBatch orderedBatch = new WriteBatch();

  /** Recovers the log that {@code ordered} describes, all of whose writes must be durable. */
  RecordLog(StateStore ordered, Disk disk, RecordLogSettings settings, RandomGenerator random) {
    this.settings = settings;
    this.ordered = ordered;
    keyCodec = new IndexKeyCodec(ordered);
    manifest = new RecordManifest(ordered, disk, random);
    index = new RecordIndex(Long.hashCode(manifest.salt));
    try {
      manifest.recoverSegments(ordered);
      IndexLoader.loadSegments(index, List.copyOf(manifest.getSegments()));
      var tails = new ArrayDeque<>(manifest.getSegments());
      tails.removeIf(RecordSegment::isSealed);
      for (RecordStream stream : RecordStream.values()) {
        IntConsumer onSealed =
            stream == RecordStream.LED_RUNS ? _ -> {} : cachePolicy::addUnreadSegment;
        appenders.put(
            stream,
            new RecordAppender(manifest, settings.segmentBytes(), tails.pollLast(), onSealed));
      }
      committedSegmentCount = manifest.getNextSegmentId();
      finishDeletion(manifest.getRecoveredDeletedSlots());
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns the used fraction of the index's memory or of the segment count, if that is higher. */
  double computeLimitUsage() {
    return Math.max(
        (double) index.getEntryBytes() / (double) settings.getMaxEntryBytes(),
        (double) manifest.getSegments().size() / settings.maxSegmentCount());
  }

  /** Returns the mutations that the next commit gives to the ordered store. */
  WriteBatch getOrderedBatch() {
    return orderedBatch;
  }

  /**
   * Appends the value of {@code put}, which has a log key. It replaces that of {@code previous}
   * unless that is null.
   */
  void putRecord(
      RecordStream stream,
      @Nullable RecordEntry previous,
      Mutation put,
      long listingKey,
      long dueKey) {
    if (previous != null) {
      markObsolete(previous);
    }
    RecordEntry entry = requireNonNull(appenders.get(stream)).appendRecord(put, listingKey, dueKey);
    (put.table() == Table.RUNS ? addedRunEntries : addedItemEntries).add(entry);
    if (stream == RecordStream.LED_RUNS
        && cachePolicy.keepsCopies()
        && getSpareIndexBytes() >= settings.segmentBytes()) {
      cache.addValue(entry, put);
    }
  }

  void moveRecord(RecordEntry entry, byte[] value) {
    var put = new Mutation(LogKeys.decodeTable(entry.key()), entry.key(), value);
    RecordStream stream = RecordStream.forTable(put.table(), RecordStream.IDLE_RUNS);
    putRecord(stream, entry, put, entry.listingKey(), entry.dueKey());
  }

  void removeRecord(RecordEntry entry) {
    markObsolete(entry);
    removedKeys.add(entry.key());
  }

  /** Deletes {@code slots} in the log and in the ordered store, and commits that. */
  void deleteSlots(SlotRange slots) {
    synchronized (commitLock) {
      synchronized (itemCommitLock) {
        // A partition has too many entries to collect them on the heap.
        for (int shard : index.listUsedShards(slots)) {
          for (RecordEntry entry : index.listEntries(shard)) {
            manifest.markObsoleteInBitmap(entry);
            cache.removeValue(entry);
            index.replaceEntry(entry.key(), null);
          }
        }
        manifest.writeBitmaps(orderedBatch);
        publishChanges(slots);
      }
    }
  }

  /** Seals every segment, and commits that. */
  void sealTails() {
    appenders.values().forEach(RecordAppender::sealTail);
    commitChanges();
  }

  void commitChanges() {
    appenders.values().forEach(RecordAppender::syncRecords);
    synchronized (commitLock) {
      indexEntries(addedRunEntries);
      synchronized (itemCommitLock) {
        publishChanges(null);
      }
    }
    cache.trimTo(getSpareIndexBytes());
  }

  /**
   * Counts up after a commit's additions to the index, and before its ordered write. Any thread.
   */
  long getCommitCount() {
    return commitCount;
  }

  /** May be called from any thread. */
  RecordSnapshot openSnapshot() {
    synchronized (commitLock) {
      return openItemSnapshot();
    }
  }

  /** Opens a snapshot that is valid only for items, and waits less for a commit. Any thread. */
  RecordSnapshot openItemSnapshot() {
    synchronized (itemCommitLock) {
      var snapshot =
          new RecordSnapshot(
              ordered.openSnapshot(),
              index.openSnapshot(),
              manifest.files,
              cache,
              keyCodec,
              committedSegmentCount,
              snapshots::remove);
      snapshots.add(snapshot);
      return snapshot;
    }
  }

  /** May be called from any thread. */
  int countDroppedSegments() {
    return readersByDroppedId.size();
  }

  /** Returns the dropped segments that no snapshot can read. Any thread. */
  List<Integer> listUnusedSegmentIds() {
    return readersByDroppedId.entrySet().stream()
        .filter(dropped -> Collections.disjoint(snapshots, dropped.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Releases an unused segment whose drop is durable, and that no read uses. Any thread. */
  void releaseSegment(int segmentId) {
    if (readersByDroppedId.remove(segmentId) != null) {
      manifest.files.releaseFile(segmentId);
    }
  }

  @Override
  public void close() {
    cache.trimTo(0);
    index.close();
    manifest.files.close();
  }

  private void markObsolete(RecordEntry entry) {
    manifest.markObsolete(entry);
    cache.removeValue(entry);
  }

  /** Returns the memory that the index may take and does not, which the cache borrows. */
  private long getSpareIndexBytes() {
    return settings.maxIndexBytes() - RecordLogSettings.estimateIndexBytes(index.getEntryBytes());
  }

  private void indexEntries(List<RecordEntry> entries) {
    index.forEachPrefetched(
        entries, RecordEntry::key, entry -> index.replaceEntry(entry.key(), entry));
    entries.clear();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void publishChanges(@Nullable SlotRange deletedSlots) {
    List<Integer> droppedIds = manifest.writeChanges(orderedBatch);
    indexEntries(addedItemEntries);
    commitCount++;
    ordered.write(manifest.writeHeader(orderedBatch, deletedSlots));
    index.forEachPrefetched(removedKeys, key -> key, key -> index.replaceEntry(key, null));
    finishDeletion(deletedSlots);
    for (int id : droppedIds) {
      cachePolicy.addUnreadSegment(id);
      readersByDroppedId.put(id, snapshots.stream().filter(view -> view.mayRead(id)).toList());
    }
    committedSegmentCount = manifest.getNextSegmentId();

    removedKeys.clear();
    orderedBatch = new WriteBatch();
  }

  private void finishDeletion(@Nullable SlotRange deletedSlots) {
    if (deletedSlots != null) {
      ordered.deleteSlots(deletedSlots);
      ordered.write(manifest.writeHeader(new WriteBatch(), null));
    }
  }
}
