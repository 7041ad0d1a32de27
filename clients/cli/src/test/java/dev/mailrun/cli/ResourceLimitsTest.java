package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.dev.ChildProcess;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Overloads a real node that has a heap of 256 MB and 1,024 file descriptors. */
@Timeout(300)
class ResourceLimitsTest {
  private static final int DESCRIPTOR_COUNT = 1_024;
  private static final int WORKER_RUN_COUNT = 150;
  private static final EventKey<String> DOCUMENT = LargeValueWorker.DOCUMENT;
  private static final String LARGE_TEXT = createIncompressibleText(1_000_000);

  private static TestCluster cluster;
  private static ChildProcess node;
  private static MailrunClient client;
  private static TestHttp http;

  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(directory, 1, 0);
    cluster.getNode(0).kill();
    var command =
        new ArrayList<>(
            List.of("bash", "-c", "ulimit -n " + DESCRIPTOR_COUNT + " && exec \"$@\"", "-"));
    command.addAll(cluster.getNode(0).getCommand());
    node = new ChildProcess("limited", command, directory.resolve("limited.log"));
    cluster.waitUntilReady(0);
    http = cluster.getHttp(0);
    client =
        MailrunClient.builder(getConnectionOptions()).requestTimeout(TestCluster.TIMEOUT).build();
  }

  @AfterAll
  static void stopNode() throws InterruptedException {
    node.kill();
    cluster.close();
    client.close();
  }

  @AfterEach
  void checkNode() throws IOException {
    closeSockets();
    assertThat(node.isAlive()).as(Files.readString(node.getLogFile())).isTrue();
    assertThat(Files.readString(node.getLogFile()))
        .doesNotContain("OutOfMemory", "Too many open files");
  }

  @Test
  void idleConnectionsLeaveDescriptorsForTheStore() throws Exception {
    client.start("idle", "unhosted", null);
    for (int count = 0; count < DESCRIPTOR_COUNT; count++) {
      openSocket(cluster.getLayout().getHttpUrl(0));
      openSocket("tcp://" + cluster.getClientAddresses().getFirst());
    }

    // More than a log segment, which needs a new file.
    for (int count = 0; count < 40; count++) {
      assertThat(client.send("idle", DOCUMENT, LARGE_TEXT)).isInstanceOf(SendResult.Accepted.class);
    }
    assertThat(http.send("idle", "a", "reference", "{}").status()).isEqualTo(202);
  }

  @Test
  void longPollsLeaveConnectionsForSendsAndEndWithTheirCallers() throws Exception {
    client.start("polled", "unhosted", null);
    byte[] poll =
        "GET /v1/runs/polled?waitMs=300000 HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8);
    for (int count = 0; count < DESCRIPTOR_COUNT / 2; count++) {
      openSocket(cluster.getLayout().getHttpUrl(0)).getOutputStream().write(poll);
    }
    // Three quarters of the 254 connections that the descriptors allow.
    waitForLongPollCount(191);

    assertThat(http.request("POST", "/v1/runs/polled/events/a", new byte[0]).status())
        .isEqualTo(202);
    closeSockets();
    waitForLongPollCount(0);
  }

  @Test
  void manyCallersAwaitARunWithALargeInput() throws Exception {
    client.start("awaited", "awaited", LARGE_TEXT);
    Callable<Integer> caller =
        () -> client.awaitResult("awaited", Integer.class, TestCluster.TIMEOUT);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> results =
          Collections.nCopies(300, caller).stream().map(executor::submit).toList();
      try (var _ = startWorker("awaited", (_, input) -> input.length())) {
        for (Future<Integer> result : results) {
          assertThat(result.get()).isEqualTo(LARGE_TEXT.length());
        }
      }
    }
  }

  @Test
  void historyThatExceedsTheHeapIsReadWithoutPayloads() throws Exception {
    int stepCount = 280;
    Workflow<String, Integer> workflow =
        (context, _) -> {
          for (int index = 0; index < stepCount; index++) {
            context.step("step-" + index, String.class, _ -> LARGE_TEXT);
          }
          return stepCount;
        };
    try (var _ = startWorker("long", workflow)) {
      client.start("long", "long", "");
      client.awaitResult("long", Integer.class, TestCluster.TIMEOUT);
    }

    assertThat(http.readAllPages("/v1/runs/long/history", "entries")).hasSize(stepCount);
  }

  @Test
  void inputsAndUnreadEventsThatExceedTheHeapReachAWorker() throws Exception {
    int runCount = 250;
    for (int index = 0; index < runCount; index++) {
      client.start("backlog-" + index, "backlog", LARGE_TEXT);
      client.send("backlog-" + index, DOCUMENT, LARGE_TEXT);
    }

    try (var _ =
        startWorker(
            "backlog",
            (context, input) -> input.length() + context.waitFor(DOCUMENT).payload().length())) {
      for (int index = 0; index < runCount; index++) {
        assertThat(client.awaitResult("backlog-" + index, Integer.class, TestCluster.TIMEOUT))
            .isEqualTo(2 * LARGE_TEXT.length());
      }
    }
  }

  @Test
  void stepResultsThatExceedTheHeapOfAWorkerAreRecorded(@TempDir Path directory) throws Exception {
    for (int index = 0; index < WORKER_RUN_COUNT; index++) {
      client.start("render-" + index, "render", "x");
    }

    assertSmallWorkerCompletesRuns("render", directory);
  }

  @Test
  void unreadEventsThatExceedTheHeapOfAWorkerAreRead(@TempDir Path directory) throws Exception {
    for (int index = 0; index < WORKER_RUN_COUNT; index++) {
      client.start("archive-" + index, "archive", "");
      client.send("archive-" + index, DOCUMENT, LARGE_TEXT);
    }

    assertSmallWorkerCompletesRuns("archive", directory);
  }

  private static void assertSmallWorkerCompletesRuns(String workflow, Path directory)
      throws Exception {
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx128m",
            "-XX:+UseG1GC",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            LargeValueWorker.class.getName(),
            cluster.getClientAddresses().getFirst());
    var worker = new ChildProcess("worker", command, directory.resolve("worker.log"));
    try {
      String completed = "/v1/runs?status=completed&workflow=" + workflow;
      TestCluster.waitUntil(
          "every run is completed",
          () ->
              !worker.isAlive() || http.readAllPages(completed, "runs").size() == WORKER_RUN_COUNT);
      assertThat(worker.isAlive()).as(Files.readString(worker.getLogFile())).isTrue();
    } finally {
      worker.kill();
    }
  }

  private static void waitForLongPollCount(int count) throws Exception {
    String line = "mailrun_long_polls " + count + ".0";
    TestCluster.waitUntil(line, () -> http.get("/metrics").text().contains(line));
  }

  private Socket openSocket(String url) throws IOException {
    URI uri = URI.create(url);
    sockets.add(new Socket(uri.getHost(), uri.getPort()));
    return sockets.getLast();
  }

  private void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private static Worker startWorker(String name, Workflow<String, Integer> workflow) {
    return Worker.builder(getConnectionOptions())
        .registerAll(List.of(WorkflowDefinition.of(name, String.class, workflow)))
        .start();
  }

  private static ConnectionOptions getConnectionOptions() {
    return ConnectionOptions.of(cluster.getClientAddresses());
  }

  static String createIncompressibleText(int length) {
    var bytes = new byte[length / 4 * 3];
    new Random(1).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
