package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.ReclaimTask;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.limit.PermitIssuer;
import dev.mailrun.server.limit.SparePermits;
import dev.mailrun.server.partition.CommandRouter;
import dev.mailrun.server.partition.Leadership;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts the runnable runs of one leadership into the queues of their workflows, and polls those. */
final class PartitionDispatcher implements Leadership.Service {
  private final Leadership leadership;
  private final TaskRouter router;
  private final ReclaimWindow reclaimWindow;
  private final PauseDetector pauseDetector;
  private final BuildTracker builds;
  private final AssignmentTable assignments;
  private final LimitDispatcher limits;
  private final PermitIssuer issuer;
  private final Runnable onEnd;
  private final Map<String, WorkflowQueue> queuesByWorkflow = new HashMap<>();

  /** The queues that are not idle, so that a turn costs nothing for a workflow without work. */
  private final Set<WorkflowQueue> activeQueues = new LinkedHashSet<>();

  private PartitionPolicy policy;
  private boolean isolated;

  PartitionDispatcher(
      Leadership leadership,
      ReconnectPeriod reconnectPeriod,
      Function<String, WorkerPool> poolsByWorkflow,
      BuildTracker.AttachedWorkers attachedWorkers,
      Supplier<CommandRouter> commandRouter,
      SparePermits sparePermits,
      TaskMemory memory,
      Runnable onEnd) {
    this.leadership = leadership;
    this.router =
        new TaskRouter(
            leadership,
            new RunHints(),
            new ExcludedRuns(leadership.getContext().loop()),
            leadership.getContext().loop().getNanoTime());
    this.reclaimWindow = new ReclaimWindow(leadership, reconnectPeriod);
    this.pauseDetector = new PauseDetector(leadership);
    this.builds = new BuildTracker(leadership, attachedWorkers);
    this.assignments =
        new AssignmentTable(router, reclaimWindow, builds, memory, poolsByWorkflow, this::requeue);
    this.limits =
        new LimitDispatcher(router, assignments, this::findPool, commandRouter, sparePermits);
    this.issuer = new PermitIssuer(leadership);
    this.onEnd = onEnd;
    this.policy = leadership.getEngine().getPolicy();
  }

  Leadership getLeadership() {
    return leadership;
  }

  ReclaimWindow getReclaimWindow() {
    return reclaimWindow;
  }

  AssignmentTable getAssignments() {
    return assignments;
  }

  LimitDispatcher getLimits() {
    return limits;
  }

  PermitIssuer getIssuer() {
    return issuer;
  }

  private @Nullable WorkerPool findPool(String workflow) {
    WorkflowQueue queue = queuesByWorkflow.get(workflow);
    return queue == null ? null : queue.getPool();
  }

  /** See {@link AssignmentTable#reclaim}. */
  Response.Builder reclaim(RunHandle run, WorkerSession worker, ReclaimTask request) {
    Response.Builder response = assignments.reclaim(run, worker, request);
    if (response.hasTaskToken()) {
      limits.onTaskReclaimed(requireNonNull(assignments.findAssignment(request.getRunId())));
    }
    return response;
  }

  /** Starts to queue the runs of a workflow. Until then they are only in the due indexes. */
  void addWorkflow(WorkerPool pool) {
    var queue = new WorkflowQueue(router, assignments, reclaimWindow, pool);
    queuesByWorkflow.put(pool.workflow, queue);
    activeQueues.add(queue);
  }

  void removeWorkflow(String workflow) {
    activeQueues.remove(queuesByWorkflow.remove(workflow));
  }

  void onWorkerClosed(WorkerHello worker) {
    builds.onWorkerClosed(worker, getAssignments()::hasAssignment);
  }

  void onBuildAttached(String workflow, WorkerHello worker) {
    builds.onBuildAttached(workflow, worker);
    retryParkedRuns(workflow, worker.getBuildId());
  }

  private void retryParkedRuns(String workflow, String buildId) {
    WorkflowQueue queue = activateQueue(workflow);
    if (queue != null) {
      queue.retryParkedRuns(buildId);
    }
  }

  @Override
  public void onDue(Table index, RunHandle run, long expiredDeadline) {
    if ((index != Table.RUNNABLE && index != Table.PARKED && index != Table.LIMITED)
        || assignments.isAssigned(run.getRunId())) {
      return;
    }
    // The backlog is held while the window is open, so it must get exactly the inherited runs.
    boolean isLive =
        reclaimWindow.isOpen()
            ? !reclaimWindow.isInherited(run)
            : expiredDeadline == Long.MAX_VALUE;
    WorkflowQueue queue = enqueue(run, isLive, expiredDeadline);
    if (queue != null && leadership.findRefusal() == null && checkLeadership()) {
      queue.startOnlyLiveRun();
    }
  }

  @Override
  public void prepareRunnable(RunHandle run) {
    if (!assignments.isAssigned(run.getRunId())
        && queuesByWorkflow.containsKey(run.getWorkflow())) {
      router.prepareTask(run);
    }
  }

  private void requeue(Assignment assignment) {
    limits.onTaskEnded(assignment);
    // A run that has made progress was released to let others pass, and so queues behind them.
    boolean wasReleased =
        assignment.wasAbandoned
            && assignment.worker.isAttached()
            && !assignment.hasSubmittedCommand();
    WorkflowQueue queue =
        wasReleased && !assignment.isRedelivery ? activateQueue(assignment.workflow) : null;
    if (queue == null || !queue.tryAddReleasedRun(assignment.getRun())) {
      enqueue(assignment.getRun(), true, Long.MAX_VALUE);
    }
  }

  /** Returns the queue of the run, or null if it has no work or its workflow has no queue. */
  private @Nullable WorkflowQueue enqueue(RunHandle run, boolean isLive, long expiredDeadline) {
    if (run.getDueTime(Table.LIMITED) != Long.MAX_VALUE) {
      limits.addRun(run);
      return null;
    }
    boolean hasWork = run.getDueTime(WorkflowQueue.getIndex(run)) != Long.MAX_VALUE;
    WorkflowQueue queue = hasWork ? activateQueue(run.getWorkflow()) : null;
    if (queue != null) {
      queue.addRun(run, isLive, expiredDeadline);
    }
    return queue;
  }

  private @Nullable WorkflowQueue activateQueue(String workflow) {
    WorkflowQueue queue = queuesByWorkflow.get(workflow);
    if (queue != null) {
      activeQueues.add(queue);
    }
    return queue;
  }

  @Override
  public void onLogTime(long logTime) {
    builds.onEntryApplied();
  }

  @Override
  public void poll() {
    if (!checkLeadership()) {
      return;
    }
    builds.poll();
    retryRunsIfVersionsChanged();
    router.excludedRuns().poll(this::rescanRuns);
    limits.poll(reclaimWindow.isOpen());
    for (WorkflowQueue queue : List.copyOf(activeQueues)) {
      queue.poll();
      if (queue.isIdle()) {
        activeQueues.remove(queue);
      }
    }
  }

  private void rescanRuns(String workflow) {
    WorkflowQueue queue = activateQueue(workflow);
    if (queue != null) {
      queue.rescanRuns();
    }
    limits.rescanRuns();
  }

  /** A chosen version, or the end of the restored state, may release any parked run. */
  private void retryRunsIfVersionsChanged() {
    PartitionPolicy previous = policy;
    policy = leadership.getEngine().getPolicy();
    if (previous.getRestored()
        && previous.getSettingsRevision() != policy.getSettingsRevision()
        && (!policy.getRestored()
            || !previous.getChosenVersionsMap().equals(policy.getChosenVersionsMap()))) {
      queuesByWorkflow.values().forEach(queue -> retryParkedRunsOnEachBuild(queue.getPool()));
      leadership.announceUnstoredRuns();
    }
  }

  void retryParkedRunsOnEachBuild(WorkerPool pool) {
    pool.getSessions().stream()
        .map(worker -> worker.hello.getBuildId())
        .distinct()
        .forEach(buildId -> retryParkedRuns(pool.workflow, buildId));
  }

  /** Returns whether tasks may be dispatched. An isolated leader may have a successor. */
  private boolean checkLeadership() {
    boolean wasIsolated = isolated;
    isolated = leadership.getReplica().isIsolated();
    if (isolated && !wasIsolated) {
      assignments.onLeaderIsolated();
    }
    return pauseDetector.checkLeadership() && !isolated;
  }

  int countLiveRuns(String workflow) {
    WorkflowQueue queue = queuesByWorkflow.get(workflow);
    return queue == null ? 0 : queue.countLiveRuns();
  }

  int countWaitingRuns(String workflow) {
    WorkflowQueue queue = queuesByWorkflow.get(workflow);
    return queue == null ? 0 : queue.countWaitingRuns() + limits.countWaitingRuns(workflow);
  }

  @Override
  public void onEnd() {
    onEnd.run();
    assignments.onLeadershipEnd();
    builds.onLeadershipEnd();
    limits.close();
    issuer.close();
  }
}
