package dev.mailrun.server.dispatch;

import dev.mailrun.engine.ItemPrefetch;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.server.partition.DueQueue;
import dev.mailrun.server.partition.DueRun;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.Scheduler.Flow;
import dev.mailrun.server.partition.Scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The runs of one workflow in one partition that need a worker, as flows of the scheduler. */
final class WorkflowQueue {
  private static final int MIN_LOADING = 4;
  private static final int MAX_LOADING = 256;

  /** How long other runs overtake one whose compatible workers are busy or absent. */
  private static final long DEFERRAL_MILLIS = 100;

  private static final long END_OF_TIME = Long.MAX_VALUE - 1;

  /** One pass over all parked runs, whatever their retry time, for workers of a new build. */
  private record ParkedSweep(DueQueue queue, Predicate<WorkerSession> filter) {}

  /**
   * A run that has left its queue and is being loaded.
   *
   * @param sweep the sweep that yielded the run, which ignores its retry time, or null
   * @param requeue returns the run to its queue if the credits run out while it loads. A live run
   *     must stay in the live queue, which admission control counts.
   */
  private record Candidate(
      String runId, boolean isLive, @Nullable ParkedSweep sweep, Runnable requeue) {}

  private final Leadership leadership;
  private final TaskRouter router;
  private final AssignmentTable assignments;
  private final WorkerPool pool;
  private final Predicate<WorkerSession> supportedWorkers;
  private final int capacity;
  private final ArrayDeque<String> live = new ArrayDeque<>();
  private final DueQueue backlog;
  private final DueQueue parked;
  private final Flow liveFlow = new Flow(WorkClass.LIVE_TASK, this::startLiveRun);
  private final Flow backlogFlow;
  private final Flow parkedFlow = new Flow(WorkClass.MAINTENANCE, this::startParkedRun);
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
    this.backlog = createQueue(Table.RUNNABLE);
    this.parked = createQueue(Table.PARKED);
    this.backlogFlow = new Flow(WorkClass.BACKLOG_TASK, () -> startDueRun(backlog, null));
  }

  private DueQueue createQueue(Table index) {
    return new DueQueue(leadership, index, pool.workflow, _ -> true);
  }

  /** Returns the due index that has the handler work of {@code run}, if any. */
  static Table getIndex(RunHandle run) {
    return run.getDueTime(Table.PARKED) == Long.MAX_VALUE ? Table.RUNNABLE : Table.PARKED;
  }

  /** Adds a run. The task of a timeout keeps its {@code deadline} as its rank in the backlog. */
  void addRun(RunHandle run, boolean isLive, long deadline) {
    Table index = getIndex(run);
    long dueTime = run.getDueTime(index);
    if (index == Table.PARKED) {
      parked.addRun(createEntry(run, dueTime));
      if (sweep != null && isSweepNew) {
        sweep.queue().addRun(createEntry(run, 0));
      }
    } else if (dueTime > leadership.getTime()) {
      backlog.addRun(createEntry(run, dueTime));
    } else if (isLive && live.size() < capacity) {
      live.add(run.getRunId());
      requestTurn();
    } else {
      backlog.addRun(createEntry(run, Math.min(dueTime, deadline)));
    }
  }

  private static DueRun createEntry(RunHandle run, long readyTime) {
    return new DueRun(run.getRunId(), run.getSlot(), 0, run.getDueTime(getIndex(run)), readyTime);
  }

  void retryParkedRuns(String buildId) {
    isSweepNew = true;
    sweep =
        new ParkedSweep(
            createQueue(Table.PARKED),
            supportedWorkers.and(worker -> worker.hello.getBuildId().equals(buildId)));
  }

  /** Offers the flows of one turn. {@code holdsIndexes} omits all that a scan may yield. */
  void poll(boolean holdsIndexes) {
    isSweepNew = false;
    offerFlow(liveFlow, !live.isEmpty());
    if (holdsIndexes) {
      return;
    }
    if (sweep != null
        && ((sweep.queue().isIdle() && loadingCount == 0) || !pool.hasWorker(sweep.filter()))) {
      sweep = null;
    }
    boolean hasSweptRun = sweep != null && sweep.queue().refill(END_OF_TIME);
    offerFlow(backlogFlow, backlog.refill(leadership.getTime()));
    offerFlow(parkedFlow, parked.refill(leadership.getTime()) || hasSweptRun);
  }

  private void offerFlow(Flow flow, boolean hasDueRun) {
    if (hasDueRun) {
      leadership.getScheduler().offerFlow(flow);
    }
  }

  /** Returns whether {@link #poll} has nothing to do until the next run or sweep is added. */
  boolean isIdle() {
    return live.isEmpty()
        && loadingCount == 0
        && sweep == null
        && backlog.isIdle()
        && parked.isIdle();
  }

  /** Returns the number of live runs that wait because this node commits tasks too slowly. */
  int countDelayedRuns() {
    return pool.isLimitedByCommits() ? live.size() : 0;
  }

  private boolean startLiveRun() {
    if (live.isEmpty() || !canLoad(supportedWorkers)) {
      return false;
    }
    String runId = live.removeFirst();
    loadRun(new Candidate(runId, true, null, () -> live.addFirst(runId)));
    return true;
  }

  private boolean startParkedRun() {
    return (sweep != null && startDueRun(sweep.queue(), sweep)) || startDueRun(parked, null);
  }

  private boolean startDueRun(DueQueue queue, @Nullable ParkedSweep source) {
    long now = source == null ? leadership.getTime() : END_OF_TIME;
    if (!queue.hasDueRun(now) || !canLoad(source == null ? supportedWorkers : source.filter())) {
      return false;
    }
    DueRun entry = Objects.requireNonNull(queue.pollDueRun(now));
    DueRun retry = source == null ? entry : entry.withReadyTime(0);
    loadRun(new Candidate(entry.runId(), false, source, () -> queue.addRun(retry)));
    return true;
  }

  /** Returns whether a worker is likely to take one more task than those that are loading. */
  private boolean canLoad(Predicate<WorkerSession> filter) {
    WorkerSession worker = pool.findWorker(filter);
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
      finishLoad(candidate, run, worker);
    } else {
      leadership.loadItems(
          prefetch, () -> finishLoad(candidate, run, findWorkerOrRequeue(candidate, run)));
    }
  }

  private void finishLoad(Candidate candidate, RunHandle run, @Nullable WorkerSession worker) {
    if (loadingCount-- >= MIN_LOADING) {
      requestTurn();
    }
    if (worker == null) {
      run.unpin();
    } else {
      assignments.assign(run, worker);
      leadership.getScheduler().chargeBytes(candidate.isLive() ? 0 : pool.getRecentTaskBytes());
    }
  }

  /** Returns null if {@code run} needs no task, or if it was queued again for lack of a worker. */
  private @Nullable WorkerSession findWorkerOrRequeue(Candidate candidate, RunHandle run) {
    if (!leadership.isActive()) {
      return null;
    }
    ParkedSweep source = candidate.sweep();
    Table index = getIndex(run);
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
    if (pool.findWorker(source == null ? supportedWorkers : source.filter()) == null) {
      candidate.requeue().run();
    } else if (source == null) {
      deferRun(index, run);
    }
    return null;
  }

  private void deferRun(Table index, RunHandle run) {
    pool.markStarved();
    DueQueue queue = index == Table.PARKED ? parked : backlog;
    queue.addRun(createEntry(run, leadership.getTime() + DEFERRAL_MILLIS));
  }

  private void requestTurn() {
    leadership.getContext().turns().requestTurn();
  }
}
