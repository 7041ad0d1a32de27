package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.protocol.LabelTexts;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun describe}. */
@Command(description = "Show a run's status, open wait, loop state and result.")
public final class DescribeCommand extends ClientCommand {
  @Parameters(paramLabel = "RUN_ID")
  private String runId = "";

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "Wait up to this long, at most 5m, for the run to close.")
  private Duration wait = Duration.ZERO;

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    return client.call(ApiRequest.of("GET", "v1", "runs", runId).withWait(wait));
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    new Columns()
        .addField("Run", "runId")
        .addField("Workflow", "workflow")
        .add("Status", DescribeCommand::formatStatus)
        .add("Workers", run -> run.path("noWorker").asBoolean() ? "none hosts this workflow" : "")
        .add("Labels", DescribeCommand::formatLabels)
        .addTime("Started", "startedAt")
        .addTime("Closed", "closedAt")
        .addTime("Erased", "erasedAt")
        .add("Open wait", run -> run.hasNonNull("openWait") ? formatWait(run.get("openWait")) : "")
        .add("Retrying", DescribeCommand::formatRetryingStep)
        .add("Permit", DescribeCommand::formatPermitRequest)
        .add("Timeouts", DescribeCommand::formatHolds)
        .add("Events", DescribeCommand::formatEventCounts)
        .add("Keys", DescribeCommand::formatKeys)
        .add("Input", run -> formatJson(run, "input"))
        .add("Headers", run -> formatJson(run, "headers"))
        .add("Status value", run -> formatJson(run, "statusValue"))
        .add("Loops", DescribeCommand::formatLoops)
        .add("Result", run -> formatJson(run, "result"))
        .add("Failure", DescribeCommand::formatFailure)
        .add("Resets", DescribeCommand::formatResets)
        .addField("Parent", "parentRunId")
        .addField("Follow-up", "followUpRunId")
        .printRecord(output, answer);
  }

  static String formatLabels(JsonNode run) {
    return run.path("labels")
        .propertyStream()
        .map(label -> LabelTexts.formatLabel(label.getKey(), label.getValue().asText()))
        .collect(Collectors.joining(", "));
  }

  static String formatRetryingStep(JsonNode run) {
    JsonNode step = run.path("retryingStep");
    return step.path("name").asText()
        + (step.has("failure") ? " after " + formatFailure(step) : "");
  }

  static String formatWait(JsonNode wait) {
    String sleep =
        wait.has("retriedStep") ? "backoff of step " + wait.get("retriedStep").asText() : "sleep";
    String names = wait.path("names").isEmpty() ? sleep : Columns.formatValue(wait.path("names"));
    String deadline = Columns.formatTime(wait.path("deadline"));
    String postponement =
        wait.has("postponedMs") ? ", postponed by " + wait.get("postponedMs") + " ms" : "";
    return deadline.isEmpty() ? names : names + " until " + deadline + postponement;
  }

  static String formatFailure(JsonNode owner) {
    JsonNode failure = owner.path("failure");
    return failure.isObject()
        ? failure.path("type").asText() + ": " + failure.path("message").asText()
        : "";
  }

  private static String formatStatus(JsonNode run) {
    String status = run.path("status").asText();
    boolean hidesCancellation = run.path("cancelRequested").asBoolean() && status.equals("parked");
    return status
        + (hidesCancellation ? " (cancellation requested)" : "")
        + (run.path("terminated").asBoolean() ? " (terminated)" : "");
  }

  private static String formatHolds(JsonNode run) {
    boolean clusterHeld = run.path("clusterTimeoutsHeld").asBoolean();
    if (run.path("timeoutsHeld").asBoolean()) {
      return "held for this run" + (clusterHeld ? " and for the cluster" : "");
    }
    return clusterHeld ? "held for the cluster" : "";
  }

  private static String formatKeys(JsonNode run) {
    var keys = new StringJoiner(", ");
    for (JsonNode key : run.path("keys")) {
      keys.add(
          key.path("key").asText() + (key.path("subscription").asBoolean() ? " (subscribed)" : ""));
    }
    return keys.toString();
  }

  private static String formatResets(JsonNode run) {
    return run.path("resets")
        .valueStream()
        .map(
            reset ->
                "%s to position %s at %s%s"
                    .formatted(
                        reset.path("number"),
                        reset.path("position"),
                        Columns.formatTime(reset.path("resetAt")),
                        reset.path("forced").asBoolean() ? ", forced" : ""))
        .collect(Collectors.joining("; "));
  }

  private static String formatLoops(JsonNode run) {
    var loops = new StringJoiner("; ");
    for (JsonNode loop : run.path("loops")) {
      loops.add(formatIteration(loop) + ": " + formatJson(loop, "state"));
    }
    return loops.toString();
  }

  static String formatIteration(JsonNode loop) {
    return loop.path("name").asText() + " after iteration " + loop.path("iterationCount");
  }

  private static String formatEventCounts(JsonNode run) {
    return "%s accepted, %s unread, %s dead letters"
        .formatted(run.path("eventCount"), run.path("unreadCount"), run.path("deadLetterCount"));
  }

  private static String formatJson(JsonNode run, String field) {
    return run.hasNonNull(field) ? ApiClient.formatJson(run.get(field)) : "";
  }

  private static String formatPermitRequest(JsonNode run) {
    List<String> limits = new ArrayList<>();
    for (JsonNode limit : run.path("permitRequest").path("limits")) {
      String value =
          limit.has("count")
              ? limit.get("count").asText() + " at a time"
              : limit.get("perSecond").asText() + " a second";
      String usage =
          limit.has("usedCount")
              ? ", %s used, %s waiting".formatted(limit.get("usedCount"), limit.get("waitingCount"))
              : "";
      limits.add(limit.get("name").asText() + " (" + value + usage + ")");
    }
    return limits.isEmpty()
        ? ""
        : "step "
            + run.path("permitRequest").path("step").asText()
            + " needs "
            + String.join(" and ", limits);
  }
}
