package dev.mailrun.engine.store;

import com.google.protobuf.CodedOutputStream;
import java.nio.ByteBuffer;

/** Non-negative integers in base 128, as protobuf and RocksDB encode them. */
public final class Varints {
  private Varints() {}

  public static int getSize(int value) {
    return CodedOutputStream.computeUInt32SizeNoTag(value);
  }

  /** Returns the size of {@code length} bytes together with their length prefix. */
  public static int getPrefixedSize(int length) {
    return getSize(length) + length;
  }

  public static void write(ByteBuffer buffer, int value) {
    for (; value >= 0x80; value >>>= 7) {
      buffer.put((byte) (value | 0x80));
    }
    buffer.put((byte) value);
  }

  public static int read(ByteBuffer buffer) {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
