package dev.mailrun.server.dispatch;

import dev.mailrun.engine.ItemPrefetch;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.server.partition.DueQueue;
import dev.mailrun.server.partition.Leadership;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one workflow in one partition that need a worker. Runs woken by a live event go
 * first; timeouts and older backlog get a paced share, and parked runs a smaller one.
 */
final class WorkflowQueue {
  private static final int LIVE_PER_TURN = 512;
  private static final int SWEPT_PER_TURN = 32;
  private static final int PARKED_PER_TURN = 2;
  private static final int MIN_LOADING = 4;
  private static final int MAX_LOADING = 256;

  /** This fraction of the backlog's quota goes before live runs, and may use every credit. */
  private static final int BACKLOG_PRIORITY_DIVISOR = 4;

  /** How long other runs overtake one whose compatible workers are busy or absent. */
  private static final long DEFERRAL_MILLIS = 100;

  private static final long END_OF_TIME = Long.MAX_VALUE - 1;

  enum Priority {
    LIVE,
    /** A timeout that was recorded while the backlog is held for reclaiming. */
    NEW_TIMEOUT,
    BACKLOG
  }

  /** One pass over all parked runs, whatever their retry time, for workers of a new build. */
  private record ParkedSweep(DueQueue queue, Predicate<WorkerSession> filter) {}

  /**
   * A run that has left its queue and is being loaded.
   *
   * @param sweep the sweep that yielded the run, which ignores its retry time, or null
   * @param requeue returns the run to its queue if the credits run out while it loads. A live run
   *     must stay in the live queue, which admission control counts.
   */
  private record Candidate(String runId, @Nullable ParkedSweep sweep, Consumer<String> requeue) {}

  private final Leadership leadership;
  private final TaskRouter router;
  private final AssignmentTable assignments;
  private final WorkerPool pool;
  private final Predicate<WorkerSession> supportedWorkers;
  private final int capacity;
  private final ArrayDeque<String> live = new ArrayDeque<>();
  private final ArrayDeque<String> newTimeouts = new ArrayDeque<>();
  private final DueQueue backlog;
  private final DueQueue parked;
  private @Nullable ParkedSweep sweep;

  /** Until its first poll, a sweep takes the announced runs that a scan cannot see yet. */
  private boolean isSweepNew;

  private int loadingCount;

  WorkflowQueue(TaskRouter router, AssignmentTable assignments, WorkerPool pool) {
    this.leadership = router.leadership();
    this.router = router;
    this.assignments = assignments;
    this.pool = pool;
    this.supportedWorkers = router::supportsWorker;
    this.capacity = leadership.getContext().limits().queueCapacity();
    this.backlog = new DueQueue(leadership, Table.RUNNABLE, pool.workflow);
    this.parked = new DueQueue(leadership, Table.PARKED, pool.workflow);
  }

  void add(Table index, RunHandle run, long dueTime, Priority priority) {
    ArrayDeque<String> queue = priority == Priority.LIVE ? live : newTimeouts;
    if (index == Table.PARKED) {
      parked.add(run.getSlot(), run.getRunId(), dueTime);
      if (sweep != null && isSweepNew) {
        sweep.queue().retry(run.getRunId(), 0);
      }
    } else if (priority != Priority.BACKLOG
        && queue.size() < capacity
        && dueTime <= leadership.getTime()) {
      queue.add(run.getRunId());
      requestTurn();
    } else {
      backlog.add(run.getSlot(), run.getRunId(), dueTime);
    }
  }

  void retryParkedRuns(String buildId) {
    isSweepNew = true;
    sweep =
        new ParkedSweep(
            new DueQueue(leadership, Table.PARKED, pool.workflow),
            supportedWorkers.and(worker -> worker.hello.getBuildId().equals(buildId)));
  }

  /** Dispatches the runs of one turn. {@code holdsIndexes} omits all that a scan may yield. */
  void poll(boolean holdsIndexes) {
    isSweepNew = false;
    int quota = leadership.getHandlerQuota();
    if (holdsIndexes) {
      dispatchListedRuns(live, LIVE_PER_TURN, false);
      dispatchListedRuns(newTimeouts, quota, true);
      return;
    }
    long now = leadership.getTime();
    dispatchListedRuns(newTimeouts, quota, false);
    dispatchDueRuns(backlog, now, Math.ceilDiv(quota, BACKLOG_PRIORITY_DIVISOR), false, null);
    dispatchListedRuns(live, LIVE_PER_TURN, false);
    dispatchDueRuns(backlog, now, quota, true, null);
    if (backlog.hasDueRun(now) && pool.findWorker(true, supportedWorkers) != null) {
      leadership.getPacer().markQuotaExhausted();
    }
    dispatchDueRuns(parked, now, PARKED_PER_TURN, true, null);
    if (sweep != null) {
      dispatchDueRuns(sweep.queue(), END_OF_TIME, SWEPT_PER_TURN, true, sweep);
      if ((sweep.queue().isExhausted() && loadingCount == 0) || !pool.hasWorker(sweep.filter())) {
        sweep = null;
      }
    }
  }

  /** Returns whether {@link #poll} has nothing to do until the next run or sweep is added. */
  boolean isIdle() {
    return live.isEmpty()
        && newTimeouts.isEmpty()
        && loadingCount == 0
        && sweep == null
        && backlog.isIdle()
        && parked.isIdle();
  }

  /** Returns the number of live runs that wait because this node commits tasks too slowly. */
  int countDelayedRuns() {
    return pool.isLimitedByCommits() ? live.size() : 0;
  }

  boolean hasHandlerBacklog() {
    return pool.isLimitedByCommits() && hasTaskBacklog();
  }

  boolean hasTaskBacklog() {
    return backlog.getSize() > MAX_LOADING && backlog.hasDueRun(leadership.getTime());
  }

  void forEachQueue(Consumer<DueQueue> action) {
    action.accept(backlog);
    action.accept(parked);
  }

  private void dispatchListedRuns(ArrayDeque<String> runIds, int limit, boolean mustLeaveReserve) {
    for (int count = 0; !runIds.isEmpty() && canLoad(mustLeaveReserve, supportedWorkers); count++) {
      if (count == limit) {
        requestTurn();
        return;
      }
      loadRun(new Candidate(runIds.removeFirst(), null, runIds::addFirst));
    }
  }

  private void dispatchDueRuns(
      DueQueue queue, long now, int limit, boolean mustLeaveReserve, @Nullable ParkedSweep source) {
    Predicate<WorkerSession> filter = source == null ? supportedWorkers : source.filter();
    for (int count = 0; queue.hasDueRun(now) && canLoad(mustLeaveReserve, filter); count++) {
      if (count == limit) {
        requestTurn();
        break;
      }
      loadRun(new Candidate(queue.removeFirst(), source, runId -> queue.retry(runId, 0)));
    }
    queue.refill(now);
  }

  /** Returns whether a worker is likely to take one more task than those that are loading. */
  private boolean canLoad(boolean mustLeaveReserve, Predicate<WorkerSession> filter) {
    WorkerSession worker = pool.findWorker(mustLeaveReserve, filter);
    if (worker == null) {
      pool.markStarved();
      return false;
    }
    long affordableCount = worker.countAffordableTasks(pool.getRecentTaskBytes());
    return loadingCount < Math.clamp(affordableCount, MIN_LOADING, MAX_LOADING)
        && leadership.canLoadTask();
  }

  private void loadRun(Candidate candidate) {
    if (!assignments.isAssigned(candidate.runId())) {
      loadingCount++;
      leadership.loadRun(candidate.runId(), run -> loadItems(candidate, run));
    }
  }

  private void loadItems(Candidate candidate, RunHandle run) {
    WorkerSession worker = findWorkerOrRequeue(candidate, run);
    ItemPrefetch prefetch = worker == null ? null : router.createTaskPrefetch(run, worker);
    if (prefetch == null) {
      finishLoad(run, worker);
    } else {
      leadership.loadItems(prefetch, () -> finishLoad(run, findWorkerOrRequeue(candidate, run)));
    }
  }

  private void finishLoad(RunHandle run, @Nullable WorkerSession worker) {
    if (loadingCount-- >= MIN_LOADING) {
      requestTurn();
    }
    if (worker == null) {
      run.unpin();
    } else {
      assignments.assign(run, worker);
    }
  }

  /** Returns null if {@code run} needs no task, or if it was queued again for lack of a worker. */
  private @Nullable WorkerSession findWorkerOrRequeue(Candidate candidate, RunHandle run) {
    if (!leadership.isActive()) {
      return null;
    }
    ParkedSweep source = candidate.sweep();
    Table index = run.getDueTime(Table.PARKED) == Long.MAX_VALUE ? Table.RUNNABLE : Table.PARKED;
    if (run.getDueTime(index) > (source == null ? leadership.getTime() : END_OF_TIME)
        || !run.getWorkflow().equals(pool.workflow)
        || assignments.isAssigned(run.getRunId())) {
      return null;
    }
    Predicate<WorkerSession> compatible = router.createCompatibilityFilter(run);
    WorkerSession worker =
        router.findWorker(
            run,
            pool,
            source == null
                ? Objects.requireNonNullElse(router.createUntriedFilter(run, pool), compatible)
                : compatible.and(source.filter()));
    if (worker != null) {
      return worker;
    }
    if (pool.findWorker(false, source == null ? supportedWorkers : source.filter()) == null) {
      candidate.requeue().accept(run.getRunId());
    } else if (source == null) {
      deferRun(index, run);
    }
    return null;
  }

  private void deferRun(Table index, RunHandle run) {
    pool.markStarved();
    DueQueue queue = index == Table.PARKED ? parked : backlog;
    if (queue.getSize() < capacity) {
      queue.retry(run.getRunId(), leadership.getTime() + DEFERRAL_MILLIS);
    } else {
      queue.add(run.getSlot(), run.getRunId(), run.getDueTime(index));
    }
  }

  private void requestTurn() {
    leadership.getContext().turns().requestTurn();
  }
}
