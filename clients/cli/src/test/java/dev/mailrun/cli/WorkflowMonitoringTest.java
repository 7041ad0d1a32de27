package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.FailureInfo;
import dev.mailrun.sdk.RetryingStepInfo;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the metrics, logs and reads of three nodes show about failing and unhosted workflows. */
class WorkflowMonitoringTest extends SdkTestBase {
  private static final int NODE_COUNT = 3;
  private static final int RUN_COUNT = 300;
  private static final EventKey<Integer> GO = EventKey.of("go", Integer.class);
  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    connectClient(TestCluster.start(directory, NODE_COUNT, 0));
    client.start("unhosted", "misspelled", null);
  }

  @Test
  void failuresAreCountedOnceAndLoggedAtABoundedRate() throws Exception {
    Workflow<Integer, String> handler =
        (context, input) -> {
          context.sleep(Duration.ofMillis(1));
          var _ =
              context.waitForAny(List.of(GO), WaitOptions.timeout(Duration.ofMillis(input % 2)));
          return context.step(
              "charge",
              String.class,
              step -> {
                if (input % 3 == 0) {
                  return "charged";
                }
                throw new TerminalException("card\ndeclined");
              });
        };
    try (Worker _ =
        Worker.builder(createConnection()).register(define("deployed", handler)).start()) {
      IntStream.range(0, RUN_COUNT)
          .mapToObj(index -> client.startAsync("deployed-" + index, "deployed", index))
          .toList()
          .forEach(CompletableFuture::join);
      client.start("deployed-0", "deployed", 0);
      TestCluster.waitUntil(
          "all runs have closed", () -> sumMetric("closes_total", "deployed", "") == RUN_COUNT);
      JsonNode counts = cluster.getHttp(0).get("/v1/workflows?workflow=deployed").json();
      assertThat(counts.at("/workflows/0/failed").asInt()).isEqualTo(200);
      assertThat(counts.at("/workflows/0/completed").asInt()).isEqualTo(100);
      assertThat(counts.at("/workflows/0/noWorker").asBoolean()).isFalse();
      assertThat(cluster.runCommand("list", "--workflow=deployed", "--status=failed").output())
          .contains(" StepFailedException: step \"charge\" failed with TerminalException: card");
      JsonNode listed = cluster.getHttp(0).get("/v1/runs?workflow=deployed&status=failed").json();
      assertThat(listed.at("/runs/0/failure/message").asText()).endsWith("card\ndeclined");
      assertThat(listed.at("/runs/0/failure").has("stackTrace")).isFalse();
    }
    assertThat(sumMetric("starts_total", "deployed", "")).isEqualTo(RUN_COUNT);
    assertThat(sumMetric("timeouts_total", "deployed", "")).isEqualTo(RUN_COUNT);
    assertThat(sumMetric("step_failures_total", "deployed", "")).isEqualTo(200);
    assertThat(sumMetric("closes_total", "deployed", "failed")).isEqualTo(200);
    assertThat(sumMetric("closes_total", "deployed", "completed")).isEqualTo(100);
    assertThat(readLogLines("of workflow \"deployed\" failed"))
        .hasSizeBetween(1, 60)
        .anyMatch(line -> line.contains("Run \"deployed-") && line.contains("card\\u000adeclined"));
  }

  @Test
  void aCrashingHandlerIsCountedAndLogged() throws Exception {
    Workflow<Integer, String> handler =
        (context, input) -> {
          throw new IllegalStateException("bad build");
        };
    try (Worker _ =
        Worker.builder(createConnection()).register(define("crashing", handler)).start()) {
      client.start("crashing", "crashing", 0);
      TestCluster.waitUntil(
          "a task has failed", () -> sumMetric("task_failures_total", "crashing", "") > 0);
    }
    assertThat(readLogLines("A task of run \"crashing\""))
        .anyMatch(line -> line.contains("bad build"));
  }

  @Test
  void readsShowARetryingStepWithItsLastError() throws Exception {
    Workflow<Integer, String> handler =
        (context, input) ->
            context.step(
                "book",
                String.class,
                StepOptions.DEFAULT.withBackoff(Duration.ofHours(1), Duration.ofHours(1)),
                step -> {
                  throw new IOException("503 in attempt " + step.attempt());
                });
    try (Worker _ =
        Worker.builder(createConnection()).register(define("booking", handler)).start()) {
      client.start("booking", "booking", 0);
      TestCluster.waitUntil(
          "the step retries", () -> describeError("booking").endsWith("attempt 1"));
      client.resume("booking");
      TestCluster.waitUntil(
          "the step retries again", () -> describeError("booking").endsWith("attempt 2"));

      RunInfo run = client.describe("booking").orElseThrow();
      assertThat(run.noWorker()).isFalse();
      assertThat(run.retryingStep().orElseThrow().nextAttemptAt()).isPresent();
      assertThat(client.listRuns(RunFilter.ALL.withWorkflow("booking")).map(RunInfo::retryingStep))
          .containsExactly(run.retryingStep());
      String expected = "book after java.io.IOException: 503 in attempt 2";
      assertThat(cluster.runCommand("describe", "booking").output()).contains(expected);
      assertThat(cluster.runCommand("list", "--workflow=booking").output()).contains(expected);
      client.terminate("booking", "test");
      assertThat(client.describe("booking").orElseThrow().retryingStep()).isEmpty();
    }
  }

  @Test
  void readsAndMetricsShowAWorkflowWithoutAWorker() throws Exception {
    TestCluster.waitUntil(
        "the backlog is unhosted", () -> sumMetric("unhosted_backlog", "misspelled", "") == 1);
    assertThat(sumMetric("backlog", "misspelled", "")).isEqualTo(1);
    assertThat(client.describe("unhosted").orElseThrow().noWorker()).isTrue();
    assertThat(cluster.runCommand("describe", "unhosted").output())
        .contains("none hosts this workflow");
    assertThat(cluster.runCommand("list", "--workflow=misspelled").output()).contains("no worker");
    assertThat(cluster.runCommand("count", "--by-workflow").output())
        .containsPattern("misspelled +1 +0 +0 +0 +0 +0 +no");

    Workflow<Integer, Integer> handler = (context, input) -> context.waitFor(GO).payload();
    try (Worker _ =
        Worker.builder(createConnection()).register(define("misspelled", handler)).start()) {
      TestCluster.waitUntil(
          "a worker hosts it", () -> !client.describe("unhosted").orElseThrow().noWorker());
    }
  }

  private static String describeError(String runId) {
    return client
        .describe(runId)
        .flatMap(RunInfo::retryingStep)
        .flatMap(RetryingStepInfo::lastFailure)
        .map(FailureInfo::message)
        .orElse("");
  }

  private static long sumMetric(String name, String workflow, String status)
      throws IOException, InterruptedException {
    long sum = 0;
    for (int index = 0; index < NODE_COUNT; index++) {
      sum +=
          cluster
              .getHttp(index)
              .get("/metrics")
              .text()
              .lines()
              .filter(
                  line ->
                      line.startsWith("mailrun_workflow_" + name + "{")
                          && line.contains("workflow=\"" + workflow + "\"")
                          && line.contains(status))
              .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
              .sum();
    }
    return sum;
  }

  private static List<String> readLogLines(String text) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files =
        Files.find(directory, 3, (path, _) -> path.toString().endsWith(".log"))) {
      for (Path file : files.toList()) {
        Files.readString(file, StandardCharsets.ISO_8859_1)
            .lines()
            .filter(line -> line.contains(text))
            .forEach(lines::add);
      }
    }
    return lines;
  }
}
