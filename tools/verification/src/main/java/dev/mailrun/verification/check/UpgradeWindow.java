package dev.mailrun.verification.check;

/**
 * The period in which the partitions switched from state machine version 1 to 2, in milliseconds
 * since the epoch. Both bounds are inclusive.
 */
public record UpgradeWindow(long startMillis, long endMillis) {
  /** The cluster had version 2 throughout the trace. */
  public static final UpgradeWindow NONE = new UpgradeWindow(Long.MIN_VALUE, Long.MIN_VALUE);

  public UpgradeWindow {
    if (startMillis > endMillis) {
      throw new IllegalArgumentException(
          "startMillis %d is after endMillis %d".formatted(startMillis, endMillis));
    }
  }

  /** Parses {@code START_MILLIS,END_MILLIS}. */
  public static UpgradeWindow parse(String text) {
    String[] bounds = text.split(",", -1);
    if (bounds.length != 2) {
      throw new IllegalArgumentException("Expected START_MILLIS,END_MILLIS, but got " + text);
    }
    return new UpgradeWindow(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]));
  }

  boolean permitsVersion1(long timeMillis) {
    return timeMillis <= endMillis;
  }

  boolean permitsVersion2(long timeMillis) {
    return timeMillis >= startMillis;
  }
}
