package dev.mailrun.migration.store;

import dev.mailrun.engine.store.Varints;
import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A new value, described by the ranges that it copies from the previous value of its key. Only
 * 0.1.0 and 0.2.0 created patches.
 *
 * <p>The format is the result's CRC-32C and length, then literals (length, bytes) with a copy
 * (offset, length) between each two. Lengths and offsets are {@link Varints}. The checksum exposes
 * a patch that is applied to the wrong value.
 */
final class ValuePatch {
  private ValuePatch() {}

  /** Returns the patched value, or null if {@code patch} was not built for {@code base}. */
  static byte @Nullable [] apply(byte[] base, ByteBuffer patch) {
    try {
      int expectedChecksum = patch.getInt();
      ByteBuffer result = ByteBuffer.allocate(Varints.read(patch));
      copyLiteral(patch, result);
      while (patch.hasRemaining()) {
        result.put(base, Varints.read(patch), Varints.read(patch));
        copyLiteral(patch, result);
      }
      return computeChecksum(result.array()) == expectedChecksum ? result.array() : null;
    } catch (IndexOutOfBoundsException | BufferOverflowException | BufferUnderflowException e) {
      return null;
    }
  }

  private static void copyLiteral(ByteBuffer patch, ByteBuffer result) {
    int length = Varints.read(patch);
    result.put(patch.slice(patch.position(), length));
    patch.position(patch.position() + length);
  }

  private static int computeChecksum(byte[] value) {
    var checksum = new CRC32C();
    checksum.update(value, 0, value.length);
    return (int) checksum.getValue();
  }
}
