package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.ItemPrefetch;
import dev.mailrun.engine.Listings;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers linearizable queries on the leader. Every callback runs exactly once. */
public final class PartitionReader {
  private static final QueryResult NOT_LEADER = Results.toQueryResult(NodeResults.NOT_LEADER);

  private final Leadership leadership;
  private final QueryLimiter limiter;
  private final Map<String, List<CloseWatcher>> watchersByRunId = new LinkedHashMap<>();
  private List<Runnable> awaitingCheckpointStart = new ArrayList<>();
  private List<Runnable> awaitingCheckpointStored = new ArrayList<>();

  PartitionReader(Leadership leadership, QueryLimiter limiter) {
    this.leadership = leadership;
    this.limiter = limiter;
  }

  /** Executes a valid query. */
  public void read(Query query, Consumer<QueryResult> callback) {
    read(query, query.getDescribe().getWaitMs(), callback);
  }

  private void read(Query query, int waitMillis, Consumer<QueryResult> callback) {
    confirmLeadership(
        confirmed -> {
          if (!confirmed) {
            callback.accept(NOT_LEADER);
          } else if (leadership.getEngine().isRestoring()) {
            callback.accept(Results.toQueryResult(NodeResults.RESTORING));
          } else if (query.hasListRuns() || query.hasListDeadLetters()) {
            afterCheckpoint(() -> list(query, callback));
          } else {
            readRun(query, waitMillis, callback);
          }
        });
  }

  /** Reports true once every entry that was committed before this call has been applied. */
  void confirmLeadership(Consumer<Boolean> callback) {
    if (leadership.isActive()) {
      leadership
          .getReplica()
          .confirmRead(confirmed -> callback.accept(confirmed && leadership.isActive()));
    } else {
      callback.accept(false);
    }
  }

  /** Reports true once the store shows whole runs, with all entries committed before this call. */
  void awaitCheckpoint(Consumer<Boolean> callback) {
    confirmLeadership(
        confirmed -> {
          if (confirmed && !leadership.getEngine().isRestoring()) {
            afterCheckpoint(() -> callback.accept(leadership.isActive()));
          } else {
            callback.accept(false);
          }
        });
  }

  private void afterCheckpoint(Runnable action) {
    awaitingCheckpointStart.add(action);
    leadership.getReplica().requestCheckpoint();
  }

  private void readRun(Query query, int waitMillis, Consumer<QueryResult> callback) {
    leadership.loadRun(
        query.getRunId(),
        run ->
            loadItems(
                run,
                query,
                () -> {
                  answerQuery(run, query, waitMillis, callback);
                  run.unpin();
                }));
  }

  /** A query can read thousands of items, so it avoids the executor that commands wait for. */
  private void loadItems(RunHandle run, Query query, Runnable action) {
    ItemPrefetch prefetch =
        leadership.isActive() ? leadership.getEngine().createQueryPrefetch(run, query) : null;
    if (prefetch == null) {
      action.run();
      return;
    }
    scanStore(
        store -> {
          prefetch.readItems(store);
          return prefetch;
        },
        loaded -> loaded.runWithItems(action));
  }

  private <T> void scanStore(Function<KeyValueReader, T> scan, Consumer<T> callback) {
    Consumer<T> onResult =
        result -> {
          limiter.release();
          callback.accept(result);
        };
    limiter.acquire(() -> leadership.getContext().scanStore(scan, onResult));
  }

  private void answerQuery(
      RunHandle run, Query query, int waitMillis, Consumer<QueryResult> callback) {
    if (!leadership.isActive()) {
      callback.accept(NOT_LEADER);
    } else if (waitMillis > 0 && run.exists() && !run.isClosed()) {
      new CloseWatcher(query, callback).start(waitMillis);
    } else if (isOverdue(run)) {
      expireAndRead(query, callback);
    } else {
      callback.accept(leadership.getEngine().query(run, query));
    }
  }

  private boolean isOverdue(RunHandle run) {
    return run.getDeadline() <= leadership.getEngine().getLogTime();
  }

  /** The log has decided the wait. Recording that first gives all readers the same entry. */
  private void expireAndRead(Query query, Consumer<QueryResult> callback) {
    leadership.submit(
        TimerService.createExpiry(query.getRunId()),
        result -> {
          if (Results.isRetryable(result)) {
            callback.accept(NOT_LEADER);
          } else {
            readRun(query, 0, callback);
          }
        });
  }

  private void list(Query query, Consumer<QueryResult> callback) {
    if (!leadership.isActive()) {
      callback.accept(NOT_LEADER);
      return;
    }
    SlotRange slots = leadership.getReplica().getSlots();
    scanStore(
        store -> Listings.list(store, slots, query),
        // A former leader's slots may have been cleared during the scan.
        result -> callback.accept(leadership.isActive() ? result : NOT_LEADER));
  }

  void onRunClosed(String runId) {
    if (!watchersByRunId.isEmpty()) {
      List.copyOf(watchersByRunId.getOrDefault(runId, List.of())).forEach(CloseWatcher::finish);
    }
  }

  void onCheckpointStart() {
    awaitingCheckpointStored.addAll(awaitingCheckpointStart);
    awaitingCheckpointStart = new ArrayList<>();
  }

  void onCheckpointStored() {
    List<Runnable> listings = awaitingCheckpointStored;
    awaitingCheckpointStored = new ArrayList<>();
    listings.forEach(Runnable::run);
  }

  void abort() {
    List.copyOf(watchersByRunId.keySet()).forEach(this::onRunClosed);
    onCheckpointStart();
    onCheckpointStored();
  }

  /** A describe query that is executed again when its run closes or its wait ends. */
  private final class CloseWatcher {
    private final Query query;
    private final Consumer<QueryResult> callback;
    private EventLoop.@Nullable ScheduledTask timeout;

    CloseWatcher(Query query, Consumer<QueryResult> callback) {
      this.query = query;
      this.callback = callback;
    }

    void start(int waitMillis) {
      watchersByRunId.computeIfAbsent(query.getRunId(), _ -> new ArrayList<>()).add(this);
      timeout =
          leadership.getContext().loop().schedule(MILLISECONDS.toNanos(waitMillis), this::finish);
    }

    void finish() {
      if (timeout != null) {
        timeout.cancel();
      }
      watchersByRunId.computeIfPresent(
          query.getRunId(),
          (_, watchers) -> watchers.remove(this) && watchers.isEmpty() ? null : watchers);
      // The caller may be in the middle of applying an entry.
      leadership.getContext().loop().execute(() -> read(query, 0, callback));
    }
  }
}
