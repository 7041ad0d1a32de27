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

  /** Returns whether a reservation of {@code sizeBytes} leaves a share for other step names. */
  boolean isWithinShare(long sizeBytes) {
    long freeBytes = maxBytes;
    for (LongSupplier reservation : reservations) {
      freeBytes -= reservation.getAsLong();
    }
    return sizeBytes <= HandlerScheduler.MAX_RESERVED_BYTES_PER_FREE_BYTE * freeBytes;
  }
}
