package dev.mailrun.sdk.internal.worker;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Bounds the expected results of all running steps of a worker, since they may end at one instant.
 * It is thread-safe.
 */
final class ResultBudget {
  private final long maxBytes;
  private final List<LongSupplier> reservations = new CopyOnWriteArrayList<>();

  ResultBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Includes the steps of one name, whose expected results have {@code reservedBytes}. */
  void addReservation(LongSupplier reservedBytes) {
    reservations.add(reservedBytes);
  }

  /**
   * Returns whether {@code reservation} may grow to {@code sizeBytes}, which must leave a share for
   * other step names. Each of those counts with at most its own share of what larger ones leave,
   * since the first step or parallel group of a name starts whatever its size.
   */
  boolean isWithinShare(LongSupplier reservation, long sizeBytes) {
    long[] otherSizes =
        reservations.stream()
            .filter(other -> !other.equals(reservation))
            .mapToLong(LongSupplier::getAsLong)
            .sorted()
            .toArray();
    long freeBytes = maxBytes;
    for (int index = otherSizes.length - 1; index >= 0; index--) {
      freeBytes -= Math.min(otherSizes[index], computeShareBytes(freeBytes));
    }
    return sizeBytes <= computeShareBytes(freeBytes);
  }

  private static long computeShareBytes(long freeBytes) {
    long ratio = HandlerScheduler.MAX_RESERVED_BYTES_PER_FREE_BYTE;
    return freeBytes * ratio / (ratio + 1);
  }
}
