package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code mailrun erase}. */
@Command(
    description = "Remove the payloads, histories, results and labels of closed runs for good.")
public final class EraseCommand extends RunActionCommand {
  public EraseCommand() {
    super("erase", "Erased ", "Erased runs");
  }

  @Override
  List<String> getDefaultStatuses() {
    return List.of("completed", "failed", "cancelled");
  }

  @Override
  boolean checksDryRun() {
    return true;
  }

  @Override
  ObjectNode createBody(JsonNode listedRun) {
    return addPreconditions(ApiClient.createObject().put("dryRun", isDryRun()), listedRun);
  }

  @Override
  JsonNode applyToRun(ApiClient client, String id) throws IOException, InterruptedException {
    return client.call(
        ApiRequest.of("DELETE", "v1", "runs", id, "data")
            .withJson(createBody(ApiClient.createObject())));
  }

  @Override
  String describeAnswer(JsonNode answer, String id) {
    return (isDryRun() ? "Would erase " : "Erased ") + id;
  }
}
