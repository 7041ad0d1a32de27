package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mailrun count}. */
@Command(description = "Count the runs that list would show.")
public final class CountCommand extends ClientCommand {
  /** Without a label, a count may read every run of the cluster. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofHours(1);

  @Mixin private RunFilterOptions filter = new RunFilterOptions();

  @Option(
      names = "--by-workflow",
      description = "Show a row for each workflow, with a count for each status.")
  private boolean byWorkflow;

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    return client
        .withTimeout(RESPONSE_TIMEOUT)
        .call(
            filter.addParameters(
                ApiRequest.of("GET", "v1", byWorkflow ? "workflows" : "run-count")));
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    if (!byWorkflow) {
      output.println(answer.path("count").asLong());
      return;
    }
    var columns = new Columns().addField("WORKFLOW", "workflow");
    for (String status :
        List.of("running", "parked", "cancelling", "completed", "failed", "cancelled")) {
      columns.addField(status.toUpperCase(Locale.ROOT), status);
    }
    columns
        .add("HOSTED", row -> row.path("noWorker").asBoolean() ? "no" : "yes")
        .printRows(output, answer.path("workflows"));
  }
}
