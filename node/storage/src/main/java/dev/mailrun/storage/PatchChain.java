package dev.mailrun.storage;

import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.ValuePatch;
import dev.mailrun.engine.store.Varints;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.storage.disk.CorruptionException;
import java.nio.ByteBuffer;

/**
 * The form in which RocksDB holds a value of {@link WriteBatch#PATCHED_TABLE}: a whole value and
 * the patches written since, which its merge operator concatenates. Each part has a varint header
 * with its length and, in the lowest bit, whether it is a patch.
 */
public final class PatchChain {
  private PatchChain() {}

  public static int encodeHeader(int length, boolean isPatch) {
    return length << 1 | (isPatch ? 1 : 0);
  }

  /** Returns the value that RocksDB's {@code stored} bytes stand for in {@code table}. */
  public static byte[] decodeValue(Table table, byte[] stored) {
    if (table != WriteBatch.PATCHED_TABLE) {
      return stored;
    }
    ByteBuffer chain = ByteBuffer.wrap(stored);
    byte[] value = new byte[readLength(chain, false)];
    chain.get(value);
    while (chain.hasRemaining()) {
      int length = readLength(chain, true);
      value = ValuePatch.apply(value, chain.slice(chain.position(), length));
      if (value == null) {
        throw new CorruptionException(
            "the patch at offset " + chain.position() + " does not match the stored run record");
      }
      chain.position(chain.position() + length);
    }
    return value;
  }

  private static int readLength(ByteBuffer chain, boolean expectPatch) {
    int header = Varints.read(chain);
    int length = header >>> 1;
    if (header != encodeHeader(length, expectPatch) || length > chain.remaining()) {
      throw new CorruptionException(
          "a stored run record has header " + header + " before offset " + chain.position());
    }
    return length;
  }
}
