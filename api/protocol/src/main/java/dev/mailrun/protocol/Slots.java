package dev.mailrun.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/** Maps run IDs to slots. The function is part of the disk and wire formats. */
public final class Slots {
  private static final int SLOT_BITS = 14;
  public static final int COUNT = 1 << SLOT_BITS;

  private Slots() {}

  public static int computeSlot(String runId) {
    return computeSlot(runId.getBytes(UTF_8));
  }

  public static int computeSlot(byte[] runIdUtf8) {
    var checksum = new CRC32C();
    checksum.update(runIdUtf8, 0, runIdUtf8.length);
    // A CRC is linear in its input; the multiplication spreads IDs that differ in a few bits.
    return (int) ((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
  }

  /**
   * Returns the bytes that every stored key of {@code slot} starts with, and thus its least key.
   */
  public static byte[] encodeKeyPrefix(int slot) {
    return new byte[] {(byte) (slot >>> Byte.SIZE), (byte) slot};
  }

  /** Returns a run ID that routes a command to {@code slot}, after about {@link #COUNT} hashes. */
  public static String findRunId(int slot) {
    int candidate = 0;
    while (computeSlot(Integer.toString(candidate)) != slot) {
      candidate++;
    }
    return Integer.toString(candidate);
  }
}
