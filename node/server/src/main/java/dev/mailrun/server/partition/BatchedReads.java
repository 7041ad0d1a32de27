package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Requests whose cost depends on the size of their runs, in batches of a bounded cost. Only its
 * prefetch reveals the cost of a request, so a thread executes prefetches until the batch is full.
 * The loop then has as much to do as that thread had. Runs are served round-robin, so the requests
 * for one large run delay no other run.
 */
final class BatchedReads<R extends BatchedReads.Request> {
  /** The loop needs 2 to 10 ms for this cost. A batch ends with the request that reaches it. */
  private static final long MAX_BATCH_COST_BYTES = 4 << 20;

  /** The cheapest request costs a token of the scheduler. */
  private static final long MAX_BATCH_SIZE = MAX_BATCH_COST_BYTES / Scheduler.BYTES_PER_TOKEN;

  /** A command or query, whose run is pinned and loaded. */
  abstract static class Request {
    final RunHandle run;

    /** It has a copy of the record, so it is created only for a batch. */
    @Nullable ItemPrefetch prefetch;

    Request(RunHandle run) {
      this.run = run;
    }

    /** Returns null if the request reads only its run's record, or will end without a read. */
    abstract @Nullable ItemPrefetch createPrefetch();

    /** Returns whether the request costs as little as a send, so that it needs no batch. */
    final boolean isCheap() {
      return run.getEncodedSize() < Scheduler.BYTES_PER_TOKEN && createPrefetch() == null;
    }
  }

  /** Requests with their items in memory. The receiver must release {@code reservation}. */
  record Batch<R>(List<R> requests, long costBytes, ReadBudget.Reservation reservation) {}

  /** A request as the reading thread sees it, which must not use the handle of a run. */
  private record Read(@Nullable ItemPrefetch prefetch, long recordCostBytes) {}

  private final PartitionContext context;
  private final ReadBudget.Share share;
  private final Executor executor;
  private final long maxCostBytes;
  private final SequencedMap<RunHandle, ArrayDeque<R>> requestsByRun = new LinkedHashMap<>();
  private int requestCount;

  BatchedReads(PartitionContext context, ReadBudget.Purpose purpose, Executor executor) {
    this.context = context;
    this.share = context.readBudget().getShare(purpose);
    this.executor = executor;
    this.maxCostBytes = Math.clamp(share.getCapacityBytes(), 1, MAX_BATCH_COST_BYTES);
  }

  int getRequestCount() {
    return requestCount;
  }

  void addRequest(R request) {
    requestsByRun.computeIfAbsent(request.run, _ -> new ArrayDeque<>()).add(request);
    requestCount++;
  }

  /** Removes and returns the queued requests that satisfy {@code predicate}. */
  List<R> removeRequests(Predicate<R> predicate) {
    List<R> removed = new ArrayList<>();
    for (ArrayDeque<R> requests : requestsByRun.values()) {
      // The predicate may read a clock, so each request is tested once.
      requests.removeIf(request -> predicate.test(request) && removed.add(request));
    }
    requestsByRun.values().removeIf(ArrayDeque::isEmpty);
    requestCount -= removed.size();
    return removed;
  }

  /** Calls {@code callback} later with the next batch, which is empty if the queue was. */
  void readBatch(Consumer<Batch<R>> callback) {
    share.reserveBytes(maxCostBytes, reservation -> startReads(reservation, callback));
  }

  private void startReads(ReadBudget.Reservation reservation, Consumer<Batch<R>> callback) {
    List<R> candidates = new ArrayList<>();
    List<Read> reads = new ArrayList<>();
    for (long costBytes = 0; requestCount > 0 && costBytes < maxCostBytes; ) {
      R request = takeRequest();
      long recordCostBytes = maxCostBytes / MAX_BATCH_SIZE + request.run.getEncodedSize();
      candidates.add(request);
      request.prefetch = request.createPrefetch();
      reads.add(new Read(request.prefetch, recordCostBytes));
      costBytes += recordCostBytes;
    }
    executor.execute(
        () -> {
          Batch<R> batch = executeReads(candidates, reads, reservation);
          context.loop().execute(() -> finishReads(candidates, batch, callback));
        });
  }

  /** It needs no snapshot: a prefetch discards the values that a checkpoint may have changed. */
  private Batch<R> executeReads(
      List<R> candidates, List<Read> reads, ReadBudget.Reservation reservation) {
    int count = 0;
    long costBytes = 0;
    for (; count < reads.size() && costBytes < maxCostBytes; count++) {
      Read read = reads.get(count);
      costBytes += read.recordCostBytes();
      if (read.prefetch() != null) {
        read.prefetch().readItems(context.store(), _ -> true);
        costBytes += read.prefetch().getCostBytes();
      }
    }
    return new Batch<>(candidates.subList(0, count), costBytes, reservation);
  }

  private void finishReads(List<R> candidates, Batch<R> batch, Consumer<Batch<R>> callback) {
    long loadedBytes = 0;
    for (R request : batch.requests()) {
      ItemPrefetch prefetch = request.prefetch;
      loadedBytes += prefetch == null ? 0 : prefetch.getLoadedBytes();
    }
    batch.reservation().resizeTo(loadedBytes);
    candidates
        .subList(batch.requests().size(), candidates.size())
        .reversed()
        .forEach(this::requeue);
    callback.accept(batch);
  }

  private R takeRequest() {
    Map.Entry<RunHandle, ArrayDeque<R>> first = requestsByRun.pollFirstEntry();
    R request = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      requestsByRun.putLast(first.getKey(), first.getValue());
    }
    requestCount--;
    return request;
  }

  private void requeue(R request) {
    ArrayDeque<R> requests = requestsByRun.computeIfAbsent(request.run, _ -> new ArrayDeque<>());
    requestsByRun.putFirst(request.run, requests);
    request.prefetch = null;
    requests.addFirst(request);
    requestCount++;
  }
}
