package dev.mailrun.engine.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.protocol.Slots;
import java.nio.ByteBuffer;

/** The key of a run in RUNS and DEAD_LETTERS: the slot, then the run ID in UTF-8. */
public final class RunKeys {
  public static final int SLOT_BYTES = Short.BYTES;

  private RunKeys() {}

  public static byte[] encodeRunKey(String runId) {
    byte[] runIdUtf8 = runId.getBytes(UTF_8);
    return ByteBuffer.allocate(SLOT_BYTES + runIdUtf8.length)
        .putShort((short) Slots.computeSlot(runIdUtf8))
        .put(runIdUtf8)
        .array();
  }

  /** Returns the slot of a key of any table. */
  public static int decodeSlot(byte[] key) {
    return (key[0] & 0xFF) << Byte.SIZE | (key[1] & 0xFF);
  }

  public static String decodeRunId(byte[] runKey) {
    return new String(runKey, SLOT_BYTES, runKey.length - SLOT_BYTES, UTF_8);
  }
}
