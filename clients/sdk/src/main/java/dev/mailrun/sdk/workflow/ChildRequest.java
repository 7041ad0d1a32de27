package dev.mailrun.sdk.workflow;

import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.sdk.Names;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One of the runs that {@link WorkflowContext#startChildren} starts. */
public record ChildRequest(
    String runId, String workflow, @Nullable Object input, Map<String, String> labels) {
  /** Validates {@code runId}, {@code workflow} and {@code labels}. */
  public ChildRequest {
    Names.requireValid("runId", runId);
    Names.requireValid("workflow", workflow);
    labels = LabelTexts.toMap(Names.encodeLabels(labels));
  }

  /** Creates a request without labels. */
  public ChildRequest(String runId, String workflow, @Nullable Object input) {
    this(runId, workflow, input, Map.of());
  }

  /** Returns a request whose child starts with {@code labels}. It inherits none from its parent. */
  public ChildRequest withLabels(Map<String, String> labels) {
    return new ChildRequest(runId, workflow, input, labels);
  }
}
