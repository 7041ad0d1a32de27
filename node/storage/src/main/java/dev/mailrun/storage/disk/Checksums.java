package dev.mailrun.storage.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Frames a small value as a CRC32C followed by its bytes. */
public final class Checksums {
  public static final int BYTES = Integer.BYTES;

  private Checksums() {}

  public static ByteBuffer addChecksum(ByteBuffer body) {
    return ByteBuffer.allocate(BYTES + body.remaining())
        .putInt(computeChecksum(body))
        .put(body)
        .flip();
  }

  /** Reads the frame in the first {@code frameBytes} of {@code file}; null if it is invalid. */
  public static @Nullable ByteBuffer readVerified(Disk.OpenFile file, int frameBytes) {
    ByteBuffer frame = ByteBuffer.allocate(frameBytes);
    return frameBytes >= BYTES && file.read(0, frame) ? verifyFrame(frame.flip()) : null;
  }

  /** Advances {@code frame} to its value and returns it, or returns null if it is invalid. */
  public static @Nullable ByteBuffer verifyFrame(ByteBuffer frame) {
    int expected = frame.getInt();
    return computeChecksum(frame) == expected ? frame : null;
  }

  /** Inverts the CRC so that four zero bytes are not a valid empty frame. */
  public static int computeChecksum(ByteBuffer body) {
    CRC32C crc = new CRC32C();
    crc.update(body.duplicate());
    return ~(int) crc.getValue();
  }
}
