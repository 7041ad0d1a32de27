package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.common.ExitCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun send}. */
@Command(description = "Send an event to a run or a key.")
public final class SendCommand extends ClientCommand {
  private static final String JSON_TYPE = "application/json";

  @Parameters(index = "0", paramLabel = "RUN_ID", description = "With --key: the key.")
  private String runId = "";

  @Parameters(index = "1", paramLabel = "EVENT")
  private String name = "";

  @Parameters(index = "2", arity = "0..1", paramLabel = "PAYLOAD", description = "Default: null.")
  private @Nullable String text;

  @Option(names = "--file", paramLabel = "FILE", description = "Read the payload; - is stdin.")
  private @Nullable Path file;

  @Option(
      names = "--content-type",
      paramLabel = "TYPE",
      description = "Default: " + JSON_TYPE + ".")
  private String contentType = JSON_TYPE;

  @Option(
      names = "--reference-id",
      paramLabel = "ID",
      description = "A repeated send with this ID adds nothing. Default: a new random ID.")
  private String referenceId = UUID.randomUUID().toString();

  @Option(
      names = "--start-workflow",
      paramLabel = "WORKFLOW",
      description = "Start the run with this workflow if it does not exist.")
  private @Nullable String startWorkflow;

  @Option(
      names = "--reply-wait",
      paramLabel = "DURATION",
      description = "Wait up to this long, at most 5m, for the handler's reply.")
  private @Nullable Duration replyWait;

  @Option(
      names = "--header",
      paramLabel = "NAME:VALUE",
      description = "A header of the event. It may be repeated.")
  private List<String> headers = new ArrayList<>();

  @Option(names = "--key", description = "Send to the holder or the subscribers of a key.")
  private boolean isKey;

  @Option(names = "--buffer", description = "With --key: queue the event if no run has the key.")
  private boolean buffer;

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    if (isKey ? startWorkflow != null : buffer) {
      throw new IllegalArgumentException("--buffer needs --key, and --start-workflow excludes it");
    }
    byte[] payload = PayloadSource.readPayload(text, file);
    if (contentType.equals(JSON_TYPE)) {
      PayloadSource.checkJson(payload, "The payload", ". For other data, set --content-type.");
    }
    ApiRequest request =
        ApiRequest.of("POST", "v1", isKey ? "keys" : "runs", runId, "events", name)
            .withParameter("referenceId", referenceId)
            .withParameter("startWorkflow", startWorkflow)
            .withWait("replyWaitMs", replyWait)
            .withParameter("buffer", buffer ? "true" : null)
            .withBody(contentType, payload);
    for (String header : headers) {
      request = request.withParameter("header", header);
    }
    try {
      return ((ObjectNode) client.call(request)).put("referenceId", referenceId);
    } catch (ApiException e) {
      if (e.getExitCode() == ExitCode.OUTCOME_UNKNOWN) {
        printRetryNotice();
      }
      throw e;
    }
  }

  @Override
  void printRetryNotice() {
    printNotice("To retry safely, pass --reference-id " + referenceId);
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    output.println(formatOutcome(answer));
    if (answer.has("replyState")) {
      output.println(ReplyCommand.formatReply(answer));
    }
  }

  static String formatOutcome(JsonNode answer) {
    String event =
        "event "
            + answer.path("sequence").asLong()
            + (answer.has("runId") ? " of run " + answer.get("runId").asText() : "");
    if (answer.path("outcome").asText().equals("accepted")) {
      return "Accepted as " + event;
    }
    if (answer.path("outcome").asText().equals("queued")) {
      int subscriberCount = answer.path("subscriberCount").asInt();
      return subscriberCount == 0
          ? "Queued for the next run that has the key"
          : "Queued for " + subscriberCount + " subscribers";
    }
    String remark = "";
    if (answer.path("conflict").asBoolean()) {
      remark = ", whose name or payload differs and stands";
    } else if (answer.path("conflictUnknown").asBoolean()) {
      remark = ", whose payload can no longer be compared and stands";
    }
    return "Duplicate of "
        + (answer.has("sequence") ? event : "an event that the key has queued")
        + remark
        + (answer.has("runStatus") ? "; the run is " + answer.get("runStatus").asText() : "");
  }
}
