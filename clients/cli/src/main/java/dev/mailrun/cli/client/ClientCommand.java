package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.options.AccessOptions;
import dev.mailrun.protocol.PrintableText;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that obtains one JSON document from the API and prints it as JSON or as text. */
abstract class ClientCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      defaultValue = "${env:MAILRUN_URL:-http://127.0.0.1:7420}",
      description = "Nodes to try in order (or MAILRUN_URL). Default: http://127.0.0.1:7420.")
  private List<String> urls = List.of();

  @Mixin private AccessOptions access = new AccessOptions();

  @Option(names = "--json", description = "Print the answer or the problem as one JSON document.")
  private boolean json;

  abstract JsonNode execute(ApiClient client) throws IOException, InterruptedException;

  abstract void printText(JsonNode answer, PrintWriter output);

  int selectExitCode(JsonNode answer) {
    return ExitCode.OK;
  }

  boolean isJsonOutput() {
    return json;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    PrintWriter output = getOutput();
    try (var client = new ApiClient(urls, access.readToken(), access.getCaFile())) {
      JsonNode answer = execute(client);
      if (isJsonOutput()) {
        output.println(PrintableText.escape(ApiClient.formatJson(answer)));
      } else {
        printText(answer, output);
      }
      if (hasOutputFailed()) {
        printNotice("mailrun: The request succeeded, but its output could not be written");
        printRetryNotice();
        return client.hasSentChange() ? ExitCode.OUTCOME_UNKNOWN : ExitCode.FAILED;
      }
      return selectExitCode(answer);
    } catch (ApiException e) {
      if (isJsonOutput()) {
        output.println(PrintableText.escape(ApiClient.formatJson(e.getProblem())));
      }
      throw e;
    } finally {
      output.flush();
    }
  }

  final PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }

  /** Flushes the output. Both of its layers suppress their exceptions. */
  final boolean hasOutputFailed() {
    return getOutput().checkError() || System.out.checkError();
  }

  /** Says how to repeat the command without repeating its effect, if that needs an option. */
  void printRetryNotice() {}

  /** Prints a line on the standard error stream, which is not part of the answer. */
  final void printNotice(String message) {
    spec.commandLine().getErr().println(PrintableText.escape(message));
  }
}
