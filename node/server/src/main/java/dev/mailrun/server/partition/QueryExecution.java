package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.query.ListRunsHandler;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FieldVersions;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.transport.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One linearizable query on a leader. Its callback runs exactly once.
 *
 * <p>A query is suspended while it waits for a reply or the end of its run, or for its caller to
 * read earlier results. It then holds neither its run nor any loaded value, and starts again when
 * it resumes.
 */
public final class QueryExecution {
  private static final QueryResult NOT_LEADER = Results.toQueryResult(NodeResults.NOT_LEADER);
  private static final QueryResult OVERLOADED = Results.toQueryResult(NodeResults.OVERLOADED);
  private static final QueryResult UPGRADE_IN_PROGRESS =
      Results.toQueryResult(FieldVersions.UPGRADE_IN_PROGRESS);

  /** A caller that reads nothing holds the admission of its queries for this long. */
  private static final long WRITABLE_TIMEOUT_MILLIS = 10_000;

  private final Leadership leadership;
  private final Query query;
  private final QueryCaller caller;
  private final Consumer<QueryResult> callback;
  private final Runnable resumeListener = this::restart;
  private final Runnable changeListener = this::continueAfterChange;

  private int waitMillis;
  private volatile boolean cancelled;

  /** Present exactly while the query is suspended. */
  private EventLoop.@Nullable ScheduledTask timeout;

  /** Creates the execution of a valid {@code query}. */
  public QueryExecution(
      Leadership leadership, Query query, QueryCaller caller, Consumer<QueryResult> callback) {
    this.leadership = leadership;
    this.query = query;
    this.caller = caller;
    this.callback = callback;
    waitMillis = Queries.getWaitMillis(query);
  }

  public void start() {
    if (query.hasFindKeyRoutes()) {
      // A stale route is harmless, and a round to the followers would cost as much as the lookup.
      onConfirmation(leadership.isActive());
    } else {
      leadership.getReader().confirmLeadership(this::onConfirmation);
    }
  }

  /** Ends the query at its next step, with a retryable result, because its caller has left. */
  public void cancel() {
    cancelled = true;
    if (endSuspension()) {
      callback.accept(OVERLOADED);
    }
  }

  private void onConfirmation(boolean confirmed) {
    CommandResult refusal = leadership.findRefusal();
    if (!confirmed) {
      callback.accept(NOT_LEADER);
    } else if (query.getDescribe().getForkPositionOnly()) {
      callback.accept(readForkPosition());
    } else if (refusal != null) {
      callback.accept(Results.toQueryResult(refusal));
    } else if (!FieldVersions.isSupported(query, getStateMachineVersion())) {
      callback.accept(UPGRADE_IN_PROGRESS);
    } else {
      leadership.getArchiveExpiry().runAfterExpiry(this::beginRead);
    }
  }

  private void beginRead() {
    if (!leadership.isActive()) {
      callback.accept(NOT_LEADER);
    } else if (query.hasReadChanges()) {
      continueWith(this::readChanges);
    } else if (Queries.isListing(query)) {
      leadership.getReader().afterCheckpoint(() -> continueWith(this::readListing));
    } else {
      readRun();
    }
  }

  private int getStateMachineVersion() {
    return leadership.getContext().policy().get().getStateMachineVersion();
  }

  private QueryResult readForkPosition() {
    DeliveryDependencies dependencies = leadership.getDependencies();
    return dependencies.hasAppliedFork(leadership.getContext().policy().get())
        ? QueryResult.newBuilder()
            .setCode(ResultCode.RESULT_CODE_OK)
            .setForkPosition(dependencies.getForkPosition())
            .build()
        : Results.toQueryResult(NodeResults.UNAVAILABLE);
  }

  private boolean canAnswer() {
    return leadership.isActive() && !cancelled && caller.isWritable();
  }

  /** Runs {@code step} if its result can be sent, and otherwise ends or suspends the query. */
  private void continueWith(Runnable step) {
    if (canAnswer()) {
      step.run();
    } else if (cancelled) {
      callback.accept(OVERLOADED);
    } else if (!leadership.isActive()) {
      callback.accept(NOT_LEADER);
    } else {
      suspend(WRITABLE_TIMEOUT_MILLIS, this::cancel);
      caller.addWritableListener(resumeListener);
    }
  }

  private void readListing() {
    SlotRange slots = leadership.getReplica().getSlots();
    LogContext logContext = leadership.getEngine().getContext();
    Query listing = ListRunsHandler.addTime(query, leadership.getTime());
    int slotCount = getStateMachineVersion() >= 5 ? slots.size() : 0;
    leadership
        .getContext()
        .scanListing(
            store ->
                // Otherwise the retries of callers that have timed out could fill the queue.
                cancelled
                    ? OVERLOADED
                    : QueryHandlers.listPage(store, slots, listing, logContext).toBuilder()
                        .setPartitionSlotCount(slotCount)
                        .build(),
            // A former leader's slots may have been cleared during the scan.
            result -> continueWith(() -> callback.accept(result)));
  }

  private void readChanges() {
    new FeedQuery(
            leadership,
            query.getReadChanges(),
            result -> continueWith(() -> callback.accept(result)))
        .execute();
  }

  private void readRun() {
    leadership.loadRun(query.getRunId(), this::loadItems);
  }

  private void loadItems(RunHandle run) {
    if (canAnswer() && !mustAwaitClose(run)) {
      leadership
          .getQueryLoader()
          .loadItems(
              run,
              () -> canAnswer() ? leadership.getEngine().createQueryPrefetch(run, query) : null,
              () -> finishRead(run));
    } else {
      finishRead(run);
    }
  }

  private boolean mayWait(RunHandle run) {
    return waitMillis > 0 && leadership.isActive() && !cancelled && run.exists() && !run.isClosed();
  }

  private boolean mustAwaitClose(RunHandle run) {
    return query.hasDescribe() && mayWait(run);
  }

  private boolean mustAwaitReply(RunHandle run) {
    return query.hasGetReply()
        && mayWait(run)
        && Queries.isPending(leadership.getEngine().query(run, query));
  }

  private void finishRead(RunHandle run) {
    if (mustAwaitClose(run) || mustAwaitReply(run)) {
      leadership
          .getReader()
          .addListener(query.getRunId(), query.getGetReply().getSequence(), changeListener);
      suspend(waitMillis, resumeListener);
    } else {
      continueWith(() -> answerQuery(run));
    }
    waitMillis = 0;
    run.unpin();
  }

  private void answerQuery(RunHandle run) {
    if (run.getDeadline() > leadership.getEngine().getLogTime()
        || leadership.getEngine().isTimeoutHeld(run)) {
      QueryResult result = leadership.getEngine().query(run, query);
      int firstSlot = leadership.getReplica().getSlots().firstSlot();
      callback.accept(leadership.getDependencies().addPosition(result, firstSlot));
      return;
    }
    // The log has decided the wait. Recording that first gives all readers the same entry.
    leadership.submit(
        TimerService.createExpiry(query.getRunId()),
        result -> {
          if (Results.isRetryable(result)) {
            callback.accept(NOT_LEADER);
          } else {
            readRun();
          }
        });
  }

  private void suspend(long timeoutMillis, Runnable onTimeout) {
    timeout =
        leadership.getContext().loop().schedule(MILLISECONDS.toNanos(timeoutMillis), onTimeout);
  }

  private void restart() {
    resume(this::start);
  }

  /** The leadership was confirmed before the wait, and the change that ends it is committed. */
  private void continueAfterChange() {
    resume(() -> onConfirmation(leadership.isActive()));
  }

  private void resume(Runnable step) {
    if (endSuspension()) {
      // The caller may be in the middle of applying an entry.
      leadership.getContext().loop().execute(step);
    }
  }

  /** Returns whether the query was suspended. */
  private boolean endSuspension() {
    if (timeout == null) {
      return false;
    }
    timeout.cancel();
    timeout = null;
    caller.removeWritableListener(resumeListener);
    leadership
        .getReader()
        .removeListener(query.getRunId(), query.getGetReply().getSequence(), changeListener);
    return true;
  }
}
