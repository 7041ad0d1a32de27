package dev.mailrun.sdk;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.GetEvent;
import dev.mailrun.protocol.GetReply;
import dev.mailrun.protocol.KeyDescription;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.PageSearch;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunSearch;
import dev.mailrun.sdk.internal.client.RequestSession;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The reads of {@link MailrunClient}: single queries, long polls and paged listings. */
final class RunReader {
  private static final int PAGE_SIZE = 1_000;
  private static final long MAX_POLL_MILLIS = 20_000;

  private final RequestSession session;
  private final long timeoutNanos;

  RunReader(RequestSession session, long timeoutNanos) {
    this.session = session;
    this.timeoutNanos = timeoutNanos;
  }

  Optional<RunInfo> describe(String runId) {
    QueryResult result = execute(createQuery(runId).setDescribe(DescribeRun.getDefaultInstance()));
    return result.getCode() == ResultCode.RESULT_CODE_RUN_NOT_FOUND
        ? Optional.empty()
        : Optional.of(RunInfo.fromProto(requireOk(result).getRun()));
  }

  Optional<KeyInfo> describeKey(String key) {
    KeyDescription description =
        requireOk(execute(Keys.createDescribe(Names.requireValid("key", key)).toBuilder()))
            .getKey();
    KeyMember last = description.getLastHolder();
    Optional<String> holder = Optional.empty();
    if (description.hasLastHolder()) {
      QueryResult run =
          execute(createQuery(last.getRunId()).setDescribe(DescribeRun.getDefaultInstance()));
      if (run.getCode() != ResultCode.RESULT_CODE_RUN_NOT_FOUND
          && Keys.isHolder(last, requireOk(run).getRun())) {
        holder = Optional.of(last.getRunId());
      }
    }
    return holder.isEmpty()
            && description.getSubscriberCount() == 0
            && description.getQueuedCount() == 0
        ? Optional.empty()
        : Optional.of(
            new KeyInfo(holder, description.getSubscriberCount(), description.getQueuedCount()));
  }

  RunInfo awaitClose(String runId, Duration timeout) throws InterruptedException, TimeoutException {
    long waitNanos = Math.max(0, NANOSECONDS.convert(timeout));
    long startNanos = System.nanoTime();
    long remainingNanos = waitNanos;
    RunInfo run;
    do {
      int pollMillis = (int) Math.min(NANOSECONDS.toMillis(remainingNanos) + 1, MAX_POLL_MILLIS);
      Query query =
          createQuery(runId).setDescribe(DescribeRun.newBuilder().setWaitMs(pollMillis)).build();
      long queryTimeoutNanos = timeoutNanos + MILLISECONDS.toNanos(pollMillis);
      QueryResult result =
          session.await(callback -> session.query(query, queryTimeoutNanos, callback));
      run = RunInfo.fromProto(requireOk(result).getRun());
      if (run.state().isClosed()) {
        return run;
      }
      remainingNanos = waitNanos - (System.nanoTime() - startNanos);
    } while (remainingNanos > 0);
    throw new TimeoutException("The run is still " + run.state() + " after " + timeout);
  }

  static int toWaitMillis(Duration timeout) {
    if (timeout.isNegative() || timeout.compareTo(Duration.ofMillis(Limits.MAX_WAIT_MILLIS)) > 0) {
      throw new IllegalArgumentException(
          "timeout must be 0 to " + Limits.MAX_WAIT_MILLIS + " ms, but is " + timeout);
    }
    return (int) timeout.toMillis();
  }

  QueryResult awaitReply(String runId, long sequence, int waitMillis) {
    var getReply = GetReply.newBuilder().setSequence(sequence).setWaitMs(waitMillis);
    return requireOk(execute(createQuery(runId).setGetReply(getReply)));
  }

  /** Returns a failure as the result, because the event of {@code send} is stored in any case. */
  QueryResult awaitReply(CommandResult send, int waitMillis) {
    return send.hasReplyAddress()
        ? execute(Queries.createReplyQuery(send.getReplyAddress(), waitMillis).toBuilder())
        : Queries.describeUnaddressedReply(send);
  }

  EventInfo getEvent(String runId, long sequence) {
    var query = createQuery(runId).setGetEvent(GetEvent.newBuilder().setSequence(sequence));
    return EventInfo.fromProto(requireOk(execute(query)).getEvents(0));
  }

  Stream<EventInfo> listEvents(String runId) {
    return streamPages(
            createQuery(runId).setListEvents(ListEvents.newBuilder().setLimit(PAGE_SIZE)),
            QueryResult::getEventsList,
            (query, page) -> {
              if (page.getEventsCount() > 0) {
                long lastSequence = page.getEventsList().getLast().getSequence();
                query.getListEventsBuilder().setAfterSequence(lastSequence);
              }
              return page.getHasMore();
            })
        .map(EventInfo::fromProto);
  }

  Stream<HistoryItem> readHistory(String runId, int resetNumber) {
    var firstPage =
        ReadHistory.newBuilder()
            .setResetNumber(resetNumber)
            .setLimit(PAGE_SIZE)
            .setIncludePayloads(true);
    var firstRun = new AtomicReference<RunDescription>();
    return streamPages(
        createQuery(runId).setReadHistory(firstPage),
        HistoryItem::fromPage,
        (query, page) -> {
          firstRun.compareAndSet(null, page.getRun());
          requireSameHistory(requireNonNull(firstRun.get()), page.getRun());
          ReadHistory.Builder read = query.getReadHistoryBuilder();
          read.setFromPosition(read.getFromPosition() + page.getHistoryCount());
          return page.getHasMore();
        });
  }

  Stream<RunInfo> listRuns(RunFilter filter) {
    return streamPages(
            filter.toProto().setLimit(PAGE_SIZE),
            request -> search(request, RunSearch::readPage),
            QueryResult::getRunsList,
            (request, page) -> {
              request.setCursor(page.getNextCursor());
              return page.hasNextCursor();
            })
        .map(RunInfo::fromProto);
  }

  long countRuns(RunFilter filter) {
    return requireOk(search(filter.toProto(), RunSearch::countRuns)).getRunCount();
  }

  private QueryResult search(
      ListRuns.Builder filter, Function<RunSearch, CompletableFuture<QueryResult>> operation) {
    return awaitSearch(() -> operation.apply(new RunSearch(filter.build(), this::startQuery)));
  }

  /** An interrupt cancels {@code operation}, so that a count starts no further query. */
  private QueryResult awaitSearch(Supplier<CompletableFuture<QueryResult>> operation) {
    var result = new AtomicReference<CompletableFuture<QueryResult>>();
    try {
      return awaitResult(
          callback -> {
            result.set(operation.get());
            var unused = requireNonNull(result.get()).thenAccept(callback);
          });
    } finally {
      Optional.ofNullable(result.get()).ifPresent(future -> future.cancel(false));
    }
  }

  private CompletableFuture<QueryResult> startQuery(Query query) {
    var result = new CompletableFuture<QueryResult>();
    session.query(query, timeoutNanos, result::complete);
    return result;
  }

  Stream<DeadLetterInfo> listDeadLetters() {
    return streamPages(
            Query.newBuilder().setListDeadLetters(ListDeadLetters.newBuilder().setLimit(PAGE_SIZE)),
            query -> awaitSearch(() -> new PageSearch(query.build(), this::startQuery).readPage()),
            QueryResult::getDeadLettersList,
            (query, page) -> {
              query.getListDeadLettersBuilder().setCursor(page.getNextCursor());
              return page.hasNextCursor();
            })
        .map(DeadLetterInfo::fromProto);
  }

  private <T> Stream<T> streamPages(
      Query.Builder query,
      Function<QueryResult, List<T>> itemsOfPage,
      BiPredicate<Query.Builder, QueryResult> advanceQuery) {
    return streamPages(query, this::execute, itemsOfPage, advanceQuery);
  }

  /** {@code advanceQuery} moves the query past a page, and returns whether another page follows. */
  private static <Q, T> Stream<T> streamPages(
      Q query,
      Function<Q, QueryResult> pageReader,
      Function<QueryResult, List<T>> itemsOfPage,
      BiPredicate<Q, QueryResult> advanceQuery) {
    var spliterator =
        new Spliterators.AbstractSpliterator<T>(Long.MAX_VALUE, Spliterator.ORDERED) {
          private Iterator<T> items = List.<T>of().iterator();
          private boolean hasNextPage = true;

          @Override
          public boolean tryAdvance(Consumer<? super T> action) {
            while (!items.hasNext() && hasNextPage) {
              QueryResult page = requireOk(pageReader.apply(query));
              items = itemsOfPage.apply(page).iterator();
              hasNextPage = advanceQuery.test(query, page);
            }
            if (!items.hasNext()) {
              return false;
            }
            action.accept(items.next());
            return true;
          }
        };
    return StreamSupport.stream(spliterator, false);
  }

  private QueryResult execute(Query.Builder query) {
    Query built = query.build();
    long queryTimeoutNanos = timeoutNanos + MILLISECONDS.toNanos(Queries.getWaitMillis(built));
    return awaitResult(callback -> session.query(built, queryTimeoutNanos, callback));
  }

  private QueryResult awaitResult(Consumer<Consumer<QueryResult>> request) {
    try {
      return session.await(request);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Results.toQueryResult(
          Results.create(ResultCode.RESULT_CODE_UNAVAILABLE, "The thread was interrupted"));
    }
  }

  private static Query.Builder createQuery(String runId) {
    return Query.newBuilder().setRunId(Names.requireValidRunId(runId));
  }

  private static void requireSameHistory(RunDescription first, RunDescription current) {
    if (current.getInstanceId() != first.getInstanceId()
        || current.getGeneration() != first.getGeneration()
        || current.getResetCount() != first.getResetCount()
        || current.getHistoryPurged() != first.getHistoryPurged()) {
      throw new RequestRefusedException(
          ErrorCode.UNAVAILABLE,
          "The history was replaced or purged between two pages; read it again");
    }
  }

  private static QueryResult requireOk(QueryResult result) {
    Commands.requireOk(result.getCode(), result.getMessage());
    return UnmarkedPayloads.markPayloads(result);
  }
}
