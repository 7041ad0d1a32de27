package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.protocol.PrintableText;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mailrun list}. */
@Command(description = "List runs by label, status, workflow and more, in no particular order.")
public final class ListCommand extends ClientCommand {
  private static final int MAX_PROBLEM_LENGTH = 120;

  /** The packages in a step's failure would fill the column before its message begins. */
  private static final Pattern EXCEPTION_PACKAGE =
      Pattern.compile("\\b[a-z][a-z0-9_.]*\\.(?=[A-Z]\\w*Exception:)");

  @Mixin private RunFilterOptions filter = new RunFilterOptions();
  @Mixin private PageReader pages = new PageReader();

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    ApiRequest request = filter.addParameters(ApiRequest.of("GET", "v1", "runs"));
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
        .add("LABELS", DescribeCommand::formatLabels)
        .add("PROBLEM", ListCommand::formatProblem)
        .printRows(output, answer.path("runs"));
    PageReader.printContinuation(answer, output);
  }

  private static String formatProblem(JsonNode run) {
    if (run.path("noWorker").asBoolean()) {
      return "no worker";
    }
    if (run.has("failure")) {
      String failure = EXCEPTION_PACKAGE.matcher(DescribeCommand.formatFailure(run)).replaceAll("");
      return PrintableText.truncate(failure, MAX_PROBLEM_LENGTH);
    }
    return run.has("retryingStep")
        ? "retrying "
            + PrintableText.truncate(DescribeCommand.formatRetryingStep(run), MAX_PROBLEM_LENGTH)
        : "";
  }
}
