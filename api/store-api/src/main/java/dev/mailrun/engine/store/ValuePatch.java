package dev.mailrun.engine.store;

import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A new value, described by the ranges that it copies from the previous value of its key. Only the
 * first two releases and tests create patches.
 *
 * <p>The format is part of the store's and of a checkpoint's: the result's CRC-32C and length, then
 * literals (length, bytes) with a copy (offset, length) between each two. Lengths and offsets are
 * {@link Varints}. The checksum exposes a patch that is applied to the wrong value.
 */
public final class ValuePatch {
  private ValuePatch() {}

  /** Returns the patched value, or null if {@code patch} was not built for {@code base}. */
  public static byte @Nullable [] apply(byte[] base, ByteBuffer patch) {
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

  /** Applies {@code patch} to a value that a store in memory holds, which must be its base. */
  static byte[] applyToStored(byte @Nullable [] base, byte[] patch) {
    byte[] result = base == null ? null : apply(base, ByteBuffer.wrap(patch));
    if (result == null) {
      throw new IllegalStateException(
          "A patch of " + patch.length + " bytes does not match the stored value");
    }
    return result;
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

  /** Builds the patch for one result, from copies that are added in the order of the result. */
  public static final class Builder {
    /** A shorter copy saves almost nothing over a literal. */
    private static final int MIN_COPY_BYTES = 8;

    private final byte[] result;
    private final List<Copy> copies = new ArrayList<>();

    private record Copy(int resultOffset, int baseOffset, int length) {}

    public Builder(byte[] result) {
      this.result = result;
    }

    /** States that the result and the base have {@code length} equal bytes at these offsets. */
    public void addCopy(int resultOffset, int baseOffset, int length) {
      if (length >= MIN_COPY_BYTES) {
        copies.add(new Copy(resultOffset, baseOffset, length));
      }
    }

    public byte[] build() {
      ByteBuffer patch = ByteBuffer.allocate(computeSize()).putInt(computeChecksum(result));
      Varints.write(patch, result.length);
      int position = 0;
      for (Copy copy : copies) {
        writeLiteral(patch, position, copy.resultOffset());
        Varints.write(patch, copy.baseOffset());
        Varints.write(patch, copy.length());
        position = copy.resultOffset() + copy.length();
      }
      writeLiteral(patch, position, result.length);
      return patch.array();
    }

    private int computeSize() {
      int size = Integer.BYTES + Varints.getSize(result.length);
      int position = 0;
      for (Copy copy : copies) {
        size += Varints.getPrefixedSize(copy.resultOffset() - position);
        size += Varints.getSize(copy.baseOffset()) + Varints.getSize(copy.length());
        position = copy.resultOffset() + copy.length();
      }
      return size + Varints.getPrefixedSize(result.length - position);
    }

    private void writeLiteral(ByteBuffer patch, int start, int end) {
      Varints.write(patch, end - start);
      patch.put(result, start, end - start);
    }
  }
}
