package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the items for a node's queries of single runs. It has one {@linkplain BatchedReads batch}
 * in flight, so no more than that precedes a scan of timers on its thread, or a turn on the loop.
 */
final class QueryLoader {
  private record QueuedQuery(
      RunHandle run, @Nullable ItemPrefetch prefetch, BooleanSupplier canAnswer, Runnable answer)
      implements BatchedReads.Request {
    @Override
    public boolean needsItems() {
      return canAnswer.getAsBoolean();
    }

    void answerWithItems() {
      if (prefetch == null) {
        answer.run();
      } else {
        prefetch.runWithItems(answer);
      }
    }
  }

  private final BatchedReads<QueuedQuery> queue;
  private boolean isReading;

  QueryLoader(PartitionContext context) {
    queue = new BatchedReads<>(context, ReadBudget.Purpose.QUERY, context.scanExecutor());
  }

  /**
   * Runs {@code answer} now or later, with the items of {@code prefetch} in memory unless {@code
   * canAnswer} was false. The caller keeps {@code run} pinned until then. Admission bounds the
   * number of queries.
   */
  void loadItems(
      RunHandle run, @Nullable ItemPrefetch prefetch, BooleanSupplier canAnswer, Runnable answer) {
    if (BatchedReads.isCheap(run, prefetch)) {
      answer.run();
    } else {
      queue.addRequest(new QueuedQuery(run, prefetch, canAnswer, answer));
      startBatch();
    }
  }

  private void startBatch() {
    if (!isReading && queue.getRequestCount() > 0) {
      isReading = true;
      queue.readBatch(this::answerBatch);
    }
  }

  private void answerBatch(BatchedReads.Batch<QueuedQuery> batch) {
    batch.requests().forEach(QueuedQuery::answerWithItems);
    batch.reservation().releaseBytes();
    isReading = false;
    startBatch();
  }
}
