package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.common.Terminal;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mailrun versions}. */
@Command(
    description = "Choose the versions that restored runs record in getVersion.",
    subcommands = {
      VersionsCommand.ListChoices.class,
      VersionsCommand.Choose.class,
      VersionsCommand.End.class
    })
public final class VersionsCommand {
  abstract static class Action extends ClientCommand {
    abstract ApiRequest createRequest();

    @Override
    final JsonNode execute(ApiClient client) throws IOException, InterruptedException {
      JsonNode cluster = client.call(createRequest());
      ObjectNode answer =
          ApiClient.createObject().put("restored", cluster.path("restored").asBoolean());
      cluster.path("chosenVersions").forEachEntry(answer.putObject("chosenVersions")::set);
      return answer;
    }

    @Override
    final void printText(JsonNode answer, PrintWriter output) {
      if (!answer.path("restored").asBoolean()) {
        output.println("The cluster is not in the restored state; no run needs a chosen version.");
        return;
      }
      output.println("Restored runs record only certain or chosen versions.");
      List<List<String>> rows = new ArrayList<>(List.of(List.of("CHANGE", "VERSION")));
      answer
          .path("chosenVersions")
          .forEachEntry((changeId, version) -> rows.add(List.of(changeId, version.asText())));
      Terminal.printTable(output, rows);
    }
  }

  @Command(name = "list", description = "Show the chosen versions.")
  static final class ListChoices extends Action {
    @Override
    ApiRequest createRequest() {
      return ApiRequest.of("GET", "v1", "cluster");
    }
  }

  @Command(
      name = "set",
      description = "Choose the version of a change, and retry the runs that it has parked.")
  static final class Choose extends Action {
    @Parameters(index = "0", paramLabel = "CHANGE")
    private String changeId = "";

    @Parameters(
        index = "1",
        paramLabel = "VERSION",
        description = "The version that ran after the backup; 0 for code without the change.")
    private int version;

    @Override
    ApiRequest createRequest() {
      return ApiRequest.of("PUT", "v1", "cluster", "versions", changeId)
          .withJson(ApiClient.createObject().put("version", version));
    }
  }

  @Command(
      name = "end",
      description = "End the restored state for good. Restored runs then take the latest versions.")
  static final class End extends Action {
    @Override
    ApiRequest createRequest() {
      return ApiRequest.of("DELETE", "v1", "cluster", "versions");
    }
  }
}
