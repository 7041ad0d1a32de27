package dev.mailrun.storage.recordlog;

import dev.mailrun.engine.store.Table;
import dev.mailrun.storage.disk.NativeMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import net.jpountz.xxhash.XXHash32;
import net.jpountz.xxhash.XXHashFactory;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of the {@link RecordEntry entries} of one shard, outside the heap. Not thread-safe.
 *
 * <p>Its memory holds the encoded entries, each before the hash of its key, and then buckets with
 * linear probing. A bucket has an entry's offset and some bits of its hash. A removed entry keeps
 * its bucket, with a location of 0, until the table is rebuilt.
 */
final class ShardIndex {
  private static final XXHash32 HASH = XXHashFactory.safeInstance().hash32();
  private static final int HASH_BYTES = Integer.BYTES;
  private static final int TYPICAL_ENTRY_BYTES = 48;
  private static final int OFFSET_BITS = 26;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

  /** The load factor is at most 0.75, because an entry with its hash has at least 36 bytes. */
  private static final int CAPACITY_BYTES_PER_BUCKET = 27;

  private final int hashSeed;

  /** A buffer in its place would add two cache misses to each lookup. */
  private long address;

  private int capacityBytes;
  private int endOffset;

  /** Later entries get their buckets at the next lookup, so a recovery only appends. */
  private int hashedEndOffset;

  private int entryBytes;
  private long storedBytes;
  private int timerCount;
  private int retentionCount;

  ShardIndex(int hashSeed) {
    this.hashSeed = hashSeed;
  }

  static int computeHash(byte[] key, int hashSeed) {
    return HASH.hash(key, 0, key.length, hashSeed);
  }

  static int computeEntryBytes(RecordEntry entry) {
    return entry.getEncodedBytes() + HASH_BYTES;
  }

  static int readEntryBytes(ByteBuffer encoded, int offset) {
    return RecordEntry.readEncodedBytes(encoded, offset) + HASH_BYTES;
  }

  int getEntryBytes() {
    return entryBytes;
  }

  /** Returns the size of the entries' records in the log. */
  long getStoredBytes() {
    return storedBytes;
  }

  @Nullable RecordEntry findEntry(byte[] key) {
    ByteBuffer bytes = getBytes();
    return readEntry(bytes, findOffset(bytes, key), key);
  }

  /** Sets the entry of {@code key}, or removes it if {@code entry} is null. Returns the old one. */
  @Nullable RecordEntry replaceEntry(byte[] key, @Nullable RecordEntry entry) {
    ByteBuffer bytes = getBytes();
    int offset = findOffset(bytes, key);
    RecordEntry previous = readEntry(bytes, offset, key);
    if (previous != null) {
      countEntry(previous, -1);
      bytes.putLong(offset + RecordEntry.LOCATION_OFFSET, 0);
    }
    if (entry == null) {
      if (entryBytes < capacityBytes / 2) {
        rebuildTable(entryBytes);
      }
    } else if (offset < 0) {
      ByteBuffer encoded = ByteBuffer.allocate(entry.getEncodedBytes());
      entry.writeTo(encoded, 0);
      appendEntry(entry, encoded, 0);
      addMissingBuckets(getBytes());
    } else {
      entry.writeTo(bytes, offset);
      countEntry(entry, 1);
    }
    return previous;
  }

  /** Adds an entry whose key the table has never had. {@code encoded} has it at {@code offset}. */
  @SuppressWarnings("ByteBufferBackingArray")
  void appendEntry(RecordEntry entry, ByteBuffer encoded, int offset) {
    int sizeBytes = computeEntryBytes(entry);
    if (endOffset + sizeBytes > capacityBytes) {
      rebuildTable(entryBytes + sizeBytes);
    }
    NativeMemory.writeBytes(address + endOffset, encoded.array(), offset, entry.getEncodedBytes());
    endOffset += sizeBytes;
    int hash =
        HASH.hash(encoded.array(), offset + RecordEntry.KEY_OFFSET, entry.key().length, hashSeed);
    NativeMemory.writeInt(address + endOffset - HASH_BYTES, hash);
    countEntry(entry, 1);
  }

  /** Returns about where a lookup of {@code hash} most likely finds its entry. */
  int guessOffset(int hash) {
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

  /** Loads the entry at a result of {@link #guessOffset} into the processor's cache. */
  int touchEntry(int offset) {
    return endOffset == 0
        ? 0
        : NativeMemory.readInt(address + offset)
            + NativeMemory.readInt(address + Math.min(offset + TYPICAL_ENTRY_BYTES, capacityBytes));
  }

  /** Returns the entries with a packed row of {@code table}, or all if it has no such rows. */
  List<RecordEntry> listEntries(Table table) {
    List<RecordEntry> entries = new ArrayList<>();
    if ((table == Table.TIMERS && timerCount == 0)
        || (table == Table.RETENTION && retentionCount == 0)) {
      return entries;
    }
    ByteBuffer bytes = getBytes();
    int field =
        table == Table.LISTING ? RecordEntry.LISTING_KEY_OFFSET : RecordEntry.DUE_KEY_OFFSET;
    for (int offset = 0; offset < endOffset; offset = findNextOffset(bytes, offset)) {
      if (isPresent(bytes, offset)
          && (!IndexKeyCodec.canPack(table)
              || IndexKeyCodec.isKeyOf(table, bytes.getLong(offset + field)))) {
        entries.add(RecordEntry.readFrom(bytes, offset));
      }
    }
    return entries;
  }

  /** Removes all entries, and frees the memory. */
  void clearTable() {
    endOffset = 0;
    entryBytes = 0;
    storedBytes = 0;
    timerCount = 0;
    retentionCount = 0;
    rebuildTable(0);
  }

  private ByteBuffer getBytes() {
    return NativeMemory.createView(address, computeMemoryBytes(capacityBytes));
  }

  private static int computeMemoryBytes(int capacityBytes) {
    return capacityBytes + Math.ceilDiv(capacityBytes, CAPACITY_BYTES_PER_BUCKET) * Integer.BYTES;
  }

  private void countEntry(RecordEntry entry, int sign) {
    entryBytes += sign * computeEntryBytes(entry);
    storedBytes += (long) sign * entry.getStoredBytes();
    timerCount += IndexKeyCodec.isKeyOf(Table.TIMERS, entry.dueKey()) ? sign : 0;
    retentionCount += IndexKeyCodec.isKeyOf(Table.RETENTION, entry.dueKey()) ? sign : 0;
  }

  private static @Nullable RecordEntry readEntry(ByteBuffer bytes, int offset, byte[] key) {
    return offset >= 0 && isPresent(bytes, offset)
        ? RecordEntry.readFrom(bytes, offset, key)
        : null;
  }

  private static boolean isPresent(ByteBuffer bytes, int offset) {
    return bytes.getLong(offset + RecordEntry.LOCATION_OFFSET) != 0;
  }

  private static int findNextOffset(ByteBuffer bytes, int offset) {
    return offset + readEntryBytes(bytes, offset);
  }

  /** Returns the offset of the present or removed entry of {@code key}, or -1. */
  private int findOffset(ByteBuffer bytes, byte[] key) {
    if (endOffset == 0) {
      return -1;
    }
    addMissingBuckets(bytes);
    int hash = computeHash(key, hashSeed);
    for (int bucket = findFirstBucket(hash); ; bucket = findNextBucket(bucket)) {
      int value = bytes.getInt(bucket);
      int offset = (value & OFFSET_MASK) - 1;
      if (value == 0
          || (value == encodeBucket(hash, offset)
              && Arrays.equals(RecordEntry.readKey(bytes, offset), key))) {
        return offset;
      }
    }
  }

  private void addMissingBuckets(ByteBuffer bytes) {
    while (hashedEndOffset < endOffset) {
      int offset = hashedEndOffset;
      hashedEndOffset = findNextOffset(bytes, offset);
      int hash = bytes.getInt(hashedEndOffset - HASH_BYTES);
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
    int bucketCount = Math.ceilDiv(capacityBytes, CAPACITY_BYTES_PER_BUCKET);
    int bucketIndex = (int) ((Integer.toUnsignedLong(hash) * bucketCount) >>> Integer.SIZE);
    return capacityBytes + bucketIndex * Integer.BYTES;
  }

  private int findNextBucket(int bucket) {
    int nextBucket = bucket + Integer.BYTES;
    return nextBucket == computeMemoryBytes(capacityBytes) ? capacityBytes : nextBucket;
  }

  /** Moves the present entries to new memory with room for a fifth more than {@code minBytes}. */
  void rebuildTable(int minBytes) {
    int newCapacityBytes = Math.ceilDiv(minBytes + minBytes / 5, Integer.BYTES) * Integer.BYTES;
    int newMemoryBytes = computeMemoryBytes(Objects.checkIndex(newCapacityBytes, OFFSET_MASK));
    long newAddress = NativeMemory.allocateZeroed(newMemoryBytes);
    ByteBuffer newBytes = NativeMemory.createView(newAddress, newMemoryBytes);
    ByteBuffer bytes = getBytes();
    int newEndOffset = 0;
    for (int start = 0; start < endOffset; ) {
      boolean isRestPresent = endOffset - start == entryBytes - newEndOffset;
      int end = isRestPresent ? endOffset : start;
      while (end < endOffset && isPresent(bytes, end)) {
        end = findNextOffset(bytes, end);
      }
      newBytes.put(newEndOffset, bytes, start, end - start);
      newEndOffset += end - start;
      start = end < endOffset ? findNextOffset(bytes, end) : end;
    }
    NativeMemory.freeMemory(address);
    address = newAddress;
    capacityBytes = newCapacityBytes;
    endOffset = newEndOffset;
    hashedEndOffset = 0;
  }
}
