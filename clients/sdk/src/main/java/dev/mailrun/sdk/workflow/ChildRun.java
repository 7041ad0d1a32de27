package dev.mailrun.sdk.workflow;

/**
 * A run that {@link WorkflowContext#startChild} started. It is independent of its parent's end.
 *
 * @param <R> the result type
 */
public interface ChildRun<R> {
  /** Returns the ID of the child. */
  String runId();

  /**
   * Waits until the child closes. Repeated calls return the same result.
   *
   * @throws ChildFailedException if the child failed, or was cancelled or terminated
   */
  R awaitResult();
}
