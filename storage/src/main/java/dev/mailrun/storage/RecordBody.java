package dev.mailrun.storage;

import dev.mailrun.engine.store.Varints;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;

/**
 * The body of a put in the record log: the key's length, the key, the value's length, and the
 * value. The value is an LZ4 block if it is shorter than that length. Buffers are on the heap.
 */
final class RecordBody {
  private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

  private RecordBody() {}

  static ByteBuffer encode(byte[] key, byte[] value, int minCompressedBytes) {
    byte[] compressed =
        value.length < minCompressedBytes ? value : LZ4.fastCompressor().compress(value);
    byte[] stored = compressed.length < value.length ? compressed : value;
    ByteBuffer body =
        ByteBuffer.allocate(
            Varints.getPrefixedSize(key.length) + Varints.getSize(value.length) + stored.length);
    Varints.write(body, key.length);
    Varints.write(body.put(key), value.length);
    return body.put(stored).flip();
  }

  /** Advances {@code body} to its value. */
  static byte[] readKey(ByteBuffer body) {
    byte[] key = new byte[Varints.read(body)];
    body.get(key);
    return key;
  }

  /** Reads the rest of {@code body} after {@link #readKey}. */
  @SuppressWarnings("ByteBufferBackingArray")
  static byte[] readValue(ByteBuffer body) {
    byte[] value = new byte[Varints.read(body)];
    if (body.remaining() == value.length) {
      body.get(value);
    } else {
      int offset = body.arrayOffset() + body.position();
      LZ4.safeDecompressor().decompress(body.array(), offset, body.remaining(), value, 0);
    }
    return value;
  }
}
