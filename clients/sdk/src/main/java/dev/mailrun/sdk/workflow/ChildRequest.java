package dev.mailrun.sdk.workflow;

import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.sdk.Names;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One of the runs that {@link WorkflowContext#startChildren} starts. */
public record ChildRequest(
    String runId,
    String workflow,
    @Nullable Object input,
    Map<String, String> labels,
    ParentClosePolicy parentClosePolicy) {
  /** Validates {@code runId}, {@code workflow} and {@code labels}. */
  public ChildRequest {
    Names.requireValid("runId", runId);
    Names.requireValid("workflow", workflow);
    labels = LabelTexts.toMap(Names.encodeLabels(labels));
    Objects.requireNonNull(parentClosePolicy, "parentClosePolicy");
  }

  /** Creates a request without labels, and with {@link ParentClosePolicy#ABANDON}. */
  public ChildRequest(String runId, String workflow, @Nullable Object input) {
    this(runId, workflow, input, Map.of(), ParentClosePolicy.ABANDON);
  }

  /** Returns a request whose child starts with {@code labels}. It inherits none from its parent. */
  public ChildRequest withLabels(Map<String, String> labels) {
    return new ChildRequest(runId, workflow, input, labels, parentClosePolicy);
  }

  /**
   * Returns a request with {@code policy}. A replay does not change the policy of a started child.
   */
  public ChildRequest withParentClosePolicy(ParentClosePolicy policy) {
    return new ChildRequest(runId, workflow, input, labels, policy);
  }
}
