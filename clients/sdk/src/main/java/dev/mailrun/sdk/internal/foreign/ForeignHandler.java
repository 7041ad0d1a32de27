package dev.mailrun.sdk.internal.foreign;

import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import org.jspecify.annotations.Nullable;

/**
 * A handler that forwards to code in another language, whose changes no class file shows.
 *
 * @param declaredChanges the changes for which that code contains a call
 * @param host the same for all handlers of a worker, or null if it answers no pings
 */
public record ForeignHandler<I, R>(
    Workflow<I, R> delegate, DeclaredChanges declaredChanges, @Nullable ForeignHost host)
    implements Workflow<I, R> {
  @Override
  public R run(WorkflowContext context, I input) throws Exception {
    return delegate.run(context, input);
  }
}
