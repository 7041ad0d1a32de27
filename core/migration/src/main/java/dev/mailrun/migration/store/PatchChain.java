package dev.mailrun.migration.store;

import dev.mailrun.engine.store.Varints;
import dev.mailrun.storage.disk.CorruptionException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The form in which 0.1.0 and 0.2.0 stored a run record in RocksDB: a whole value and the patches
 * written since, which the merge operator concatenates. Each part has a varint header with its
 * length and, in the lowest bit, whether it is a patch. A chain without patches is the present
 * form.
 */
final class PatchChain {
  private PatchChain() {}

  /** Returns the record that {@code stored} stands for, or null if it has no patch. */
  static byte @Nullable [] applyPatches(byte[] stored) {
    ByteBuffer chain = ByteBuffer.wrap(stored);
    int baseLength = readLength(chain, false);
    if (baseLength == chain.remaining()) {
      return null;
    }
    byte[] value = new byte[baseLength];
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

  private static int readLength(ByteBuffer chain, boolean expectsPatch) {
    int header = Varints.read(chain);
    int length = header >>> 1;
    if ((header & 1) != (expectsPatch ? 1 : 0) || length > chain.remaining()) {
      throw new CorruptionException(
          "a stored run record has header " + header + " before offset " + chain.position());
    }
    return length;
  }
}
