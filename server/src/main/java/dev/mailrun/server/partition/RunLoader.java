package dev.mailrun.server.partition;

import dev.mailrun.engine.ItemPrefetch;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads cold run records and their items off the loop, in one batch per turn for all partitions.
 * Batches complete in order, so a callback that is queued behind a load runs after it.
 */
final class RunLoader {
  private final PartitionContext context;
  private List<RunHandle> runs = new ArrayList<>();
  private List<ItemPrefetch> itemPrefetches = new ArrayList<>();
  private List<Runnable> callbacks = new ArrayList<>();
  private boolean readInFlight;

  RunLoader(PartitionContext context) {
    this.context = context;
  }

  /** Starts to load {@code run}, which is pinned, unless it is loaded or loading. */
  void prefetch(RunHandle run) {
    if (!run.isLoaded() && run.beginLoad()) {
      runs.add(run);
    }
  }

  /** Starts to read the items of {@code prefetch}. The caller then calls {@link #afterLoads}. */
  void prefetchItems(ItemPrefetch prefetch) {
    itemPrefetches.add(prefetch);
  }

  /** Runs {@code callback} once every run and item that was prefetched so far is loaded. */
  void afterLoads(Runnable callback) {
    callbacks.add(callback);
  }

  boolean hasQueuedWork() {
    return !readInFlight && !(runs.isEmpty() && callbacks.isEmpty());
  }

  void startRead() {
    if (!hasQueuedWork()) {
      return;
    }
    List<RunHandle> batch = runs;
    List<Runnable> batchCallbacks = callbacks;
    List<ItemPrefetch> batchPrefetches = itemPrefetches;
    runs = new ArrayList<>();
    itemPrefetches = new ArrayList<>();
    callbacks = new ArrayList<>();
    List<byte[]> keys = new ArrayList<>(batch.size());
    for (RunHandle run : batch) {
      keys.add(run.getKey());
    }
    readInFlight = true;
    context
        .prefetchExecutor()
        .execute(
            () -> {
              List<byte @Nullable []> values = context.store().getAll(Table.RUNS, keys);
              batchPrefetches.forEach(prefetch -> prefetch.readItems(context.store()));
              context.loop().execute(() -> completeRead(batch, values, batchCallbacks));
            });
  }

  private void completeRead(
      List<RunHandle> batch, List<byte @Nullable []> values, List<Runnable> batchCallbacks) {
    readInFlight = false;
    for (int index = 0; index < batch.size(); index++) {
      batch.get(index).completeLoad(values.get(index));
    }
    batchCallbacks.forEach(Runnable::run);
    startRead();
  }
}
