package dev.mailrun.sdk.workflow;

import org.jspecify.annotations.Nullable;

/**
 * The handler of a workflow. A run resumes by calling {@link #run} again from the top, so the
 * method must make the same {@link WorkflowContext} calls in the same order for the same recorded
 * outcomes. Side effects belong in steps. One instance serves all runs concurrently.
 *
 * @param <I> the input type
 * @param <R> the result type
 */
@FunctionalInterface
public interface Workflow<I extends @Nullable Object, R extends @Nullable Object> {
  /**
   * Executes the run. Returning completes it.
   *
   * @param input null if the run was started without an input
   * @throws TerminalException to fail the run
   * @throws RunCancelledException to close the run as cancelled
   * @throws Exception any other exception is retried with backoff and then parks the run
   */
  R run(WorkflowContext context, I input) throws Exception;
}
