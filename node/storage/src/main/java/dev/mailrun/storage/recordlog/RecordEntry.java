package dev.mailrun.storage.recordlog;

import dev.mailrun.storage.disk.Checksums;
import java.nio.ByteBuffer;

/**
 * Describes one record of the log: a version of a run record or of a large item. The same encoding
 * precedes the record in its segment, and is an element of the segment's summary.
 *
 * @param key see {@link LogKeys}
 * @param location see {@link #encodeLocation}
 * @param listingKey the run's LISTING key as {@link IndexKeyCodec} packs it, if the log holds it
 * @param dueKey likewise its TIMERS or RETENTION key
 */
@SuppressWarnings("ArrayRecordComponent")
record RecordEntry(byte[] key, int segmentId, long location, long listingKey, long dueKey) {
  static final int LOCATION_OFFSET = Integer.BYTES;
  static final int LISTING_KEY_OFFSET = LOCATION_OFFSET + Long.BYTES;
  static final int DUE_KEY_OFFSET = LISTING_KEY_OFFSET + Long.BYTES;
  static final int KEY_LENGTH_OFFSET = DUE_KEY_OFFSET + Long.BYTES;
  static final int KEY_OFFSET = KEY_LENGTH_OFFSET + Short.BYTES;
  static final int MAX_KEY_BYTES = 1024;

  private static final int SIZE_BITS = 19;
  private static final int ORDINAL_BITS = 18;
  static final int MAX_STORED_BYTES = (1 << SIZE_BITS) - 1;
  static final int MAX_ORDINAL = (1 << ORDINAL_BITS) - 1;
  static final int MAX_OFFSET = (1 << (Long.SIZE - 1 - ORDINAL_BITS - SIZE_BITS)) - 1;

  /**
   * Returns a positive number that sorts by {@code offset}.
   *
   * @param ordinal the number of earlier records in the segment
   * @param storedBytes the size of the checksum, the entry and the record
   */
  static long encodeLocation(int offset, int ordinal, int storedBytes) {
    return ((long) offset << ORDINAL_BITS | ordinal) << SIZE_BITS | storedBytes;
  }

  static int decodeOffset(long location) {
    return (int) (location >>> (ORDINAL_BITS + SIZE_BITS));
  }

  static int decodeStoredBytes(long location) {
    return (int) location & MAX_STORED_BYTES;
  }

  static int decodeEndOffset(long location) {
    return decodeOffset(location) + decodeStoredBytes(location);
  }

  static int computeStoredBytes(byte[] key, int valueBytes) {
    return Checksums.BYTES + KEY_OFFSET + key.length + valueBytes;
  }

  static int readEncodedBytes(ByteBuffer buffer, int offset) {
    return KEY_OFFSET + buffer.getChar(offset + KEY_LENGTH_OFFSET);
  }

  static byte[] readKey(ByteBuffer buffer, int offset) {
    byte[] key = new byte[buffer.getChar(offset + KEY_LENGTH_OFFSET)];
    buffer.get(offset + KEY_OFFSET, key);
    return key;
  }

  static RecordEntry readFrom(ByteBuffer buffer, int offset) {
    return readFrom(buffer, offset, readKey(buffer, offset));
  }

  /** Reads an entry that is known to have {@code key}. */
  static RecordEntry readFrom(ByteBuffer buffer, int offset, byte[] key) {
    return new RecordEntry(
        key,
        buffer.getInt(offset),
        buffer.getLong(offset + LOCATION_OFFSET),
        buffer.getLong(offset + LISTING_KEY_OFFSET),
        buffer.getLong(offset + DUE_KEY_OFFSET));
  }

  void writeTo(ByteBuffer buffer, int offset) {
    writeWithoutKey(buffer, offset);
    buffer.putChar(offset + KEY_LENGTH_OFFSET, (char) key.length);
    buffer.put(offset + KEY_OFFSET, key);
  }

  void writeWithoutKey(ByteBuffer buffer, int offset) {
    buffer.putInt(offset, segmentId);
    buffer.putLong(offset + LOCATION_OFFSET, location);
    buffer.putLong(offset + LISTING_KEY_OFFSET, listingKey);
    buffer.putLong(offset + DUE_KEY_OFFSET, dueKey);
  }

  int getEncodedBytes() {
    return KEY_OFFSET + key.length;
  }

  int getStoredBytes() {
    return decodeStoredBytes(location);
  }

  int getValueBytes() {
    return getStoredBytes() - computeStoredBytes(key, 0);
  }

  int getOrdinal() {
    return (int) (location >>> SIZE_BITS) & MAX_ORDINAL;
  }
}
