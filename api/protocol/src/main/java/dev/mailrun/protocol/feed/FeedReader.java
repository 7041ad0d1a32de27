package dev.mailrun.protocol.feed;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.protocol.ChangeFilter;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.SlotRange;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of the change feed, and polls until it has a change. A failure has a {@link
 * FeedRefusalException} as its cause.
 */
public final class FeedReader {
  /** What a reader needs from its process. The futures may complete on any thread. */
  public interface Environment {
    /** Starts {@code query}. Any result but OK ends the read. */
    CompletableFuture<QueryResult> executeQuery(Query query);

    CompletableFuture<Void> delay(long delayMillis);

    long getNanoTime();
  }

  private static final long MIN_POLL_INTERVAL_MILLIS = 25;
  private static final long MAX_POLL_INTERVAL_MILLIS = 400;

  /** For this long, even a read without a wait continues through changes that do not match. */
  private static final long SKIP_MILLIS = 1_000;

  private final Environment environment;
  private final ChangeFilter filter;
  private final long waitMillis;
  private final long startNanos;
  private final CompletableFuture<FeedPage> result = new CompletableFuture<>();
  private long pollIntervalMillis = MIN_POLL_INTERVAL_MILLIS;

  private FeedReader(Environment environment, ChangeFilter filter, long waitMillis) {
    this.environment = environment;
    this.filter = filter;
    this.waitMillis = waitMillis;
    startNanos = environment.getNanoTime();
  }

  /** Returns a filter for all changes of {@code shard}. */
  public static ChangeFilter.Builder createFilter(SlotRange shard) {
    return ChangeFilter.newBuilder().setFirstSlot(shard.firstSlot()).setEndSlot(shard.endSlot());
  }

  /**
   * Returns the page from {@code cursor} on, or from the oldest change if that is null. Cancelling
   * the result ends the polling.
   */
  public static CompletableFuture<FeedPage> readPage(
      Environment environment, ChangeFilter filter, @Nullable FeedCursor cursor, long waitMillis) {
    var reader = new FeedReader(environment, filter, waitMillis);
    reader.poll(cursor);
    return reader.result;
  }

  private void poll(@Nullable FeedCursor cursor) {
    if (result.isDone()) {
      return;
    }

    var unused =
        new PageRead(new ShardQueries(environment, filter), cursor)
            .readPage()
            .thenAccept(page -> handlePage(page, cursor))
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }

  private void handlePage(FeedPage page, @Nullable FeedCursor previous) {
    long elapsedMillis = NANOSECONDS.toMillis(environment.getNanoTime() - startNanos);
    boolean isSkipping = page.hasMore() && !page.cursor().equals(previous);
    if (!page.changes().isEmpty()
        || elapsedMillis >= (isSkipping ? Math.max(waitMillis, SKIP_MILLIS) : waitMillis)) {
      result.complete(page);
    } else if (isSkipping) {
      poll(page.cursor());
    } else {
      long delayMillis = Math.min(pollIntervalMillis, waitMillis - elapsedMillis);
      pollIntervalMillis = Math.min(2 * pollIntervalMillis, MAX_POLL_INTERVAL_MILLIS);
      var unused = environment.delay(delayMillis).thenRun(() -> poll(page.cursor()));
    }
  }
}
