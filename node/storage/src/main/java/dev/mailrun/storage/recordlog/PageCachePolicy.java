package dev.mailrun.storage.recordlog;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/**
 * Reserves a page cache that is too small for {@link RecordStream#LED_RUNS}. While reads of runs
 * miss the cache, it evicts the other segments as they are sealed, and all that have been cleaned.
 * Otherwise it evicts nothing, so that a new leader finds its runs in the cache.
 *
 * <p>Such misses also enable the {@link RecordCache}. Its own hits prove nothing about the page
 * cache, so only a whole sample of reads that the page cache answers disables it.
 *
 * <p>Only {@link #evictSegments} needs to be called by one thread at a time.
 */
final class PageCachePolicy {
  static final int MIN_SAMPLE_COUNT = 1_024;
  private static final double MAX_MISS_RATIO = 0.01;

  private final LongAdder hitCount = new LongAdder();
  private final LongAdder copyHitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final Queue<Integer> unreadSegmentIds = new ConcurrentLinkedQueue<>();
  private volatile boolean isCacheTooSmall;
  private volatile boolean keepsCopies;

  boolean isCacheTooSmall() {
    return isCacheTooSmall;
  }

  boolean keepsCopies() {
    return keepsCopies;
  }

  void countCopyRead() {
    copyHitCount.increment();
  }

  void countRunRead(boolean isCached) {
    (isCached ? hitCount : missCount).increment();
  }

  /** Notes a sealed or dropped segment, of which this node is unlikely to read much. */
  void addUnreadSegment(int segmentId) {
    unreadSegmentIds.add(segmentId);
  }

  /** Must not run concurrently with the release of a file. */
  void evictSegments(SegmentFiles files) {
    if (hitCount.sum() + copyHitCount.sum() + missCount.sum() >= MIN_SAMPLE_COUNT) {
      long misses = missCount.sumThenReset();
      long fileReads = misses + hitCount.sumThenReset();
      isCacheTooSmall =
          misses > MAX_MISS_RATIO * (double) (fileReads + copyHitCount.sumThenReset());
      keepsCopies =
          isCacheTooSmall || (keepsCopies && (misses > 0 || fileReads < MIN_SAMPLE_COUNT));
    }
    for (Integer id = unreadSegmentIds.poll(); id != null; id = unreadSegmentIds.poll()) {
      if (isCacheTooSmall) {
        files.evictPages(id);
      }
    }
  }
}
