package dev.mailrun.storage.archive;

import dev.mailrun.storage.disk.NativeMemory;
import java.nio.ByteBuffer;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * A Bloom filter outside the heap. A key sets one bit in each word of one bucket, so a probe reads
 * one cache line. About one absent key in 800 passes.
 */
final class KeyFilter implements AutoCloseable {
  private static final int BYTES_PER_KEY = 2;
  private static final int BUCKET_BYTES = 32;
  private static final int BIT_INDEX_BITS = 5;
  private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

  private final long address;
  private final int sizeBytes;

  KeyFilter(int sizeBytes) {
    this.address = NativeMemory.allocateZeroed(sizeBytes);
    this.sizeBytes = sizeBytes;
  }

  static KeyFilter createForKeys(long keyCount) {
    return new KeyFilter(
        Math.toIntExact((1 + keyCount * BYTES_PER_KEY / BUCKET_BYTES) * BUCKET_BYTES));
  }

  /**
   * Hashes the first {@code length} bytes of a key with its table's ID. It is part of the format.
   */
  static long computeHash(byte[] storedKey, int length) {
    return HASH.hash(storedKey, 0, length, 0);
  }

  void addHash(long hash) {
    long bucket = findBucket(hash);
    long bitIndexes = computeBitIndexes(hash);
    for (long word = bucket; word < bucket + BUCKET_BYTES; word += Integer.BYTES) {
      NativeMemory.writeInt(word, NativeMemory.readInt(word) | 1 << (int) bitIndexes);
      bitIndexes >>>= BIT_INDEX_BITS;
    }
  }

  boolean mayContain(long hash) {
    long bucket = findBucket(hash);
    long bitIndexes = computeBitIndexes(hash);
    int allSet = 1;
    // Without a branch, the cache misses of several filters overlap.
    for (int offset = 0; offset < BUCKET_BYTES; offset += Integer.BYTES) {
      allSet &= NativeMemory.readInt(bucket + offset) >>> (int) bitIndexes;
      bitIndexes >>>= BIT_INDEX_BITS;
    }
    return allSet != 0;
  }

  /** The view is valid until {@link #close}. */
  ByteBuffer getBytes() {
    return NativeMemory.createView(address, sizeBytes);
  }

  @Override
  public void close() {
    NativeMemory.freeMemory(address);
  }

  private long findBucket(long hash) {
    return address + Math.unsignedMultiplyHigh(hash, sizeBytes / BUCKET_BYTES) * BUCKET_BYTES;
  }

  /** The bucket uses the high bits of {@code hash}, so these must depend on the others too. */
  private static long computeBitIndexes(long hash) {
    return (hash * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - BIT_INDEX_BITS * 8);
  }
}
