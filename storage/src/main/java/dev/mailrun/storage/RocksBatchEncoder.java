package dev.mailrun.storage;

import com.google.protobuf.CodedOutputStream;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Serializes a batch in RocksDB's own batch format (db/write_batch.cc, which is also its log
 * format), so that a batch crosses JNI once instead of once per key.
 */
@SuppressWarnings("EnumOrdinal") // Indexes an array in memory only.
final class RocksBatchEncoder {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final byte DELETE_TAG = 0x4;
  private static final byte PUT_TAG = 0x5;

  private RocksBatchEncoder() {}

  /** Takes the RocksDB ID of each {@link ColumnFamily} by ordinal. */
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
      byte[] value = mutation.value();
      buffer.put(value == null ? DELETE_TAG : PUT_TAG);
      putVarint(buffer, getFamilyId(mutation, familyIds));
      putVarint(buffer, 1 + mutation.key().length);
      buffer.put((byte) mutation.table().getFormatId()).put(mutation.key());
      if (value != null) {
        putVarint(buffer, value.length);
        buffer.put(value);
      }
    }
    return buffer.array();
  }

  private static int getEncodedBytes(Mutation mutation, int[] familyIds) {
    byte[] value = mutation.value();
    return 1
        + CodedOutputStream.computeUInt32SizeNoTag(getFamilyId(mutation, familyIds))
        + getPrefixedBytes(1 + mutation.key().length)
        + (value == null ? 0 : getPrefixedBytes(value.length));
  }

  private static int getFamilyId(Mutation mutation, int[] familyIds) {
    return familyIds[ColumnFamily.forTable(mutation.table()).ordinal()];
  }

  private static int getPrefixedBytes(int length) {
    return CodedOutputStream.computeUInt32SizeNoTag(length) + length;
  }

  private static void putVarint(ByteBuffer buffer, int value) {
    for (; value >= 0x80; value >>>= 7) {
      buffer.put((byte) (value | 0x80));
    }
    buffer.put((byte) value);
  }
}
