package dev.mailrun.engine.store;

import dev.mailrun.protocol.Lz4;
import java.nio.ByteBuffer;

/**
 * The compressed form that a value of {@link Table#RUNS} may have from state machine version 3: a
 * zero byte, with which no record starts, the record's size as one of the {@link Varints}, and an
 * LZ4 block. The replica that executes a command compresses the record, and the others copy it.
 */
public final class RecordCompression {
  private static final byte MARKER = 0;

  /** Precedes the record's checksum, the length of the followers' chain, its size and LZ4. */
  private static final byte PATCHABLE_MARKER = 4;

  private static final int PATCHABLE_HEADER_BYTES = 1 + Integer.BYTES + 1;

  /** A smaller record has too few repetitions. */
  private static final int MIN_RECORD_BYTES = 1024;

  private RecordCompression() {}

  /** Returns the record that a {@code value} of RUNS stands for. */
  public static byte[] decompressRecord(byte[] value) {
    boolean isPatchable = isPatchable(value, 0);
    if (value[0] != MARKER && !isPatchable) {
      return value;
    }
    ByteBuffer input = ByteBuffer.wrap(value).position(isPatchable ? PATCHABLE_HEADER_BYTES : 1);
    byte[] record = new byte[Varints.read(input)];
    Lz4.getFastest().decompress(value, input.position(), record, 0, record.length);
    return record;
  }

  public static boolean isPatchable(byte[] array, int offset) {
    return array[offset] == PATCHABLE_MARKER;
  }

  public static int getChecksum(byte[] array, int offset) {
    return ByteBuffer.wrap(array).getInt(offset + 1);
  }

  /** Returns how many patches followers have for {@code value}, or -1 if it takes none. */
  public static int getChainLength(byte[] value) {
    return isPatchable(value, 0) ? value[PATCHABLE_HEADER_BYTES - 1] : -1;
  }

  public static boolean isLarge(byte[] record) {
    return record.length >= MIN_RECORD_BYTES;
  }

  public static byte[] compressPatchable(byte[] record, int checksum, int chainLength) {
    int headerBytes = PATCHABLE_HEADER_BYTES + Varints.getSize(record.length);
    ByteBuffer value = ByteBuffer.wrap(Lz4.getFastest().compress(record, headerBytes));
    Varints.write(
        value.put(PATCHABLE_MARKER).putInt(checksum).put((byte) chainLength), record.length);
    return value.array();
  }

  /** Returns the compressed form of {@code record} if that is smaller. */
  public static byte[] compressRecord(byte[] record) {
    if (record.length < MIN_RECORD_BYTES || record[0] == MARKER || isPatchable(record, 0)) {
      return record;
    }
    byte[] value = Lz4.getFastest().compress(record, 1 + Varints.getSize(record.length));
    Varints.write(ByteBuffer.wrap(value).put(MARKER), record.length);
    return value.length < record.length ? value : record;
  }
}
