package dev.mailrun.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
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

  /** Returns a run ID that routes a command to {@code slot}. */
  public static String findRunId(int slot) {
    return Integer.toString(RoutingIds.LEAST_NUMBERS[slot]);
  }

  /** For each slot, the least number whose digits hash to it. The first use computes them all. */
  private static final class RoutingIds {
    static final int[] LEAST_NUMBERS = new int[COUNT];

    static {
      Arrays.fill(LEAST_NUMBERS, -1);
      for (int number = 0, foundCount = 0; foundCount < COUNT; number++) {
        int slot = computeSlot(Integer.toString(number));
        if (LEAST_NUMBERS[slot] < 0) {
          LEAST_NUMBERS[slot] = number;
          foundCount++;
        }
      }
    }
  }
}
