package dev.mailrun.storage.recordlog;

/**
 * Decides whether the records that only another replica reads should leave the page cache.
 *
 * <p>A record is read once, before its next version is written, so the cache holds little but the
 * end of the log. Evicting a follower's records makes that end several times as long for the led
 * runs. It also makes a new leader read from the disk, so it is done only while many reads would
 * miss the cache anyway. The age of the replaced records shows that, whatever is evicted.
 */
final class PageCachePolicy {
  private static final double MIN_MISS_RATIO = 0.25;

  /** The number of replaced records over which the ratio is averaged. */
  private static final int SAMPLE_COUNT = 4096;

  private final long cachedSegmentCount;
  private double missRatio;

  PageCachePolicy(RecordLogSettings settings) {
    cachedSegmentCount = Math.max(settings.pageCacheBytes() / settings.segmentBytes(), 1);
  }

  /** Counts the replacement of a record in the {@code segmentAge}th newest segment. */
  void recordReplacement(int segmentAge) {
    missRatio += ((segmentAge > cachedSegmentCount ? 1 : 0) - missRatio) / SAMPLE_COUNT;
  }

  boolean isEvictionDue() {
    return missRatio >= MIN_MISS_RATIO;
  }
}
