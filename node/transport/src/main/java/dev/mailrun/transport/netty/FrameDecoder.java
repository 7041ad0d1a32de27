package dev.mailrun.transport.netty;

import dev.mailrun.protocol.Limits;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one direction of a connection: {@link #MAGIC}, {@link #WIRE_VERSION}, then frames that
 * each start with their length. All three are big-endian 32-bit integers. A frame's array grows
 * with the bytes received, so a length prefix alone reserves no memory.
 */
final class FrameDecoder {
  /** "MRUN" in ASCII. */
  static final int MAGIC = 0x4D52554E;

  static final int WIRE_VERSION = 1;

  private static final byte[] EMPTY = new byte[0];
  private static final int GROWTH_FACTOR = 4;

  private enum State {
    MAGIC,
    VERSION,
    LENGTH,
    BODY
  }

  private final FrameMemory memory;
  private final FrameMemory.Holder holder;
  private State state = State.MAGIC;
  private int integer;
  private int integerByteCount;
  private byte[] body = EMPTY;
  private int bodyLength;
  private int receivedLength;
  private boolean hasReservation;

  FrameDecoder(FrameMemory memory, FrameMemory.Holder holder) {
    this.memory = memory;
    this.holder = holder;
  }

  /** Consumes the preamble, and returns whether it is complete. */
  boolean readPreamble(ByteBuf input) throws ProtocolException {
    if (state == State.MAGIC && readInteger(input)) {
      if (integer != MAGIC) {
        throw new ProtocolException(
            "The peer does not use the Mailrun protocol (first bytes 0x%08x); check the port and TLS"
                .formatted(integer));
      }
      state = State.VERSION;
    }
    if (state == State.VERSION && readInteger(input)) {
      if (integer != WIRE_VERSION) {
        throw new ProtocolException(
            "The peer uses wire version " + integer + ", expected " + WIRE_VERSION);
      }
      state = State.LENGTH;
    }
    return state == State.LENGTH;
  }

  /** Returns the next frame, or null once {@code input} is consumed. */
  byte @Nullable [] readFrame(ByteBuf input) throws ProtocolException {
    if (state == State.LENGTH) {
      if (!readInteger(input)) {
        return null;
      }
      beginBody(integer);
    }
    int byteCount = Math.min(input.readableBytes(), bodyLength - receivedLength);
    int previousCapacity = body.length;
    int requiredCapacity = receivedLength + byteCount;
    if (requiredCapacity > previousCapacity) {
      body = Arrays.copyOf(body, Math.min(bodyLength, requiredCapacity * GROWTH_FACTOR));
    }
    input.readBytes(body, receivedLength, byteCount);
    receivedLength += byteCount;
    if (receivedLength < bodyLength) {
      hasReservation = true;
      memory.reserve(holder, body.length - previousCapacity);
      return null;
    }
    byte[] frame = body;
    releaseFrame();
    return frame;
  }

  boolean hasPartialFrame() {
    return state == State.BODY;
  }

  /** Forgets the current frame. */
  void releaseFrame() {
    if (hasReservation) {
      hasReservation = false;
      memory.release(holder);
    }
    body = EMPTY;
    state = State.LENGTH;
  }

  private void beginBody(int length) throws ProtocolException {
    if (length < 0 || length > Limits.MAX_FRAME_BYTES) {
      throw new ProtocolException(
          "Frame length %d exceeds the limit of %d bytes"
              .formatted(Integer.toUnsignedLong(length), Limits.MAX_FRAME_BYTES));
    }
    bodyLength = length;
    receivedLength = 0;
    state = State.BODY;
  }

  private boolean readInteger(ByteBuf input) {
    while (input.isReadable()) {
      integer = (integer << Byte.SIZE) | input.readUnsignedByte();
      if (++integerByteCount == Integer.BYTES) {
        integerByteCount = 0;
        return true;
      }
    }
    return false;
  }
}
