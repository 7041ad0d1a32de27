package dev.mailrun.storage;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A deterministic store in memory, for simulation. Snapshots and copies take constant time. */
public final class MemoryStateStore implements StateStore {
  /** Writes beyond this many since the last flush cause one, as a full memtable does. */
  private static final int MAX_UNFLUSHED_WRITES = 1024;

  /** The flushed contents, followed by the contents after each later write. */
  private final List<Version> versions = new ArrayList<>();

  public MemoryStateStore() {
    this(new Version(null));
  }

  private MemoryStateStore(Version flushed) {
    versions.add(flushed);
  }

  /**
   * Returns the store that a restart finds after a crash now: the flushed writes and a random
   * prefix of the others. Later writes to this store do not affect it.
   */
  public synchronized MemoryStateStore copyAfterCrash(RandomGenerator random) {
    int index = random.nextBoolean() ? 0 : random.nextInt(versions.size());
    return new MemoryStateStore(versions.get(index));
  }

  /** Returns an independent store with the flushed writes only, as in a backup of the files. */
  public synchronized MemoryStateStore copyFlushed() {
    return new MemoryStateStore(versions.getFirst());
  }

  @Override
  public synchronized void write(WriteBatch batch) {
    MemoryTree tree = versions.getLast().tree;
    for (WriteBatch.Mutation mutation : batch.getMutations()) {
      byte[] key = StoreKeys.encodeKey(mutation.table(), mutation.key());
      byte[] value = mutation.value();
      tree =
          value == null
              ? MemoryTree.removeRange(tree, key, getSuccessor(key))
              : MemoryTree.put(tree, key, value.clone());
    }
    addVersion(tree);
  }

  @Override
  public synchronized void deleteSlots(SlotRange slots) {
    MemoryTree tree = versions.getLast().tree;
    for (Table table : StoreKeys.SLOTTED_TABLES) {
      tree =
          MemoryTree.removeRange(
              tree,
              StoreKeys.encodeSlotStart(table, slots.firstSlot()),
              StoreKeys.encodeSlotStart(table, slots.endSlot()));
    }
    addVersion(tree);
  }

  @Override
  public synchronized void flush() {
    versions.subList(0, versions.size() - 1).clear();
  }

  @Override
  public void beginScrub() {
    flush();
  }

  @Override
  public boolean isScrubbing() {
    return false;
  }

  @Override
  public synchronized Snapshot openSnapshot() {
    return versions.getLast();
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return openSnapshot().get(table, key);
  }

  @Override
  public byte @Nullable [] getIfCached(Table table, byte[] key) {
    return get(table, key) == null ? null : UNCACHED;
  }

  @Override
  public Cursor openCursor(Table table, byte[] endKey) {
    return openSnapshot().openCursor(table, endKey);
  }

  @Override
  public synchronized long estimateSizeBytes(SlotRange slots) {
    long sizeBytes = 0;
    for (Table table : StoreKeys.SLOTTED_TABLES) {
      byte[] startKey = Slots.encodeKeyPrefix(slots.firstSlot());
      byte[] endKey = Slots.encodeKeyPrefix(slots.endSlot());
      try (Cursor cursor = openCursor(table, endKey)) {
        for (boolean found = cursor.seek(startKey); found; found = cursor.next()) {
          sizeBytes += cursor.getKey().length + cursor.getValue().length;
        }
      }
    }
    return sizeBytes;
  }

  /** Does nothing: the contents stay readable, and unflushed writes stay unflushed. */
  @Override
  public void close() {}

  private void addVersion(@Nullable MemoryTree tree) {
    versions.add(new Version(tree));
    if (versions.size() > MAX_UNFLUSHED_WRITES) {
      flush();
    }
  }

  private static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  private record Version(@Nullable MemoryTree tree) implements Snapshot {
    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      byte[] value = MemoryTree.findValue(tree, StoreKeys.encodeKey(table, key));
      return value == null ? null : value.clone();
    }

    @Override
    public Cursor openCursor(Table table, byte[] endKey) {
      return new TreeCursor(tree, table, StoreKeys.encodeKey(table, endKey));
    }

    @Override
    public void close() {}
  }

  private static final class TreeCursor implements Cursor {
    private final @Nullable MemoryTree tree;
    private final Table table;
    private final byte[] storedEndKey;
    private @Nullable MemoryTree node;

    TreeCursor(@Nullable MemoryTree tree, Table table, byte[] storedEndKey) {
      this.tree = tree;
      this.table = table;
      this.storedEndKey = storedEndKey;
    }

    @Override
    public boolean seek(byte[] key) {
      return moveTo(StoreKeys.encodeKey(table, key));
    }

    @Override
    public boolean next() {
      return moveTo(getSuccessor(getNode().key));
    }

    @Override
    public byte[] getKey() {
      return StoreKeys.decodeKey(getNode().key);
    }

    @Override
    public byte[] getValue() {
      return getNode().value.clone();
    }

    @Override
    public void close() {}

    private boolean moveTo(byte[] storedKey) {
      MemoryTree ceiling = MemoryTree.findCeiling(tree, storedKey);
      boolean found = ceiling != null && Arrays.compareUnsigned(ceiling.key, storedEndKey) < 0;
      node = found ? ceiling : null;
      return found;
    }

    private MemoryTree getNode() {
      return Objects.requireNonNull(node, "the cursor is not positioned on a key");
    }
  }
}
