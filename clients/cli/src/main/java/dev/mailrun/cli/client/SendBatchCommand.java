package dev.mailrun.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun send-batch}. It has one batch in flight, which keeps the order of the file. */
@Command(description = "Send a file that has one event in JSON on each line.")
public final class SendBatchCommand extends ClientCommand {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final byte[] PREFIX = "{\"events\":[".getBytes(UTF_8);
  private static final byte[] SUFFIX = "]}".getBytes(UTF_8);
  private static final int MAX_CONTENT_BYTES =
      Limits.MAX_BATCH_BYTES - PREFIX.length - SUFFIX.length;

  @Parameters(
      paramLabel = "FILE",
      description = "Lines with runId or key, name, referenceId and payload; - is stdin.")
  private Path file = Path.of("-");

  @Option(
      names = "--buffer",
      description = "Queue the events for keys without a holder or subscriber.")
  private boolean buffer;

  private final List<EventLineReader.Line> pendingLines = new ArrayList<>();
  private final ObjectNode counts =
      ApiClient.createObject()
          .put("accepted", 0)
          .put("queued", 0)
          .put("duplicate", 0)
          .put("refused", 0);
  private boolean hasSentBatch;

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      var reader = new EventLineReader(input, MAX_CONTENT_BYTES, this::recordRefusal);
      int batchBytes = 0;
      for (var line = reader.readLine(); line != null; line = reader.readLine()) {
        if (pendingLines.size() == Limits.MAX_BATCH_EVENTS
            || batchBytes + line.json().length > MAX_CONTENT_BYTES) {
          sendPendingLines(client);
          batchBytes = 0;
        }
        pendingLines.add(line);
        batchBytes += line.json().length + 1;
      }
    }
    sendPendingLines(client);
    return counts;
  }

  private void sendPendingLines(ApiClient client) throws IOException, InterruptedException {
    try {
      long startNanos = System.nanoTime();
      while (!pendingLines.isEmpty()) {
        try {
          sendBatch(client);
        } catch (ApiException e) {
          boolean isOverdue = System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos();
          if (e.getExitCode() != ExitCode.UNAVAILABLE
              || e.getCode().equals(ApiException.UNREACHABLE)
              || isOverdue) {
            throw e;
          }
          Thread.sleep(RETRY_INTERVAL);
        }
      }
    } catch (ApiException e) {
      if (!hasSentBatch && e.getExitCode() != ExitCode.OUTCOME_UNKNOWN) {
        throw e;
      }
      throw new ApiException(
          ApiException.OUTCOME_UNKNOWN,
          "Stopped at line %d; repeating the command is safe. %s"
              .formatted(pendingLines.getFirst().number(), e.getMessage()));
    }
  }

  /**
   * Keeps the lines without a final result pending, and throws one of their problems, an unknown
   * outcome first.
   */
  private void sendBatch(ApiClient client) throws IOException, InterruptedException {
    JsonNode results = client.call(createRequest()).path("results");
    if (results.size() != pendingLines.size()) {
      throw new ApiException(
          ApiException.OUTCOME_UNKNOWN, "The answer lacks a result for each event");
    }
    hasSentBatch = true;
    List<EventLineReader.Line> sentLines = List.copyOf(pendingLines);
    pendingLines.clear();
    ApiException failure = null;
    for (int index = 0; index < sentLines.size(); index++) {
      JsonNode result = results.get(index);
      EventLineReader.Line line = sentLines.get(index);
      if (result.has("outcome")) {
        recordOutcome(line.number(), result);
        continue;
      }
      var problem = new ApiException(result);
      if (!problem.isRetryable()) {
        recordRefusal(line.number(), String.valueOf(problem.getMessage()));
        continue;
      }
      pendingLines.add(line);
      if (failure == null || problem.getExitCode() == ExitCode.OUTCOME_UNKNOWN) {
        failure = problem;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private ApiRequest createRequest() {
    var body = new ByteArrayOutputStream();
    body.writeBytes(PREFIX);
    for (EventLineReader.Line line : pendingLines) {
      if (body.size() > PREFIX.length) {
        body.write(',');
      }
      body.writeBytes(line.json());
    }
    body.writeBytes(SUFFIX);
    return ApiRequest.of("POST", "v1", "events")
        .withParameter("buffer", buffer ? "true" : null)
        .withBody("application/json", body.toByteArray());
  }

  private void recordOutcome(long lineNumber, JsonNode result) {
    incrementCount(result.path("outcome").asText());
    if (result.path("conflict").asBoolean()) {
      printNotice("Line " + lineNumber + ": " + SendCommand.formatOutcome(result));
    }
  }

  private void recordRefusal(long lineNumber, String message) {
    incrementCount("refused");
    printNotice("Line " + lineNumber + ": " + message);
  }

  private void incrementCount(String outcome) {
    counts.put(outcome, counts.path(outcome).asLong() + 1);
  }

  @Override
  int selectExitCode(JsonNode answer) {
    return answer.path("refused").asLong() == 0 ? ExitCode.OK : ExitCode.FAILED;
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    output.printf(
        "%s accepted, %s queued, %s duplicate, %s refused%n",
        answer.path("accepted"),
        answer.path("queued"),
        answer.path("duplicate"),
        answer.path("refused"));
  }
}
