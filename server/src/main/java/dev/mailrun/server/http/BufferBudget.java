package dev.mailrun.server.http;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Counts the bytes that all connections hold. Large bodies may use three quarters of the budget, so
 * that stalled uploads and downloads cannot shut out ordinary requests. What connections without a
 * token hold is evicted when anyone else needs the space.
 */
final class BufferBudget {
  private static final int SMALL_BODY_BYTES = 16 << 10;

  private final long maxBytes;
  private long usedBytes;

  /** From the connection that has made no progress for the longest time. */
  private final SequencedSet<HttpConnection> evictableConnections = new LinkedHashSet<>();

  BufferBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Reserves {@code byteCount} more bytes for a body that will then have {@code bodyBytes}. */
  boolean tryReserve(int byteCount, int bodyBytes) {
    long limit = bodyBytes <= SMALL_BODY_BYTES ? maxBytes : maxBytes - maxBytes / 4;
    while (usedBytes + byteCount > limit && !evictableConnections.isEmpty()) {
      evictableConnections.removeFirst().evict();
    }
    if (usedBytes + byteCount > limit) {
      return false;
    }
    usedBytes += byteCount;
    return true;
  }

  /** A connection must not be evictable while it reserves bytes itself. */
  void setEvictable(HttpConnection connection, boolean evictable) {
    if (evictable) {
      evictableConnections.add(connection);
    } else {
      evictableConnections.remove(connection);
    }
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
