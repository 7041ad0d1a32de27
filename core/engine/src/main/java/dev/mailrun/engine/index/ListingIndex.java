package dev.mailrun.engine.index;

import dev.mailrun.engine.item.RunKeys;
import java.nio.ByteBuffer;

/**
 * The key format of LISTING: a {@link DueIndex} key with the start time as its time, and with the
 * status inserted as one byte after the slot.
 */
public final class ListingIndex {
  private static final int STATUS_OFFSET = RunKeys.SLOT_BYTES;

  private ListingIndex() {}

  /** Inserts {@code status} into a whole or partial {@link DueIndex} key. */
  public static byte[] insertStatus(byte[] dueKey, int status) {
    return ByteBuffer.allocate(dueKey.length + 1)
        .put(dueKey, 0, STATUS_OFFSET)
        .put((byte) status)
        .put(dueKey, STATUS_OFFSET, dueKey.length - STATUS_OFFSET)
        .array();
  }

  public static int decodeStatus(byte[] key) {
    return key[STATUS_OFFSET];
  }

  /** Returns the {@link DueIndex} key of a whole or partial {@code key}. */
  public static byte[] removeStatus(byte[] key) {
    return key.length == STATUS_OFFSET
        ? key
        : ByteBuffer.allocate(key.length - 1)
            .put(key, 0, STATUS_OFFSET)
            .put(key, STATUS_OFFSET + 1, key.length - STATUS_OFFSET - 1)
            .array();
  }
}
