package dev.mailrun.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.util.Native;

/** The LZ4 block format. Implementations read each other's output, but their outputs differ. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps an array from its index 0.
public final class Lz4 {
  /** For workers, which must not need a native library or {@code sun.misc.Unsafe}. */
  static final Lz4 PURE_JAVA = new Lz4(LZ4Factory.safeInstance());

  private static final int OUTPUT_BUFFER_BYTES = 128 << 10;
  private static final ThreadLocal<byte[]> OUTPUT_BUFFERS =
      ThreadLocal.withInitial(() -> new byte[OUTPUT_BUFFER_BYTES]);

  private static final class FastestHolder {
    /** The jars for applications omit the libraries, and an attempt to load one logs a warning. */
    static final Lz4 INSTANCE =
        Native.class.getResource("linux/amd64/liblz4-java.so") == null
            ? PURE_JAVA
            : new Lz4(LZ4Factory.fastestInstance());
  }

  private final LZ4Factory factory;

  private Lz4(LZ4Factory factory) {
    this.factory = factory;
  }

  /** Returns the native implementation if it can be loaded. It is about three times as fast. */
  public static Lz4 getFastest() {
    return FastestHolder.INSTANCE;
  }

  public ByteString compress(byte[] content) {
    return compress(UnsafeByteOperations.unsafeWrap(content));
  }

  public ByteString compress(ByteString content) {
    return UnsafeByteOperations.unsafeWrap(compress(ByteStrings.viewBytes(content), 0));
  }

  /** Returns {@code headerBytes} zeros, followed by the compressed {@code content}. */
  public byte[] compress(byte[] content, int headerBytes) {
    return compress(ByteBuffer.wrap(content), headerBytes);
  }

  private byte[] compress(ByteBuffer content, int headerBytes) {
    LZ4Compressor compressor = factory.fastCompressor();
    int maxBytes = headerBytes + compressor.maxCompressedLength(content.remaining());
    byte[] compressed = maxBytes <= OUTPUT_BUFFER_BYTES ? OUTPUT_BUFFERS.get() : new byte[maxBytes];
    Arrays.fill(compressed, 0, headerBytes, (byte) 0);
    int blockBytes =
        compressor.compress(
            content.array(), content.position(), content.remaining(), compressed, headerBytes);
    return Arrays.copyOf(compressed, headerBytes + blockBytes);
  }

  /** Throws {@link IllegalStateException} unless {@code compressed} has {@code contentBytes}. */
  public ByteString decompress(ByteString compressed, int contentBytes) {
    byte[] content = new byte[contentBytes];
    decompress(compressed, content, 0, contentBytes);
    return UnsafeByteOperations.unsafeWrap(content);
  }

  void decompress(ByteString compressed, byte[] target, int offset, int contentBytes) {
    decompress(ByteStrings.viewBytes(compressed), target, offset, contentBytes);
  }

  /**
   * Decompresses what follows {@code headerBytes} in {@code source} to {@code offset} of {@code
   * target}.
   */
  public void decompress(
      byte[] source, int headerBytes, byte[] target, int offset, int contentBytes) {
    decompress(ByteBuffer.wrap(source).position(headerBytes), target, offset, contentBytes);
  }

  private void decompress(ByteBuffer source, byte[] target, int offset, int contentBytes) {
    try {
      int actualBytes =
          factory
              .safeDecompressor()
              .decompress(
                  source.array(),
                  source.position(),
                  source.remaining(),
                  target,
                  offset,
                  contentBytes);
      if (actualBytes != contentBytes) {
        throw new LZ4Exception("The content ends after " + actualBytes + " bytes");
      }
    } catch (LZ4Exception e) {
      throw new IllegalStateException("An LZ4 block of " + contentBytes + " bytes is corrupt", e);
    }
  }
}
