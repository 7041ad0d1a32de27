package dev.mailrun.server.partition;

import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads cold run records and their items off the loop, in one batch per turn for all partitions.
 * Batches complete in order, so a callback that is queued behind a load runs after it.
 *
 * <p>A large batch means that reads are falling behind, usually because they wait for the disk. It
 * is divided among several threads.
 */
final class RunLoader {
  private static final int MIN_RUNS_PER_THREAD = 24;

  private final PartitionContext context;
  private List<RunHandle> runs = new ArrayList<>();
  private List<ItemRead> itemReads = new ArrayList<>();
  private List<Runnable> callbacks = new ArrayList<>();
  private @Nullable Batch currentBatch;

  RunLoader(PartitionContext context) {
    this.context = context;
  }

  /** Starts to load {@code run}, which is pinned, unless it is loaded or loading. */
  void prefetch(RunHandle run) {
    if (!run.isLoaded() && run.beginLoad()) {
      runs.add(run);
    }
  }

  /** Starts {@code read}. The caller then calls {@link #afterLoads}. */
  void prefetchItems(ItemRead read) {
    itemReads.add(read);
  }

  /** Runs {@code callback} once every run and item that was prefetched so far is loaded. */
  void afterLoads(Runnable callback) {
    callbacks.add(callback);
  }

  /** Runs {@code callback} after the next batch that completes, which may not be the last. */
  void afterNextBatch(Runnable callback) {
    (currentBatch == null ? callbacks : currentBatch.batchCallbacks).add(callback);
  }

  /** Ensures that a turn starts the loads that are queued. */
  void requestLoads() {
    if (hasQueuedWork()) {
      context.turns().requestTurn();
    }
  }

  private boolean hasQueuedWork() {
    return currentBatch == null && !(runs.isEmpty() && callbacks.isEmpty());
  }

  void startRead() {
    if (!hasQueuedWork()) {
      return;
    }
    var batch = new Batch(runs, itemReads, callbacks);
    runs = new ArrayList<>();
    itemReads = new ArrayList<>();
    callbacks = new ArrayList<>();
    currentBatch = batch;
    batch.start();
  }

  private final class Batch {
    private final List<RunHandle> batchRuns;
    private final List<ItemRead> batchReads;
    private final List<Runnable> batchCallbacks;
    private int openPartCount;

    Batch(List<RunHandle> runs, List<ItemRead> reads, List<Runnable> callbacks) {
      batchRuns = runs;
      batchReads = reads;
      batchCallbacks = callbacks;
    }

    void start() {
      int size = batchRuns.size();
      int partCount = Math.clamp(size / MIN_RUNS_PER_THREAD, 1, PartitionContext.PREFETCH_THREADS);
      openPartCount = partCount;
      for (int part = 0; part < partCount; part++) {
        readPart(
            batchRuns.subList(part * size / partCount, (part + 1) * size / partCount),
            part == 0 ? batchReads : List.of());
      }
    }

    private void readPart(List<RunHandle> partRuns, List<ItemRead> reads) {
      List<byte[]> keys = new ArrayList<>(partRuns.size());
      for (RunHandle run : partRuns) {
        keys.add(run.getKey());
      }
      context
          .prefetchExecutor()
          .execute(
              () -> {
                List<byte @Nullable []> values = context.store().getAll(Table.RUNS, keys);
                reads.forEach(read -> read.readItems(context.store()));
                context.loop().execute(() -> completePart(partRuns, values));
              });
    }

    private void completePart(List<RunHandle> partRuns, List<byte @Nullable []> values) {
      for (int index = 0; index < partRuns.size(); index++) {
        partRuns.get(index).completeLoad(values.get(index));
      }
      if (--openPartCount == 0) {
        currentBatch = null;
        batchCallbacks.forEach(Runnable::run);
        startRead();
      }
    }
  }
}
