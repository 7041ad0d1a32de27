package dev.mailrun.sdk.internal.worker;

/**
 * The expected size of a result: a decaying maximum, averaged over the results since the last one
 * of at least half that size. A rare large result therefore counts by its frequency. It is
 * thread-safe.
 */
final class ResultSize {
  /** Smaller results are bounded by the number of tasks. */
  static final long MIN_LARGE_BYTES = 16 << 10;

  private static final int DECAY_DIVISOR = 256;

  private long maxBytes;
  private long resultCount;
  private volatile long largeBytes;

  /** Returns 0 while the results are small. */
  long getLargeBytes() {
    return largeBytes;
  }

  void recordBytes(long sizeBytes) {
    if (sizeBytes >= MIN_LARGE_BYTES || largeBytes > 0) {
      updateEstimate(sizeBytes);
    }
  }

  private synchronized void updateEstimate(long sizeBytes) {
    maxBytes = Math.max(sizeBytes, largeBytes == 0 ? 0 : maxBytes - maxBytes / DECAY_DIVISOR);
    resultCount = 2 * sizeBytes >= maxBytes ? 1 : resultCount + 1;
    long expectedBytes = Math.max(sizeBytes, maxBytes / resultCount);
    largeBytes = expectedBytes < MIN_LARGE_BYTES ? 0 : expectedBytes;
  }
}
