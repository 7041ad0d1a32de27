package dev.mailrun.server.http;

import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes that the connections of a loop hold. Large bodies may use three quarters of the
 * budget, so that stalled uploads and downloads cannot shut out ordinary requests. What connections
 * without a token hold is evicted when anyone else needs the space, but small amounts within the
 * last quarter not for a large body.
 */
final class BufferBudget {
  private static final int SMALL_BODY_BYTES = 16 << 10;

  private final long maxBytes;

  /** A gauge reads it on another thread. */
  private final AtomicLong usedBytes = new AtomicLong();

  private final EvictableConnections smallHolders = new EvictableConnections();
  private final EvictableConnections largeHolders = new EvictableConnections();

  private static final class EvictableConnections {
    /** From the connection that has made no progress for the longest time. */
    final SequencedMap<HttpConnection, Long> bytesByConnection = new LinkedHashMap<>();

    long totalBytes;

    void add(HttpConnection connection, long byteCount) {
      bytesByConnection.put(connection, byteCount);
      totalBytes += byteCount;
    }

    void remove(HttpConnection connection) {
      if (totalBytes > 0) {
        totalBytes -= requireNonNullElse(bytesByConnection.remove(connection), 0L);
      }
    }

    void evictFirst() {
      HttpConnection first = bytesByConnection.firstEntry().getKey();
      remove(first);
      first.evict();
    }
  }

  BufferBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Reserves {@code byteCount} more bytes for a body that will then have {@code bodyBytes}. */
  boolean tryReserve(int byteCount, int bodyBytes) {
    long protectedBytes = bodyBytes <= SMALL_BODY_BYTES ? 0 : maxBytes / 4;
    long limit = maxBytes - protectedBytes;
    while (getUsedBytes() + byteCount > limit) {
      if (largeHolders.totalBytes > 0) {
        largeHolders.evictFirst();
      } else if (smallHolders.totalBytes > protectedBytes) {
        smallHolders.evictFirst();
      } else {
        return false;
      }
    }
    usedBytes.addAndGet(byteCount);
    return true;
  }

  /** A connection must not be evictable while it reserves bytes itself. */
  void setEvictableBytes(HttpConnection connection, long byteCount) {
    smallHolders.remove(connection);
    largeHolders.remove(connection);
    if (byteCount > 0) {
      (byteCount <= SMALL_BODY_BYTES ? smallHolders : largeHolders).add(connection, byteCount);
    }
  }

  /** Counts bytes that cannot be refused. */
  void reserve(int byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  void release(int byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  long getUsedBytes() {
    return usedBytes.get();
  }
}
