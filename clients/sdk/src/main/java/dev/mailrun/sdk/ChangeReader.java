package dev.mailrun.sdk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.feed.FeedCursor;
import dev.mailrun.protocol.feed.FeedPage;
import dev.mailrun.protocol.feed.FeedReader;
import dev.mailrun.protocol.feed.FeedRefusalException;
import dev.mailrun.sdk.internal.client.RequestSession;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reads the change feed for {@link MailrunClient}. */
final class ChangeReader implements FeedReader.Environment {
  private final RequestSession session;
  private final long timeoutNanos;

  ChangeReader(RequestSession session, long timeoutNanos) {
    this.session = session;
    this.timeoutNanos = timeoutNanos;
  }

  ChangePage readPage(@Nullable String cursor, ChangeOptions options) throws InterruptedException {
    CompletableFuture<FeedPage> read =
        FeedReader.readPage(
            this,
            FeedReader.createFilter(options.shard).addAllTypes(options.types).build(),
            cursor == null ? null : FeedCursor.decode(cursor, options.shard),
            session.hasManualClock() ? 0 : options.waitMillis);
    try {
      session.<Boolean>await(
          callback -> {
            var unused = read.whenComplete((page, failure) -> callback.accept(true));
          });
      FeedPage page = read.join();
      return new ChangePage(
          page.changes().stream().map(RunChange::fromProto).toList(),
          page.cursor().encode(),
          page.hasMore());
    } catch (CompletionException e) {
      if (e.getCause() instanceof IllegalStateException clientClosed) {
        throw clientClosed;
      }
      CommandResult refusal = FeedRefusalException.toResult(e);
      throw Commands.createException(refusal.getCode(), refusal.getMessage());
    } finally {
      read.cancel(false);
    }
  }

  @Override
  public CompletableFuture<QueryResult> executeQuery(Query query) {
    var result = new CompletableFuture<QueryResult>();
    session.query(query, timeoutNanos, result::complete);
    return result;
  }

  @Override
  public CompletableFuture<Void> delay(long delayMillis) {
    return new CompletableFuture<Void>().completeOnTimeout(null, delayMillis, MILLISECONDS);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }
}
