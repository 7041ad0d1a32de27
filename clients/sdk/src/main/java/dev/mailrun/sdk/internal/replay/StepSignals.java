package dev.mailrun.sdk.internal.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries a cancellation or an abort from the worker to the running steps of one handler. A thread
 * is interrupted only under this object's lock while it is registered, so never after its step.
 */
final class StepSignals {
  private record RunningStep(Thread thread, boolean cancellable) {}

  private final List<RunningStep> runningSteps = new ArrayList<>(1);
  private volatile boolean cancellationRequested;
  private volatile boolean aborted;
  private volatile @Nullable BooleanSupplier roundInterrupter;

  StepSignals(boolean cancellationRequested) {
    this.cancellationRequested = cancellationRequested;
  }

  boolean isCancellationRequested() {
    return cancellationRequested;
  }

  boolean isAborted() {
    return aborted;
  }

  synchronized void requestCancellation() {
    if (!cancellationRequested) {
      cancellationRequested = true;
      runningSteps.stream().filter(RunningStep::cancellable).forEach(s -> s.thread().interrupt());
    }
  }

  synchronized void abort() {
    aborted = true;
    runningSteps.forEach(step -> step.thread().interrupt());
  }

  void setRoundInterrupter(@Nullable BooleanSupplier roundInterrupter) {
    this.roundInterrupter = roundInterrupter;
  }

  /** See {@link HandlerExecution#interruptRound}. */
  boolean interruptRound() {
    BooleanSupplier interrupter = roundInterrupter;
    return interrupter != null && interrupter.getAsBoolean();
  }

  /** Registers the calling thread, or returns false if its step must not start. */
  synchronized boolean enterStep(boolean cancellable) {
    if (aborted || (cancellable && cancellationRequested)) {
      return false;
    }
    Thread.interrupted();
    runningSteps.add(new RunningStep(Thread.currentThread(), cancellable));
    return true;
  }

  /** Also clears the interrupt flag, which would otherwise fail the thread's next step. */
  synchronized void exitStep() {
    runningSteps.removeIf(step -> step.thread().equals(Thread.currentThread()));
    Thread.interrupted();
  }
}
