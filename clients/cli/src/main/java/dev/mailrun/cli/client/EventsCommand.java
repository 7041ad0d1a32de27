package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code mailrun events}. */
@Command(description = "List the events in a run's mailbox.")
public final class EventsCommand extends ClientCommand {
  @Parameters(paramLabel = "RUN_ID")
  private String runId = "";

  @Mixin private PageReader pages = new PageReader();

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    return pages.readPages(client, ApiRequest.of("GET", "v1", "runs", runId, "events"), "events");
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    new Columns()
        .addField("SEQUENCE", "sequence")
        .addField("NAME", "name")
        .addField("STATE", "state")
        .addTime("ACCEPTED", "acceptedAt")
        .addField("REFERENCE ID", "referenceId")
        .printRows(output, answer.path("events"));
    PageReader.printContinuation(answer, output);
  }
}
