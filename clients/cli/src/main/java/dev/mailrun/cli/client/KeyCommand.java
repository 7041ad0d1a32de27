package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mailrun key}. */
@Command(description = "Show a key's holder, subscribers and queued events.")
public final class KeyCommand extends ClientCommand {
  @Parameters(paramLabel = "KEY")
  private String key = "";

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    return client.call(ApiRequest.of("GET", "v1", "keys", key));
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    new Columns()
        .addField("Holder", "holder")
        .addField("Subscribers", "subscriberCount")
        .addField("Queued events", "queuedCount")
        .printRecord(output, answer);
  }
}
