package dev.mailrun.engine;

import java.nio.ByteBuffer;

/**
 * The key format of LISTING: a {@link DueIndex} key with the start time as its time, and with the
 * status inserted as one byte after the slot.
 */
final class ListingIndex {
  private static final int STATUS_OFFSET = RunKeys.SLOT_BYTES;

  private ListingIndex() {}

  /** Inserts {@code status} into a whole or partial {@link DueIndex} key. */
  static byte[] insertStatus(byte[] dueKey, int status) {
    return ByteBuffer.allocate(dueKey.length + 1)
        .put(dueKey, 0, STATUS_OFFSET)
        .put((byte) status)
        .put(dueKey, STATUS_OFFSET, dueKey.length - STATUS_OFFSET)
        .array();
  }

  static int decodeStatus(byte[] key) {
    return key[STATUS_OFFSET];
  }

  static DueIndex.Entry decodeEntry(byte[] key) {
    return DueIndex.decodeKey(
        ByteBuffer.allocate(key.length - 1)
            .put(key, 0, STATUS_OFFSET)
            .put(key, STATUS_OFFSET + 1, key.length - STATUS_OFFSET - 1)
            .array());
  }
}
