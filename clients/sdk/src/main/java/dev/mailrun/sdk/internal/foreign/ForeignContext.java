package dev.mailrun.sdk.internal.foreign;

import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import java.util.List;
import java.util.function.Supplier;

/** Further operations of the {@code WorkflowContext} that a worker passes to a handler. */
public interface ForeignContext {
  /**
   * Fails the task with {@code cause}, in a way that the handler cannot catch. It has no effect
   * inside a step, or once the handler unwinds.
   */
  void failTask(Throwable cause);

  /**
   * States how many times as long as in Java the replay of an entry takes. The worker then keeps
   * the handler on its thread, instead of replaying it, after correspondingly fewer entries.
   */
  void setReplayCostFactor(int factor);

  /**
   * Returns the result of {@code call}, during which the handler holds {@code sizeBytes} of the
   * host's values. If the worker has no memory for them, the handler unwinds instead.
   */
  <T> T callHolding(long sizeBytes, Supplier<T> call);

  /** Returns whether the handler replays or unwinds, so that its log must be silent. */
  boolean isLogMuted();

  /** States that the host checks each new value by the rules of 0.5.0. Call it first. */
  void declareStrictHost();

  /** Returns whether the handler unwinds, or replays code that a host of 0.4.0 may have passed. */
  boolean allowsLenientRules();

  /** Throws what {@code startChildren} would throw for an invalid request, and starts nothing. */
  void checkChildren(List<ChildRequest> requests);

  /**
   * Waits as {@code awaitResults} does, but decodes no result, because the host does that. Throws
   * for the first child that has no result, or whose decoding error the handler has already got.
   */
  void awaitCompletions(List<? extends ChildRun<?>> children);
}
