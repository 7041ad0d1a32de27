package example.orders;

import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.spring.MailrunWorkflow;
import io.opentelemetry.api.trace.Span;

/** It also depends on the client, as a workflow's services often do. */
@MailrunWorkflow(name = "trace")
record TraceWorkflow(MailrunClient client) implements Workflow<Void, String> {
  @Override
  public String run(WorkflowContext context, Void input) {
    return context.step("read", String.class, step -> Span.current().getSpanContext().getTraceId());
  }
}
