package dev.mailrun.simulator.feed;

import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeFilter;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.feed.FeedCursor;
import dev.mailrun.protocol.feed.FeedPage;
import dev.mailrun.protocol.feed.FeedReader;
import dev.mailrun.protocol.feed.FeedRefusalException;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the change feed through one gateway, in pages of a few changes. */
public final class FeedClient implements FeedReader.Environment {
  /** The changes from a cursor to the end, unless {@code expired}. */
  public record Contents(List<Change> changes, @Nullable FeedCursor cursor, boolean expired) {}

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final Scheduler scheduler;
  private final Gateway gateway;
  private final SplittableRandom random;

  public FeedClient(Scheduler scheduler, Gateway gateway, SplittableRandom random) {
    this.scheduler = scheduler;
    this.gateway = gateway;
    this.random = random;
  }

  /** Repeats a read until it has a page, or else passes null for an expired cursor. */
  public void readPage(
      ChangeFilter filter,
      @Nullable FeedCursor cursor,
      long waitMillis,
      Consumer<@Nullable FeedPage> callback) {
    var _ =
        FeedReader.readPage(this, filter, cursor, waitMillis)
            .whenComplete(
                // A future would swallow a violation.
                (page, failure) ->
                    scheduler.schedule(
                        failure == null ? Duration.ZERO : RETRY_DELAY,
                        () -> {
                          if (failure == null || isExpiry(failure)) {
                            callback.accept(page);
                          } else {
                            readPage(filter, cursor, waitMillis, callback);
                          }
                        }));
  }

  private static boolean isExpiry(Throwable failure) {
    CommandResult refusal = FeedRefusalException.toResult(failure);
    if (refusal.getCode() != ResultCode.RESULT_CODE_CURSOR_EXPIRED
        && !Results.isRetryable(refusal)) {
      throw new Violation("feed", "a read was answered " + refusal);
    }
    return !Results.isRetryable(refusal);
  }

  /** Runs the simulation until the reader has caught up. */
  public Contents readToEnd(ChangeFilter filter, @Nullable FeedCursor cursor) {
    List<Contents> results = new ArrayList<>();
    continueRead(filter, cursor, new ArrayList<>(), results::add);
    if (!scheduler.runUntil(() -> !results.isEmpty(), Operator.TIMEOUT)) {
      throw new Violation("feed", "a reader has not caught up from " + cursor);
    }
    return results.getFirst();
  }

  private void continueRead(
      ChangeFilter filter,
      @Nullable FeedCursor cursor,
      List<Change> changes,
      Consumer<Contents> callback) {
    readPage(
        filter,
        cursor,
        0,
        page -> {
          if (page == null) {
            callback.accept(new Contents(changes, cursor, true));
            return;
          }
          changes.addAll(page.changes());
          if (page.hasMore()) {
            continueRead(filter, page.cursor(), changes, callback);
          } else {
            callback.accept(new Contents(changes, page.cursor(), false));
          }
        });
  }

  @Override
  public CompletableFuture<QueryResult> executeQuery(Query query) {
    Query.Builder reduced = query.toBuilder();
    if (query.getReadChanges().hasRange()) {
      reduced.getReadChangesBuilder().getRangeBuilder().setMaxCount(1 << random.nextInt(7));
    }
    var result = new CompletableFuture<QueryResult>();
    gateway.execute(
        client -> client.query(reduced.build(), REQUEST_TIMEOUT.toNanos(), result::complete));
    return result;
  }

  @Override
  public CompletableFuture<Void> delay(long delayMillis) {
    var elapsed = new CompletableFuture<Void>();
    scheduler.schedule(Duration.ofMillis(delayMillis), () -> elapsed.complete(null));
    return elapsed;
  }

  @Override
  public long getNanoTime() {
    return scheduler.getNowNanos();
  }
}
