package dev.mailrun.server.dispatch;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.server.partition.DueQueue;
import dev.mailrun.server.partition.DueRun;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.Scheduler.Flow;
import dev.mailrun.server.partition.Scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The runs of one workflow in one partition that need a worker, as flows of the scheduler. */
final class WorkflowQueue {
  private static final int MAX_LOADING = 256;

  /** How long other runs overtake one whose compatible workers are busy or absent. */
  private static final long DEFERRAL_MILLIS = 100;

  private static final long END_OF_TIME = Long.MAX_VALUE - 1;

  /** Bounds the builds whose sweeps run at once. A further one displaces the oldest. */
  private static final int MAX_SWEEPS = 8;

  /** One pass over all parked runs, whatever their retry time, for workers of a new build. */
  private final class ParkedSweep {
    final Predicate<WorkerSession> filter;
    final DueQueue queue;

    /** The runs that this sweep has yielded, and whose tasks have not ended. */
    final Set<String> assignedRunIds = new HashSet<>();

    /** Until its first poll, a sweep takes the announced runs that a scan cannot see yet. */
    boolean isNew = true;

    ParkedSweep(String buildId) {
      filter = supportedWorkers.and(worker -> worker.hello.getBuildId().equals(buildId));
      queue = createQueue(Table.PARKED, WorkClass.MAINTENANCE, this);
    }

    boolean hasEnded() {
      return (queue.isIdle() && loadingCount == 0 && assignedRunIds.isEmpty())
          || !pool.hasWorker(filter);
    }
  }

  /**
   * A run that bypasses the due queues.
   *
   * @param isPaced whether a timeout has woken it, so that its task counts in a {@link TaskWindow}
   */
  private record LiveRun(String runId, boolean isPaced) {}

  /**
   * A run that has left its queue and is being loaded.
   *
   * @param sweep the sweep that yielded the run, or null
   * @param requeue returns the run to its queue if the credits run out while it loads
   */
  private record Candidate(
      String runId,
      boolean isLive,
      boolean isPaced,
      boolean isRedelivery,
      @Nullable ParkedSweep sweep,
      Runnable requeue) {}

  /** Keeps a worker's credit from later runs while a run waits for a read. */
  private final class CreditReservation {
    private final int sizeBytes = pool.getRecentTaskBytes();
    private @Nullable WorkerSession worker;
    private final int pacedTaskCount;
    private boolean isReleased;

    CreditReservation(Candidate candidate) {
      pacedTaskCount = candidate.isPaced() ? 1 : 0;
    }

    /** Does nothing if the read has already completed. */
    void acquire(WorkerSession worker) {
      if (!isReleased) {
        this.worker = worker;
        worker.reserveCredits(pool.workflow, 1, sizeBytes);
        worker.getWindow(pool.workflow).reserveTasks(pacedTaskCount);
      }
    }

    void release() {
      isReleased = true;
      if (worker != null) {
        worker.reserveCredits(pool.workflow, -1, -sizeBytes);
        worker.getWindow(pool.workflow).reserveTasks(-pacedTaskCount);
        requestTurn();
      }
    }
  }

  private final Leadership leadership;
  private final TaskRouter router;
  private final AssignmentTable assignments;
  private final ReclaimWindow reclaimWindow;
  private final WorkerPool pool;
  private final Predicate<WorkerSession> supportedWorkers;
  private final Predicate<WorkerSession> workersWithRoom;
  private final int capacity;
  private final ArrayDeque<LiveRun> live = new ArrayDeque<>();

  /** The scheduler has already charged these runs, so they precede all flows. */
  private final ArrayDeque<LiveRun> released = new ArrayDeque<>();

  private final DueQueue backlog;
  private final DueQueue parked;
  private final Flow liveFlow;
  private final SequencedMap<String, ParkedSweep> sweepsByBuildId = new LinkedHashMap<>();

  /** Whether a run has left {@link #backlog} until the reclaim window closes. */
  private boolean hasSkippedInheritedRun;

  private int loadingCount;
  private long deferralEndTime;

  WorkflowQueue(
      TaskRouter router,
      AssignmentTable assignments,
      ReclaimWindow reclaimWindow,
      WorkerPool pool) {
    this.leadership = router.leadership();
    this.router = router;
    this.assignments = assignments;
    this.reclaimWindow = reclaimWindow;
    this.pool = pool;
    this.supportedWorkers = _ -> router.acceptsCommits();
    this.workersWithRoom = worker -> worker.hasRoomForPacedTask(pool.workflow);
    this.capacity = leadership.getContext().limits().queueCapacity();
    this.liveFlow = new Flow(WorkClass.LIVE_TASK, pool.flowGroup, () -> startLiveRun(live, false));
    this.backlog = createQueue(Table.RUNNABLE, WorkClass.BACKLOG_TASK, null);
    this.parked = createQueue(Table.PARKED, WorkClass.MAINTENANCE, null);
  }

  private DueQueue createQueue(Table index, WorkClass workClass, @Nullable ParkedSweep sweep) {
    return new DueQueue(
        leadership,
        index,
        pool.workflow,
        _ -> true,
        workClass,
        pool.flowGroup,
        queue -> startDueRun(queue, sweep));
  }

  WorkerPool getPool() {
    return pool;
  }

  /** Returns the due index that has the handler work of {@code run}, if any. */
  static Table getIndex(RunHandle run) {
    return run.getDueTime(Table.PARKED) == Long.MAX_VALUE ? Table.RUNNABLE : Table.PARKED;
  }

  /**
   * Adds a run. The task of a timeout counts as live if it can start at once, and otherwise keeps
   * its {@code deadline} as its rank in the backlog.
   */
  void addRun(RunHandle run, boolean isLive, long deadline) {
    Table index = getIndex(run);
    long dueTime = run.getDueTime(index);
    if (index == Table.PARKED) {
      parked.addRun(createEntry(run, dueTime));
      for (ParkedSweep sweep : sweepsByBuildId.values()) {
        if (sweep.isNew) {
          sweep.queue.addRun(createEntry(run, 0));
        }
      }
    } else if (dueTime > leadership.getTime()) {
      backlog.addRun(createEntry(run, dueTime));
    } else if (isLive ? live.size() < capacity : deadline != Long.MAX_VALUE && canStartRun()) {
      live.add(new LiveRun(run.getRunId(), !isLive));
      requestTurn();
    } else {
      backlog.addRun(createEntry(run, Math.min(dueTime, deadline)));
      if (deadline != Long.MAX_VALUE) {
        leadership.getScheduler().refundTaskToken();
      }
    }
  }

  /**
   * Starts a live run that waits behind no other, while its command has left it decoded. Once
   * credits are scarce, live runs queue up and the scheduler shares the credits.
   */
  void startOnlyLiveRun() {
    if (live.size() == 1 && released.isEmpty()) {
      startLiveRun(live, false);
    }
  }

  /** Returns false if {@code run} is not due, or if too many released runs wait. */
  boolean tryAddReleasedRun(RunHandle run) {
    return run.getDueTime(Table.RUNNABLE) <= leadership.getTime()
        && released.size() < capacity
        && released.add(new LiveRun(run.getRunId(), false));
  }

  private boolean canStartRun() {
    return live.isEmpty()
        && !backlog.hasDueRun(leadership.getTime())
        && pool.hasRoomForTask()
        && pool.hasWorker(workersWithRoom.and(worker -> worker.canTakeTask(pool.workflow)));
  }

  private static DueRun createEntry(RunHandle run, long readyTime) {
    return new DueRun(run.getRunId(), run.getSlot(), 0, run.getDueTime(getIndex(run)), readyTime);
  }

  /** Yields the {@link ExcludedRuns} again. */
  void rescanRuns() {
    backlog.rescanIndex();
    parked.rescanIndex();
  }

  void retryParkedRuns(String buildId) {
    sweepsByBuildId.values().removeIf(sweep -> !pool.hasWorker(sweep.filter));
    sweepsByBuildId.putLast(buildId, new ParkedSweep(buildId));
    if (sweepsByBuildId.size() > MAX_SWEEPS) {
      sweepsByBuildId.pollFirstEntry();
    }
  }

  /**
   * Offers the flows of one turn. An open reclaim window holds all that a scan may yield, which
   * saves loading the inherited runs twice. Once it is extended, it holds only those.
   */
  void poll() {
    sweepsByBuildId.values().forEach(sweep -> sweep.isNew = false);
    int releasedCount = released.size();
    while (releasedCount > 0 && startLiveRun(released, true)) {
      releasedCount--;
    }
    if (!live.isEmpty()) {
      leadership.getScheduler().offerFlow(liveFlow, live.size());
    }
    if (reclaimWindow.isOpen()) {
      if (reclaimWindow.isExtended()) {
        backlog.refill(leadership.getTime());
      }
      return;
    }
    if (hasSkippedInheritedRun) {
      hasSkippedInheritedRun = false;
      backlog.rescanIndex();
    }
    sweepsByBuildId.values().removeIf(ParkedSweep::hasEnded);
    sweepsByBuildId.values().forEach(sweep -> sweep.queue.refill(END_OF_TIME));
    backlog.refill(leadership.getTime());
    parked.refill(leadership.getTime());
  }

  /** Returns whether {@link #poll} has nothing to do until the next run or sweep is added. */
  boolean isIdle() {
    return live.isEmpty()
        && released.isEmpty()
        && loadingCount == 0
        && sweepsByBuildId.isEmpty()
        && !hasSkippedInheritedRun
        && backlog.isIdle()
        && parked.isIdle();
  }

  /** Returns about how many runs in memory need a credit, now or after a deferral. */
  int countWaitingRuns() {
    long now = leadership.getTime();
    int count = live.size() + released.size() + loadingCount + (now <= deferralEndTime ? 1 : 0);
    for (ParkedSweep sweep : sweepsByBuildId.values()) {
      count += sweep.queue.estimateDueRunCount(END_OF_TIME);
    }
    return count + backlog.estimateDueRunCount(now) + parked.estimateDueRunCount(now);
  }

  /** Returns the number of runs that a live command has woken, and that have no task yet. */
  int countLiveRuns() {
    return live.size();
  }

  private boolean startLiveRun(ArrayDeque<LiveRun> runs, boolean isRedelivery) {
    WorkerSession worker = runs.isEmpty() ? null : findWorkerForLoad(supportedWorkers);
    if (worker == null) {
      return false;
    }
    LiveRun run = runs.removeFirst();
    Runnable requeue = () -> runs.addFirst(run);
    loadRun(new Candidate(run.runId(), true, run.isPaced(), isRedelivery, null, requeue), worker);
    return true;
  }

  private boolean startDueRun(DueQueue queue, @Nullable ParkedSweep sweep) {
    long now = sweep == null ? leadership.getTime() : END_OF_TIME;
    Predicate<WorkerSession> filter = sweep == null ? supportedWorkers : sweep.filter;
    WorkerSession worker = queue.hasDueRun(now) ? findWorkerForLoad(filter) : null;
    // A full window is no lack of credits, so it does not mark the pool as starved.
    if (worker != null && !workersWithRoom.test(worker)) {
      worker = pool.findWorker(filter.and(workersWithRoom));
    }
    if (worker == null) {
      return false;
    }
    DueRun entry = Objects.requireNonNull(queue.pollDueRun(now));
    DueRun retry = sweep == null ? entry : entry.withReadyTime(0);
    Runnable requeue = () -> queue.addRun(retry);
    loadRun(new Candidate(entry.runId(), false, true, false, sweep, requeue), worker);
    return true;
  }

  /** Returns a worker with a credit for one more run, or null if no run may start loading. */
  private @Nullable WorkerSession findWorkerForLoad(Predicate<WorkerSession> filter) {
    WorkerSession worker = pool.findWorker(filter);
    if (worker == null) {
      pool.markStarved();
    }
    return loadingCount < MAX_LOADING && leadership.canLoadTask() ? worker : null;
  }

  private void loadRun(Candidate candidate, WorkerSession worker) {
    if (awaitAssignment(candidate)) {
      return;
    }
    loadingCount++;
    var reservation = new CreditReservation(candidate);
    leadership.loadRun(
        candidate.runId(),
        run -> {
          reservation.release();
          loadItems(candidate, run);
        });
    reservation.acquire(worker);
  }

  private void loadItems(Candidate candidate, RunHandle run) {
    WorkerSession worker = findWorkerOrRequeue(candidate, run);
    ItemPrefetch prefetch = worker == null ? null : router.createTaskPrefetch(run, worker);
    if (worker == null || prefetch == null) {
      finishLoad(candidate, run, worker);
      return;
    }
    var reservation = new CreditReservation(candidate);
    leadership.loadItems(
        prefetch,
        () -> {
          reservation.release();
          finishLoad(candidate, run, findWorkerOrRequeue(candidate, run));
        });
    reservation.acquire(worker);
  }

  private void finishLoad(Candidate candidate, RunHandle run, @Nullable WorkerSession worker) {
    loadingCount--;
    if (worker == null) {
      run.unpin();
    } else {
      Assignment assignment = assignments.assign(run, worker, null);
      assignment.isRedelivery = candidate.isRedelivery();
      TaskWindow window = worker.getWindow(pool.workflow);
      if (candidate.isPaced()) {
        window.recordPacedTask(leadership.getContext().loop().getNanoTime());
      } else {
        window.recordLiveTask();
      }
      trackSweptTask(candidate, assignment);
      leadership.getScheduler().chargeBytes(candidate.isLive() ? 0 : pool.getRecentTaskBytes());
    }
  }

  /** Returns whether the run already has a task, whose end queues it again if necessary. */
  private boolean awaitAssignment(Candidate candidate) {
    Assignment assignment = assignments.findAssignment(candidate.runId());
    if (assignment != null) {
      trackSweptTask(candidate, assignment);
    }
    return assignment != null;
  }

  private void trackSweptTask(Candidate candidate, Assignment assignment) {
    ParkedSweep sweep = candidate.sweep();
    if (sweep != null) {
      sweep.assignedRunIds.add(candidate.runId());
      assignment.sweepListener = () -> onSweptTaskEnded(assignment);
    }
  }

  /** A build has not retried a run if its worker released the task, or another build had it. */
  private void onSweptTaskEnded(Assignment assignment) {
    for (ParkedSweep sweep : sweepsByBuildId.values()) {
      if (sweep.assignedRunIds.remove(assignment.runId)
          && (assignment.wasAbandoned || !sweep.filter.test(assignment.worker))
          && getIndex(assignment.getRun()) == Table.PARKED) {
        sweep.queue.addRun(createEntry(assignment.getRun(), 0));
      }
    }
  }

  /**
   * Returns null if {@code run} needs no task, or if it was queued again or excluded for lack of a
   * worker.
   */
  private @Nullable WorkerSession findWorkerOrRequeue(Candidate candidate, RunHandle run) {
    if (!leadership.isActive()) {
      return null;
    }
    ParkedSweep sweep = candidate.sweep();
    Predicate<WorkerSession> sweepFilter = sweep == null ? null : sweep.filter;
    Table index = getIndex(run);
    boolean ignoresRetryTime = sweep != null && index == Table.PARKED;
    if (run.getDueTime(index) > (ignoresRetryTime ? END_OF_TIME : leadership.getTime())
        || !run.getWorkflow().equals(pool.workflow)
        || awaitAssignment(candidate)) {
      return null;
    }
    if (!candidate.isLive() && reclaimWindow.isOpen() && reclaimWindow.isInherited(run)) {
      hasSkippedInheritedRun = true;
      return null;
    }
    Predicate<WorkerSession> compatible = router.createCompatibilityFilter(run);
    WorkerSession worker =
        findWorker(
            candidate,
            run,
            sweepFilter == null
                ? Objects.requireNonNullElse(router.createUntriedFilter(run, pool), compatible)
                : compatible.and(sweepFilter));
    if (worker == null
        && sweepFilter == null
        && router.mayRetryOnSameBuild(run, run.getDueTime(index))) {
      worker = findWorker(candidate, run, compatible);
    }
    if (worker != null || router.excludedRuns().tryExcludeRun(run.getRunId(), pool)) {
      return worker;
    }
    if (pool.findWorker(sweepFilter == null ? supportedWorkers : sweepFilter) == null) {
      candidate.requeue().run();
    } else if (sweepFilter == null) {
      deferRun(index, run);
    }
    return null;
  }

  /** A paced run that has been loaded exceeds a window only if no suitable worker has room. */
  private @Nullable WorkerSession findWorker(
      Candidate candidate, RunHandle run, Predicate<WorkerSession> filter) {
    WorkerSession worker =
        candidate.isPaced() ? router.findWorker(run, pool, filter.and(workersWithRoom)) : null;
    return worker != null ? worker : router.findWorker(run, pool, filter);
  }

  private void deferRun(Table index, RunHandle run) {
    pool.markStarved();
    DueQueue queue = index == Table.PARKED ? parked : backlog;
    deferralEndTime = leadership.getTime() + DEFERRAL_MILLIS;
    queue.addRun(createEntry(run, deferralEndTime));
  }

  private void requestTurn() {
    leadership.getContext().turns().requestTurn();
  }
}
