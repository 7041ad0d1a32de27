package dev.mailrun.kafka;

/**
 * How far the connector is behind in one partition. It is thread-safe.
 *
 * <p>The lag in time is the age of the latest moment before which all records are known to be
 * complete. So it also grows while the brokers are unreachable or a transaction stays open. Samples
 * of the end offset prove such moments whatever timestamps the producers set. During a backlog, the
 * timestamp of the first pending record supplies them.
 */
final class LagEstimator {
  private static final long UNKNOWN = -1;

  private final Backlog backlog;

  /** It starts at the epoch, because a new assignment may have a backlog of any age. */
  private long completeMillis;

  private long endOffset = UNKNOWN;

  // The oldest sample that the connector has not reached.
  private long targetOffset = UNKNOWN;
  private long targetMillis;

  LagEstimator(Backlog backlog) {
    this.backlog = backlog;
  }

  /** Notes that the partition ended at {@code offset}, at or after {@code sampleMillis}. */
  synchronized void addSample(long offset, long sampleMillis) {
    advanceCompleteTime();
    endOffset = offset;
    if (targetOffset == UNKNOWN || offset <= targetOffset) {
      targetOffset = offset;
      targetMillis = sampleMillis;
    }
  }

  /** Returns NaN until the position and the end offset are known. */
  synchronized double computeLagRecords() {
    Backlog.Progress progress = backlog.findProgress();
    return progress == null || endOffset == UNKNOWN
        ? Double.NaN
        : (double) (Math.max(endOffset - progress.readOffset(), 0) + progress.recordCount());
  }

  synchronized double computeLagSeconds(long nowMillis) {
    advanceCompleteTime();
    return Math.max(nowMillis - completeMillis, 0) / 1000.0;
  }

  private void advanceCompleteTime() {
    Backlog.Progress progress = backlog.findProgress();
    if (progress == null || targetOffset == UNKNOWN) {
      return;
    }
    if (progress.completedOffset() >= targetOffset) {
      completeMillis = Math.max(completeMillis, targetMillis);
      targetOffset = UNKNOWN;
    } else {
      // The record existed at the time of the sample, even if its producer's clock is ahead.
      completeMillis = Math.max(completeMillis, Math.min(progress.firstTimestamp(), targetMillis));
    }
  }
}
