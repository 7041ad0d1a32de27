package dev.mailrun.server.http;

/**
 * Counts the bytes that all connections hold. Large bodies may use three quarters of the budget, so
 * that stalled uploads and downloads cannot shut out ordinary requests.
 */
final class BufferBudget {
  private static final int SMALL_BODY_BYTES = 16 << 10;

  private final long maxBytes;
  private long usedBytes;

  BufferBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Reserves {@code byteCount} more bytes for a body that will then have {@code bodyBytes}. */
  boolean tryReserve(int byteCount, int bodyBytes) {
    long limit = bodyBytes <= SMALL_BODY_BYTES ? maxBytes : maxBytes - maxBytes / 4;
    if (usedBytes + byteCount > limit) {
      return false;
    }
    usedBytes += byteCount;
    return true;
  }

  /** Counts bytes that cannot be refused. */
  void reserve(int byteCount) {
    usedBytes += byteCount;
  }

  void release(int byteCount) {
    usedBytes -= byteCount;
  }

  long getUsedBytes() {
    return usedBytes;
  }
}
