package dev.mailrun.protocol.feed;

import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.FeedPosition;
import java.util.Comparator;

/**
 * The order of changes. <i>Feed time</i> is a partition's time epoch followed by its log time, so
 * it never decreases, and the partitions agree on it again after a correction of cluster time.
 *
 * <p>A split gives the upper half a greater first slot, so a run's changes keep their order.
 */
public final class FeedPositions {
  /** The state machine version from which partitions record changes. */
  public static final int FIRST_VERSION = 4;

  public static final Comparator<FeedPosition> ORDER =
      Comparator.comparingLong(FeedPosition::getFeedTime)
          .thenComparingInt(FeedPosition::getSlot)
          .thenComparingLong(FeedPosition::getSequence);

  private static final int LOG_TIME_BITS = 48;
  private static final long MAX_LOG_TIME = (1L << LOG_TIME_BITS) - 1;

  private FeedPositions() {}

  public static long encodeFeedTime(long timeEpoch, long logTime) {
    return timeEpoch << LOG_TIME_BITS | Math.clamp(logTime, 0, MAX_LOG_TIME);
  }

  public static long getTimeEpoch(long feedTime) {
    return feedTime >>> LOG_TIME_BITS;
  }

  public static long getLogTime(long feedTime) {
    return feedTime & MAX_LOG_TIME;
  }

  public static FeedPosition create(long feedTime, int slot, long sequence) {
    return FeedPosition.newBuilder()
        .setFeedTime(feedTime)
        .setSlot(slot)
        .setSequence(sequence)
        .build();
  }

  /**
   * Returns whether {@code change}, of the partition with {@code firstSlot}, is before {@code
   * position}.
   */
  public static boolean precedes(Change change, int firstSlot, FeedPosition position) {
    if (change.getFeedTime() != position.getFeedTime()) {
      return change.getFeedTime() < position.getFeedTime();
    }
    return firstSlot == position.getSlot()
        ? change.getSequence() < position.getSequence()
        : firstSlot < position.getSlot();
  }

  public static boolean precedes(FeedPosition first, FeedPosition second) {
    return ORDER.compare(first, second) < 0;
  }

  public static FeedPosition min(FeedPosition first, FeedPosition second) {
    return precedes(first, second) ? first : second;
  }

  public static FeedPosition max(FeedPosition first, FeedPosition second) {
    return precedes(first, second) ? second : first;
  }
}
