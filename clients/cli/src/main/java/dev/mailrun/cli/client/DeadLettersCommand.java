package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun dead-letters}. */
@Command(
    description = "List, acknowledge or re-send events that no handler finished acting on.",
    subcommands = {
      DeadLettersCommand.ListLetters.class,
      DeadLettersCommand.Acknowledge.class,
      DeadLettersCommand.Resend.class
    })
public final class DeadLettersCommand {

  @Command(name = "list", description = "List the dead letters of all runs.")
  static final class ListLetters extends ClientCommand {
    @Mixin private PageReader pages = new PageReader();

    @Override
    JsonNode execute(ApiClient client) throws IOException, InterruptedException {
      return pages.readPages(client, ApiRequest.of("GET", "v1", "dead-letters"), "deadLetters");
    }

    @Override
    void printText(JsonNode answer, PrintWriter output) {
      new Columns()
          .addField("RUN ID", "runId")
          .addField("SEQUENCE", "sequence")
          .addField("WORKFLOW", "workflow")
          .addField("NAME", "name")
          .addTime("ACCEPTED", "acceptedAt")
          .addField("REFERENCE ID", "referenceId")
          .add(
              "CAUSE",
              letter ->
                  letter.has("refusedByRunId")
                      ? "refused by " + letter.get("refusedByRunId").asText()
                      : letter.path("cause").asText())
          .add("COMPLETED STEPS", ListLetters::formatCompletedSteps)
          .printRows(output, answer.path("deadLetters"));
      PageReader.printContinuation(answer, output);
    }

    private static String formatCompletedSteps(JsonNode letter) {
      JsonNode names = letter.path("completedSteps");
      long omittedCount = letter.path("completedStepCount").asLong() - names.size();
      return Columns.formatValue(names)
          + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
    }
  }

  /** A command for one dead letter. */
  abstract static class LetterCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "RUN_ID")
    private String runId = "";

    @Parameters(index = "1", paramLabel = "SEQUENCE")
    private long sequence;

    ApiRequest createRequest(String action) {
      return ApiRequest.of("POST", "v1", "dead-letters", runId, sequence, action);
    }
  }

  @Command(name = "acknowledge", description = "Remove a dead letter that has been dealt with.")
  static final class Acknowledge extends LetterCommand {
    @Override
    JsonNode execute(ApiClient client) throws IOException, InterruptedException {
      return client.call(createRequest("acknowledge"));
    }

    @Override
    void printText(JsonNode answer, PrintWriter output) {
      output.println("Acknowledged");
    }
  }

  @Command(name = "resend", description = "Move a dead letter to a run.")
  static final class Resend extends LetterCommand {
    @Option(names = "--to", required = true, paramLabel = "RUN_ID", description = "The receiver.")
    private String targetRunId = "";

    @Option(names = "--name", paramLabel = "EVENT", description = "Default: the original name.")
    private @Nullable String name;

    @Option(
        names = "--reference-id",
        paramLabel = "ID",
        description = "The end of the new reference ID. Default: the original ID.")
    private @Nullable String referenceId;

    @Option(
        names = "--start-workflow",
        paramLabel = "WORKFLOW",
        description = "Start the receiver with this workflow if it does not exist.")
    private @Nullable String startWorkflow;

    @Option(
        names = "--force",
        description = "Re-send an event that a handler received. Its effects may repeat.")
    private boolean force;

    @Option(
        names = "--force-duplicate",
        description = "Store the event beside an equal one that 0.1.0 may have re-sent.")
    private boolean forceDuplicate;

    @Override
    JsonNode execute(ApiClient client) throws IOException, InterruptedException {
      ObjectNode body =
          ApiClient.createObject()
              .put("runId", targetRunId)
              .put("name", name)
              .put("referenceId", referenceId)
              .put("startWorkflow", startWorkflow)
              .put("force", force)
              .put("forceDuplicate", forceDuplicate);
      return client.call(createRequest("resend").withJson(body));
    }

    @Override
    void printText(JsonNode answer, PrintWriter output) {
      output.println(SendCommand.formatOutcome(answer));
    }
  }
}
