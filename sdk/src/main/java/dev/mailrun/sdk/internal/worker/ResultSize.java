package dev.mailrun.sdk.internal.worker;

import java.util.concurrent.atomic.AtomicLong;

/** A decaying maximum of the sizes of results. It is thread-safe. */
final class ResultSize {
  /** Smaller results are bounded by the number of tasks. */
  static final long MIN_LARGE_BYTES = 16 << 10;

  private static final int DECAY_DIVISOR = 256;

  private final AtomicLong recentBytes = new AtomicLong();

  /** Returns 0 while the results are small. */
  long getLargeBytes() {
    long sizeBytes = recentBytes.get();
    return sizeBytes < MIN_LARGE_BYTES ? 0 : sizeBytes;
  }

  void recordBytes(long sizeBytes) {
    if (sizeBytes >= MIN_LARGE_BYTES || getLargeBytes() > 0) {
      recentBytes.accumulateAndGet(
          sizeBytes, (recent, size) -> Math.max(size, recent - recent / DECAY_DIVISOR));
    }
  }
}
