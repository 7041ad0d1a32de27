package dev.mailrun.simulator.erasure;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.Map;

/**
 * A run with every {@link Marker}. It reads and answers its events, which arrive by key, and then
 * completes or fails. Its ID has all its parameters.
 */
public record MarkedRun(int index, int eventCount, boolean fails) {
  public static final WorkflowDefinition<String> WORKFLOW =
      WorkflowDefinition.of(
          "marked", String.class, (context, _) -> parseId(context.runId()).execute(context));

  private static final EventKey<String> SCAN = EventKey.of("scan", String.class);

  /** Every third payload is too large for a record. */
  private static final int PADDING_BYTES = 5_000;

  private static MarkedRun parseId(String runId) {
    String[] parts = runId.split("-", -1);
    return new MarkedRun(
        Integer.parseInt(parts[1]), Integer.parseInt(parts[2]), Boolean.parseBoolean(parts[3]));
  }

  public String getId() {
    return "marked-" + index + "-" + eventCount + "-" + fails;
  }

  private String execute(WorkflowContext context) {
    String id = getId();
    context.setLabel("customer", Marker.LABEL.format(id));
    context.removeLabel("draft");
    context.claimKey(getKey());
    context.setStatusValue(Marker.STATUS_VALUE.format(id));
    context.loop(
        "scans",
        String.class,
        Marker.LOOP_STATE.format(id),
        state -> {
          Received<String> scan = context.waitFor(SCAN);
          scan.reply(Marker.REPLY.format(id));
          context.step("record", String.class, _ -> Marker.STEP_RESULT.format(id));
          return new Loop<>(state, scan.sequence() == eventCount);
        });
    if (fails) {
      try {
        context.step(
            "book",
            _ -> {
              throw clearStackTrace(new TerminalException(Marker.FAILURE.format(id)));
            });
      } catch (StepFailedException e) {
        throw clearStackTrace(e);
      }
    }
    return Marker.RESULT.format(id);
  }

  /** A stack trace would make the bytes of a seed depend on who runs it. */
  private static RuntimeException clearStackTrace(RuntimeException failure) {
    failure.setStackTrace(new StackTraceElement[0]);
    return failure;
  }

  private String getKey() {
    return Marker.KEY_REFERENCE.format(getId()).substring(0, Marker.LENGTH / 2);
  }

  public String getReferenceId(int number) {
    return Marker.KEY_REFERENCE.format(getId()).substring(Marker.LENGTH / 2) + number;
  }

  public Command.Builder createCommand() {
    return Command.newBuilder().setRunId(getId());
  }

  public Command createStart() {
    var start =
        StartRun.newBuilder()
            .setWorkflow(WORKFLOW.name())
            .setInput(createPayload(Marker.INPUT, Marker.START_HEADER, 0))
            .addLabels("draft:" + Marker.REMOVED_LABEL.format(getId()));
    return createCommand().setStart(start).build();
  }

  public Command createSend(int number) {
    var send =
        SendEvent.newBuilder()
            .setName(SCAN.name())
            .setReferenceId(getReferenceId(number))
            .setPayload(
                createPayload(
                    Marker.PAYLOAD, Marker.EVENT_HEADER, number % 3 == 2 ? PADDING_BYTES : 0));
    return Keys.createSend(getKey(), send, false);
  }

  private Payload createPayload(Marker data, Marker header, int paddingBytes) {
    String json = '"' + data.format(getId()) + " ".repeat(paddingBytes) + '"';
    Payload payload =
        Payload.newBuilder()
            .setContentType("application/json")
            .setData(ByteString.copyFromUtf8(json))
            .build();
    return HeaderMaps.addToPayload(payload, Map.of("customer", header.format(getId())));
  }
}
