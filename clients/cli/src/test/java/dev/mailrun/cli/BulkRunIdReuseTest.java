package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.TerminalException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A proxy replaces a run with another of the same ID between a bulk command's listing and batch.
 */
final class BulkRunIdReuseTest extends SdkTestBase {
  private static TestHttp http;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    connectClient(TestCluster.start(directory, 1, 0, "--run-retention=2s"));
    http = cluster.getHttp(0);
  }

  @ParameterizedTest
  @CsvSource({
    "resume, resume",
    "hold, timeouts hold",
    "release, timeouts release",
    "cancel, cancel",
    "terminate, terminate"
  })
  void bulkCommandLeavesALaterRunUnchanged(String runId, String command) throws Exception {
    var workflow =
        define(
            runId,
            (_, _) -> {
              throw new TerminalException("invalid configuration");
            });
    var replacement = new FutureTask<>(() -> replaceRun(runId));
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    proxy.createContext("/", BulkRunIdReuseTest::forwardRequest);
    proxy.createContext(
        "/v1/run-batches",
        exchange -> {
          replacement.run();
          forwardRequest(exchange);
        });
    proxy.start();
    try (var _ = Worker.builder(createConnection()).register(workflow.parkOnFailure()).start()) {
      String listedInstanceId = startParkedRun(runId);
      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();

      var result =
          TestCluster.runInProcess(
              Stream.concat(
                      Stream.of(command.split(" ")),
                      Stream.of("--workflow=" + runId, "--url=" + url))
                  .toArray(String[]::new));

      assertThat(replacement).isDone();
      assertThat(replacement.get()).isNotEqualTo(listedInstanceId);
      assertThat(result.output()).as("the summary of the command").contains(" runs: 0");
    } finally {
      proxy.stop(0);
    }
  }

  /** Returns the instance ID. The workflow's name is {@code runId}, and run "release" is held. */
  private static String startParkedRun(String runId) throws Exception {
    client.start(runId, runId, 0);
    TestCluster.waitUntil(
        runId + " is parked",
        () -> http.describeRun(runId).path("status").asText().equals("parked"));
    if (runId.equals("release")) {
      assertThat(cluster.runCommand("timeouts", "hold", runId).exitCode()).isZero();
    }
    return http.describeRun(runId).required("instanceId").asText();
  }

  private static String replaceRun(String runId) throws Exception {
    assertThat(cluster.runCommand("terminate", runId).exitCode()).isZero();
    TestCluster.waitUntil(runId + " is purged", () -> client.describe(runId).isEmpty());
    return startParkedRun(runId);
  }

  private static void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      TestHttp.Reply reply =
          http.request(
              exchange.getRequestMethod(),
              exchange.getRequestURI().toString(),
              exchange.getRequestBody().readAllBytes());
      exchange.getResponseHeaders().putAll(reply.response().headers().map());
      exchange.sendResponseHeaders(reply.status(), reply.response().body().length);
      exchange.getResponseBody().write(reply.response().body());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }
}
