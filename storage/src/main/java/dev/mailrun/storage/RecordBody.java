package dev.mailrun.storage;

import dev.mailrun.engine.store.Varints;
import java.nio.ByteBuffer;

/**
 * The body of a put in the record log: the key's length, the key and the value. The engine
 * compresses a long run's history once, which costs less than compressing on every replica.
 */
final class RecordBody {
  private RecordBody() {}

  static ByteBuffer encode(byte[] key, byte[] value) {
    ByteBuffer body = ByteBuffer.allocate(Varints.getPrefixedSize(key.length) + value.length);
    Varints.write(body, key.length);
    return body.put(key).put(value).flip();
  }

  /** Advances {@code body} to its value. */
  static byte[] readKey(ByteBuffer body) {
    byte[] key = new byte[Varints.read(body)];
    body.get(key);
    return key;
  }

  /** Reads the rest of {@code body} after {@link #readKey}. */
  static byte[] readValue(ByteBuffer body) {
    byte[] value = new byte[body.remaining()];
    body.get(value);
    return value;
  }
}
