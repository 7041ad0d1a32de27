package dev.mailrun.transport.netty;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the memory that incomplete frames hold over all connections of a network. At the limit it
 * evicts the frame that began first, so stalled senders cannot lock out active ones.
 */
final class FrameMemory {
  /** The owner of an incomplete frame. */
  interface Holder {
    /** Drops the frame, whose reservation has already been released. */
    void evict();
  }

  private final long limitBytes;
  private final Map<Holder, Integer> reservations = new LinkedHashMap<>();
  private long reservedBytes;

  FrameMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Adds to the reservation of {@code holder}, which may itself be evicted as a result. */
  void reserve(Holder holder, int byteCount) {
    reservations.merge(holder, byteCount, Integer::sum);
    reservedBytes += byteCount;
    while (reservedBytes > limitBytes) {
      Iterator<Holder> holders = reservations.keySet().iterator();
      Holder oldest = holders.next();
      release(oldest);
      oldest.evict();
    }
  }

  void release(Holder holder) {
    Integer byteCount = reservations.remove(holder);
    if (byteCount != null) {
      reservedBytes -= byteCount;
    }
  }
}
