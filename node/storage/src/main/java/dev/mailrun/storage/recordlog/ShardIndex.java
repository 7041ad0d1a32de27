package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.Table;
import dev.mailrun.storage.disk.NativeMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import net.jpountz.xxhash.XXHash32;
import net.jpountz.xxhash.XXHashFactory;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of the {@link RecordEntry entries} of one shard, outside the heap. Not thread-safe.
 *
 * <p>Its memory holds cells, and then buckets with linear probing. A cell is the hash of a key, its
 * length, the key, and a value in which a subclass encodes one or more entries. A bucket has a
 * cell's offset and some bits of its hash. A removed cell becomes a gap, which has its negated size
 * in place of the key's length, and keeps its bucket until the table is rebuilt.
 */
abstract sealed class ShardIndex permits RunShardIndex, ItemShardIndex {
  private static final XXHash32 HASH = XXHashFactory.safeInstance().hash32();
  private static final int LENGTH_OFFSET = Integer.BYTES;
  private static final int KEY_OFFSET = LENGTH_OFFSET + Short.BYTES;
  private static final int TYPICAL_CELL_BYTES = 48;
  private static final int OFFSET_BITS = 26;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

  private final int hashSeed;

  /** A buffer in its place would add two cache misses to each lookup. */
  private long address;

  private int capacityBytes;
  private int bucketCount;
  private int endOffset;

  /** Later cells get their buckets at the next lookup, so a recovery only appends. */
  private int hashedEndOffset;

  private int entryBytes;

  ShardIndex(int hashSeed) {
    this.hashSeed = hashSeed;
  }

  static ShardIndex create(int shard, int hashSeed) {
    return LogKeys.isRunShard(shard) ? new RunShardIndex(hashSeed) : new ItemShardIndex(hashSeed);
  }

  /** Returns the hash that all keys of one cell have. */
  static int computeHash(byte[] key, int hashSeed) {
    return HASH.hash(key, 0, key.length - 1, hashSeed + getLastCellByte(key));
  }

  static int computeCellBytes(int keyBytes, int valueBytes) {
    return KEY_OFFSET + keyBytes + valueBytes;
  }

  /** Returns the size of all cells. */
  final int getEntryBytes() {
    return entryBytes;
  }

  abstract @Nullable RecordEntry findEntry(byte[] key);

  /** Sets the entry of {@code key}, or removes it if {@code entry} is null. Returns the old one. */
  abstract @Nullable RecordEntry replaceEntry(byte[] key, @Nullable RecordEntry entry);

  /** Adds an entry whose key the table does not have. It does not keep the key's array. */
  abstract void addEntry(RecordEntry entry);

  /** Returns the entries with a packed row of {@code table}, or all if it has no such rows. */
  List<RecordEntry> listEntries(Table table) {
    List<RecordEntry> entries = new ArrayList<>();
    ByteBuffer bytes = getBytes();
    for (int offset = 0; offset < endOffset; offset = findNextOffset(bytes, offset)) {
      if (isCell(bytes, offset)) {
        collectEntries(bytes, offset, table, entries);
      }
    }
    return entries;
  }

  /** Adds the results of {@link #listEntries} in the cell at {@code offset} to {@code entries}. */
  abstract void collectEntries(
      ByteBuffer bytes, int offset, Table table, List<RecordEntry> entries);

  abstract int readValueBytes(ByteBuffer bytes, int valueOffset);

  /** Returns less than the size of the smallest cell, so that some bucket is always empty. */
  abstract int getCapacityBytesPerBucket();

  /** Returns about where a lookup of {@code hash} most likely finds its cell. */
  final int guessOffset(int hash) {
    if (endOffset == 0) {
      return 0;
    }
    int bucket = findFirstBucket(hash);
    int first = NativeMemory.readInt(address + bucket);
    int second = NativeMemory.readInt(address + findNextBucket(bucket));
    // Arithmetic selects the bucket, because a mispredicted branch would end the overlap of misses.
    int mismatchMask = -((first ^ (hash << OFFSET_BITS)) >>> OFFSET_BITS) >> (Integer.SIZE - 1);
    return (first ^ ((first ^ second) & mismatchMask)) & OFFSET_MASK;
  }

  /** Loads the cell at a result of {@link #guessOffset} into the processor's cache. */
  final int touchEntry(int offset) {
    return endOffset == 0
        ? 0
        : NativeMemory.readInt(address + offset)
            + NativeMemory.readInt(address + Math.min(offset + TYPICAL_CELL_BYTES, capacityBytes));
  }

  /** Removes all entries, and frees the memory. */
  final void clearTable() {
    endOffset = 0;
    entryBytes = 0;
    rebuildTable(0);
  }

  /** Returns a view that is valid until a cell is appended or removed. */
  final ByteBuffer getBytes() {
    return NativeMemory.createView(address, capacityBytes + bucketCount * Integer.BYTES);
  }

  static int getValueOffset(ByteBuffer bytes, int offset) {
    return offset + KEY_OFFSET + bytes.getShort(offset + LENGTH_OFFSET);
  }

  static byte[] readKey(ByteBuffer bytes, int offset) {
    byte[] key = new byte[bytes.getShort(offset + LENGTH_OFFSET)];
    bytes.get(offset + KEY_OFFSET, key);
    return key;
  }

  /** Returns the offset of the cell of {@code key}, or -1. */
  final int findOffset(ByteBuffer bytes, byte[] key) {
    if (endOffset == 0) {
      return -1;
    }
    addMissingBuckets(bytes);
    int hash = computeHash(key, hashSeed);
    for (int bucket = findFirstBucket(hash); ; bucket = findNextBucket(bucket)) {
      int value = bytes.getInt(bucket);
      int offset = (value & OFFSET_MASK) - 1;
      if (value == 0 || (value == encodeBucket(hash, offset) && hasKey(bytes, offset, key))) {
        return offset;
      }
    }
  }

  /** Adds a cell for a {@code key} that has none, and returns a view at its unwritten value. */
  final ByteBuffer appendCell(byte[] key, int valueBytes) {
    int sizeBytes = computeCellBytes(key.length, valueBytes);
    if (endOffset + sizeBytes > capacityBytes) {
      rebuildTable(entryBytes + sizeBytes);
    }
    int valueOffset = endOffset + KEY_OFFSET + key.length;
    ByteBuffer bytes =
        getBytes()
            .putInt(endOffset, computeHash(key, hashSeed))
            .putShort(endOffset + LENGTH_OFFSET, (short) key.length)
            .put(endOffset + KEY_OFFSET, key)
            .put(valueOffset - 1, getLastCellByte(key));
    endOffset += sizeBytes;
    entryBytes += sizeBytes;
    return bytes.position(valueOffset);
  }

  final void removeCell(ByteBuffer bytes, int offset) {
    addGap(bytes, offset, findNextOffset(bytes, offset) - offset);
    if (entryBytes < capacityBytes / 2) {
      rebuildTable(entryBytes);
    }
  }

  /** Frees a cell or its end, which has at least the size of a cell's header. */
  final void addGap(ByteBuffer bytes, int offset, int sizeBytes) {
    bytes.putShort(offset + LENGTH_OFFSET, (short) -sizeBytes);
    entryBytes -= sizeBytes;
  }

  /** Moves the cells to new memory with room for a fifth more than {@code minBytes}. */
  final void rebuildTable(int minBytes) {
    int newCapacityBytes = Math.ceilDiv(minBytes + minBytes / 5, Integer.BYTES) * Integer.BYTES;
    int newBucketCount =
        Math.ceilDiv(
            Objects.checkIndex(newCapacityBytes, OFFSET_MASK), getCapacityBytesPerBucket());
    int newMemoryBytes = newCapacityBytes + newBucketCount * Integer.BYTES;
    long newAddress = NativeMemory.allocateZeroed(newMemoryBytes);
    ByteBuffer newBytes = NativeMemory.createView(newAddress, newMemoryBytes);
    ByteBuffer bytes = getBytes();
    int newEndOffset = 0;
    for (int start = 0; start < endOffset; ) {
      boolean isRestPresent = endOffset - start == entryBytes - newEndOffset;
      int end = isRestPresent ? endOffset : start;
      while (end < endOffset && isCell(bytes, end)) {
        end = findNextOffset(bytes, end);
      }
      newBytes.put(newEndOffset, bytes, start, end - start);
      newEndOffset += end - start;
      start = end < endOffset ? findNextOffset(bytes, end) : end;
    }
    NativeMemory.freeMemory(address);
    address = newAddress;
    capacityBytes = newCapacityBytes;
    bucketCount = newBucketCount;
    endOffset = newEndOffset;
    hashedEndOffset = 0;
  }

  /** Returns the last byte of the key in the cell of {@code key}. */
  private static byte getLastCellByte(byte[] key) {
    int indexInCell =
        LogKeys.isRunShard(LogKeys.decodeShard(key)) ? 0 : ItemShardIndex.getIndexInCell(key);
    return (byte) (key[key.length - 1] - indexInCell);
  }

  private boolean hasKey(ByteBuffer bytes, int offset, byte[] key) {
    int lastIndex = key.length - 1;
    return bytes.getShort(offset + LENGTH_OFFSET) == key.length
        && bytes.get(offset + KEY_OFFSET + lastIndex) == getLastCellByte(key)
        && NativeMemory.hasBytes(address + offset + KEY_OFFSET, key, lastIndex);
  }

  private static boolean isCell(ByteBuffer bytes, int offset) {
    return bytes.getShort(offset + LENGTH_OFFSET) > 0;
  }

  private int findNextOffset(ByteBuffer bytes, int offset) {
    int length = bytes.getShort(offset + LENGTH_OFFSET);
    int valueOffset = offset + KEY_OFFSET + length;
    return length < 0 ? offset - length : valueOffset + readValueBytes(bytes, valueOffset);
  }

  private void addMissingBuckets(ByteBuffer bytes) {
    while (hashedEndOffset < endOffset) {
      int offset = hashedEndOffset;
      hashedEndOffset = findNextOffset(bytes, offset);
      int hash = bytes.getInt(offset);
      int bucket = findFirstBucket(hash);
      while (bytes.getInt(bucket) != 0) {
        bucket = findNextBucket(bucket);
      }
      bytes.putInt(bucket, encodeBucket(hash, offset));
    }
  }

  private static int encodeBucket(int hash, int offset) {
    return hash << OFFSET_BITS | (offset + 1);
  }

  private int findFirstBucket(int hash) {
    int bucketIndex = (int) ((Integer.toUnsignedLong(hash) * bucketCount) >>> Integer.SIZE);
    return capacityBytes + bucketIndex * Integer.BYTES;
  }

  private int findNextBucket(int bucket) {
    int nextBucket = bucket + Integer.BYTES;
    return nextBucket == capacityBytes + bucketCount * Integer.BYTES ? capacityBytes : nextBucket;
  }
}
