package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.store.KeyValueReader;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One attempt to read the items of a prefetch. It stops when its reservation cannot grow. */
final class ItemRead {
  final ItemPrefetch prefetch;
  final ReadBudget.Reservation reservation;

  private final long maxBytes;

  /** The size to which the reservation could not grow, or 0. */
  private long refusedBytes;

  ItemRead(ItemPrefetch prefetch, ReadBudget.Reservation reservation) {
    this(prefetch, reservation, Long.MAX_VALUE);
  }

  /** Creates an attempt whose reservation grows to at most {@code maxBytes}. */
  ItemRead(ItemPrefetch prefetch, ReadBudget.Reservation reservation, long maxBytes) {
    this.prefetch = prefetch;
    this.reservation = reservation;
    this.maxBytes = maxBytes;
  }

  long getRefusedBytes() {
    return refusedBytes;
  }

  /** Reads the items. It blocks, and runs off the loop. */
  void readItems(KeyValueReader store) {
    prefetch.readItems(
        store,
        loadedBytes -> {
          refusedBytes =
              loadedBytes <= maxBytes && reservation.tryGrowTo(loadedBytes) ? 0 : loadedBytes;
          return refusedBytes == 0;
        });
  }

  /**
   * Reads all items of prefetches within a share of the budget. An attempt that outgrows the share
   * releases everything before it waits for a larger reservation, so readers never block each
   * other.
   *
   * @param executor executes a read off the loop, and then its callback on the loop
   * @param isNeeded returns false if the result would be discarded, which skips the read
   */
  record Loader(
      ReadBudget.Share share, BiConsumer<ItemRead, Runnable> executor, BooleanSupplier isNeeded) {
    /** Runs {@code action} with the items in memory. It must release the reservation. */
    void loadItems(ItemPrefetch prefetch, Consumer<ReadBudget.Reservation> action) {
      startAttempt(prefetch, prefetch.getExpectedBytes(), action);
    }

    /** Like {@link #loadItems}, with a first reservation of {@code sizeBytes}. */
    void startAttempt(
        ItemPrefetch prefetch, long sizeBytes, Consumer<ReadBudget.Reservation> action) {
      share.reserveBytes(
          sizeBytes,
          reservation -> {
            if (isNeeded.getAsBoolean()) {
              var read = new ItemRead(prefetch, reservation);
              executor.accept(read, () -> finishAttempt(read, action));
            } else {
              action.accept(reservation);
            }
          });
    }

    private void finishAttempt(ItemRead read, Consumer<ReadBudget.Reservation> action) {
      if (read.refusedBytes == 0) {
        read.prefetch.runWithItems(() -> action.accept(read.reservation));
      } else {
        read.reservation.releaseBytes();
        startAttempt(read.prefetch, 2 * read.refusedBytes, action);
      }
    }
  }
}
