package dev.mailrun.storage.recordlog;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.lang.ref.Cleaner;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The entry of each current record of the log, and snapshots of that. One thread at a time changes
 * it, and any may read it. The monitor of a shard's table also guards that shard in all snapshots.
 */
final class RecordIndex implements AutoCloseable {
  private static final Cleaner CLEANER = Cleaner.create();

  /** In an undo table: the snapshot has no record with this entry's key. */
  private static final int ABSENT_SEGMENT_ID = -1;

  private static final int PREFETCHED_KEY_COUNT = 32;

  private final int hashSeed;
  private final AtomicReferenceArray<@Nullable ShardIndex> tables =
      new AtomicReferenceArray<>(LogKeys.SHARD_COUNT);

  /** The shards with a table. Guarded by itself. */
  private final BitSet usedShards = new BitSet();

  private final AtomicLongArray storedBytesBySlot = new AtomicLongArray(Slots.COUNT);
  private final List<Snapshot> snapshots = new CopyOnWriteArrayList<>();
  private final Cleaner.Cleanable cleanable;
  private volatile boolean closed;

  /** Keeps the compiler from removing the reads of {@link #forEachPrefetched}. */
  @SuppressWarnings("UnusedVariable")
  private int touchedByteSum;

  private long entryBytes;

  RecordIndex(int hashSeed) {
    this.hashSeed = hashSeed;
    var ownedTables = tables;
    cleanable = CLEANER.register(this, () -> clearTables(ownedTables));
  }

  @Nullable RecordEntry findEntry(byte[] key) {
    ShardIndex table = tables.get(LogKeys.decodeShard(key));
    if (table == null) {
      return null;
    }
    synchronized (table) {
      checkOpen();
      return table.findEntry(key);
    }
  }

  /**
   * Runs {@code action} for each of {@code items} on the thread that changes the index, with the
   * entry of the item's key in the processor's cache. A lookup is a chain of cache misses, and this
   * overlaps those of several keys.
   */
  <T> void forEachPrefetched(List<T> items, Function<T, byte[]> getKey, Consumer<T> action) {
    int[] offsets = new int[PREFETCHED_KEY_COUNT];
    int[] hashes = new int[PREFETCHED_KEY_COUNT];
    @Nullable ShardIndex[] itemTables = new ShardIndex[PREFETCHED_KEY_COUNT];
    for (int start = 0; start < items.size(); start += PREFETCHED_KEY_COUNT) {
      int count = Math.min(PREFETCHED_KEY_COUNT, items.size() - start);
      for (int index = 0; index < count; index++) {
        byte[] key = getKey.apply(items.get(start + index));
        hashes[index] = ShardIndex.computeHash(key, hashSeed);
        itemTables[index] = tables.get(LogKeys.decodeShard(key));
      }
      for (int index = 0; index < count; index++) {
        ShardIndex table = itemTables[index];
        offsets[index] = table == null ? 0 : table.guessOffset(hashes[index]);
      }
      for (int index = 0; index < count; index++) {
        ShardIndex table = itemTables[index];
        touchedByteSum += table == null ? 0 : table.touchEntry(offsets[index]);
      }
      items.subList(start, start + count).forEach(action);
    }
  }

  /** Returns the entries of {@code shard}, to the thread that changes them. */
  List<RecordEntry> listEntries(int shard) {
    ShardIndex table = tables.get(shard);
    return table == null ? List.of() : table.listEntries(Table.RUNS);
  }

  /** Makes room for {@link #loadEntry}. */
  void reserveTables(int[] entryBytesByShard) {
    for (int shard = 0; shard < entryBytesByShard.length; shard++) {
      if (entryBytesByShard[shard] > 0) {
        getOrCreateTable(shard).rebuildTable(entryBytesByShard[shard]);
      }
    }
  }

  /**
   * Adds an entry during a recovery, and does not keep its key's array. Calls for different shards
   * may run concurrently.
   */
  void loadEntry(RecordEntry entry) {
    int shard = LogKeys.decodeShard(entry.key());
    getOrCreateTable(shard).addEntry(entry);
    storedBytesBySlot.addAndGet(shard % Slots.COUNT, entry.getStoredBytes());
  }

  /** Follows the last {@link #loadEntry}. */
  void finishLoading() {
    for (int shard : listUsedShards(SlotRange.ALL)) {
      entryBytes += getEntryBytes(shard);
    }
  }

  /** Sets the entry of {@code key}, or removes it if {@code entry} is null. */
  void replaceEntry(byte[] key, @Nullable RecordEntry entry) {
    ShardIndex table = getOrCreateTable(LogKeys.decodeShard(key));
    synchronized (table) {
      entryBytes -= table.getEntryBytes();
      RecordEntry previous = table.replaceEntry(key, entry);
      entryBytes += table.getEntryBytes();
      countEntry(previous, -1);
      countEntry(entry, 1);
      for (Snapshot snapshot : snapshots) {
        snapshot.recordChange(key, previous, entry == null);
      }
    }
  }

  /** Returns the size of all entries, to the thread that changes them. */
  long getEntryBytes() {
    return entryBytes;
  }

  /** Like {@link #getEntryBytes()}, for one shard. */
  int getEntryBytes(int shard) {
    ShardIndex table = tables.get(shard);
    return table == null ? 0 : table.getEntryBytes();
  }

  /** Returns the size of the records of {@code slots} in the log. */
  long getStoredBytes(SlotRange slots) {
    long sizeBytes = 0;
    // The controller group has a range beyond the slots of runs.
    for (int slot = slots.firstSlot(); slot < Math.min(slots.endSlot(), Slots.COUNT); slot++) {
      sizeBytes += storedBytesBySlot.getOpaque(slot);
    }
    return sizeBytes;
  }

  /** Returns the shards of {@code slots} that have ever had an entry. */
  int[] listUsedShards(SlotRange slots) {
    synchronized (usedShards) {
      return usedShards.stream().filter(shard -> slots.contains(shard % Slots.COUNT)).toArray();
    }
  }

  /** Must not be called during {@link #replaceEntry}. */
  Snapshot openSnapshot() {
    var snapshot = new Snapshot();
    snapshots.add(snapshot);
    return snapshot;
  }

  @Override
  public void close() {
    closed = true;
    snapshots.forEach(Snapshot::close);
    cleanable.clean();
  }

  private ShardIndex getOrCreateTable(int shard) {
    ShardIndex table = tables.get(shard);
    if (table == null) {
      table = ShardIndex.create(shard, hashSeed);
      tables.set(shard, table);
      synchronized (usedShards) {
        usedShards.set(shard);
      }
    }
    return table;
  }

  private void countEntry(@Nullable RecordEntry entry, long sign) {
    if (entry != null) {
      int slot = LogKeys.decodeShard(entry.key()) % Slots.COUNT;
      storedBytesBySlot.setOpaque(
          slot, storedBytesBySlot.getPlain(slot) + sign * entry.getStoredBytes());
    }
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("the store is closed");
    }
  }

  private static void clearTables(AtomicReferenceArray<@Nullable ShardIndex> tables) {
    for (int shard = 0; shard < tables.length(); shard++) {
      ShardIndex table = tables.get(shard);
      if (table != null) {
        synchronized (table) {
          table.clearTable();
        }
      }
    }
  }

  /** The index at one time: the current one, overlaid with the old value of each changed entry. */
  final class Snapshot implements AutoCloseable {
    private final Map<Integer, ShardIndex> undoTables = new ConcurrentHashMap<>();
    private volatile List<SlotRange> readableSlots = List.of(SlotRange.ALL);

    @Nullable RecordEntry findEntry(byte[] key) {
      int shard = LogKeys.decodeShard(key);
      ShardIndex table = tables.get(shard);
      if (table == null) {
        return null;
      }
      synchronized (table) {
        ShardIndex undoTable = findUndoTable(shard);
        RecordEntry original = undoTable == null ? null : undoTable.findEntry(key);
        if (original == null) {
          return table.findEntry(key);
        }
        return isAbsent(original) ? null : original;
      }
    }

    /** Returns the entries of {@code shard} that hold a row of {@code rowTable}. */
    List<RecordEntry> listEntries(int shard, Table rowTable) {
      ShardIndex table = tables.get(shard);
      if (table == null) {
        return List.of();
      }
      synchronized (table) {
        ShardIndex undoTable = findUndoTable(shard);
        List<RecordEntry> entries = table.listEntries(rowTable);
        if (undoTable != null) {
          entries.removeIf(entry -> undoTable.findEntry(entry.key()) != null);
          entries.addAll(undoTable.listEntries(rowTable));
          entries.removeIf(Snapshot::isAbsent);
        }
        return entries;
      }
    }

    /** Returns the first shard from {@code shard} on that may have entries, or the shard count. */
    int findUsedShard(int shard) {
      synchronized (usedShards) {
        int usedShard = usedShards.nextSetBit(shard);
        return usedShard < 0 ? LogKeys.SHARD_COUNT : usedShard;
      }
    }

    int[] listUsedShards(SlotRange slots) {
      return RecordIndex.this.listUsedShards(slots);
    }

    /** Stops recording the changes of other slots, which can then no longer be read. */
    void restrictTo(List<SlotRange> slotRanges) {
      readableSlots = slotRanges;
    }

    @Override
    public void close() {
      synchronized (this) {
        readableSlots = List.of();
      }
      snapshots.remove(this);
      undoTables.forEach(
          (shard, undoTable) -> {
            synchronized (requireNonNull(tables.get(shard))) {
              undoTable.clearTable();
            }
          });
    }

    /** The monitor keeps it from adding an undo table that {@link #close} would miss. */
    private synchronized void recordChange(
        byte[] key, @Nullable RecordEntry previous, boolean isRemoved) {
      int shard = LogKeys.decodeShard(key);
      if (!isReadable(shard)) {
        return;
      }
      ShardIndex undoTable =
          undoTables.computeIfAbsent(shard, _ -> ShardIndex.create(shard, hashSeed));
      RecordEntry original = undoTable.findEntry(key);
      if (original == null) {
        undoTable.replaceEntry(key, previous == null ? createAbsentEntry(key) : previous);
      } else if (isRemoved && isAbsent(original)) {
        // Records that are created and deleted during a snapshot must not accumulate.
        undoTable.replaceEntry(key, null);
      }
    }

    private @Nullable ShardIndex findUndoTable(int shard) {
      if (!isReadable(shard)) {
        throw new IllegalStateException("the snapshot is closed for shard " + shard);
      }
      return undoTables.get(shard);
    }

    private boolean isReadable(int shard) {
      for (SlotRange slots : readableSlots) {
        if (slots.contains(shard % Slots.COUNT)) {
          return true;
        }
      }
      return false;
    }

    private static RecordEntry createAbsentEntry(byte[] key) {
      return new RecordEntry(key, ABSENT_SEGMENT_ID, 1, IndexKeyCodec.NONE, IndexKeyCodec.NONE);
    }

    private static boolean isAbsent(RecordEntry entry) {
      return entry.segmentId() == ABSENT_SEGMENT_ID;
    }
  }
}
