package dev.mailrun.storage;

import java.nio.ByteBuffer;

/**
 * The header of an entry of the record log, and its location. An entry is a checksum, the header
 * (size, kind, slot, fingerprint) and, for a put, a {@link RecordBody}.
 */
record RecordEntry(byte kind, Fingerprint fingerprint, RecordLocation location) {
  static final byte PUT = 1;
  static final byte DELETE = 2;

  /** Deletes every record in the fingerprint's slot. */
  static final byte DELETE_SLOT = 3;

  static final int HEADER_BYTES = Integer.BYTES + 1 + Short.BYTES + Long.BYTES + Integer.BYTES;
  static final int BODY_OFFSET = Checksums.BYTES + HEADER_BYTES;

  static RecordEntry readHeader(ByteBuffer buffer, int segment, int offset) {
    var location = new RecordLocation(segment, offset, buffer.getInt());
    byte kind = buffer.get();
    return new RecordEntry(
        kind, new Fingerprint(buffer.getShort(), buffer.getLong(), buffer.getInt()), location);
  }

  void writeHeader(ByteBuffer buffer) {
    buffer.putInt(location.sizeBytes()).put(kind).putShort((short) fingerprint.slot());
    buffer.putLong(fingerprint.high()).putInt(fingerprint.low());
  }

  int getEndOffset() {
    return location.offset() + location.sizeBytes();
  }
}
