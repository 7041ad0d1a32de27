package dev.mailrun.transport.netty;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes what {@link FrameDecoder} reads. One instance serves all connections of a loop. */
final class FrameEncoder {
  private static final int MAX_SCRATCH_BYTES = 4 << 20;

  private byte[] scratch = new byte[0];

  ByteBuf encodePreamble() {
    return allocate(2 * Integer.BYTES)
        .writeInt(FrameDecoder.MAGIC)
        .writeInt(FrameDecoder.WIRE_VERSION);
  }

  ByteBuf encodeFrame(MessageLite frame) {
    int length = frame.getSerializedSize();
    if (length > Limits.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "Frame length " + length + " exceeds the limit of " + Limits.MAX_FRAME_BYTES + " bytes");
    }
    if (length > scratch.length && length <= MAX_SCRATCH_BYTES) {
      scratch = new byte[Math.min(2 * length, MAX_SCRATCH_BYTES)];
    }
    byte[] bytes = length <= scratch.length ? scratch : new byte[length];
    try {
      frame.writeTo(CodedOutputStream.newInstance(bytes, 0, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return allocate(Integer.BYTES + length).writeInt(length).writeBytes(bytes, 0, length);
  }

  private static ByteBuf allocate(int capacity) {
    return ByteBufAllocator.DEFAULT.directBuffer(capacity);
  }
}
