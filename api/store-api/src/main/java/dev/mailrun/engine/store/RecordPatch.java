package dev.mailrun.engine.store;

import dev.mailrun.protocol.Lz4;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A version of a run record, described by the ranges that it copies from the previous one. The
 * format is the checksums of both versions, the sizes of the result and of the instructions, and
 * the instructions in an LZ4 block: literals (length, bytes) with a copy (offset, length) between
 * each two.
 */
public final class RecordPatch {
  /** The most patches that follow a whole record. A new leader reads each separately. */
  public static final int MAX_CHAIN_LENGTH = 2;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int HASH_BITS = 11;
  private static final int MIN_COPY_BYTES = 12;
  private static final int SCAN_STEP = 3;

  private RecordPatch() {}

  public static int computeChecksum(byte[] record) {
    var checksum = new CRC32C();
    checksum.update(record);
    return (int) checksum.getValue();
  }

  public static int getBaseChecksum(byte[] array, int offset) {
    return ByteBuffer.wrap(array).getInt(offset);
  }

  public static int getResultChecksum(byte[] array, int offset) {
    return ByteBuffer.wrap(array).getInt(offset + Integer.BYTES);
  }

  public static byte[] createPatch(byte[] base, int baseChecksum, byte[] record, int checksum) {
    char[] offsets = new char[1 << HASH_BITS];
    int lastOffset = Math.min(base.length - Long.BYTES, Character.MAX_VALUE);
    for (int offset = lastOffset; offset >= 0; offset -= Long.BYTES) {
      offsets[computeHash((long) LONGS.get(base, offset))] = (char) offset;
    }
    ByteBuffer output = ByteBuffer.allocate(record.length + 16);
    int literalStart = 0;
    for (int index = 0; lastOffset >= 0 && index <= record.length - Long.BYTES; ) {
      long word = (long) LONGS.get(record, index);
      int offset = offsets[computeHash(word)];
      if ((long) LONGS.get(base, offset) != word) {
        index += SCAN_STEP;
        continue;
      }
      int length = Arrays.mismatch(base, offset, base.length, record, index, record.length);
      int end = length < 0 ? record.length : index + length;
      int start = index;
      while (start > literalStart && offset > 0 && record[start - 1] == base[offset - 1]) {
        start--;
        offset--;
      }
      if (end - start < MIN_COPY_BYTES) {
        index += SCAN_STEP;
        continue;
      }
      Varints.write(output, start - literalStart);
      Varints.write(output.put(record, literalStart, start - literalStart), offset);
      Varints.write(output, end - start);
      literalStart = end;
      index = end;
    }
    Varints.write(output, record.length - literalStart);
    output.put(record, literalStart, record.length - literalStart);
    byte[] instructions = Arrays.copyOf(output.array(), output.position());
    int headerBytes =
        2 * Integer.BYTES + Varints.getSize(record.length) + Varints.getSize(instructions.length);
    ByteBuffer patch = ByteBuffer.wrap(Lz4.getFastest().compress(instructions, headerBytes));
    Varints.write(patch.putInt(baseChecksum).putInt(checksum), record.length);
    Varints.write(patch, instructions.length);
    return patch.array();
  }

  /** Throws {@link IllegalStateException} if the result does not have the patch's checksum. */
  public static byte[] applyPatch(byte[] base, byte[] patch) {
    ByteBuffer header = ByteBuffer.wrap(patch).position(2 * Integer.BYTES);
    ByteBuffer result = ByteBuffer.allocate(Varints.read(header));
    byte[] instructions = new byte[Varints.read(header)];
    Lz4.getFastest().decompress(patch, header.position(), instructions, 0, instructions.length);
    for (ByteBuffer input = ByteBuffer.wrap(instructions); input.hasRemaining(); ) {
      int length = Varints.read(input);
      result.put(instructions, input.position(), length);
      if (input.position(input.position() + length).hasRemaining()) {
        result.put(base, Varints.read(input), Varints.read(input));
      }
    }
    if (computeChecksum(result.array()) != getResultChecksum(patch, 0)) {
      throw new IllegalStateException("a patch was not built for the stored record");
    }
    return result.array();
  }

  private static int computeHash(long word) {
    return (int) (word * 0x9e3779b97f4a7c15L >>> (Long.SIZE - HASH_BITS));
  }
}
