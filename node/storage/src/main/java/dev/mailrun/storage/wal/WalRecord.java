package dev.mailrun.storage.wal;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record of the write-ahead log. On disk it is four bytes each of checksum, length and nonce,
 * then the payload. The top bit of the length marks the last record of a batch. The checksum also
 * covers the position, so a record is valid only where it was appended.
 */
record WalRecord(long position, int nonce, boolean endsBatch, ByteString payload) {
  static final int HEADER_BYTES = 3 * Integer.BYTES;

  private static final int LENGTH_OFFSET = Integer.BYTES;
  private static final int NONCE_OFFSET = 2 * Integer.BYTES;
  private static final int ENDS_BATCH_FLAG = 1 << 31;

  /** Reads bytes as {@code Disk.OpenFile.read} does. */
  interface Source {
    boolean read(long offset, ByteBuffer buffer);
  }

  long getEndPosition() {
    return position + HEADER_BYTES + payload.size();
  }

  /** Appends the record to a heap buffer. */
  void encode(ByteBuffer buffer) {
    int start = buffer.position();
    buffer.putInt(0).putInt(payload.size() | (endsBatch ? ENDS_BATCH_FLAG : 0)).putInt(nonce);
    payload.copyTo(buffer);
    int offset = buffer.arrayOffset();
    buffer.putInt(
        start,
        computeChecksum(position, buffer.array(), offset + start, offset + buffer.position()));
  }

  /** Returns the record of {@code position} at {@code offset}, or null if there is no valid one. */
  static @Nullable WalRecord read(Source source, long offset, long position) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    if (!source.read(offset, header)) {
      return null;
    }
    int lengthField = header.getInt(LENGTH_OFFSET);
    int length = lengthField & ~ENDS_BATCH_FLAG;
    if (length > WriteAheadLog.MAX_RECORD_BYTES) {
      return null;
    }
    ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + length).put(header.flip());
    if (!source.read(offset + HEADER_BYTES, record)
        || record.getInt(0) != computeChecksum(position, record.array(), 0, record.limit())) {
      return null;
    }
    return new WalRecord(
        position,
        record.getInt(NONCE_OFFSET),
        (lengthField & ENDS_BATCH_FLAG) != 0,
        UnsafeByteOperations.unsafeWrap(record.array(), HEADER_BYTES, length));
  }

  private static int computeChecksum(long position, byte[] bytes, int start, int end) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(position).array());
    crc.update(bytes, start + LENGTH_OFFSET, end - start - LENGTH_OFFSET);
    return (int) crc.getValue();
  }
}
