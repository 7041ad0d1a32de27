package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.workflow.Step;
import java.util.List;

/** The task on whose behalf a handler executes. Its methods are called on the handler's thread. */
public interface TaskOwner {
  /** Returns the task as the node delivered it. */
  Task getTask();

  /** Returns the milliseconds since the node built the task, as far as the worker can tell. */
  default long getTaskAgeMillis() {
    return 0;
  }

  /**
   * Returns whether it is too late to start a step with {@code Task.permit}. Any thread may call
   * it.
   */
  default boolean isPermitExpired() {
    return false;
  }

  /** Returns false once the worker is known to have lost the task. No step starts after that. */
  boolean isOwned();

  /** Returns whether the worker starts no further step, and so must announce none. */
  default boolean isStopping() {
    return false;
  }

  /** Returns whether results must be committed without an announcement, which keeps the handler. */
  default boolean mustYieldHandler() {
    return false;
  }

  /**
   * Returns false if the steps of {@code group} must wait for memory. The handler is then started
   * again. The answer is constant until the next decision, and an admission outlasts the step's
   * announcement.
   */
  default boolean admitStep(List<Step<?>> group) {
    return true;
  }

  /**
   * Called with each announcement. If the task does not start the announced steps, it may send
   * {@code commits}, after which any worker can announce them again.
   */
  default void setWithdrawal(List<Command> commits) {}

  /** Called when the admitted step starts. */
  default void onStepStart() {}

  /**
   * Returns false if the handler may not hold {@code heldBytes} beside its history. It then
   * unwinds, and commits nothing after its last step.
   */
  default boolean tryHoldBytes(long heldBytes) {
    return true;
  }

  /** Returns false if a handler that blocks at a wait would probably be abandoned. */
  default boolean expectsResumption() {
    return true;
  }

  /** Called exactly once for each start or resumption of a handler. */
  void onDecision(Decision decision);
}
