package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.AwaitedCommits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StepLimits;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.sdk.internal.replay.Decision;
import dev.mailrun.sdk.internal.replay.TaskOwner;
import dev.mailrun.sdk.workflow.Step;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One task from its delivery to its end, and its state machine. {@link TaskManager} makes every
 * transition, on the loop. Only the methods of {@link TaskOwner} run on the handler's thread.
 *
 * <pre>
 * QUEUED          -> EXECUTING        the scheduler starts the handler
 * QUEUED          -> AWAITING_LEASE   it would, but the task may be lost
 * QUEUED          -> COMMITTING       an announced step finds no handler, and is withdrawn
 * EXECUTING       -> COMMITTING       the handler has commands
 * EXECUTING       -> READING_HISTORY  the handler needs a page of its history
 * EXECUTING       -> QUEUED           the handler was refused a step or memory, or found no thread
 * COMMITTING      -> QUEUED           the last command is applied, and the task continues
 * READING_HISTORY -> QUEUED           the page has arrived
 * AWAITING_LEASE  -> QUEUED           a node has confirmed the assignment
 * EXECUTING       -> ABORTING         the task is lost, or its run was terminated
 * any other state -> ENDED
 * </pre>
 *
 * <p>The assignment is independent of the state: a task whose leader has changed has none until it
 * is reclaimed. A step runs on meanwhile, and a request is sent again afterwards.
 */
final class ActiveTask implements TaskOwner {
  enum State {
    QUEUED,
    EXECUTING,
    COMMITTING,
    READING_HISTORY,
    AWAITING_LEASE,
    ABORTING,
    ENDED;

    boolean allowsTransitionTo(State next) {
      return switch (this) {
        case QUEUED ->
            next == EXECUTING || next == COMMITTING || next == AWAITING_LEASE || next == ENDED;
        case EXECUTING ->
            next == COMMITTING || next == READING_HISTORY || next == QUEUED || next == ABORTING;
        case COMMITTING, READING_HISTORY, AWAITING_LEASE -> next == QUEUED || next == ENDED;
        case ABORTING -> next == ENDED;
        case ENDED -> false;
      };
    }
  }

  /** What a task needs of its worker. The methods are called on the handler's thread. */
  interface Host {
    boolean isStopping();

    ResultBudget getResultBudget();

    HandlerMemory getHandlerMemory();

    int getMaxConcurrentTasks();

    /** Returns the clock of the frames that the worker sends. */
    long getNanoTime();

    void postDecision(ActiveTask task, Decision decision);
  }

  /** Within this time, an isolated leader has regained its majority or stepped down. */
  private static final long MAX_ISOLATION_NANOS = MILLISECONDS.toNanos(1_300);

  /** Begins at the first commit, so that a slow replay cannot use it up. */
  private static final long TIME_SLICE_NANOS = MILLISECONDS.toNanos(5_000);

  final HostedWorkflow workflow;
  final TaskHandler handler;
  final HistoryPager pager;
  private final Host host;
  private final Task task;
  private final LongSupplier nanoClock;
  private final long deliveryNanos;
  private final long transitMillis;
  private final long permitStartNanos;
  private State state = State.QUEUED;
  private volatile @Nullable TaskAssignment assignment;
  private TaskToken lastToken;
  private OptionalLong isolationNanos = OptionalLong.empty();
  private OptionalLong firstCommitNanos = OptionalLong.empty();
  private int slot = -1;
  private long commitCount;
  private volatile long reservedBytes;
  private long largeOutcomeBytes;
  private boolean hasSentFailure;
  private boolean hasUsedPermit;
  private volatile boolean hasUncommittedStep;
  private volatile boolean mustYieldHandler;

  /** Written by the handler's thread, and published with its decision. */
  private boolean stepRefused;

  /** Whether the handler has unwound for lack of memory. It is published like the last. */
  private boolean wasMemoryRefused;

  /** The largest size that the task has in the {@link HandlerMemory}, or 0. */
  private volatile long chargedBytes;

  private List<Command> withdrawal = List.of();
  private @Nullable StepPacer refusingPacer;

  /** The pacer that counts the next step, which has not started. */
  private @Nullable StepPacer admittingPacer;

  /** The pacer that counts the last step until the task's next commands. */
  private @Nullable StepPacer runningPacer;

  /** The result of {@link StepPacer#beginMeasurement} of {@link #runningPacer}. */
  private long stepStartCpuNanos = -1;

  ActiveTask(
      Host host,
      Task task,
      HostedWorkflow workflow,
      TaskHandler handler,
      HistoryPager pager,
      long transitMillis) {
    this.host = host;
    this.task = task;
    this.nanoClock = workflow.environment.nanoClock();
    this.deliveryNanos = nanoClock.getAsLong();
    this.transitMillis = transitMillis;
    this.permitStartNanos =
        task.getPermit().getStartDelayNanos() > 0
            ? host.getNanoTime() + task.getPermit().getStartDelayNanos()
            : 0;
    this.lastToken = task.getToken();
    this.workflow = workflow;
    this.handler = handler;
    this.pager = pager;
  }

  State getState() {
    return state;
  }

  void transitionTo(State next) {
    if (!state.allowsTransitionTo(next)) {
      throw new IllegalStateException("A task cannot go from " + state + " to " + next);
    }
    state = next;
    commitCount += next == State.COMMITTING ? 1 : 0;
    if (next == State.EXECUTING) {
      stepRefused = false;
      wasMemoryRefused = false;
      refusingPacer = null;
    }
  }

  /** Returns whether the commands of {@code decision} skip the linger. The handler calls it. */
  boolean isExpedited(Decision decision) {
    return !decision.commands().isEmpty()
        && AwaitedCommits.isAwaited(decision.commands().getFirst(), commitCount);
  }

  @Nullable TaskAssignment getAssignment() {
    return assignment;
  }

  boolean hasAssignment(TaskAssignment expected) {
    return expected.equals(assignment);
  }

  void setAssignment(@Nullable TaskAssignment next) {
    TaskAssignment previous = assignment;
    if (previous != null) {
      previous.session().addTaskCount(-1);
    }
    if (next != null) {
      next.session().addTaskCount(1);
      lastToken = next.token();
    }
    assignment = next;
    isolationNanos = OptionalLong.empty();
  }

  void markLeaderIsolated() {
    isolationNanos = OptionalLong.of(nanoClock.getAsLong());
  }

  boolean isLeaderIsolated() {
    return isolationNanos.isPresent()
        && nanoClock.getAsLong() - isolationNanos.getAsLong() < MAX_ISOLATION_NANOS;
  }

  /** Gives the assignment, if there is one, back to its node. */
  void releaseAssignment() {
    TaskAssignment previous = assignment;
    if (previous != null) {
      setAssignment(null);
      previous.session().releaseTask(previous.token());
    }
  }

  /** Drops an assignment that {@code leadership} has superseded. Earlier leaders are not asked. */
  void markSuperseded(TaskToken leadership) {
    setAssignment(null);
    lastToken = leadership;
  }

  int getSlot() {
    if (slot < 0) {
      slot = Slots.computeSlot(task.getRunId());
    }
    return slot;
  }

  /** Returns a token of the latest known leader of the run. */
  TaskToken getLastToken() {
    return lastToken;
  }

  boolean hasLease() {
    TaskAssignment current = assignment;
    return current != null && current.session().hasLease();
  }

  /** Returns whether giving the task up could repeat a step, or fail an at-most-once one. */
  boolean hasUnrecordedWork() {
    return state == State.EXECUTING || state == State.COMMITTING || handler.hasAnnouncedStep();
  }

  boolean mayHaveUncommittedStep() {
    return hasUncommittedStep || hasUnrecordedWork();
  }

  /** Call it when all commands of the handler's last decision are applied. */
  void markStepsCommitted(long nowNanos) {
    hasUncommittedStep = false;
    if (firstCommitNanos.isEmpty()) {
      firstCommitNanos = OptionalLong.of(nowNanos);
    }
  }

  boolean hasUsedTimeSlice(long nowNanos) {
    return firstCommitNanos.isPresent()
        && nowNanos - firstCommitNanos.getAsLong() > TIME_SLICE_NANOS;
  }

  void setMustYieldHandler(boolean mustYieldHandler) {
    this.mustYieldHandler = mustYieldHandler;
  }

  @Override
  public boolean mustYieldHandler() {
    return mustYieldHandler;
  }

  void markFailureSent() {
    hasSentFailure = true;
  }

  boolean hasSentFailure() {
    return hasSentFailure;
  }

  /** Returns whether the task can no longer record anything. */
  boolean isFinished() {
    return state == State.ABORTING || state == State.ENDED;
  }

  /** Returns the memory that is reserved for the task's results. */
  long getReservedBytes() {
    return reservedBytes;
  }

  void setReservedBytes(long reservedBytes) {
    this.reservedBytes = reservedBytes;
  }

  /** Records the size of an outcome that arrived with the answer to a commit, without a credit. */
  void recordOutcome(int sizeBytes) {
    largeOutcomeBytes = sizeBytes < ResultSize.MIN_LARGE_BYTES ? 0 : sizeBytes;
  }

  long getRequiredBytes() {
    return Math.max(workflow.getLargeResultBytes(), largeOutcomeBytes);
  }

  /** Returns whether the handler must not execute before memory is reserved for its results. */
  boolean needsReservation() {
    return reservedBytes == 0 && getRequiredBytes() > 0 && !handler.hasAnnouncedStep();
  }

  /** Returns the pacer that must admit the task before its handler starts again, or null. */
  @Nullable StepPacer getRefusingPacer() {
    return refusingPacer;
  }

  /** Records that {@code pacer} counts the task's next step as running. */
  void onStepAdmitted(StepPacer pacer) {
    refusingPacer = null;
    admittingPacer = pacer;
  }

  void finishSteps(List<Command> commands) {
    finishRunningStep(commands);
    if (admittingPacer != null) {
      admittingPacer.finish(List.of());
      admittingPacer = null;
    }
  }

  private void finishRunningStep(List<Command> commands) {
    if (runningPacer != null) {
      runningPacer.finish(commands);
      runningPacer = null;
    }
  }

  /** Returns false if the handler must wait for memory. An announced step never does. */
  boolean reserveHandlerMemory(long heldBytes) {
    HandlerMemory memory = host.getHandlerMemory();
    long sizeBytes = Math.max(chargedBytes, handler.getAccumulatedBytes() + heldBytes);
    if (!memory.isLarge(sizeBytes)) {
      return true;
    }
    chargedBytes = sizeBytes;
    return memory.tryReserve(this, sizeBytes) || handler.hasAnnouncedStep();
  }

  boolean hasLargeHandler() {
    return chargedBytes > 0;
  }

  boolean wasMemoryRefused() {
    return wasMemoryRefused;
  }

  @Override
  public boolean tryHoldBytes(long heldBytes) {
    wasMemoryRefused = heldBytes >= ResultSize.MIN_LARGE_BYTES && !reserveHandlerMemory(heldBytes);
    stepRefused |= wasMemoryRefused;
    return !wasMemoryRefused;
  }

  boolean wasStepRefused() {
    return stepRefused;
  }

  @Override
  public Task getTask() {
    return task;
  }

  @Override
  public long getTaskAgeMillis() {
    return transitMillis + (nanoClock.getAsLong() - deliveryNanos) / 1_000_000;
  }

  void onCommitApplied(CommitTask commit) {
    hasUsedPermit |= task.hasPermit() && StepLimits.usesPermit(commit);
  }

  /** Returns whether an attempt may be in progress under the concurrency limit of the permit. */
  boolean holdsConcurrencyPermit() {
    return task.hasPermit() && task.getPermit().getLimits(0).hasCount() && !hasUsedPermit;
  }

  /** Returns the time until the permit's start time, if that is positive. */
  long getPermitDelayNanos() {
    return task.getPermit().getStartDelayNanos() > 0 ? permitStartNanos - host.getNanoTime() : 0;
  }

  @Override
  public boolean isPermitExpired() {
    return task.getPermit().hasExpiresAtNanos()
        && host.getNanoTime() - task.getPermit().getExpiresAtNanos() > 0;
  }

  /** A stopping worker still starts an announced step, since no other worker may. */
  @Override
  public boolean isOwned() {
    stepRefused =
        !hasLease() || (host.isStopping() && !handler.hasAnnouncedStep()) || needsReservation();
    return !stepRefused;
  }

  @Override
  public boolean isStopping() {
    return host.isStopping();
  }

  @Override
  public boolean admitStep(List<Step<?>> group) {
    if (admittingPacer == null && refusingPacer == null) {
      StepPacer pacer =
          workflow.getPacer(group.getFirst(), host.getResultBudget(), host.getMaxConcurrentTasks());
      pacer.recordGroup(group);
      if (pacer.tryStart()) {
        admittingPacer = pacer;
      } else {
        refusingPacer = pacer;
      }
    }
    stepRefused = admittingPacer == null;
    return !stepRefused;
  }

  @Override
  public void setWithdrawal(List<Command> commits) {
    withdrawal = commits;
  }

  /** Returns no commits once the announced step has started. */
  List<Command> getWithdrawal() {
    return withdrawal;
  }

  @Override
  public void onStepStart() {
    hasUncommittedStep = true;
    withdrawal = List.of();
    runningPacer = admittingPacer;
    admittingPacer = null;
    stepStartCpuNanos = runningPacer == null ? -1 : runningPacer.beginMeasurement();
  }

  @Override
  public boolean expectsResumption() {
    return handler.expectsResumption();
  }

  @Override
  public void onDecision(Decision decision) {
    workflow.recordResults(decision.commands());
    if (runningPacer != null && stepStartCpuNanos >= 0) {
      runningPacer.endMeasurement(stepStartCpuNanos);
    }
    // An admitted task may have to read its history, or await a lease, before it reaches the step.
    if (decision.announcesStep()) {
      finishRunningStep(decision.commands());
    } else if (!decision.commands().isEmpty()) {
      finishSteps(decision.commands());
    }
    host.postDecision(this, decision);
  }
}
