package dev.mailrun.sdk.workflow;

import dev.mailrun.sdk.Names;
import org.jspecify.annotations.Nullable;

/** One of the runs that {@link WorkflowContext#startChildren} starts. */
public record ChildRequest(String runId, String workflow, @Nullable Object input) {
  /** Validates {@code runId} and {@code workflow}. */
  public ChildRequest {
    Names.requireValid("runId", runId);
    Names.requireValid("workflow", workflow);
  }
}
