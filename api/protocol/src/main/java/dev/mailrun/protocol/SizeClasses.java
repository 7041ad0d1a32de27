package dev.mailrun.protocol;

/**
 * Groups commands by size, so that an excess of large ones neither delays nor displaces smaller
 * ones. Class 0 ends at 4 KiB, each further one at four times as much, and the last has no end.
 */
public final class SizeClasses {
  public static final int COUNT = 6;

  private static final int FIRST_CLASS_BITS = 12;

  private SizeClasses() {}

  public static int classifySize(int sizeBytes) {
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(sizeBytes >>> FIRST_CLASS_BITS);
    return Math.min(Math.ceilDiv(bitCount, 2), COUNT - 1);
  }
}
