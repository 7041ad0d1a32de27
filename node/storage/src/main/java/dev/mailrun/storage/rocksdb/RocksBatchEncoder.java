package dev.mailrun.storage.rocksdb;

import dev.mailrun.engine.store.Varints;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Serializes a batch in RocksDB's own batch format (db/write_batch.cc, which is also its log
 * format), so that a batch crosses JNI once instead of once per key.
 */
final class RocksBatchEncoder {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final byte DELETE_TAG = 0x4;
  private static final byte PUT_TAG = 0x5;

  private RocksBatchEncoder() {}

  /** Takes the RocksDB ID of each of the {@link ColumnFamilies}. */
  static byte[] encode(WriteBatch batch, int[] familyIds) {
    // Sorted keys share their skip list path.
    batch.sort();
    List<Mutation> mutations = batch.getMutations();
    int sizeBytes = HEADER_BYTES;
    for (Mutation mutation : mutations) {
      sizeBytes = Math.addExact(sizeBytes, getEncodedBytes(mutation, familyIds));
    }
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putLong(0).putInt(mutations.size());
    for (Mutation mutation : mutations) {
      writeMutation(buffer, mutation, familyIds);
    }
    return buffer.array();
  }

  private static void writeMutation(ByteBuffer buffer, Mutation mutation, int[] familyIds) {
    byte[] value = mutation.value();
    buffer.put(value == null ? DELETE_TAG : PUT_TAG);
    Varints.write(buffer, getFamilyId(mutation, familyIds));
    Varints.write(buffer, 1 + mutation.key().length);
    buffer.put((byte) mutation.table().getFormatId()).put(mutation.key());
    if (value != null) {
      Varints.write(buffer, getStoredBytes(mutation, value));
      RecordHeaders.writeHeader(buffer, mutation.table(), value);
      buffer.put(value);
    }
  }

  private static int getEncodedBytes(Mutation mutation, int[] familyIds) {
    byte[] value = mutation.value();
    return 1
        + Varints.getSize(getFamilyId(mutation, familyIds))
        + Varints.getPrefixedSize(1 + mutation.key().length)
        + (value == null ? 0 : Varints.getPrefixedSize(getStoredBytes(mutation, value)));
  }

  private static int getStoredBytes(Mutation mutation, byte[] value) {
    return RecordHeaders.getHeaderBytes(mutation.table(), value) + value.length;
  }

  private static int getFamilyId(Mutation mutation, int[] familyIds) {
    return familyIds[ColumnFamilies.findFamily(mutation.table(), mutation.key())];
  }
}
