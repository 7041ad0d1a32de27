package dev.mailrun.storage.archive;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.mailrun.engine.store.ArchiveRows;
import java.nio.ByteBuffer;

/** Compresses blocks and large values with zstd. One thread uses an instance at a time. */
public final class Compressor implements AutoCloseable {
  /** A smaller value compresses better together with the others of its block. */
  private static final int MIN_VALUE_BYTES = 768;

  private static final int LEVEL = 1;

  /**
   * A smaller input does not repay a Huffman table: {@link #SMALL_INPUT_LEVEL}, which has none,
   * gives it about the same size in half the time. See journal/storms.md.
   */
  private static final int MIN_HUFFMAN_BYTES = 4 << 10;

  private static final int SMALL_INPUT_LEVEL = -1;

  /** Creating a context takes longer than decompressing a small value. */
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSION_CONTEXTS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private final ZstdCompressCtx context = new ZstdCompressCtx();
  private ByteBuffer valueBuffer = ByteBuffer.allocate(0);

  /** Returns the stored form of a {@code value} of {@link ArchiveRows}. */
  byte[] compressValue(byte[] value) {
    if (value.length < MIN_VALUE_BYTES || !ArchiveRows.hasBody(value)) {
      return value;
    }
    int offset = ArchiveRows.HEADER_BYTES;
    int maxBytes = offset + computeMaxBytes(value.length - offset);
    if (valueBuffer.capacity() < maxBytes) {
      valueBuffer = ByteBuffer.allocate(maxBytes);
    }
    compressInto(
        ByteBuffer.wrap(value).position(offset), valueBuffer.clear().put(value, 0, offset));
    byte[] stored = new byte[valueBuffer.position()];
    valueBuffer.get(0, stored);
    stored[0] = ArchiveRows.COMPRESSED;
    return stored;
  }

  private static boolean isCompressed(byte[] stored) {
    return stored[0] == ArchiveRows.COMPRESSED;
  }

  /** Returns the plain form of a value that a scan of the archive has returned. */
  public static byte[] decompressValue(byte[] stored) {
    if (!isCompressed(stored)) {
      return stored;
    }
    int offset = ArchiveRows.HEADER_BYTES;
    byte[] value =
        ArchiveRows.allocateValue(ArchiveRows.getTime(stored), getContentBytes(stored, offset));
    decompressInto(stored, offset, value, offset);
    return value;
  }

  static int computeMaxBytes(int sourceBytes) {
    return Math.toIntExact(Zstd.compressBound(sourceBytes));
  }

  /** Appends the compressed {@code source} to {@code target}. Both have an array from index 0. */
  @SuppressWarnings("ByteBufferBackingArray")
  void compressInto(ByteBuffer source, ByteBuffer target) {
    context.setLevel(source.remaining() < MIN_HUFFMAN_BYTES ? SMALL_INPUT_LEVEL : LEVEL);
    int sizeBytes =
        context.compressByteArray(
            target.array(),
            target.position(),
            target.remaining(),
            source.array(),
            source.position(),
            source.remaining());
    target.position(target.position() + sizeBytes);
  }

  static byte[] decompressBytes(byte[] source, int offset) {
    byte[] content = new byte[getContentBytes(source, offset)];
    decompressInto(source, offset, content, 0);
    return content;
  }

  private static int getContentBytes(byte[] source, int offset) {
    return Math.toIntExact(Zstd.getFrameContentSize(source, offset, source.length - offset));
  }

  /** The library throws an exception for invalid input. */
  private static void decompressInto(byte[] source, int offset, byte[] target, int targetOffset) {
    DECOMPRESSION_CONTEXTS
        .get()
        .decompressByteArray(
            target,
            targetOffset,
            target.length - targetOffset,
            source,
            offset,
            source.length - offset);
  }

  @Override
  public void close() {
    context.close();
  }
}
