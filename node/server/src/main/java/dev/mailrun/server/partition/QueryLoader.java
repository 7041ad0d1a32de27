package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the items for a node's queries of single runs. It has one {@linkplain BatchedReads batch}
 * in flight, so no more than that precedes a scan of timers on its thread, or a turn on the loop.
 */
final class QueryLoader {
  private static final class QueuedQuery extends BatchedReads.Request {
    private final Supplier<@Nullable ItemPrefetch> prefetchFactory;
    private final Runnable answer;

    QueuedQuery(RunHandle run, Supplier<@Nullable ItemPrefetch> prefetchFactory, Runnable answer) {
      super(run);
      this.prefetchFactory = prefetchFactory;
      this.answer = answer;
    }

    @Override
    @Nullable ItemPrefetch createPrefetch() {
      return prefetchFactory.get();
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
   * Runs {@code answer} now or later, with the items of its prefetch in memory. The caller keeps
   * {@code run} pinned until then. Admission bounds the number of queries.
   */
  void loadItems(RunHandle run, Supplier<@Nullable ItemPrefetch> prefetchFactory, Runnable answer) {
    var query = new QueuedQuery(run, prefetchFactory, answer);
    if (query.isCheap()) {
      answer.run();
    } else {
      queue.addRequest(query);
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
