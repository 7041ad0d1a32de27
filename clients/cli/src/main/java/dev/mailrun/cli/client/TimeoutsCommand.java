package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mailrun timeouts}. */
@Command(
    description = "Hold and release the timeouts of the cluster or of runs.",
    subcommands = {TimeoutsCommand.Hold.class, TimeoutsCommand.Release.class})
public final class TimeoutsCommand {
  abstract static class Action extends RunActionCommand {
    private final String action;
    private final String confirmation;

    @Option(
        names = "--cluster",
        description = "The hold of the cluster, which is independent of those of single runs.")
    private boolean cluster;

    Action(String action, String confirmation, String countLabel) {
      super("timeouts/" + action, confirmation, countLabel);
      this.action = action;
      this.confirmation = confirmation;
    }

    @Override
    final JsonNode execute(ApiClient client) throws IOException, InterruptedException {
      if (cluster == selectsRuns() || (cluster && isDryRun())) {
        throw new IllegalArgumentException(
            "Give either RUN_ID or --cluster, or filters with an optional --dry-run");
      }
      return cluster
          ? client.call(ApiRequest.of("POST", "v1", "cluster", "timeouts", action))
          : super.execute(client);
    }

    @Override
    final void printText(JsonNode answer, PrintWriter output) {
      if (cluster) {
        output.println(confirmation + "the cluster");
      } else if (answer.path("outcome").asText().equals("unchanged")) {
        output.println(action.equals("hold") ? "The run was already held" : "The run was not held");
      } else {
        super.printText(answer, output);
      }
    }
  }

  @Command(
      name = "hold",
      description = "Keep waits for events and children open after their deadlines.")
  static final class Hold extends Action {
    Hold() {
      super("hold", "Holding the timeouts of ", "Held runs");
    }
  }

  @Command(
      name = "release",
      description = "End a hold. The waits in 'mailrun list --overdue' time out.")
  static final class Release extends Action {
    Release() {
      super("release", "Released the hold of ", "Released runs");
    }
  }
}
