package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.migration.FirstWorkers;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import dev.mailrun.sdk.workflow.Step;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops and resumes one handler. Once the handler unwinds, its decision is final and every later
 * call throws again, so neither {@code catch (Throwable)} nor {@code finally} can change a history.
 *
 * <p>{@link #resume} and {@link #abandon} are called by the worker, and all else by the handler.
 */
final class HandlerGate {
  /** A handler that makes this many calls while it unwinds is retrying in a loop. */
  private static final int MAX_CALLS_WHILE_UNWINDING = 10_000;

  private record Resumption(TaskOwner owner, HistorySlice history) {}

  private final HandlerEnvironment environment;
  private final HandlerInterception interception;
  private final Set<ReplayAssumption> assumptions;
  private final Supplier<Decision> endlessUnwindDecision;
  private volatile CompletableFuture<@Nullable Resumption> resumption = new CompletableFuture<>();
  private @Nullable TaskOwner owner;
  private @Nullable Thread handlerThread;
  private @Nullable Decision finalDecision;
  private boolean unwinding;
  private boolean inStep;
  private int callsWhileUnwinding;

  HandlerGate(
      TaskOwner owner,
      HandlerEnvironment environment,
      Set<ReplayAssumption> assumptions,
      Supplier<Decision> endlessUnwindDecision) {
    this.assumptions = assumptions;
    this.owner = owner;
    this.environment = environment;
    this.interception = new HandlerInterception(environment.interceptors());
    this.endlessUnwindDecision = endlessUnwindDecision;
  }

  void enterHandler() {
    handlerThread = Thread.currentThread();
    interception.enterScopes(Objects.requireNonNull(owner).getTask());
  }

  /** Reports the decision with which the handler unwound. An abandoned handler has none. */
  void exitHandler() {
    if (finalDecision != null) {
      report(finalDecision);
    }
  }

  /** Unwinds the handler instead if the task is known to be lost, or a step must wait. */
  void enterStep(List<Step<?>> group) {
    if (owner == null || !owner.isOwned() || !owner.admitStep(group)) {
      throw releaseTask();
    }
    owner.onStepStart();
    inStep = true;
  }

  /** See {@link TaskOwner#admitStep}. */
  boolean admitStep(List<Step<?>> group) {
    return Objects.requireNonNull(owner).admitStep(group);
  }

  /** See {@link TaskOwner#setWithdrawal}. */
  void setWithdrawal(List<Command> commits) {
    Objects.requireNonNull(owner).setWithdrawal(commits);
  }

  /** Unwinds the handler without a command. */
  Suspension releaseTask() {
    return unwind(new Decision(List.of(), 0, false));
  }

  /** Returns the task for which the handler is running, which changes when it is resumed. */
  Task getTask() {
    return FirstWorkers.applyAssumptions(Objects.requireNonNull(owner).getTask(), assumptions);
  }

  /** Returns the owner of the current task. */
  TaskOwner getOwner() {
    return Objects.requireNonNull(owner);
  }

  /** Returns cluster time, or {@code wallClockMillis} if the task does not state it. */
  long getClusterTime(LongSupplier wallClockMillis) {
    long deliveryTime = getTask().getClusterTime();
    return deliveryTime == 0
        ? wallClockMillis.getAsLong()
        : deliveryTime + Objects.requireNonNull(owner).getTaskAgeMillis();
  }

  void exitStep() {
    inStep = false;
  }

  boolean canBlock() {
    return environment.canBlock();
  }

  boolean isStopping() {
    return Objects.requireNonNull(owner).isStopping();
  }

  boolean mustYieldHandler() {
    return Objects.requireNonNull(owner).mustYieldHandler();
  }

  boolean expectsResumption() {
    return Objects.requireNonNull(owner).expectsResumption();
  }

  boolean isUnwinding() {
    return unwinding;
  }

  /** Returns whether {@link #checkActive} would return normally. */
  boolean isHandlerActive() {
    return Thread.currentThread().equals(handlerThread) && !inStep && !unwinding;
  }

  /** Throws unless the caller is the handler and may record something. */
  void checkActive() {
    if (inStep || !Thread.currentThread().equals(handlerThread)) {
      throw new IllegalStateException(
          "WorkflowContext cannot be used inside a step or on another thread");
    }
    if (unwinding) {
      if (++callsWhileUnwinding == MAX_CALLS_WHILE_UNWINDING) {
        stopEndlessUnwind();
      }
      throw new Suspension();
    }
  }

  /** Makes {@code decision} final, and returns the error for the caller to throw. */
  Suspension unwind(Decision decision) {
    unwinding = true;
    finalDecision = decision;
    return new Suspension();
  }

  /** Reports {@code decision} and waits for the worker's answer. */
  HistorySlice block(Decision decision) {
    var answer = new CompletableFuture<@Nullable Resumption>();
    resumption = answer;
    report(decision);
    environment.awaitCompletion().accept(answer);
    Resumption next = answer.join();
    if (next == null) {
      unwinding = true;
      throw new Suspension();
    }
    owner = next.owner();
    interception.enterScopes(owner.getTask());
    return next.history();
  }

  void resume(TaskOwner newOwner, HistorySlice history) {
    resumption.complete(new Resumption(newOwner, history));
  }

  void abandon() {
    resumption.complete(null);
  }

  /** Drops the owner, so that a blocked handler does not retain its task. */
  private void report(Decision decision) {
    TaskOwner lastOwner = Objects.requireNonNull(owner);
    owner = null;
    interception.exitScopes(decision);
    lastOwner.onDecision(decision);
  }

  /** No exception can end such a handler, so this parks the run and stops the thread for good. */
  private void stopEndlessUnwind() {
    if (finalDecision != null) {
      report(endlessUnwindDecision.get());
      finalDecision = null;
    }
    while (canBlock()) {
      Thread.interrupted();
      LockSupport.park(this);
    }
  }
}
