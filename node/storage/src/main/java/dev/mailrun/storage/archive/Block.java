package dev.mailrun.storage.archive;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Varints;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.storage.StoreKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * A sequence of rows, each a length-prefixed key and a length-prefixed value. In a file they are
 * sorted, and a key starts with the format ID of its table.
 */
final class Block {
  /** Returns the rows of {@code puts} in their order, with the keys of {@link StoreKeys}. */
  static byte[] encodeMutations(List<Mutation> puts) {
    int sizeBytes = 0;
    for (Mutation put : puts) {
      sizeBytes += computeRowBytes(1 + put.key().length, put.length());
    }
    ByteBuffer output = ByteBuffer.allocate(sizeBytes);
    for (Mutation put : puts) {
      byte[] array = requireNonNull(put.array(), "only a tombstone deletes an archived row");
      Varints.write(output, 1 + put.key().length);
      output.put((byte) put.table().getFormatId()).put(put.key());
      Varints.write(output, put.length());
      output.put(array, put.offset(), put.length());
    }
    return output.array();
  }

  private static int computeRowBytes(int keyLength, int valueLength) {
    return Varints.getPrefixedSize(keyLength) + Varints.getPrefixedSize(valueLength);
  }

  /** Appends rows. */
  static final class Builder {
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    void addRow(byte[] key, byte[] value) {
      addRow(key, value, 0, value.length);
    }

    void addRow(byte[] key, byte[] array, int valueOffset, int valueLength) {
      int rowBytes = computeRowBytes(key.length, valueLength);
      if (buffer.remaining() < rowBytes) {
        buffer = ByteBuffer.allocate(2 * buffer.position() + rowBytes).put(buffer.flip());
      }
      Varints.write(buffer, key.length);
      buffer.put(key);
      Varints.write(buffer, valueLength);
      buffer.put(array, valueOffset, valueLength);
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

  /** Returns the array that the offsets refer to, which the caller must not modify. */
  byte[] getBytes() {
    return bytes;
  }

  int getValueOffset(int row) {
    return bounds[BOUNDS_PER_ROW * row + 2];
  }

  int getValueLength(int row) {
    return bounds[BOUNDS_PER_ROW * row + 3] - bounds[BOUNDS_PER_ROW * row + 2];
  }

  /** Returns the time in the value of an archived row, without a copy of its body. */
  long getValueTime(int row) {
    return ArchiveRows.getTime(bytes, getValueOffset(row));
  }

  boolean hasTombstone(int row) {
    return ArchiveRows.isTombstone(bytes, getValueOffset(row));
  }

  /** Returns the first row at or after {@code key}, or the number of rows. */
  int findCeiling(byte[] key) {
    int low = 0;
    for (int high = getRowCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareKey(middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int compareKey(int row, byte[] key) {
    return compareKey(row, key, 0, key.length);
  }

  /** Compares the keys of two rows. */
  int compareRows(int row, int otherRow) {
    int boundIndex = BOUNDS_PER_ROW * otherRow;
    return compareKey(row, bytes, bounds[boundIndex], bounds[boundIndex + 1]);
  }

  private int compareKey(int row, byte[] array, int start, int end) {
    int boundIndex = BOUNDS_PER_ROW * row;
    return Arrays.compareUnsigned(
        bytes, bounds[boundIndex], bounds[boundIndex + 1], array, start, end);
  }

  /** Returns {@link #computePrefix} of a row's key. */
  int getKeyPrefix(int row) {
    return computePrefix(bytes, bounds[BOUNDS_PER_ROW * row], bounds[BOUNDS_PER_ROW * row + 1]);
  }

  /** Returns the first four bytes of the key from {@code start} to {@code end}, padded with 0. */
  static int computePrefix(byte[] array, int start, int end) {
    int prefix = 0;
    for (int offset = start; offset < start + Integer.BYTES; offset++) {
      prefix = prefix << Byte.SIZE | (offset < end ? Byte.toUnsignedInt(array[offset]) : 0);
    }
    return prefix;
  }

  private byte[] copyField(int boundIndex) {
    return Arrays.copyOfRange(bytes, bounds[boundIndex], bounds[boundIndex + 1]);
  }
}
