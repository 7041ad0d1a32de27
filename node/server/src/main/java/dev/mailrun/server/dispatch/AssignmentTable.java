package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.task.RepeatedCommits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.ReclaimTask;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StepLimits;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.protocol.VersionRules;
import dev.mailrun.server.dispatch.Assignment.State;
import dev.mailrun.server.partition.Leadership;
import dev.mailrun.server.partition.NodeResults;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The assignments of one leadership, and every transition of their state machine.
 *
 * <p>A run has at most one assignment, and an assignment at most one command of its worker in
 * flight. A token is checked here before a command is proposed, and the engine checks the history
 * position when it is applied, so a worker that lost its task records nothing. A reclaim is as safe
 * as a new assignment: it succeeds only if no other worker has the run and its history is the one
 * that the worker has. Whenever an assignment ends, the run's own state decides whether it is
 * queued again, so no wake-up is lost.
 *
 * <p>What a worker does to a task whose record was evicted takes effect, in order, once that record
 * is back in memory, as if the network had delayed it.
 */
final class AssignmentTable {
  private static final CommandResult OK = Results.create(ResultCode.RESULT_CODE_OK, "");

  /** After this code, a worker of any release discards its handler. */
  private static final CommandResult TRUNCATED =
      Results.create(
          ResultCode.RESULT_CODE_TASK_LOST,
          "The run is parked, and the end of the commit may not be recorded");

  private final Leadership leadership;
  private final TaskRouter router;
  private final RunHints hints;
  private final ReclaimWindow reclaimWindow;
  private final BuildTracker builds;
  private final TaskMemory memory;
  private final Function<String, WorkerPool> poolsByWorkflow;
  private final Consumer<Assignment> onRunUnassigned;
  private final Map<String, Assignment> assignmentsByRunId = new LinkedHashMap<>();

  /** By their token's counter. The loss of a worker must not visit the tasks of all others. */
  private final Map<WorkerSession, Map<Long, Assignment>> assignmentsByWorker = new HashMap<>();

  private final long firstCounter;
  private long lastCounter;

  AssignmentTable(
      TaskRouter router,
      ReclaimWindow reclaimWindow,
      BuildTracker builds,
      TaskMemory memory,
      Function<String, WorkerPool> poolsByWorkflow,
      Consumer<Assignment> onRunUnassigned) {
    this.leadership = router.leadership();
    this.router = router;
    this.hints = router.hints();
    this.reclaimWindow = reclaimWindow;
    this.builds = builds;
    this.memory = memory;
    this.poolsByWorkflow = poolsByWorkflow;
    this.onRunUnassigned = onRunUnassigned;
    // Tokens must differ from those of an earlier leadership of this node, whatever its term.
    this.firstCounter = getNanoTime();
    this.lastCounter = firstCounter;
  }

  int getSize() {
    return assignmentsByRunId.size();
  }

  List<WorkerSession> listHolders() {
    return assignmentsByRunId.values().stream().map(each -> each.worker).distinct().toList();
  }

  boolean isAssigned(String runId) {
    return assignmentsByRunId.containsKey(runId);
  }

  @Nullable Assignment findAssignment(String runId) {
    return assignmentsByRunId.get(runId);
  }

  /** Sends the task of an unassigned run that has handler work, and takes over the run's pin. */
  Assignment assign(RunHandle run, WorkerSession worker, @Nullable Permit permit) {
    Task.Builder builder = router.buildTask(run, worker, createToken());
    if (permit != null) {
      builder.setPermit(permit);
    }
    BuildTracker.Build build = builds.prepareTask(builder, run, worker.hello);
    Task task = builder.build();
    int taskBytes = HistoryBlocks.computeExpandedSize(task);
    Assignment assignment = addAssignment(run, worker, task.getToken(), build, taskBytes);
    if (task.getWorkerLossCount() == 0) {
      assignment.markStarted(getNanoTime(), false);
    }
    worker.chargeTasks(assignment.workflow, 1, taskBytes);
    WorkerPool pool = getPool(assignment);
    long unsentBytes = (long) taskBytes + run.estimateHeapBytes();
    pool.addAssignmentBytes(unsentBytes);
    build.runWhenActive(
        () -> {
          pool.addAssignmentBytes(-unsentBytes);
          sendTask(assignment, task);
        });
    return assignment;
  }

  /**
   * While the task waited for its build's record, the run may have been cancelled or terminated, or
   * the worker may have revoked the credit, after whose acknowledgement it may close.
   */
  private void sendTask(Assignment assignment, Task task) {
    if (assignment.isHeld() && assignment.worker.hasNegativeCredits()) {
      unassign(assignment);
    }
    if (!assignment.isHeld()) {
      assignment.worker.chargeTasks(
          assignment.workflow, -1, -HistoryBlocks.computeExpandedSize(task));
      return;
    }
    boolean isOutdated =
        assignment.getRun().getStatus() == RunStatus.RUN_STATUS_CANCELLING
            && !task.getCancelRequested();
    assignment.worker.link.sendTask(
        isOutdated ? task.toBuilder().setCancelRequested(true).build() : task);
    leadership.getContext().metrics().countDispatchedTask();
    markSent(assignment);
  }

  private void markSent(Assignment assignment) {
    assignment.isSent = true;
    updateEvictability(assignment);
  }

  private void updateEvictability(Assignment assignment) {
    memory.setEvictable(
        assignment,
        assignment.isSent && assignment.hasRun() && assignment.getState() == State.EXECUTING);
  }

  /**
   * Runs {@code action} with the run of {@code assignment} in memory, unless the assignment has
   * ended by then. The action must run its argument when it no longer needs the record.
   */
  private void runWithRecord(Assignment assignment, Consumer<Runnable> action) {
    if (assignment.deferredActions != null) {
      assignment.deferredActions.add(action);
    } else if (assignment.hasRun()) {
      memory.setEvictable(assignment, false);
      action.accept(() -> {});
      updateEvictability(assignment);
    } else {
      assignment.deferredActions = new ArrayList<>(List.of(action));
      leadership.loadAssignedRun(
          assignment.runId,
          assignment.getEvictedSizeBytes(),
          (run, reservation) -> restoreRecord(assignment, run, reservation::releaseBytes));
    }
  }

  /** Takes over the pin of {@code run}, and runs the actions that have waited for it. */
  private void restoreRecord(Assignment assignment, RunHandle run, Runnable releaseRecord) {
    assignment.adoptRun(run, memory);
    memory.setEvictable(assignment, false);
    List<Consumer<Runnable>> actions = assignment.deferredActions;
    assignment.deferredActions = null;
    if (actions == null) {
      releaseRecord.run();
    } else {
      actions.removeFirst().accept(releaseRecord);
      actions.forEach(action -> action.accept(() -> {}));
    }
    updateEvictability(assignment);
  }

  /** Runs {@code action} with the run in memory, if the worker still holds the task by then. */
  private void runIfHeld(Assignment assignment, Runnable action) {
    runWithRecord(
        assignment,
        releaseRecord -> {
          if (assignment.isHeld()) {
            action.run();
          }
          releaseRecord.run();
        });
  }

  /** Returns the assignment of a run that is in memory, once nothing is deferred for it. */
  private @Nullable Assignment findCurrentAssignment(String runId) {
    Assignment assignment = assignmentsByRunId.get(runId);
    if (assignment != null) {
      restoreRecord(assignment, leadership.getEngine().pinRun(runId), () -> {});
    }
    return assignmentsByRunId.get(runId);
  }

  /** Answers {@code request} for the pinned {@code run}, and takes over the pin. */
  Response.Builder reclaim(RunHandle run, WorkerSession worker, ReclaimTask request) {
    Assignment previous = findCurrentAssignment(run.getRunId());
    CommandResult refusal = checkReclaim(run, previous, worker, request);
    if (refusal != null) {
      run.unpin();
      return Response.newBuilder().setResult(refusal);
    }
    if (previous != null) {
      revoke(previous);
    }
    BuildTracker.Build build = builds.addHolder(run.getWorkflow(), worker.hello);
    Assignment assignment = addAssignment(run, worker, createToken(), build, 0);
    assignment.unreportedBuilds = build.findEarlierBuilds(run);
    assignment.markStarted(getNanoTime(), false);
    markSent(assignment);
    return Response.newBuilder()
        .setResult(OK.toBuilder().setRunStatus(run.getStatus()))
        .setTaskToken(assignment.token);
  }

  private @Nullable CommandResult checkReclaim(
      RunHandle run, @Nullable Assignment previous, WorkerSession worker, ReclaimTask request) {
    if (!leadership.isActive() || leadership.getReplica().isIsolated()) {
      return NodeResults.NOT_LEADER;
    }
    boolean hasReconnected =
        previous != null
            && previous.isHeld()
            && previous.worker != worker
            && previous.worker.hello.equals(worker.hello);
    if (hasReconnected && requireNonNull(previous).getState() == State.COMMITTING) {
      return NodeResults.UNAVAILABLE;
    }
    boolean wasAssignedEarlier =
        reclaimWindow.isInherited(run) || hints.getWorkerLosses(run.getRunId()).count() > 0;
    boolean canReclaim =
        (previous == null ? wasAssignedEarlier : hasReconnected)
            && leadership.findRefusal() == null
            && RepeatedCommits.matchesTask(run, request)
            && worker.canReclaimTask(run.getWorkflow());
    return canReclaim ? null : NodeResults.TASK_LOST;
  }

  /** Proposes the CommitTask or FailTask of {@code request}, if the worker holds that task. */
  void submit(WorkerSession worker, Request request, Consumer<CommandResult> callback) {
    Assignment assignment = findHeld(worker, request.getTaskToken());
    if (assignment == null) {
      // A split starts a new leadership in the same term, from which earlier tasks are reclaimed.
      boolean isEarlierTask = request.getTaskToken().getCounter() - firstCounter <= 0;
      callback.accept(isEarlierTask ? NodeResults.NOT_LEADER : NodeResults.TASK_LOST);
      return;
    }
    runWithRecord(
        assignment,
        releaseRecord -> {
          Consumer<CommandResult> answer =
              result -> {
                releaseRecord.run();
                callback.accept(result);
              };
          if (assignment.isHeld()) {
            submitHeld(assignment, request, answer);
          } else {
            answer.accept(leadership.isActive() ? NodeResults.TASK_LOST : NodeResults.NOT_LEADER);
          }
        });
  }

  private void submitHeld(
      Assignment assignment, Request request, Consumer<CommandResult> callback) {
    WorkerSession worker = assignment.worker;
    Command command = request.getCommand();
    CommandResult refusal = worker.link.validateCommand(command);
    if (assignment.getState() != State.EXECUTING || !assignment.runId.equals(command.getRunId())) {
      revoke(assignment);
      callback.accept(NodeResults.TASK_LOST);
    } else if (refusal != null) {
      fail(
          assignment,
          FailureCommands.createRefusalReport(
              assignment, command, "CommitRefused", refusal.getMessage()));
      callback.accept(refusal);
    } else if (!assignment.tryAcceptCommit(command.getCommit())) {
      revoke(assignment);
      callback.accept(NodeResults.TASK_LOST);
    } else if (command.hasCommit() && tryParkForVersion(assignment, command)) {
      callback.accept(NodeResults.TASK_LOST);
    } else if (command.hasFailTask() && recordDecline(assignment, command.getFailTask())) {
      assignment.build.onCommand(assignment.getRun(), command);
      transition(assignment, State.ENDED);
      callback.accept(OK);
    } else {
      transition(assignment, State.COMMITTING);
      assignment.build.onCommand(assignment.getRun(), command);
      assignment.trackRatePermit(command.getCommit(), getNanoTime());
      CommitSummary commit = CommitSummary.of(worker, request);
      boolean usesPermits =
          assignment.heldPermits != null && StepLimits.usesPermit(command.getCommit());
      propose(
          assignment,
          FailureCommands.addDecodeFailureBuild(
              assignment.build.addLostTask(assignment.getRun(), command), worker.hello),
          result -> {
            if (result.getCode() == ResultCode.RESULT_CODE_OK
                && (usesPermits || !result.getTaskContinues())) {
              assignment.releasePermits();
            }
            if (result.getTaskContinues()) {
              assignment.reportAnnouncement();
            }
            onCommandResult(assignment, commit, result);
            callback.accept(commit.mayBeTruncated(result) ? TRUNCATED : result);
          });
    }
  }

  /** The outcome stays in the read budget for as long as the worker's connection is congested. */
  private void propose(Assignment assignment, Command command, Consumer<CommandResult> callback) {
    RunHandle run = assignment.getRun();
    boolean isExpedited = assignment.isExpedited(command, getNanoTime());
    leadership.loadOutcome(
        run,
        command,
        reservation ->
            leadership.submit(
                command,
                isExpedited,
                result -> {
                  run.setCommitPrefetch(null);
                  callback.accept(result);
                  if (!reservation.isEmpty()) {
                    assignment.worker.link.addWritableListener(reservation::releaseBytes);
                  }
                }));
  }

  boolean hasAssignment(BuildTracker.Build build) {
    return assignmentsByRunId.values().stream()
        .anyMatch(assignment -> build.equals(assignment.build));
  }

  /** Parks a run whose commit has a version that is neither certain nor chosen. */
  private boolean tryParkForVersion(Assignment assignment, Command command) {
    String objection =
        assignment.build.findVersionObjection(assignment.getRun(), command.getCommit());
    if (objection != null) {
      assignment.build.onCommand(assignment.getRun(), command);
      submitInPlaceOfWorker(
          assignment,
          FailureCommands.createRefusalReport(
              assignment, command, VersionRules.UNKNOWN_FAILURE_TYPE, objection));
    }
    return objection != null;
  }

  /**
   * Directs the next task after a failure to another build, and returns whether {@code failure}
   * would park the run although another worker may execute it. A version marker shows that a build
   * for the run exists, so only then is an unknown one awaited.
   */
  private boolean recordDecline(Assignment assignment, FailTask failure) {
    String runId = assignment.runId;
    if (!hints.addDecline(
        runId, assignment.worker.hello, RunHints.DeclineCause.classifyFailure(failure))) {
      return false;
    }
    if (failure.getUnknownVersion()) {
      return router.createUntriedFilter(assignment.getRun(), getPool(assignment)) != null;
    }
    if (router.createOtherBuildFilter(assignment.getRun(), getPool(assignment)) != null) {
      return failure.getPark();
    }
    // Each further retry tries every build again.
    hints.clearDeclines(runId);
    return false;
  }

  private void onCommandResult(Assignment assignment, CommitSummary commit, CommandResult result) {
    String runId = assignment.runId;
    if (result.getCode() == ResultCode.RESULT_CODE_OK && commit.hasProgress()) {
      hints.clearWorkerLosses(runId);
      hints.clearDeclinesWithoutMarker(runId, assignment.worker.hello, commit.endsGeneration());
      assignment.markStarted(getNanoTime(), false);
    }
    if (result.getCode() == ResultCode.RESULT_CODE_OK
        && commit.cachedHandler() != null
        && !commit.mayBeTruncated(result)
        && !result.getTaskContinues()) {
      assignment.worker.firstCachedHandlerNumber =
          Math.max(assignment.worker.firstCachedHandlerNumber, commit.firstCachedHandlerNumber());
      hints.putCachedHandler(runId, commit.cachedHandler());
    }
    if (result.getRunStatus() == RunStatus.RUN_STATUS_CANCELLING && commit.retriesStep()) {
      leadership.getContext().metrics().countCancellationRetry();
    }
    boolean mayRepeat = result.getCode() == ResultCode.RESULT_CODE_UNAVAILABLE;
    boolean continues = assignment.isHeld() && (result.getTaskContinues() || mayRepeat);
    if (continues) {
      assignment.markResumed(getNanoTime());
    } else if (result.getCode() != ResultCode.RESULT_CODE_OK) {
      assignment.recordTaskLoss();
    }
    transition(assignment, continues ? State.EXECUTING : State.ENDED);
  }

  /** With {@code isIdle}, the worker states that the task has no uncommitted step. */
  void release(WorkerSession worker, TaskToken token, boolean isIdle) {
    Assignment assignment = findHeld(worker, token);
    if (assignment != null) {
      runIfHeld(assignment, () -> releaseHeld(assignment, isIdle));
    }
  }

  private void releaseHeld(Assignment assignment, boolean isIdle) {
    if (isIdle && assignment.getState() == State.EXECUTING) {
      assignment.releasePermits();
      unassign(assignment);
    } else {
      revoke(assignment);
    }
  }

  void markStarted(WorkerSession worker, TaskToken token, boolean alone) {
    Assignment assignment = findHeld(worker, token);
    if (assignment != null) {
      boolean isSuspect = hints.getWorkerLosses(assignment.runId).count() > 0;
      assignment.markStarted(getNanoTime(), alone && isSuspect);
    }
  }

  /** Revokes the tasks of a worker that was lost at {@code lossNanos}, and returns their number. */
  int onWorkerLost(WorkerSession worker, long lossNanos) {
    List<Assignment> lost =
        getAssignments(worker).values().stream().filter(Assignment::isHeld).toList();
    for (Assignment assignment : lost) {
      leadership.getContext().metrics().countLostTask();
      // The build may become inactive in the log before an evicted record has been read.
      assignment.recordTaskLoss();
      runIfHeld(assignment, () -> revokeLostTask(assignment, lossNanos));
    }
    return lost.size();
  }

  private void revokeLostTask(Assignment assignment, long lossNanos) {
    if (recordLoss(assignment, lossNanos)) {
      fail(
          assignment,
          List.of(FailureCommands.createCrashReport(assignment.getRun(), assignment.worker.hello)));
    } else {
      revoke(assignment);
    }
  }

  /**
   * Returns whether the loss counts as a failure of the run. Once such failures have parked it,
   * every loss does, so that it reaches workers only at growing intervals.
   */
  private boolean recordLoss(Assignment assignment, long lossNanos) {
    if (!assignment.getRun().getCrashedBuildIdsIfParked().isEmpty()) {
      return true;
    }
    OptionalLong startNanos = assignment.getStartNanos();
    return startNanos.isPresent()
        && hints.addWorkerLoss(
            assignment.runId, NANOSECONDS.toMicros(lossNanos - startNanos.getAsLong()))
        && assignment.isExecutingAlone();
  }

  /** Tells the worker of a run that a cancellation or a termination has been applied. */
  void onStopRequested(String runId) {
    Assignment assignment = findCurrentAssignment(runId);
    if (assignment == null) {
      return;
    }
    if (assignment.getRun().isClosed()) {
      sendNotice(assignment, TaskNotice.Kind.KIND_RUN_CLOSED);
      revoke(assignment);
    } else {
      sendNotice(assignment, TaskNotice.Kind.KIND_CANCELLATION_REQUESTED);
    }
  }

  /** Lets the workers look for a new leader before this one steps down. */
  void onLeaderIsolated() {
    assignmentsByRunId
        .values()
        .forEach(assignment -> sendNotice(assignment, TaskNotice.Kind.KIND_LEADER_ISOLATED));
  }

  void onLeadershipEnd() {
    for (Assignment assignment : List.copyOf(assignmentsByRunId.values())) {
      sendNotice(assignment, TaskNotice.Kind.KIND_LEADER_CHANGED);
      revoke(assignment);
    }
  }

  static void sendNotice(Assignment assignment, TaskNotice.Kind kind) {
    if (assignment.isHeld()) {
      assignment.worker.link.sendTaskNotice(
          TaskNotice.newBuilder().setToken(assignment.token).setKind(kind).build());
    }
  }

  /** Takes the task from its worker without a final command. */
  private void revoke(Assignment assignment) {
    if (assignment.isHeld()) {
      assignment.recordTaskLoss();
      unassign(assignment);
    }
  }

  private void unassign(Assignment assignment) {
    assignment.wasAbandoned = !assignment.hasSubmittedCommand();
    transition(assignment, assignment.getState() == State.COMMITTING ? State.REVOKED : State.ENDED);
  }

  /** Takes the task from its worker, and frees the run once {@code commands} have results. */
  private void fail(Assignment assignment, List<Command> commands) {
    assignment.recordTaskLoss();
    submitInPlaceOfWorker(assignment, commands);
  }

  /** The task counts as lost if a command before the last, which has its steps, is refused. */
  private void submitInPlaceOfWorker(Assignment assignment, List<Command> commands) {
    transition(assignment, State.REVOKED);
    for (Command command : commands.subList(0, commands.size() - 1)) {
      leadership.submit(
          command,
          result -> {
            if (result.getCode() != ResultCode.RESULT_CODE_OK) {
              assignment.recordTaskLoss();
            }
          });
    }
    leadership.submit(commands.getLast(), _ -> transition(assignment, State.ENDED));
  }

  private Assignment addAssignment(
      RunHandle run,
      WorkerSession worker,
      TaskToken token,
      BuildTracker.Build build,
      int sizeBytes) {
    memory.evictExcessRecords();
    var assignment = new Assignment(worker, run, token, build, sizeBytes, getNanoTime());
    assignment.adoptRun(run, memory);
    assignmentsByRunId.put(run.getRunId(), assignment);
    assignmentsByWorker
        .computeIfAbsent(worker, _ -> new LinkedHashMap<>())
        .put(token.getCounter(), assignment);
    getPool(assignment).addAssignment(assignment, sizeBytes);
    return assignment;
  }

  private void transition(Assignment assignment, State next) {
    if (next == State.COMMITTING || assignment.getState() == State.COMMITTING) {
      getPool(assignment).addCommittingTasks(next == State.COMMITTING ? 1 : -1);
    }
    if (next == State.COMMITTING && !assignment.hasSubmittedCommand()) {
      getPool(assignment).recordFirstCommit();
    }
    assignment.transitionTo(next);
    updateEvictability(assignment);
    if (next == State.ENDED) {
      getPool(assignment).removeAssignment(assignment);
      assignmentsByRunId.remove(assignment.runId);
      getAssignments(assignment.worker).remove(assignment.token.getCounter());
      assignmentsByWorker.remove(assignment.worker, Map.of());
      if (assignment.heldPermits != null) {
        // The step may go on until its worker has learned of the end, or has lost its lease.
        leadership
            .getContext()
            .loop()
            .schedule(
                MILLISECONDS.toNanos(Limits.WORKER_TIMEOUT_MILLIS),
                assignment.heldPermits::release);
      }
      if (leadership.isActive()) {
        onRunUnassigned.accept(assignment);
        if (assignment.sweepListener != null) {
          assignment.sweepListener.run();
        }
        leadership.getContext().turns().requestTurn();
      }
      assignment.unpinRun();
    }
  }

  private @Nullable Assignment findHeld(WorkerSession worker, TaskToken token) {
    Assignment assignment = getAssignments(worker).get(token.getCounter());
    return assignment != null && assignment.isHeld() ? assignment : null;
  }

  private Map<Long, Assignment> getAssignments(WorkerSession worker) {
    return assignmentsByWorker.getOrDefault(worker, Map.of());
  }

  private WorkerPool getPool(Assignment assignment) {
    return poolsByWorkflow.apply(assignment.workflow);
  }

  TaskToken createToken() {
    return TaskToken.newBuilder()
        .setPartitionId(leadership.getReplica().getGroupId())
        .setTerm(leadership.getTerm())
        .setCounter(++lastCounter)
        .build();
  }

  private long getNanoTime() {
    return leadership.getContext().loop().getNanoTime();
  }
}
