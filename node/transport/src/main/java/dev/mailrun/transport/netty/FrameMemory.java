package dev.mailrun.transport.netty;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the memory that partly transferred frames hold over the connections of a network. At the
 * limit it evicts the oldest reservation, so stalled peers cannot lock out active ones.
 */
final class FrameMemory {
  /** The owner of partly transferred frames. */
  interface Holder {
    /** Drops the frames, whose reservation has already been released. */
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

  /** Releases part of the reservation of {@code holder}, and makes the rest the newest. */
  void releasePart(Holder holder, int byteCount) {
    int remainingBytes = reservations.getOrDefault(holder, 0) - byteCount;
    release(holder);
    if (remainingBytes > 0) {
      reserve(holder, remainingBytes);
    }
  }

  void release(Holder holder) {
    Integer byteCount = reservations.remove(holder);
    if (byteCount != null) {
      reservedBytes -= byteCount;
    }
  }
}
