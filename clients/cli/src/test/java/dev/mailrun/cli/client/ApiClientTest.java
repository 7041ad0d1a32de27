package dev.mailrun.cli.client;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.cli.TestCluster;
import dev.mailrun.cli.TestInstallation;
import dev.mailrun.cli.TestProcesses;
import dev.mailrun.cli.common.ExitCode;
import java.io.File;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the CLI's client against a server with scripted answers. */
class ApiClientTest extends ScriptedServerTestBase {
  private static String formatRuns(String... runIds) {
    return Stream.of(runIds)
        .map("{\"runId\":\"%s\"}"::formatted)
        .collect(joining(",", "\"runs\":[", "]"));
  }

  @Test
  void exportFailsForAPurgedHistory() {
    server.createContext("/", exchange -> sendJson(exchange, 200, "{\"historyPurged\":true}"));
    var result = TestCluster.runInProcess("history", "run", "--export", "--url=" + url);
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(result.error()).contains("retention");
  }

  @Test
  void exportFailsIfTheRunContinuesAsNewBetweenPages() {
    server.createContext(
        "/",
        exchange ->
            sendJson(
                exchange,
                200,
                exchange.getRequestURI().getQuery().contains("pageToken")
                    ? "{\"generation\":1}"
                    : "{\"generation\":0,\"nextPageToken\":\"1\"}"));
    var result = TestCluster.runInProcess("history", "run", "--export", "--url=" + url);
    assertThat(result.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(result.error()).contains("generation");
  }

  @Test
  void timesOutIfTheBodyOfAResponseStalls() {
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 100);
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
        });
    try (var client =
        new ApiClient(HttpClient.newHttpClient(), List.of(url), "", Duration.ofSeconds(2))) {
      assertThatThrownBy(() -> client.call(ApiRequest.of("POST", "v1", "runs", "a", "cancel")))
          .isInstanceOfSatisfying(
              ApiException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ApiException.OUTCOME_UNKNOWN))
          .hasMessageContaining("timed out after 2 s");
    }
  }

  @Test
  void bulkCommandListsAllOpenStatusesTogether() {
    var queries = new CopyOnWriteArrayList<String>();
    server.createContext(
        "/v1/runs",
        exchange -> {
          queries.add(exchange.getRequestURI().getQuery());
          sendJson(exchange, 200, "{}");
        });

    TestCluster.runInProcess("terminate", "--all", "--url=" + url);

    assertThat(queries).isNotEmpty().allMatch(query -> query.contains("cancelling,running,parked"));
  }

  @Test
  void nodeThatBeginsToHangGetsNoFurtherRequest() throws Exception {
    var requestCount = new AtomicInteger();
    server.createContext(
        "/first/health",
        exchange -> {
          if (requestCount.get() == 0) {
            sendJson(exchange, 200, "{}");
          }
        });
    server.createContext("/first/v1", _ -> requestCount.incrementAndGet());
    server.createContext("/second", exchange -> sendJson(exchange, 200, "{}"));
    List<String> urls = List.of(url + "/first", url + "/second");

    try (var client = new ApiClient(HttpClient.newHttpClient(), urls, "", Duration.ofSeconds(2))) {
      client.call(ApiRequest.of("GET", "v1", "changes"));
      client.call(ApiRequest.of("GET", "v1", "changes"));
    }

    assertThat(requestCount).hasValueLessThan(2);
  }

  @Test
  void resumesRunsInBatchesSkipsClosedOnesAndRepeatsOnlyOverloadedOnes() {
    server.createContext(
        "/v1/runs",
        exchange ->
            sendJson(
                exchange,
                200,
                !exchange.getRequestURI().getQuery().contains("shard=3/")
                    ? "{\"runs\":[]}"
                    : exchange.getRequestURI().getQuery().contains("pageToken=second")
                        ? "{" + formatRuns("c", "closed") + "}"
                        : "{" + formatRuns("a", "b") + ",\"nextPageToken\":\"second\"}"));
    var bodies = new CopyOnWriteArrayList<String>();
    server.createContext(
        "/v1/run-batches/resume",
        exchange -> {
          String body =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          bodies.add(body);
          String second =
              body.contains("closed")
                  ? "{\"status\":409,\"code\":\"run_closed\"}"
                  : "{\"status\":429,\"code\":\"overloaded\"}";
          sendJson(exchange, 200, "{\"results\":[{\"status\":202}," + second + "]}");
        });
    var result = TestCluster.runInProcess("resume", "--all", "--url=" + url);
    assertThat(result.output().lines())
        .as(result.error())
        .containsExactly("Resumed runs: 3", "Closed meanwhile, or with nothing to change: 1");
    assertThat(bodies).hasSize(3).contains("{\"runs\":[{\"runId\":\"b\"}]}");
  }

  @Test
  void namesTheTokenOptionIfTheClusterNeedsAToken() {
    server.createContext(
        "/", exchange -> sendJson(exchange, 401, "{\"code\":\"unauthenticated\"}"));
    var result = TestCluster.runInProcess("describe", "run", "--url=" + url);
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(result.error()).contains("--token-file", "(unauthenticated)");
  }

  @Test
  void reportsAChangeThatReachedTheClientPortAsNotSent() throws Exception {
    try (var clientPort = new ServerSocket(0, 10, InetAddress.ofLiteral("127.0.0.1"))) {
      String option = "--url=http://127.0.0.1:" + clientPort.getLocalPort();
      var result =
          CompletableFuture.supplyAsync(() -> TestCluster.runInProcess("cancel", "run", option));
      try (var socket = clientPort.accept()) {
        socket.getOutputStream().write("MRUN\0\0\0\1".getBytes(UTF_8));
        socket.shutdownOutput();
        assertThat(result.get().exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
        assertThat(result.get().error()).contains("use the node's HTTP port");
      }
    }
  }

  @Test
  void skipsANodeThatAcceptsConnectionsAndHangs() throws Exception {
    server.createContext("/", exchange -> sendJson(exchange, 200, "{\"outcome\":\"done\"}"));
    try (var hanging = new ServerSocket(0, 10, InetAddress.ofLiteral("127.0.0.1"));
        var client =
            new ApiClient(
                HttpClient.newHttpClient(),
                List.of("http://127.0.0.1:" + hanging.getLocalPort(), url),
                "",
                Duration.ofSeconds(20))) {
      assertThat(
              client
                  .call(ApiRequest.of("POST", "v1", "runs", "a", "cancel"))
                  .path("outcome")
                  .asText())
          .isEqualTo("done");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "history run --export, 1, ''",
    "cancel run, 4, ''",
    "send run name {}, 4, --reference-id"
  })
  void failsIfItsOutputCannotBeWritten(
      String arguments, int expectedStatus, String expectedAdvice, @TempDir Path directory)
      throws Exception {
    server.createContext("/", exchange -> sendJson(exchange, 200, "{}"));
    Process process =
        new TestInstallation(directory)
            .createProcess((arguments + " --url=" + url).split(" ", -1))
            .redirectOutput(new File("/dev/full"))
            .start();

    assertThat(TestProcesses.waitForExit(process)).isEqualTo(expectedStatus);
    assertThat(process.getErrorStream())
        .asString(UTF_8)
        .contains("could not be written", expectedAdvice);
  }

  /** The shell creates the argument, because the encoding of this JVM's arguments is unknown. */
  @ParameterizedTest
  @CsvSource({
    "LANG=xx_XX.UTF-8, M\\303\\274nchen, 0, /v1/runs/M%C3%BCnchen/cancel",
    "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8, M\\303\\274nchen, 0, /v1/runs/M%C3%BCnchen/cancel",
    "LANG=C.UTF-8, M\\374nchen, 2,"
  })
  void anArgumentArrivesIntactOrIsRefusedInEveryLocale(
      String variables,
      String escapedRunId,
      int expectedStatus,
      String expectedPath,
      @TempDir Path directory)
      throws Exception {
    var paths = new CopyOnWriteArrayList<String>();
    server.createContext(
        "/",
        exchange -> {
          paths.add(exchange.getRequestURI().getRawPath());
          sendJson(exchange, 200, "{}");
        });
    ProcessBuilder builder = new TestInstallation(directory).createProcess();
    builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    String script = variables + " bin/mailrun cancel \"$(printf \"$0\")\" --url=" + url;

    assertThat(
            TestProcesses.waitForExit(builder.command("bash", "-c", script, escapedRunId).start()))
        .isEqualTo(expectedStatus);
    assertThat(paths).isEqualTo(Stream.ofNullable(expectedPath).toList());
  }

  @Test
  void filesAreUtf8WithAnOptionalByteOrderMark(@TempDir Path directory) throws Exception {
    server.createContext("/", exchange -> sendJson(exchange, 200, "{}"));
    Path utf16 = Files.writeString(directory.resolve("utf16"), "{}", UTF_16);
    Path marked = Files.writeString(directory.resolve("marked"), "\uFEFFtoken\r\n");

    assertThat(
            TestCluster.runInProcess("start", "a", "b", "--file=" + utf16, "--url=" + url).error())
        .contains("not UTF-8");
    assertThat(
            TestCluster.runInProcess("start", "a", "b", "--token-file=" + utf16, "--url=" + url)
                .error())
        .contains("not UTF-8");
    assertThat(
            TestCluster.runInProcess("start", "a", "b", "--token-file=" + marked, "--url=" + url)
                .exitCode())
        .isZero();
  }
}
