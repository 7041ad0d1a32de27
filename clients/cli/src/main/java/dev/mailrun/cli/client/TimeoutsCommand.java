package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.protocol.PrintableText;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun timeouts}. */
@Command(
    description = "Hold and release the timeouts of the cluster or of one run.",
    subcommands = {TimeoutsCommand.Hold.class, TimeoutsCommand.Release.class})
public final class TimeoutsCommand {
  abstract static class Action extends ClientCommand {
    private final String action;
    private final String confirmation;

    @Parameters(arity = "0..1", paramLabel = "RUN_ID")
    private @Nullable String runId;

    @Option(
        names = "--cluster",
        description = "The hold of the cluster, which is independent of those of single runs.")
    private boolean cluster;

    Action(String action, String confirmation) {
      this.action = action;
      this.confirmation = confirmation;
    }

    @Override
    final JsonNode execute(ApiClient client) throws IOException, InterruptedException {
      if (cluster == (runId != null)) {
        throw new IllegalArgumentException("Give either RUN_ID or --cluster");
      }
      return client.call(
          runId == null
              ? ApiRequest.of("POST", "v1", "cluster", "timeouts", action)
              : ApiRequest.of("POST", "v1", "runs", runId, "timeouts", action));
    }

    @Override
    final void printText(JsonNode answer, PrintWriter output) {
      output.println(confirmation + (runId == null ? "the cluster" : PrintableText.escape(runId)));
    }
  }

  @Command(
      name = "hold",
      description = "Keep waits for events and children open after their deadlines.")
  static final class Hold extends Action {
    Hold() {
      super("hold", "Holding the timeouts of ");
    }
  }

  @Command(
      name = "release",
      description = "End a hold. The waits in 'mailrun list --overdue' time out.")
  static final class Release extends Action {
    Release() {
      super("release", "Released the hold of ");
    }
  }
}
