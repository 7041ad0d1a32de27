package dev.mailrun.verification.workload;

import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.verification.order.OrderWorkflow;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.KeyScript;
import dev.mailrun.verification.trace.Script;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceWriter;
import java.io.IOException;

/** The workflows of the workload. They differ only in what happens to unread events. */
public final class RecordingWorkflows {
  static final String FOLLOW_UP = "verify-follow-up";
  private static final String PLAIN = "verify-script";
  private static final String FORWARDING = "verify-forwarding-script";

  /** Above the rate of orders at any practical scale, so that none waits until its timeout. */
  private static final int STEP_LIMIT = 1_000;

  private RecordingWorkflows() {}

  /** Starts a worker that records to {@code trace}, and has {@code release} guarded changes. */
  public static Worker startWorker(ClusterAccess access, TraceWriter trace, int release)
      throws IOException {
    Workflow<byte[], Long> handler =
        (context, input) ->
            new ScriptExecution(context, trace, release).executeScript(Script.parseFrom(input));
    var discardedKey = Events.createKey(Conventions.DISCARDED_NAME);
    Worker.Builder worker = Worker.builder(access.createConnectionOptions());
    // It lasts as long as the process.
    MailrunClient client = MailrunClient.builder(access.createConnectionOptions()).build();
    new OrderWorkflow(
            runId -> client.describe(runId).orElseThrow().resets().size(), STEP_LIMIT, (_, _) -> {})
        .createDefinitions()
        .forEach(worker::register);
    return worker
        .buildId("release-" + release)
        .register(WorkflowDefinition.of(PLAIN, byte[].class, handler).discardUnread(discardedKey))
        .register(
            WorkflowDefinition.of(FORWARDING, byte[].class, handler)
                .discardUnread(discardedKey)
                .forwardUnreadTo(FOLLOW_UP))
        .register(
            WorkflowDefinition.of(
                FOLLOW_UP, Void.class, (context, _) -> recordForwardedEvents(context, trace)))
        .register(
            WorkflowDefinition.of(
                    KeyScenario.WORKFLOW,
                    byte[].class,
                    (context, input) ->
                        KeyScenario.useKey(context, KeyScript.parseFrom(input), trace))
                .discardUnread(KeyScenario.EVENTS.getFirst(), KeyScenario.EVENTS.getLast()))
        .start();
  }

  static String getName(Script script) {
    return script.getForwardsUnread() ? FORWARDING : PLAIN;
  }

  private static boolean recordForwardedEvents(WorkflowContext context, TraceWriter trace) {
    for (Received<byte[]> event : context.closeMailbox()) {
      trace.append(
          TraceRecord.newBuilder()
              .setRunId(Events.getRunId(event.payload()))
              .setForwarded(Events.convertEvent(event)));
    }
    return true;
  }
}
