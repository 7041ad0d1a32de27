package dev.mailrun.sdk.internal.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.FailureLog;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.PrintableText;
import dev.mailrun.protocol.QueueProbe;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.StepFailures;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.sdk.internal.replay.Decision;
import dev.mailrun.sdk.internal.worker.ActiveTask.State;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes every transition of every {@link ActiveTask} of a worker. It is confined to the loop.
 *
 * <p>A task ends only when a leader has answered for it, or when the worker releases it. A lost
 * connection, a leader change or a retryable refusal merely delays it, so none of them repeats a
 * step. Sending a commit twice is safe, because the engine applies it only at its position. A
 * failure does not move the position, so it is never sent again after a reclaim.
 *
 * <p>Only a task with unrecorded work is reclaimed. Any other may have been revoked while this
 * worker was frozen or cut off, and its claim could displace that of a worker that executes its
 * step.
 */
final class TaskManager implements ActiveTask.Host, TaskReclaimer.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(TaskManager.class);
  private static final int MAX_READ_AHEAD_PAGES = 8;
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private record PostedDecision(ActiveTask task, Decision decision) {}

  private final FailureLog failureLog = new FailureLog(LOG::warn);
  private final EventLoop loop;
  private final TurnScheduler turns;
  private final Map<String, HostedWorkflow> workflowsByName = new HashMap<>();
  private final HandlerScheduler scheduler;
  private final ResultBudget resultBudget;
  private final HandlerMemory handlerMemory;
  private final CreditAllocator creditAllocator;
  private final HandlerCache cache;
  private final TaskReclaimer reclaimer;
  private final @Nullable HostMonitor hostMonitor;
  private final LongSupplier commitIds;
  private final Semaphore readAheadPermits = new Semaphore(MAX_READ_AHEAD_PAGES);
  private final Set<ActiveTask> unfinishedTasks = new LinkedHashSet<>();
  private final Set<ActiveTask> tasksAwaitingLease = new LinkedHashSet<>();

  /** Maps each task that the {@link #handlerMemory} has refused to the time of that refusal. */
  private final Map<ActiveTask, Long> tasksAwaitingMemory = new LinkedHashMap<>();

  private final Queue<PostedDecision> postedDecisions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean wakeUpPending = new AtomicBoolean();
  private final AtomicBoolean isExpeditedTurnPending = new AtomicBoolean();
  private EventLoop.@Nullable ScheduledTask suspectTimer;
  private boolean hasReceivedTask;
  private int deferredFrameCount;
  private volatile boolean stopping;

  TaskManager(
      EventLoop loop,
      TurnScheduler turns,
      WorkerSettings settings,
      List<HostedWorkflow> workflows,
      Map<String, NodeSession> sessionsByAddress,
      Runnable sessionOpener,
      LongSupplier commitIds) {
    this.loop = loop;
    this.turns = turns;
    this.commitIds = commitIds;
    long halfBudgetBytes = Math.ceilDiv(settings.maxTaskBytes(), 2);
    this.scheduler =
        new HandlerScheduler(settings.maxConcurrentTasks(), halfBudgetBytes, workflows.size());
    // A result occupies several times its encoded size while it is encoded, sent and decoded.
    this.resultBudget = new ResultBudget(halfBudgetBytes);
    this.handlerMemory = new HandlerMemory(settings.maxTaskBytes(), settings.maxConcurrentTasks());
    this.creditAllocator = new CreditAllocator(scheduler, workflowsByName);
    this.cache = new HandlerCache(settings.maxCachedHandlers(), halfBudgetBytes);
    this.reclaimer = new TaskReclaimer(loop, sessionsByAddress, sessionOpener, this);
    this.hostMonitor =
        HostMonitor.create(loop, workflows, settings.maxConcurrentTasks(), this::onHostAnswer);
    workflows.forEach(workflow -> workflowsByName.put(workflow.definition.name(), workflow));
    turns.addStage(TurnScheduler.Phase.APPLY, this::runTurn);
  }

  CreditAllocator getCreditAllocator() {
    return creditAllocator;
  }

  TaskReclaimer getReclaimer() {
    return reclaimer;
  }

  boolean hasReceivedTask() {
    return hasReceivedTask;
  }

  boolean hasUnfinishedTasks() {
    return !unfinishedTasks.isEmpty();
  }

  @Override
  public boolean isStopping() {
    return stopping;
  }

  /** Returns whether the process that executes the handlers can start none. */
  boolean isHostStalled() {
    return hostMonitor != null && hostMonitor.isStalled();
  }

  @Override
  public ResultBudget getResultBudget() {
    return resultBudget;
  }

  @Override
  public HandlerMemory getHandlerMemory() {
    return handlerMemory;
  }

  @Override
  public int getMaxConcurrentTasks() {
    return scheduler.getMaxRunningCount();
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }

  /** Starts no further step. Each task is released as soon as it has nothing left to record. */
  void beginStop() {
    stopping = true;
    List.copyOf(unfinishedTasks).forEach(this::releaseIfIdle);
  }

  /** Gives up all tasks but those with finished parallel steps, which go on to record them. */
  void interruptSteps() {
    for (ActiveTask task : List.copyOf(unfinishedTasks)) {
      if (task.getState() != State.EXECUTING || !task.handler.interruptRound()) {
        release(task);
      }
    }
  }

  /** Gives up all tasks and cached handlers, and interrupts running steps. */
  void releaseAll() {
    List.copyOf(unfinishedTasks).forEach(this::release);
    cache.clear();
  }

  void onTick() {
    reclaimer.onTick();
    scheduler.withdrawOverdueHandlers(loop.getNanoTime()).forEach(this::releaseUnstarted);
    releaseOverdueTasks();
    tasksAwaitingMemory.entrySet().stream()
        .filter(
            entry -> loop.getNanoTime() - entry.getValue() > HandlerScheduler.QUEUE_TIMEOUT_NANOS)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::releaseForMemory);
    for (ActiveTask task : unfinishedTasks) {
      TaskAssignment assignment = task.getAssignment();
      boolean isNodeSilent = assignment != null && assignment.session().isSilent();
      if (isNodeSilent && task.hasUnrecordedWork()) {
        reclaimer.add(task);
      }
      // A wait for a node or a reclaim must not take handlers from other partitions.
      if ((isNodeSilent || reclaimer.contains(task))
          && scheduler.freeOverdueHandler(task, loop.getNanoTime())) {
        turns.requestTurn();
      }
    }
  }

  private void releaseForMemory(ActiveTask task) {
    handlerMemory.recordRefusal(task);
    release(task);
  }

  private void releaseOverdueTasks() {
    if (hostMonitor != null) {
      hostMonitor.onTick();
    }
    if (!isHostStalled()) {
      scheduler.listOverdueTasks(loop.getNanoTime()).forEach(this::release);
      scheduler.listOverdueAnnouncedTasks(loop.getNanoTime()).forEach(this::withdrawAnnouncement);
      return;
    }
    // An executing handler stays: it may be the cause, and would stall the next worker too.
    for (ActiveTask task : List.copyOf(unfinishedTasks)) {
      if (mustLeaveHost(task) && !releaseIfIdle(task) && task.getState() == State.QUEUED) {
        withdrawAnnouncement(task);
      }
    }
  }

  private boolean mustLeaveHost(ActiveTask task) {
    return hostMonitor != null && hostMonitor.mustRelease(task);
  }

  private void releaseUnstarted(ActiveTask task) {
    task.handler.acceptDecision(new Decision(List.of(), 0, false), commitIds);
    if (task.getState() == State.EXECUTING) {
      task.transitionTo(State.QUEUED);
    }
    release(task);
  }

  /** Records that the step has not started, so that the task can be released like any other. */
  private void withdrawAnnouncement(ActiveTask task) {
    if (task.getWithdrawal().isEmpty()) {
      return;
    }
    scheduler.dequeue(task);
    task.finishSteps(List.of());
    task.handler.close();
    task.handler.acceptDecision(new Decision(task.getWithdrawal(), 0, false), commitIds);
    task.transitionTo(State.COMMITTING);
    sendRequest(task);
  }

  void onNodeFrame(NodeSession session, NodeFrame frame) {
    long arrivalNanos = loop.getNanoTime();
    if (frame.getResponsesCount() == 0 && deferredFrameCount == 0) {
      handleFrame(session, frame, arrivalNanos);
    } else {
      // A response may cache the handler that a task resumes, or bring the token of a notice.
      deferredFrameCount++;
      loop.execute(
          () -> {
            deferredFrameCount--;
            handleFrame(session, frame, arrivalNanos);
          });
    }
  }

  void onSessionClosed(NodeSession session) {
    listTasksByToken(session).values().forEach(this::beginReclaim);
  }

  private void handleFrame(NodeSession session, NodeFrame frame, long arrivalNanos) {
    if (!session.isResponsive()) {
      return;
    }
    frame.getTasksList().forEach(task -> addTask(session, task));
    session.recordAcknowledgement(frame);
    if (frame.getTaskNoticesCount() > 0) {
      handleNotices(session, frame.getTaskNoticesList());
    }
    if (!tasksAwaitingLease.isEmpty()) {
      tasksAwaitingLease.stream().filter(ActiveTask::hasLease).toList().forEach(this::requeue);
    }
    reclaimer.sendReports();
    startHandlers();
    for (QueueProbe probe : frame.getQueueProbesList()) {
      HostedWorkflow workflow = workflowsByName.get(probe.getWorkflow());
      if (workflow != null) {
        workflow.handlerExecutor.runAfterPendingStarts(
            () -> loop.execute(() -> session.answerQueueProbe(probe, arrivalNanos)));
      }
    }
    if (stopping
        || session.isRetiring()
        || frame.getWaitingRunCountsCount() > 0
        || creditAllocator.hasExcessCredits()) {
      turns.requestTurn();
    }
  }

  private void addTask(NodeSession session, Task delivered) {
    session.countDelivery(delivered);
    creditAllocator.onTaskDelivered(session);
    HostedWorkflow workflow = workflowsByName.get(delivered.getWorkflow());
    if (workflow == null || stopping || session.isRetiring()) {
      session.releaseIdleTask(delivered.getToken());
      return;
    }
    var task =
        new ActiveTask(
            this,
            delivered,
            workflow,
            new TaskHandler(delivered, workflow, cache),
            new HistoryPager(delivered, readAheadPermits),
            session.getTransitMillis(delivered));
    task.setAssignment(new TaskAssignment(session, delivered.getToken()));
    unfinishedTasks.add(task);
    hasReceivedTask = true;
    scheduler.onTaskAdded(task);
    enqueueWithMemory(task, handlerMemory.pollRefusedBytes(task));
    reclaimer.onTaskAdded(task);
    if (hostMonitor != null) {
      hostMonitor.onTaskAdded(task);
    }
    if (session.isLowOnCredits() || scheduler.isLimitedByCpu(workflow)) {
      turns.requestTurn();
    }
  }

  private void handleNotices(NodeSession session, List<TaskNotice> notices) {
    Map<TaskToken, ActiveTask> tasksByToken = listTasksByToken(session);
    for (TaskNotice notice : notices) {
      Optional<ActiveTask> task =
          Optional.ofNullable(tasksByToken.get(notice.getToken()))
              .filter(unfinishedTasks::contains);
      switch (notice.getKind()) {
        case KIND_LEADERSHIP_STARTED ->
            reclaimer.onLeadershipStarted(session, notice, List.copyOf(unfinishedTasks));
        case KIND_LEADER_CHANGED -> task.ifPresent(this::beginReclaim);
        case KIND_LEADER_ISOLATED -> task.ifPresent(this::onLeaderIsolated);
        case KIND_PERMITS_UNRENEWED -> task.ifPresent(reclaimer::renewPermits);
        case KIND_RUN_CLOSED -> task.ifPresent(this::end);
        case KIND_CANCELLATION_REQUESTED ->
            task.ifPresent(held -> held.handler.requestCancellation());
        case KIND_UNSPECIFIED, UNRECOGNIZED -> {}
      }
    }
  }

  private void onLeaderIsolated(ActiveTask task) {
    task.markLeaderIsolated();
    reclaimer.add(task);
    releaseIfIdle(task);
  }

  private Map<TaskToken, ActiveTask> listTasksByToken(NodeSession session) {
    Map<TaskToken, ActiveTask> tasks = new LinkedHashMap<>();
    for (ActiveTask task : unfinishedTasks) {
      TaskAssignment assignment = task.getAssignment();
      if (assignment != null && assignment.session() == session) {
        tasks.put(assignment.token(), task);
      }
    }
    return tasks;
  }

  private void startHandlers() {
    long nowNanos = loop.getNanoTime();
    if (hostMonitor == null) {
      startQueuedHandlers(nowNanos);
    } else if (scheduler.findStartableTask(nowNanos) != null) {
      hostMonitor.requestAnswer();
    }
    if (suspectTimer != null) {
      suspectTimer.cancel();
    }
    long delayNanos = scheduler.getSuspectDelayNanos(nowNanos);
    suspectTimer = delayNanos > 0 ? loop.schedule(delayNanos, this::startHandlers) : null;
  }

  private void onHostAnswer() {
    startQueuedHandlers(loop.getNanoTime());
    turns.requestTurn();
  }

  private void startQueuedHandlers(long nowNanos) {
    for (ActiveTask task = scheduler.findStartableTask(nowNanos);
        task != null;
        task = scheduler.findStartableTask(nowNanos)) {
      if (task.hasLease()) {
        task.transitionTo(State.EXECUTING);
        scheduler.onHandlerStarting(task, nowNanos);
        task.setMustYieldHandler(
            task.hasUsedTimeSlice(nowNanos) && scheduler.countAcceptableTasks(task.workflow) == 0);
        task.workflow.handlerExecutor.startHandler(task, nowNanos);
      } else {
        awaitLease(task);
      }
    }
  }

  private void awaitLease(ActiveTask task) {
    task.transitionTo(State.AWAITING_LEASE);
    scheduler.dequeue(task);
    tasksAwaitingLease.add(task);
    TaskAssignment assignment = task.getAssignment();
    if (assignment != null) {
      assignment.session().renewLease();
    }
  }

  private void requeue(ActiveTask task) {
    tasksAwaitingLease.remove(task);
    task.transitionTo(State.QUEUED);
    if (!task.hasUnrecordedWork() && mustYield(task)) {
      release(task);
    } else if (!releaseIfIdle(task)) {
      enqueueWithMemory(task, 0);
    }
  }

  /** A task that has made progress does not wait, since its next one may need far less memory. */
  private void enqueueWithMemory(ActiveTask task, long expectedBytes) {
    if (task.reserveHandlerMemory(Math.max(expectedBytes, task.handler.getHeldBytes()))) {
      scheduler.enqueue(task, loop.getNanoTime());
    } else if (task.handler.hasCommittedEntries()) {
      release(task);
    } else {
      scheduler.dequeue(task);
      tasksAwaitingMemory.put(task, loop.getNanoTime());
    }
  }

  private void admitTasksAwaitingMemory() {
    for (ActiveTask task : handlerMemory.listAdmittedTasks()) {
      if (tasksAwaitingMemory.remove(task) != null) {
        scheduler.enqueue(task, loop.getNanoTime());
      }
    }
  }

  /** A task's commit may return before a waiting node can use the credit for its handler. */
  private boolean mustYield(ActiveTask task) {
    long nowNanos = loop.getNanoTime();
    // The handler's commit ended where it unwound, so the replay of this task would mute its code.
    if (task.wasMemoryRefused() && task.handler.hasCommittedEntries()) {
      return true;
    }
    return scheduler.mustYieldMemory(task, nowNanos)
        || (task.hasLargeHandler()
            && task.hasUsedTimeSlice(nowNanos)
            && !tasksAwaitingMemory.isEmpty())
        || (task.hasUsedTimeSlice(nowNanos) && creditAllocator.isLastHandlerAwaited(task.workflow));
  }

  /**
   * Releases a task without unrecorded work if the worker stops, its host is stalled, or its leader
   * may have changed.
   */
  private boolean releaseIfIdle(ActiveTask task) {
    boolean releases =
        !task.hasUnrecordedWork() && (stopping || mustLeaveHost(task) || reclaimer.contains(task));
    if (releases) {
      release(task);
    }
    return releases;
  }

  /** Wakes the loop at most once per turn, unless {@code decision} is expedited. */
  @Override
  public void postDecision(ActiveTask task, Decision decision) {
    postedDecisions.add(new PostedDecision(task, decision));
    if (task.isExpedited(decision)) {
      if (isExpeditedTurnPending.compareAndSet(false, true)) {
        loop.execute(this::expediteTurn);
      }
    } else if (!wakeUpPending.get() && wakeUpPending.compareAndSet(false, true)) {
      loop.execute(turns::requestTurn);
    }
  }

  private void expediteTurn() {
    isExpeditedTurnPending.set(false);
    turns.expediteTurn();
  }

  private void runTurn() {
    wakeUpPending.set(false);
    for (var posted = postedDecisions.poll(); posted != null; posted = postedDecisions.poll()) {
      onDecision(posted.task(), posted.decision());
    }
    if (!tasksAwaitingMemory.isEmpty()) {
      admitTasksAwaitingMemory();
    }
    startHandlers();
  }

  private void onDecision(ActiveTask task, Decision decision) {
    scheduler.onHandlerStopped(task, decision, loop.getNanoTime());
    task.handler.acceptDecision(decision, commitIds);
    if (task.getState() == State.ABORTING) {
      end(task);
    } else if (!decision.commands().isEmpty()) {
      logFailedTask(decision.commands().getLast(), task.getTask().getWorkflow());
      for (Command command : decision.commands()) {
        logFailedStepsAndRun(command, task.getTask().getWorkflow());
      }
      task.transitionTo(State.COMMITTING);
      sendRequest(task);
    } else if (task.wasStepRefused()) {
      requeue(task);
    } else {
      task.transitionTo(State.READING_HISTORY);
      if (!releaseIfIdle(task)) {
        sendRequest(task);
      }
    }
  }

  /** Sends the request that the state of {@code task} waits for, if it has an assignment. */
  private void sendRequest(ActiveTask task) {
    TaskAssignment assignment = task.getAssignment();
    if (assignment == null) {
      return;
    }
    TaskHandler handler = task.handler;
    Consumer<Response> callback =
        response -> {
          if (task.hasAssignment(assignment)) {
            onResponse(task, assignment, response);
          }
        };
    if (task.getState() == State.COMMITTING) {
      var request =
          Request.newBuilder()
              .setCommand(requireNonNull(handler.getPendingCommand()))
              .setTaskToken(assignment.token());
      if (request.getCommand().hasFailTask()) {
        task.markFailureSent();
      }
      if (!stopping) {
        handler.announceCaching(request);
      }
      assignment.session().sendRequest(request, callback);
    } else if (task.getState() == State.READING_HISTORY) {
      task.pager.readPage(
          assignment.session(), handler.getResumePosition(), handler.getHistoryLength(), callback);
    }
  }

  private void onResponse(ActiveTask task, TaskAssignment assignment, Response response) {
    CommandResult result = response.getResult();
    ResultCode code =
        response.hasQueryResult() ? response.getQueryResult().getCode() : result.getCode();
    switch (code) {
      case RESULT_CODE_OK -> {
        if (task.getState() != State.COMMITTING) {
          onPage(task, task.pager.getEntries(response));
        } else if (result.getTaskContinues() && task.getPermitDelayNanos() > 0) {
          loop.schedule(
              task.getPermitDelayNanos(),
              () -> {
                if (task.hasAssignment(assignment)) {
                  onResponse(task, assignment, response);
                  startHandlers();
                }
              });
        } else {
          onCommandApplied(task, result);
        }
      }
      case RESULT_CODE_NOT_LEADER, RESULT_CODE_SLOT_MOVED, RESULT_CODE_UNKNOWN ->
          beginReclaim(task);
      case RESULT_CODE_UNAVAILABLE, RESULT_CODE_OVERLOADED ->
          loop.schedule(
              RETRY_DELAY_NANOS,
              () -> {
                if (task.hasAssignment(assignment)) {
                  sendRequest(task);
                }
              });
      case RESULT_CODE_TASK_LOST -> end(task);
      default -> {
        LOG.warn(
            "The node refused a request of run \"{}\" with {}: {}",
            PrintableText.escape(task.getTask().getRunId()),
            code,
            PrintableText.escape(result.getMessage()));
        release(task);
      }
    }
  }

  private void onCommandApplied(ActiveTask task, CommandResult result) {
    if (!result.getTaskContinues()) {
      task.handler.onSuspended(result);
      end(task);
      return;
    }
    task.onCommitApplied(requireNonNull(task.handler.getPendingCommand()).getCommit());
    task.recordOutcome(result.getResolvedEntry().getSerializedSize());
    task.handler.onCommitted(result, !result.hasResolvedEntry() || scheduler.reserveMemory(task));
    if (result.getRunStatus() == RunStatus.RUN_STATUS_CANCELLING) {
      task.handler.requestCancellation();
    }
    if (task.handler.getPendingCommand() == null) {
      task.markStepsCommitted(loop.getNanoTime());
      requeue(task);
    } else {
      sendRequest(task);
    }
  }

  private void onPage(ActiveTask task, List<HistoryEntry> entries) {
    if (entries.isEmpty()) {
      release(task);
    } else {
      task.handler.addCommittedEntries(task.handler.getResumePosition(), entries);
      requeue(task);
    }
  }

  /** The release ends the assignment if its node, against expectation, still has it. */
  private void beginReclaim(ActiveTask task) {
    task.releaseAssignment();
    reclaimer.add(task);
    releaseIfIdle(task);
  }

  @Override
  public void onReclaimed(ActiveTask task, TaskAssignment assignment, RunStatus status) {
    task.releaseAssignment();
    task.setAssignment(assignment);
    if (task.hasSentFailure()) {
      release(task);
      return;
    }
    if (status == RunStatus.RUN_STATUS_CANCELLING) {
      task.handler.requestCancellation();
    }
    sendRequest(task);
  }

  @Override
  public void onReclaimRefused(ActiveTask task) {
    release(task);
  }

  private void release(ActiveTask task) {
    TaskAssignment assignment = task.getAssignment();
    if (assignment != null && !task.mayHaveUncommittedStep()) {
      task.setAssignment(null);
      assignment.session().releaseIdleTask(assignment.token());
    } else {
      task.releaseAssignment();
    }
    end(task);
  }

  /** Ends a task that no node assigns to this worker. An executing handler is interrupted first. */
  private void end(ActiveTask task) {
    if (stopping || scheduler.isConstrained() || !tasksAwaitingMemory.isEmpty()) {
      turns.requestTurn();
    }
    task.setAssignment(null);
    unfinishedTasks.remove(task);
    tasksAwaitingLease.remove(task);
    tasksAwaitingMemory.remove(task);
    reclaimer.remove(task);
    if (hostMonitor != null) {
      hostMonitor.onTaskEnded(task);
    }
    if (task.getState() == State.EXECUTING) {
      task.transitionTo(State.ABORTING);
      task.handler.abort();
    } else {
      task.transitionTo(State.ENDED);
      scheduler.onTaskEnded(task);
      if (task.hasLargeHandler()) {
        handlerMemory.release(task);
      }
      task.handler.close();
      task.pager.close();
    }
  }

  void endFailureLogPeriod() {
    failureLog.endPeriod();
  }

  private void logFailedStepsAndRun(Command command, String workflow) {
    CommitTask commit = command.getCommit();
    for (int index = 0; index < commit.getEntriesCount(); index++) {
      StepEntry step = commit.getEntries(index).getStep();
      if (step.hasFailure() && StepFailures.countsAsAttempt(step)) {
        failureLog.recordFailure(
            FailureLog.Subject.ofStep(step.getName()),
            command.getRunId(),
            workflow,
            step.getFailure());
      }
    }
    if (commit.hasFail()) {
      failureLog.recordFailure(
          FailureLog.Subject.RUN, command.getRunId(), workflow, commit.getFail());
    }
  }

  private void logFailedTask(Command command, String workflow) {
    FailTask failure = command.getFailTask();
    if (failure.getUnknownVersion()) {
      LOG.debug(
          "Run \"{}\" needs another build: {}",
          PrintableText.escape(command.getRunId()),
          PrintableText.escape(failure.getCause().getMessage()));
    } else if (command.hasFailTask()) {
      failureLog.recordFailure(
          failure.getPark() ? FailureLog.Subject.PARKING_TASK : FailureLog.Subject.TASK,
          command.getRunId(),
          workflow,
          failure.getCause());
    }
  }
}
