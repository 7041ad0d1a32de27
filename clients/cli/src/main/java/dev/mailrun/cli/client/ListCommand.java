package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mailrun list}. */
@Command(description = "List runs by status, workflow and age, in no particular order.")
public final class ListCommand extends ClientCommand {
  @Option(
      names = "--status",
      paramLabel = "STATUS",
      description = "running, parked, cancelling, completed, failed or cancelled.")
  private @Nullable String status;

  @Option(names = "--workflow", paramLabel = "NAME", description = "Only runs of this workflow.")
  private @Nullable String workflow;

  @Option(names = "--older-than", paramLabel = "DURATION", description = "The least age, as 12h.")
  private @Nullable Duration minAge;

  @Option(names = "--newer-than", paramLabel = "DURATION", description = "The greatest age.")
  private @Nullable Duration maxAge;

  @Option(
      names = "--overdue",
      description = "Only runs whose wait for an event or a child is open after its deadline.")
  private boolean overdue;

  @Mixin private PageReader pages = new PageReader();

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    ApiRequest request =
        ApiRequest.of("GET", "v1", "runs")
            .withParameter("status", status)
            .withParameter("workflow", workflow)
            .withParameter("overdue", overdue)
            .withParameter("startedBefore", computeStartTime(minAge))
            .withParameter("startedAfter", computeStartTime(maxAge));
    return pages.readPages(client, request, "runs");
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    new Columns()
        .addField("RUN ID", "runId")
        .addField("WORKFLOW", "workflow")
        .addField("STATUS", "status")
        .addTime("STARTED", "startedAt")
        .addTime("CLOSED", "closedAt")
        .printRows(output, answer.path("runs"));
    PageReader.printContinuation(answer, output);
  }

  private static @Nullable Long computeStartTime(@Nullable Duration age) {
    return age == null ? null : Math.max(0, Instant.now().minus(age).toEpochMilli());
  }
}
