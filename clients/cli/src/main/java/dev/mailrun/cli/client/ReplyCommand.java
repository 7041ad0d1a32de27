package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun reply}. */
@Command(description = "Show the handler's reply to an event.")
public final class ReplyCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "RUN_ID")
  private String runId = "";

  @Parameters(index = "1", paramLabel = "SEQUENCE")
  private long sequence;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "Wait up to this long, at most 5m, while the reply is pending.")
  private Duration wait = Duration.ZERO;

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    return client.call(
        ApiRequest.of("GET", "v1", "runs", runId, "events", sequence, "reply").withWait(wait));
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    output.println(formatReply(answer));
  }

  static String formatReply(JsonNode answer) {
    return switch (answer.path("replyState").asText()) {
      case "replied" ->
          answer.has("replyBase64")
              ? "Reply in Base64: " + answer.path("replyBase64").asText()
              : "Reply: " + ApiClient.formatJson(answer.path("reply"));
      case "none" -> "The run has closed without a reply";
      case "expired" -> "The reply has expired";
      default -> "The reply is pending";
    };
  }
}
