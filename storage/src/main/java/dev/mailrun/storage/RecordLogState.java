package dev.mailrun.storage;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The committed extent of the record log, which is one value in the ordered store.
 *
 * @param salt the secret of this log's fingerprints and checksums
 * @param tailChecksum combines the checksums of the tail's entries below {@code tailBytes}
 * @param deletedSlots slots that the log has deleted, and the ordered store possibly has not
 */
record RecordLogState(
    long salt,
    int firstSegment,
    int tailSegment,
    int tailBytes,
    int tailChecksum,
    @Nullable SlotRange deletedSlots) {
  private static final byte FORMAT_VERSION = 1;
  private static final int ENCODED_BYTES = 1 + Long.BYTES + 6 * Integer.BYTES;

  /** Follows the key of every replica. */
  private static final byte[] KEY = {-1, -1, -1, -1, 'l', 'o', 'g'};

  /** Returns null if {@code store} has no log. */
  static @Nullable RecordLogState read(KeyValueReader store) {
    byte[] value = store.get(Table.REPLICAS, KEY);
    if (value == null) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(value);
    if (buffer.get() != FORMAT_VERSION) {
      throw new IllegalStateException(
          "the record log has format version %d; this release supports version %d"
              .formatted(value[0], FORMAT_VERSION));
    }
    return new RecordLogState(
        buffer.getLong(),
        buffer.getInt(),
        buffer.getInt(),
        buffer.getInt(),
        buffer.getInt(),
        readSlots(buffer));
  }

  private static @Nullable SlotRange readSlots(ByteBuffer buffer) {
    int firstSlot = buffer.getInt();
    int endSlot = buffer.getInt();
    return endSlot == 0 ? null : new SlotRange(firstSlot, endSlot);
  }

  static WriteBatch createDeletion() {
    var batch = new WriteBatch();
    batch.delete(Table.REPLICAS, KEY);
    return batch;
  }

  WriteBatch addTo(WriteBatch batch) {
    ByteBuffer buffer = ByteBuffer.allocate(ENCODED_BYTES).put(FORMAT_VERSION).putLong(salt);
    buffer.putInt(firstSegment).putInt(tailSegment).putInt(tailBytes).putInt(tailChecksum);
    if (deletedSlots != null) {
      buffer.putInt(deletedSlots.firstSlot()).putInt(deletedSlots.endSlot());
    }
    batch.put(Table.REPLICAS, KEY, buffer.array());
    return batch;
  }

  RecordLogState withDeletedSlots(@Nullable SlotRange slots) {
    return new RecordLogState(salt, firstSegment, tailSegment, tailBytes, tailChecksum, slots);
  }

  boolean containsSegment(int segment) {
    return segment >= firstSegment && segment <= tailSegment;
  }
}
