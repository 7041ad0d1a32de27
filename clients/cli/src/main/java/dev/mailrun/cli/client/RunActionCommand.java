package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.protocol.PrintableText;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that end a run. */
public abstract class RunActionCommand extends ClientCommand {
  private final String action;
  private final String confirmation;

  @Parameters(paramLabel = "RUN_ID")
  private String runId = "";

  @Option(names = "--reason", paramLabel = "TEXT", description = "Recorded with the run.")
  private String reason = "";

  /** {@code mailrun cancel}. */
  @Command(description = "Close a run's mailbox and let its handler compensate.")
  public static final class Cancel extends RunActionCommand {
    public Cancel() {
      super("cancel", "Cancelling ");
    }
  }

  /** {@code mailrun terminate}. */
  @Command(description = "Close a run without running its handler.")
  public static final class Terminate extends RunActionCommand {
    public Terminate() {
      super("terminate", "Terminated ");
    }
  }

  private RunActionCommand(String action, String confirmation) {
    this.action = action;
    this.confirmation = confirmation;
  }

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    JsonNode body = ApiClient.createObject().put("reason", reason);
    return client.call(ApiRequest.of("POST", "v1", "runs", runId, action).withJson(body));
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    output.println(confirmation + PrintableText.escape(runId));
  }
}
