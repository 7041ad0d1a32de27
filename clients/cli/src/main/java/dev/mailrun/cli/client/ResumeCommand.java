package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun resume}. */
@Command(description = "Retry a run that is parked or in a backoff, or all parked runs.")
public final class ResumeCommand extends ClientCommand {
  /** The runs of one page are resumed at the same time, on one connection each. */
  private static final int PAGE_SIZE = 64;

  @Parameters(arity = "0..1", paramLabel = "RUN_ID")
  private @Nullable String runId;

  @Option(names = "--all", description = "Resume every parked run.")
  private boolean all;

  @Option(names = "--workflow", paramLabel = "NAME", description = "Restrict --all to a workflow.")
  private @Nullable String workflow;

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    if (all == (runId != null) || (workflow != null && !all)) {
      throw new IllegalArgumentException(
          "Give either RUN_ID, or --all with an optional --workflow");
    }
    long runCount = runId == null ? resumeAll(client) : resumeRun(client, runId) ? 1 : 0;
    return ApiClient.createObject()
        .put("outcome", runId != null && runCount == 0 ? "unchanged" : "resumed")
        .put("runCount", runCount);
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    output.println(
        answer.path("outcome").asText().equals("unchanged")
            ? "The run is neither parked nor in a backoff"
            : "Resumed runs: " + answer.path("runCount"));
  }

  private long resumeAll(ApiClient client) throws IOException, InterruptedException {
    ApiRequest listing =
        ApiRequest.of("GET", "v1", "runs")
            .withParameter("status", "parked")
            .withParameter("pageSize", PAGE_SIZE)
            .withParameter("workflow", workflow);
    long runCount = 0;
    String pageToken = null;
    do {
      JsonNode page = client.call(listing.withParameter("pageToken", pageToken));
      List<String> runIds =
          page.path("runs").valueStream().map(run -> run.path("runId").asText()).toList();
      List<Boolean> resumed = ParallelCalls.runForEach(runIds, id -> resumeIfOpen(client, id));
      runCount += Collections.frequency(resumed, true);
      pageToken = page.path("nextPageToken").textValue();
    } while (pageToken != null);
    return runCount;
  }

  private static boolean resumeIfOpen(ApiClient client, String id)
      throws IOException, InterruptedException {
    try {
      return resumeRun(client, id);
    } catch (ApiException e) {
      if (e.getCode().equals("run_closed")) {
        return false;
      }
      throw e;
    }
  }

  /** Returns false if the run was neither parked nor in a backoff. */
  private static boolean resumeRun(ApiClient client, String id)
      throws IOException, InterruptedException {
    JsonNode answer = client.call(ApiRequest.of("POST", "v1", "runs", id, "resume"));
    return !answer.path("outcome").asText().equals("unchanged");
  }
}
