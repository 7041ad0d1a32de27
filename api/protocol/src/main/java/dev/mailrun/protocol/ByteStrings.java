package dev.mailrun.protocol;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Exposes the array of a {@link ByteString}. Checksums, digests and compressors copy the read-only
 * buffers that its own methods return.
 */
public final class ByteStrings {
  /** Creating one takes as long as digesting a small payload. */
  private static final ThreadLocal<MessageDigest> SHA_256_DIGESTS =
      ThreadLocal.withInitial(ByteStrings::createSha256Digest);

  private ByteStrings() {}

  /**
   * Returns {@code bytes} as a buffer with an array, which the caller must not modify. Its position
   * is the index of the first byte in that array. It copies only a value of several pieces.
   */
  public static ByteBuffer viewBytes(ByteString bytes) {
    var output = new LastPieceOutput();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.length == bytes.size()
        ? ByteBuffer.wrap(output.array, output.offset, output.length)
        : ByteBuffer.wrap(bytes.toByteArray());
  }

  /** Keeps the last piece that is an immutable array, and ignores all others. */
  private static final class LastPieceOutput extends ByteOutput {
    private static final byte[] EMPTY = {};

    byte[] array = EMPTY;
    int offset;
    int length;

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
      this.array = value;
      this.offset = offset;
      this.length = length;
    }

    @Override
    public void writeLazy(ByteBuffer value) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] value, int offset, int length) {}

    @Override
    public void write(ByteBuffer value) {}
  }

  public static byte[] computeSha256(ByteString data) {
    MessageDigest digest = SHA_256_DIGESTS.get();
    digest.update(viewBytes(data));
    return digest.digest();
  }

  private static MessageDigest createSha256Digest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks SHA-256", e);
    }
  }
}
