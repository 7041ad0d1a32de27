package dev.mailrun.protocol;

/** Divides slots into the ranges that a listing or a count queries concurrently. */
final class SlotRanges {
  /** Lets a few large partitions work on several threads each. */
  static final int MAX_RANGE_SIZE = Slots.COUNT / 32;

  /** Bounds the answers in memory, and the connections that one search opens at once. */
  static final int MAX_RANGE_COUNT = 128;

  private SlotRanges() {}

  /**
   * Returns the slots in each range, out of {@code slotCount}. Partitions have similar sizes, so
   * the one that has answered with {@code sample} stands for all.
   */
  static int computeRangeSize(QueryResult sample, int slotCount) {
    return sample.getPartitionSlotCount() == 0
        ? MAX_RANGE_SIZE
        : Math.clamp(
            sample.getPartitionSlotCount(),
            Math.ceilDiv(slotCount, MAX_RANGE_COUNT),
            MAX_RANGE_SIZE);
  }

  static ListCursor createCursor(int slot) {
    return ListCursor.newBuilder().setSlot(slot).build();
  }

  /** Returns whether no slot below {@code endSlot} follows {@code page}. */
  static boolean hasReached(QueryResult page, int endSlot) {
    return !page.hasNextCursor() || page.getNextCursor().getSlot() >= endSlot;
  }
}
