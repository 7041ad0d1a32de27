package dev.mailrun.server.dispatch;

import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.server.partition.DueQueue;
import dev.mailrun.server.partition.Leadership;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one workflow in one partition that need a worker. Runs woken by a live event go
 * first; timeouts and older backlog get a paced share, and parked runs a smaller one.
 */
final class WorkflowQueue {
  private static final int LIVE_CAPACITY = 4_096;
  private static final int LIVE_PER_TURN = 512;
  private static final int SWEPT_PER_TURN = 32;
  private static final int PARKED_PER_TURN = 2;
  private static final int MAX_LOADING = 256;

  /** This fraction of the backlog's quota goes before live runs, and may use every credit. */
  private static final int BACKLOG_PRIORITY_DIVISOR = 4;

  private static final long END_OF_TIME = Long.MAX_VALUE - 1;

  private final PartitionDispatcher dispatcher;
  private final Leadership leadership;
  private final WorkerPool pool;
  private final ArrayDeque<String> live = new ArrayDeque<>();
  private final DueQueue backlog;
  private final DueQueue parked;
  private @Nullable ParkedSweep sweep;
  private int loadingCount;

  /** One pass over all parked runs, whatever their retry time, for workers of a new build. */
  private record ParkedSweep(DueQueue queue, String buildId) {}

  WorkflowQueue(PartitionDispatcher dispatcher, Leadership leadership, WorkerPool pool) {
    this.dispatcher = dispatcher;
    this.leadership = leadership;
    this.pool = pool;
    this.backlog = new DueQueue(leadership, Table.RUNNABLE, pool.workflow);
    this.parked = new DueQueue(leadership, Table.PARKED, pool.workflow);
  }

  void add(Table index, RunHandle run, long dueTime, boolean isLive) {
    if (index == Table.PARKED) {
      parked.add(run.getSlot(), run.getRunId(), dueTime);
    } else if (isLive && live.size() < LIVE_CAPACITY && dueTime <= leadership.getTime()) {
      live.add(run.getRunId());
      leadership.getContext().turns().requestTurn();
    } else {
      backlog.add(run.getSlot(), run.getRunId(), dueTime);
    }
  }

  void retryParkedRuns(String buildId) {
    sweep = new ParkedSweep(new DueQueue(leadership, Table.PARKED, pool.workflow), buildId);
  }

  void poll() {
    long now = leadership.getTime();
    int quota = leadership.getHandlerQuota();
    dispatchDueRuns(backlog, now, Math.ceilDiv(quota, BACKLOG_PRIORITY_DIVISOR), false, null);
    dispatchLiveRuns();
    dispatchDueRuns(backlog, now, quota, true, null);
    if (backlog.hasDueRun(now) && pool.findWorker(true, null) != null) {
      leadership.getPacer().markQuotaExhausted();
    }
    dispatchDueRuns(parked, now, PARKED_PER_TURN, true, null);
    if (sweep != null) {
      dispatchDueRuns(sweep.queue(), END_OF_TIME, SWEPT_PER_TURN, true, sweep.buildId());
      if (sweep.queue().isExhausted() || !pool.hasBuild(sweep.buildId())) {
        sweep = null;
      }
    }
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

  private void dispatchLiveRuns() {
    for (int count = 0; !live.isEmpty() && hasWorker(false, null); count++) {
      if (count == LIVE_PER_TURN) {
        leadership.getContext().turns().requestTurn();
        return;
      }
      loadAndAssign(live.removeFirst(), null, live::addFirst);
    }
  }

  private void dispatchDueRuns(
      DueQueue queue, long now, int limit, boolean mustLeaveReserve, @Nullable String buildId) {
    for (int count = 0; queue.hasDueRun(now) && hasWorker(mustLeaveReserve, buildId); count++) {
      if (count == limit) {
        leadership.getContext().turns().requestTurn();
        break;
      }
      loadAndAssign(queue.removeFirst(), buildId, runId -> queue.retry(runId, 0));
    }
    queue.refill(now);
  }

  private boolean hasWorker(boolean mustLeaveReserve, @Nullable String buildId) {
    if (loadingCount >= MAX_LOADING) {
      return false;
    }
    if (pool.findWorker(mustLeaveReserve, buildId) == null) {
      pool.markStarved();
      return false;
    }
    return true;
  }

  /**
   * Loads a run and sends its task.
   *
   * @param sweptBuildId the build that must get the task, even before its retry time, or null
   * @param requeue returns the run to its queue if the credits run out while it loads. A live run
   *     must stay in the live queue, which admission control counts.
   */
  private void loadAndAssign(
      String runId, @Nullable String sweptBuildId, Consumer<String> requeue) {
    if (dispatcher.isAssigned(runId)) {
      return;
    }
    loadingCount++;
    dispatcher.loadTask(
        runId,
        run -> {
          if (loadingCount-- == MAX_LOADING) {
            leadership.getContext().turns().requestTurn();
          }
          if (!leadership.isActive() || !assignIfDue(run, sweptBuildId, requeue)) {
            run.unpin();
          }
        });
  }

  /** Returns whether an assignment has taken over the pin of {@code run}. */
  private boolean assignIfDue(
      RunHandle run, @Nullable String sweptBuildId, Consumer<String> requeue) {
    long dueTime = Math.min(run.getDueTime(Table.RUNNABLE), run.getDueTime(Table.PARKED));
    if (dueTime > (sweptBuildId == null ? leadership.getTime() : END_OF_TIME)
        || !run.getWorkflow().equals(pool.workflow)
        || dispatcher.isAssigned(run.getRunId())) {
      return false;
    }
    WorkerSession worker = pool.findWorker(false, sweptBuildId);
    if (worker == null) {
      requeue.accept(run.getRunId());
      return false;
    }
    return dispatcher.assign(run, pool, worker);
  }

  void forEachQueue(Consumer<DueQueue> action) {
    action.accept(backlog);
    action.accept(parked);
  }
}
