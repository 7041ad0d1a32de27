package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mailrun count}. */
@Command(description = "Count the runs that list would show.")
public final class CountCommand extends ClientCommand {
  /** Without a label, a count may read every run of the cluster. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofHours(1);

  @Mixin private RunFilterOptions filter = new RunFilterOptions();

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    return client
        .withTimeout(RESPONSE_TIMEOUT)
        .call(filter.addParameters(ApiRequest.of("GET", "v1", "run-count")));
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    output.println(answer.path("count").asLong());
  }
}
