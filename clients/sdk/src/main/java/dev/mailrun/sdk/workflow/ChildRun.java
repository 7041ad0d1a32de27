package dev.mailrun.sdk.workflow;

import dev.mailrun.sdk.EventKey;

/**
 * A run that {@link WorkflowContext#startChild} started. Its {@link ParentClosePolicy} decides
 * whether it outlives its parent.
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

  /**
   * Requests the child's cancellation, which has no effect if it has closed. The request is
   * committed with the handler's next wait or its result, or before its next step, and then always
   * arrives.
   */
  void cancel();

  /**
   * Returns a key with which this handler can wait for the child with a timeout, or together with
   * events. {@link Received#payload} then does the same as {@link #awaitResult}.
   *
   * <p>Like an event, the outcome ends one wait. A later wait skips this key, or returns the
   * outcome again if it has only such keys.
   */
  EventKey<R> outcomeKey();
}
