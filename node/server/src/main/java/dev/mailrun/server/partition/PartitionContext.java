package dev.mailrun.server.partition;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.server.environment.NodeLimits;
import dev.mailrun.server.environment.NodeMetrics;
import dev.mailrun.storage.StateStore;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the partitions of one node share.
 *
 * @param prefetchExecutor runs the point reads that commands wait for
 * @param scanExecutor runs index scans, which can be slow
 * @param searchExecutor runs listings and the reads of paced work, so that no timeout or task waits
 *     for them
 * @param policy the policy that leaders on this node put into the log
 */
public record PartitionContext(
    EventLoop loop,
    TurnScheduler turns,
    NodeTime time,
    DeadlineConfirmer confirmer,
    StateStore store,
    Executor prefetchExecutor,
    Executor scanExecutor,
    Executor searchExecutor,
    Supplier<PartitionPolicy> policy,
    NodeMetrics metrics,
    NodeLimits limits,
    ReadBudget readBudget) {
  /** How many tasks {@code prefetchExecutor} may get at once. */
  public static final int PREFETCH_THREADS = 4;

  /** Covers the 2,048 entries that a scan of a due index returns, with typical run IDs. */
  private static final int INDEX_SCAN_BYTES = 256 << 10;

  /** A page ends with the item that reaches {@link Limits#PAGE_BYTES}. */
  private static final long LISTING_BYTES = Limits.PAGE_BYTES + Limits.MAX_PAYLOAD_BYTES;

  /**
   * Runs {@code scan} on a snapshot off the loop, then {@code callback} on it. The scan's result
   * holds a bounded number of index entries, and no payloads.
   */
  public <T> void scanStore(Function<KeyValueReader, T> scan, Consumer<T> callback) {
    scanStore(scanExecutor, ReadBudget.Purpose.INDEX_SCAN, INDEX_SCAN_BYTES, scan, callback);
  }

  /** Does the same as {@link #scanStore} for a due index. Timers do not queue behind others. */
  <T> void scanIndex(Table index, Function<KeyValueReader, T> scan, Consumer<T> callback) {
    var purpose =
        index == Table.TIMERS ? ReadBudget.Purpose.TIMER_SCAN : ReadBudget.Purpose.INDEX_SCAN;
    scanStore(scanExecutor, purpose, INDEX_SCAN_BYTES, scan, callback);
  }

  /** Does the same as {@link #scanStore} for one page of a listing. */
  <T> void scanListing(Function<KeyValueReader, T> scan, Consumer<T> callback) {
    scanStore(searchExecutor, ReadBudget.Purpose.LISTING, LISTING_BYTES, scan, callback);
  }

  /** Runs a scan that limits its own result to {@code sizeBytes}, once those are reserved. */
  private <T> void scanStore(
      Executor executor,
      ReadBudget.Purpose purpose,
      long sizeBytes,
      Function<KeyValueReader, T> scan,
      Consumer<T> callback) {
    readBudget
        .getShare(purpose)
        .reserveBytes(
            sizeBytes,
            reservation ->
                executeScan(
                    executor,
                    scan,
                    result -> {
                      callback.accept(result);
                      reservation.releaseBytes();
                    }));
  }

  /**
   * Executes {@code read} without delaying commands, tasks or the queries of one run. It needs no
   * snapshot: a prefetch discards the values that a checkpoint may have changed.
   */
  void readItemsInBackground(ItemRead read, Runnable callback) {
    searchExecutor.execute(
        () -> {
          read.readItems(store);
          loop.execute(callback);
        });
  }

  private <T> void executeScan(
      Executor executor, Function<KeyValueReader, T> scan, Consumer<T> callback) {
    executor.execute(
        () -> {
          try (StateStore.Snapshot snapshot = store.openSnapshot()) {
            T result = scan.apply(snapshot);
            loop.execute(() -> callback.accept(result));
          }
        });
  }
}
