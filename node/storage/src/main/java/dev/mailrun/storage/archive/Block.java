package dev.mailrun.storage.archive;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A sequence of rows, each a length-prefixed key and a length-prefixed value. In a file they are
 * sorted, and a key starts with the format ID of its table.
 */
final class Block {
  /** Appends rows. */
  static final class Builder {
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    void addRow(byte[] key, byte[] value) {
      int rowBytes = Varints.getPrefixedSize(key.length) + Varints.getPrefixedSize(value.length);
      if (buffer.remaining() < rowBytes) {
        buffer = ByteBuffer.allocate(2 * buffer.position() + rowBytes).put(buffer.flip());
      }
      Varints.write(buffer, key.length);
      buffer.put(key);
      Varints.write(buffer, value.length);
      buffer.put(value);
    }

    int getSizeBytes() {
      return buffer.position();
    }

    /** Returns the rows, and starts the next block. */
    byte[] takeBytes() {
      return Arrays.copyOf(buffer.array(), takeView().limit());
    }

    /** Returns the rows, which the next {@link #addRow} overwrites, and starts the next block. */
    ByteBuffer takeView() {
      ByteBuffer bytes = buffer.duplicate().flip();
      buffer.clear();
      return bytes;
    }
  }

  private static final int BOUNDS_PER_ROW = 4;

  private final byte[] bytes;

  /** The start and the end of each key and each value. */
  private int[] bounds = new int[16 * BOUNDS_PER_ROW];

  private int boundCount;

  Block(byte[] bytes) {
    this.bytes = bytes;
    for (ByteBuffer input = ByteBuffer.wrap(bytes); input.hasRemaining(); ) {
      if (boundCount == bounds.length) {
        bounds = Arrays.copyOf(bounds, 2 * boundCount);
      }
      int length = Varints.read(input);
      bounds[boundCount++] = input.position();
      bounds[boundCount++] = input.position(input.position() + length).position();
    }
  }

  int getSizeBytes() {
    return bytes.length;
  }

  /** Returns a copy in which the last row has an empty value. */
  Block dropLastValue() {
    // The length of the value follows the key.
    int keyEnd = bounds[boundCount - 3];
    byte[] copy = Arrays.copyOf(bytes, keyEnd + 1);
    copy[keyEnd] = 0;
    return new Block(copy);
  }

  int getRowCount() {
    return boundCount / BOUNDS_PER_ROW;
  }

  byte[] getKey(int row) {
    return copyField(BOUNDS_PER_ROW * row);
  }

  byte[] getValue(int row) {
    return copyField(BOUNDS_PER_ROW * row + 2);
  }

  int getValueLength(int row) {
    return bounds[BOUNDS_PER_ROW * row + 3] - bounds[BOUNDS_PER_ROW * row + 2];
  }

  /** Returns the time in the value of an archived row, without a copy of its body. */
  long getValueTime(int row) {
    int start = bounds[BOUNDS_PER_ROW * row + 2];
    return ArchiveRows.getTime(Arrays.copyOfRange(bytes, start, start + ArchiveRows.HEADER_BYTES));
  }

  /** Returns the first row at or after {@code key}, or the number of rows. */
  int findCeiling(byte[] key) {
    int low = 0;
    for (int high = getRowCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      int start = bounds[BOUNDS_PER_ROW * middle];
      int end = bounds[BOUNDS_PER_ROW * middle + 1];
      if (Arrays.compareUnsigned(bytes, start, end, key, 0, key.length) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private byte[] copyField(int boundIndex) {
    return Arrays.copyOfRange(bytes, bounds[boundIndex], bounds[boundIndex + 1]);
  }
}
