package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.protocol.PrintableText;
import dev.mailrun.protocol.TextFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun start}. */
@Command(description = "Start a run, unless one with this ID exists.")
public final class StartCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "RUN_ID")
  private String runId = "";

  @Parameters(index = "1", paramLabel = "WORKFLOW")
  private String workflow = "";

  @Parameters(index = "2", arity = "0..1", paramLabel = "INPUT", description = "A JSON value.")
  private @Nullable String input;

  @Option(names = "--file", paramLabel = "FILE", description = "Read the input; - is stdin.")
  private @Nullable Path file;

  @Option(
      names = "--label",
      paramLabel = "NAME:VALUE",
      description = "A label of the run. It may be repeated.")
  private List<String> labels = new ArrayList<>();

  @Option(
      names = "--header",
      paramLabel = "NAME:VALUE",
      description = "A header of the start. It may be repeated.")
  private List<String> headers = new ArrayList<>();

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    byte[] payload = PayloadSource.readPayload(input, file);
    String source = TextFiles.decodeText(payload, "The input");
    PayloadSource.checkJson(payload, "The input", "");
    ObjectNode body =
        ApiClient.createObject()
            .put("workflow", workflow)
            .putRawValue("input", new RawValue(source));
    labels.forEach(label -> addPair(body.withObjectProperty("labels"), "--label", label));
    headers.forEach(header -> addPair(body.withObjectProperty("headers"), "--header", header));
    return client.call(ApiRequest.of("PUT", "v1", "runs", runId).withJson(body));
  }

  private static void addPair(ObjectNode valuesByName, String option, String pair) {
    if (pair.indexOf(LabelTexts.SEPARATOR) < 0 || valuesByName.has(LabelTexts.getName(pair))) {
      throw new IllegalArgumentException(
          option + " is \"" + pair + "\"; expected NAME:VALUE, and each name only once");
    }
    valuesByName.put(LabelTexts.getName(pair), LabelTexts.getValue(pair));
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    boolean started = answer.path("outcome").asText().equals("started");
    output.println(PrintableText.escape(started ? "Started " + runId : runId + " already exists"));
    if (answer.path("conflict").asBoolean()) {
      output.println("Conflict: it was started with another workflow or input, which stands");
    } else if (answer.path("conflictUnknown").asBoolean()) {
      output.println("Conflict unknown: its first input can no longer be compared, and stands");
    }
  }
}
