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

  /** A smaller record has too few repetitions. */
  private static final int MIN_RECORD_BYTES = 1024;

  private RecordCompression() {}

  /** Returns the record that a {@code value} of RUNS stands for. */
  public static byte[] decompressRecord(byte[] value) {
    if (value[0] != MARKER) {
      return value;
    }
    ByteBuffer input = ByteBuffer.wrap(value).position(1);
    byte[] record = new byte[Varints.read(input)];
    Lz4.getFastest().decompress(value, input.position(), record, 0, record.length);
    return record;
  }

  /** Returns the compressed form of {@code record} if that is smaller. */
  public static byte[] compressRecord(byte[] record) {
    if (record.length < MIN_RECORD_BYTES || record[0] == MARKER) {
      return record;
    }
    byte[] value = Lz4.getFastest().compress(record, 1 + Varints.getSize(record.length));
    Varints.write(ByteBuffer.wrap(value).put(MARKER), record.length);
    return value.length < record.length ? value : record;
  }
}
