package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun history}. */
@Command(description = "Show a run's waits and steps with their outcomes.")
public final class HistoryCommand extends ClientCommand {
  private static final String[] IDENTITY_FIELDS = {
    "startedAt", "generation", "resetCount", "historyPurged"
  };
  private static final String PURGED_MESSAGE = "The history has passed its retention period";

  @Parameters(paramLabel = "RUN_ID")
  private String runId = "";

  @Option(names = "--payloads", description = "With --json, include payloads and step results.")
  private boolean payloads;

  @Option(
      names = "--export",
      description = "Print the whole history as JSON for the test kit's replayer.")
  private boolean export;

  @Option(
      names = "--reset",
      paramLabel = "NUMBER",
      description = "Show the entries that this reset has discarded. 'describe' lists the resets.")
  private @Nullable Integer resetNumber;

  @Mixin private PageReader pages = new PageReader();

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    ApiRequest request =
        ApiRequest.of("GET", "v1", "runs", runId, "history")
            .withParameter("payloads", payloads)
            .withParameter("reset", resetNumber);
    if (!export) {
      return pages.readPages(client, request, "entries", IDENTITY_FIELDS);
    }
    JsonNode history =
        PageReader.readAllPages(
            client, request.withParameter("export", true), "entries", IDENTITY_FIELDS);
    if (history.path("historyPurged").asBoolean()) {
      throw new ApiException("history_purged", PURGED_MESSAGE);
    }
    return history;
  }

  @Override
  boolean isJsonOutput() {
    return export || super.isJsonOutput();
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    if (answer.path("historyPurged").asBoolean()) {
      output.println(PURGED_MESSAGE);
      return;
    }
    new Columns()
        .addField("POSITION", "position")
        .addField("TYPE", "type")
        .add("SUBJECT", HistoryCommand::formatSubject)
        .add("OUTCOME", HistoryCommand::formatOutcome)
        .addTime("RECORDED", "recordedAt")
        .printRows(output, answer.path("entries"));
    PageReader.printContinuation(answer, output);
  }

  private static String formatSubject(JsonNode entry) {
    return switch (entry.path("type").asText()) {
      case "wait" -> DescribeCommand.formatWait(entry);
      case "loop" -> DescribeCommand.formatIteration(entry);
      case "marker" -> entry.path("kind").asText() + " " + entry.path("name").asText();
      case "start_child" -> formatChild(entry);
      case "send_event" ->
          entry.path("name").asText()
              + " to "
              + (entry.has("key")
                  ? "key " + entry.get("key").asText()
                  : entry.path("runId").asText());
      case "key" -> entry.path("operation").asText() + " " + entry.path("key").asText();
      default -> entry.path("name").asText();
    };
  }

  private static String formatOutcome(JsonNode entry) {
    JsonNode events = entry.path("events");
    if (events.size() == 1) {
      return "event " + events.path(0).path("sequence");
    }
    if (events.size() > 1) {
      return events.size() + " events from " + events.path(0).path("sequence");
    }
    if (entry.has("failure")) {
      return "failed: " + DescribeCommand.formatFailure(entry);
    }
    return switch (entry.path("kind").asText()) {
      case "" -> entry.path("outcome").asText("open");
      case "close_event_at" -> Columns.formatTime(entry.path("value"));
      case "cancel_child" -> "requested";
      default -> entry.path("value").asText();
    };
  }

  private static String formatChild(JsonNode entry) {
    String policy = entry.path("parentClosePolicy").asText("abandon");
    return entry.path("workflow").asText()
        + " "
        + entry.path("runId").asText()
        + (policy.equals("abandon") ? "" : ", " + policy + " at close");
  }
}
