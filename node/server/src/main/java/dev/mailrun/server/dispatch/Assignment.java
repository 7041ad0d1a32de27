package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.limit.PermitRequests;
import dev.mailrun.protocol.AwaitedCommits;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.StepLimits;
import dev.mailrun.protocol.TaskToken;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A task that a worker holds, and its state machine. It exists only in the leader's memory. {@link
 * AssignmentTable} makes every transition. The run is pinned, unless the task is executing and
 * {@link TaskMemory} has evicted the record.
 *
 * <pre>
 * EXECUTING  -> COMMITTING  the worker submits a command
 * EXECUTING  -> REVOKED     the leader proposes a failure in place of the worker
 * EXECUTING  -> ENDED       release, loss of the worker, termination, or end of the leadership
 * COMMITTING -> EXECUTING   the task continues, or the worker may repeat the command
 * COMMITTING -> REVOKED     release, loss of the worker, termination, or end of the leadership
 * COMMITTING -> ENDED       any other result
 * REVOKED    -> ENDED       the command in flight has a result
 * </pre>
 */
final class Assignment {
  enum State {
    EXECUTING,
    COMMITTING,
    /** The worker can no longer commit, and the run is not free while a command is in flight. */
    REVOKED,
    ENDED
  }

  /** An expedited command costs every replica an fsync, and a slower handler gains little by it. */
  private static final long MAX_EXPEDITED_EXECUTION_NANOS = MILLISECONDS.toNanos(8);

  final WorkerSession worker;
  final String runId;
  final String workflow;
  final TaskToken token;
  final BuildTracker.Build build;
  private final int sizeBytes;

  /** Of a reclaimed task, until it commits more than markers. See {@link StaleChoices}. */
  @Nullable EarlierBuilds unreportedBuilds;

  /** Of a task that a sweep over parked runs awaits: runs at its end. */
  @Nullable Runnable sweepListener;

  /** Of a concurrency limit, until the task has recorded its step. */
  LimitQueue.@Nullable HeldPermits heldPermits;

  /** Of a rate limit, until the task has recorded an attempt. */
  @Nullable Permit ratePermit;

  /** Runs when the at-most-once step of {@link #ratePermit} has been announced. */
  @Nullable Runnable announcementListener;

  /** When the worker reported that {@link #ratePermit} has started no attempt. */
  OptionalLong permitReturnNanos = OptionalLong.empty();

  /** Whether the task was released or lost before its first command. */
  boolean wasAbandoned;

  /** Whether the task bypassed the queues because its predecessor was abandoned. */
  boolean isRedelivery;

  /** What is to be done, in order, once the evicted record has been read again. */
  @Nullable List<Consumer<Runnable>> deferredActions;

  /** Whether the worker has the task, which otherwise waits for its build's record. */
  boolean isSent;

  private @Nullable RunHandle run;
  private int evictedSizeBytes;
  private State state = State.EXECUTING;
  private long commandCount;
  private long resumeNanos;

  /** When the worker began to execute the task, or empty while it has yet to report that. */
  private OptionalLong startNanos = OptionalLong.empty();

  private boolean executingAlone;

  Assignment(
      WorkerSession worker,
      RunHandle run,
      TaskToken token,
      BuildTracker.Build build,
      int sizeBytes,
      long nowNanos) {
    this.build = build;
    this.worker = worker;
    this.runId = run.getRunId();
    this.workflow = run.getWorkflow();
    this.token = token;
    this.sizeBytes = sizeBytes;
    this.resumeNanos = nowNanos;
    worker.addUsage(workflow, 1, sizeBytes);
  }

  boolean hasRun() {
    return run != null;
  }

  RunHandle getRun() {
    return requireNonNull(run);
  }

  /** Takes over the pin of {@code handle}, and charges its size to {@code memory}. */
  void adoptRun(RunHandle handle, TaskMemory memory) {
    if (run == null && state != State.ENDED) {
      run = handle;
      handle.setSizeAccount(memory.recordBytes);
    } else {
      handle.unpin();
    }
  }

  void unpinRun() {
    if (run != null) {
      evictedSizeBytes = run.estimateHeapBytes();
      run.setSizeAccount(null);
      run.unpin();
      run = null;
    }
  }

  int getEvictedSizeBytes() {
    return evictedSizeBytes;
  }

  State getState() {
    return state;
  }

  void transitionTo(State next) {
    if (next == state || state == State.ENDED || (state == State.REVOKED && next != State.ENDED)) {
      throw new IllegalStateException("An assignment cannot go from " + state + " to " + next);
    }
    int executingDelta = (next == State.EXECUTING ? 1 : 0) - (state == State.EXECUTING ? 1 : 0);
    worker.addUsage(workflow, executingDelta, next == State.ENDED ? -sizeBytes : 0);
    commandCount += next == State.COMMITTING ? 1 : 0;
    state = next;
  }

  boolean isHeld() {
    return state == State.EXECUTING || state == State.COMMITTING;
  }

  /** A loss concerns all runnable runs, and is needless if this run can get no further task. */
  void recordTaskLoss() {
    if (run == null || !run.isClosed()) {
      build.onTaskLost();
    }
  }

  void holdPermits(LimitQueue.HeldPermits permits) {
    heldPermits = permits;
    permits.assignment = this;
  }

  /** Frees the permits of a step that has ended, or will not start. */
  void releasePermits() {
    if (heldPermits != null) {
      heldPermits.release();
      heldPermits = null;
    }
  }

  void trackRatePermit(CommitTask commit, long nowNanos) {
    if (ratePermit == null || permitReturnNanos.isPresent()) {
      return;
    }
    if (PermitRequests.returnsPermit(commit)) {
      permitReturnNanos = OptionalLong.of(nowNanos);
    } else if (StepLimits.usesPermit(commit)) {
      ratePermit = null;
    }
  }

  /** Call it when a commit has been applied after which the task continues. */
  void reportAnnouncement() {
    if (announcementListener != null && ratePermit != null) {
      announcementListener.run();
    }
    announcementListener = null;
  }

  boolean hasSubmittedCommand() {
    return commandCount > 0;
  }

  /** Returns false if {@code commit} makes a stale choice. A repeated commit makes none. */
  boolean tryAcceptCommit(CommitTask commit) {
    if (unreportedBuilds == null
        || commit.getPosition() != getRun().createTaskFailure().getPosition()) {
      return true;
    }
    boolean isStale =
        StaleChoices.contradicts(
            commit, unreportedBuilds, build.createVersionChecks(getRun()).createTaskConstraints());
    if (!StaleChoices.hasOnlyMarkers(commit)) {
      unreportedBuilds = null;
    }
    return !isStale;
  }

  /** Notes that the worker is sent a result after which the task continues. */
  void markResumed(long nowNanos) {
    resumeNanos = nowNanos;
  }

  /** Returns whether {@code command}, which arrived at {@code nowNanos}, skips the linger. */
  boolean isExpedited(Command command, long nowNanos) {
    return AwaitedCommits.isAwaited(command, commandCount - 1)
        && nowNanos - resumeNanos <= MAX_EXPEDITED_EXECUTION_NANOS;
  }

  /** Notes that the handler is executing. {@code alone} makes the loss of its worker a failure. */
  void markStarted(long nowNanos, boolean alone) {
    startNanos = OptionalLong.of(startNanos.orElse(nowNanos));
    executingAlone = alone;
  }

  OptionalLong getStartNanos() {
    return startNanos;
  }

  boolean isExecutingAlone() {
    return executingAlone && state == State.EXECUTING;
  }
}
