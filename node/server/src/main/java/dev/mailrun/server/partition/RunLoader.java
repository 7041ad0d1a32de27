package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.RecordCompression;
import dev.mailrun.engine.store.Table;
import dev.mailrun.storage.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads run records and their items, in one batch per turn for all partitions. Batches complete in
 * order, so a callback that is queued behind a load runs after it.
 *
 * <p>One thread first takes the records that are in the page cache: the loop itself if reads are
 * infrequent. The other records wait for the disk, and are divided among several threads.
 */
final class RunLoader {
  private static final int MIN_RUNS_PER_THREAD = 24;

  /**
   * A larger batch repays the switch to another thread. The limit also bounds the disk reads that
   * misses start, which would block the loop if the disk's queue were full.
   */
  private static final int MAX_RUNS_ON_LOOP = 64;

  /** More frequent reads mean that the loop is busier than the node's other threads. */
  private static final long MIN_NANOS_PER_READ_ON_LOOP = 100_000;

  private final PartitionContext context;
  private List<RunHandle> runs = new ArrayList<>();
  private List<ItemRead> itemReads = new ArrayList<>();
  private List<Runnable> callbacks = new ArrayList<>();
  private List<PinnedCommands> entries = new ArrayList<>();
  private @Nullable Batch currentBatch;
  private long lastBatchNanos;
  private boolean isReadScheduled;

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

  /** Does the same for a {@code callback} that looks for the items of {@code entry}. */
  void afterLoads(PinnedCommands entry, Runnable callback) {
    entries.add(entry);
    afterLoads(callback);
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

  /** Starts the queued loads without the linger of a turn. */
  void expediteLoads() {
    if (hasQueuedWork() && !isReadScheduled) {
      isReadScheduled = true;
      context
          .loop()
          .execute(
              () -> {
                isReadScheduled = false;
                startRead();
              });
    }
  }

  private boolean hasQueuedWork() {
    return currentBatch == null && !(runs.isEmpty() && callbacks.isEmpty());
  }

  void startRead() {
    if (!hasQueuedWork()) {
      return;
    }
    var batch = new Batch(runs, itemReads, entries, callbacks);
    entries = new ArrayList<>();
    runs = new ArrayList<>();
    itemReads = new ArrayList<>();
    callbacks = new ArrayList<>();
    currentBatch = batch;
    long nowNanos = context.loop().getNanoTime();
    long maxRunsOnLoop =
        Math.min(MAX_RUNS_ON_LOOP, 1 + (nowNanos - lastBatchNanos) / MIN_NANOS_PER_READ_ON_LOOP);
    lastBatchNanos = nowNanos;
    batch.start(maxRunsOnLoop);
  }

  private List<byte @Nullable []> readCachedRecords(List<byte[]> keys) {
    List<byte @Nullable []> records = new ArrayList<>(keys.size());
    for (byte[] key : keys) {
      byte[] record = context.store().getIfCached(Table.RUNS, key);
      record = record == null ? context.store().getIfCached(Table.ARCHIVED_RUNS, key) : record;
      records.add(
          record == null || !isRead(record) ? record : RecordCompression.decompressRecord(record));
    }
    return records;
  }

  private List<byte @Nullable []> readUncachedRecords(List<byte[]> keys) {
    List<byte @Nullable []> records = new ArrayList<>(context.store().getAll(Table.RUNS, keys));
    for (int index = 0; index < keys.size(); index++) {
      if (records.get(index) == null) {
        records.set(index, context.store().get(Table.ARCHIVED_RUNS, keys.get(index)));
      }
    }
    return records;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isRead(byte @Nullable [] record) {
    return record != StateStore.UNCACHED;
  }

  private final class Batch {
    private final List<RunHandle> batchRuns;
    private final List<ItemRead> batchReads;
    private final List<PinnedCommands> batchEntries;
    private final List<Runnable> batchCallbacks;
    private int openPartCount;

    Batch(
        List<RunHandle> runs,
        List<ItemRead> reads,
        List<PinnedCommands> entries,
        List<Runnable> callbacks) {
      batchEntries = entries;
      batchRuns = runs;
      batchReads = reads;
      batchCallbacks = callbacks;
    }

    void start(long maxRunsOnLoop) {
      if (!batchReads.isEmpty()) {
        startPart(
            context.prefetchExecutor(),
            () -> {
              batchReads.forEach(read -> read.readItems(context.store()));
              return () -> {};
            });
      }
      Executor executor =
          batchRuns.size() <= maxRunsOnLoop ? Runnable::run : context.prefetchExecutor();
      readRecords(executor, batchRuns, RunLoader.this::readCachedRecords);
    }

    private void readRecords(
        Executor executor,
        List<RunHandle> partRuns,
        Function<List<byte[]>, List<byte @Nullable []>> reader) {
      startPart(
          executor,
          () -> {
            List<byte @Nullable []> records =
                reader.apply(partRuns.stream().map(RunHandle::getKey).toList());
            return () -> completeLoads(partRuns, records);
          });
    }

    private void completeLoads(List<RunHandle> partRuns, List<byte @Nullable []> records) {
      List<RunHandle> uncached = new ArrayList<>();
      for (int index = 0; index < partRuns.size(); index++) {
        if (isRead(records.get(index))) {
          partRuns.get(index).completeLoad(records.get(index));
        } else {
          uncached.add(partRuns.get(index));
        }
      }
      int partSize =
          Math.max(
              MIN_RUNS_PER_THREAD,
              Math.ceilDiv(uncached.size(), PartitionContext.PREFETCH_THREADS));
      for (int start = 0; start < uncached.size(); start += partSize) {
        readRecords(
            context.prefetchExecutor(),
            uncached.subList(start, Math.min(start + partSize, uncached.size())),
            RunLoader.this::readUncachedRecords);
      }
    }

    /** Runs {@code read} on {@code executor}, and its result on the loop. */
    private void startPart(Executor executor, Supplier<Runnable> read) {
      openPartCount++;
      executor.execute(
          () -> {
            Runnable completion = read.get();
            context.loop().execute(() -> completePart(completion));
          });
    }

    private void completePart(Runnable completion) {
      completion.run();
      if (--openPartCount == 0) {
        currentBatch = null;
        if (context.loop().needsJobThreads() && !batchEntries.isEmpty()) {
          context.loop().tryRunJobs(PinnedCommands.createReadJobs(batchEntries));
        }
        batchCallbacks.forEach(Runnable::run);
        startRead();
      }
    }
  }
}
