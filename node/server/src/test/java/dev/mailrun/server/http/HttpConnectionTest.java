package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.server.security.NodeSecurity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Framing, ordering, limits and timeouts. */
class HttpConnectionTest {
  private static final String SEND = "POST /v1/runs/r/events/a";
  private static final String SEND_HEAD = SEND + " HTTP/1.1\r\nHost: localhost\r\n";
  private static final String LARGEST_PAYLOAD = "x".repeat(Limits.MAX_PAYLOAD_BYTES);
  private static final Duration LONG = Duration.ofHours(1);

  @Test
  void pipelinedRequestsExecuteAndAnswerInOrder() throws Exception {
    try (var harness = new HttpHarness()) {
      var requests = new StringBuilder();
      for (int index = 0; index < 3_000; index++) {
        requests.append(RawClient.formatRequest(index % 3 == 0 ? SEND : "POST /none", "" + index));
      }
      RawClient client = harness.connect().write(requests.toString());
      for (int index = 0; index < 3_000; index++) {
        assertThat(client.readReply().status()).isEqualTo(index % 3 == 0 ? 202 : 404);
      }
      assertThat(harness.commands)
          .extracting(command -> command.getSend().getPayload().getData().toStringUtf8())
          .isEqualTo(IntStream.range(0, 1_000).mapToObj(index -> "" + index * 3).toList());
    }
  }

  @Test
  void aPipelinedRequestWaitsForThePreviousAnswer() throws Exception {
    try (var harness = new HttpHarness()) {
      harness.holdCommands = true;
      RawClient client = harness.connect().write(RawClient.formatRequest(SEND, "").repeat(2));
      Runnable firstAnswer = harness.takeHeldCommand();
      assertThat(harness.request("GET /health/live", "").status()).isEqualTo(200);
      assertThat(harness.commands).hasSize(1);
      firstAnswer.run();
      harness.takeHeldCommand().run();
      assertThat(List.of(client.readReply().status(), client.readReply().status()))
          .containsOnly(202);
    }
  }

  @Test
  void connectionCloseAndHttp10EndTheConnection() throws Exception {
    try (var harness = new HttpHarness()) {
      assertThat(harness.connect().writeRequest(SEND, "", "Connection: close").readToEnd())
          .contains("202 Accepted", "connection: close");
      assertThat(harness.connect().write("GET /health/live HTTP/1.0\r\n\r\n").readToEnd())
          .contains("200 OK");
    }
  }

  @Test
  void headHasNoBody() throws Exception {
    try (var harness = new HttpHarness()) {
      RawClient client = harness.connect().writeRequest("HEAD /health/live", "");
      assertThat(client.readHead().status()).isEqualTo(200);
      assertThat(client.writeRequest(SEND, "").readReply().status()).isEqualTo(202);
    }
  }

  @Test
  void chunkedBodiesAreJoinedAfterContinue() throws Exception {
    try (var harness = new HttpHarness()) {
      RawClient client =
          harness
              .connect()
              .write(SEND_HEAD + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
      assertThat(client.readReply().status()).isEqualTo(100);
      assertThat(client.write("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n").readReply().status())
          .isEqualTo(202);
      assertThat(harness.commands.getFirst().getSend().getPayload().getData().toStringUtf8())
          .isEqualTo("abc");
      assertThat(client.writeRequest("HEAD /health/live", "").readHead().status()).isEqualTo(200);
      assertThat(client.writeRequest(SEND, "").readReply().status()).isEqualTo(202);
    }
  }

  @Test
  void anOversizedBodyIsRefusedBeforeItIsSent() throws Exception {
    try (var harness = new HttpHarness()) {
      String head = SEND_HEAD + "Content-Length: 99999999999\r\n";
      assertThat(harness.connect().write(head + "\r\n").readReply().summary())
          .isEqualTo("413 payload_too_large");
      assertThat(harness.connect().write(head + "Expect: 100-continue\r\n\r\n").readToEnd())
          .startsWith("HTTP/1.1 413")
          .contains("connection: close");
      assertThat(harness.commands).isEmpty();
    }
  }

  @Test
  void aClientThatSendsAllOfAnOversizedBodyGetsTheRefusalAndKeepsItsConnection() throws Exception {
    try (var harness = new HttpHarness()) {
      RawClient client = harness.connect();
      assertThat(client.writeRequest(SEND, LARGEST_PAYLOAD.repeat(8)).readReply().status())
          .isEqualTo(413);
      String chunk = "100000\r\n" + LARGEST_PAYLOAD + "\r\n";
      client.write(SEND_HEAD + "Transfer-Encoding: chunked\r\n\r\n" + chunk + "1\r\nx\r\n");
      assertThat(client.readReply().status()).isEqualTo(413);
      client.write(chunk + "0\r\n\r\n");
      assertThat(client.writeRequest(SEND, LARGEST_PAYLOAD).readReply().status()).isEqualTo(202);
      assertThat(harness.commands).hasSize(1);
    }
  }

  static Stream<Arguments> listMalformedRequests() {
    return Stream.of(
        Arguments.of("hello\r\n\r\n", "400 malformed_request"),
        Arguments.of("GET / HTTP/9\r\n\r\n", "400 malformed_request"),
        Arguments.of(SEND_HEAD + "Content-Length: -1\r\n\r\n", "400 malformed_request"),
        Arguments.of(
            SEND_HEAD + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab",
            "400 malformed_request"),
        Arguments.of(
            SEND_HEAD + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
            "400 malformed_request"),
        Arguments.of(SEND_HEAD + "Transfer-Encoding: gzip\r\n\r\nabc", "400 malformed_request"),
        Arguments.of(
            SEND_HEAD + "Transfer-Encoding: gzip, chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
            "400 malformed_request"),
        Arguments.of(
            SEND_HEAD + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\nzz\r\n",
            "400 malformed_request"),
        Arguments.of(SEND_HEAD + "Bad Name: 1\r\n\r\n", "400 malformed_request"),
        Arguments.of(SEND_HEAD + "a:\r\n".repeat(4_000) + "\r\n", "431 headers_too_large"),
        Arguments.of(
            SEND_HEAD + "Transfer-Encoding: chunked\r\n\r\n0\r\n" + "a:\r\n".repeat(3_000) + "\r\n",
            "431 headers_too_large"),
        Arguments.of("GET /" + "a".repeat(9_000) + " HTTP/1.1\r\n\r\n", "414 uri_too_long"),
        Arguments.of(
            SEND_HEAD + "A: " + "a".repeat(200_000) + "\r\n\r\n", "431 headers_too_large"));
  }

  @ParameterizedTest(name = "{index}: {1}")
  @MethodSource("listMalformedRequests")
  void aMalformedRequestIsRefusedAndStoresNothing(String request, String expected)
      throws Exception {
    try (var harness = new HttpHarness()) {
      RawClient.Reply reply = harness.connect().write(request).readReply();
      assertThat(reply.summary()).isEqualTo(expected);
      assertThat(reply.headers()).containsEntry("connection", "close");
      assertThat(harness.commands).isEmpty();
    }
  }

  @Test
  void noPrefixOfARequestIsExecuted() throws Exception {
    byte[] request = RawClient.formatRequest(SEND, "payload").getBytes(UTF_8);
    try (var harness = new HttpHarness()) {
      for (int length = 0; length < request.length; length++) {
        harness.connect().write(Arrays.copyOf(request, length)).close();
      }
      assertThat(harness.connect().write(request).readReply().status()).isEqualTo(202);
      harness.waitForGauge("mailrun.http.connections", count -> count == 1);
      assertThat(harness.commands).hasSize(1);
    }
  }

  @Test
  void slowClientsTimeOutButSlowAnswersDoNot() throws Exception {
    Duration timeout = Duration.ofSeconds(2);
    var settings = new HttpSettings(100, 16 << 20, timeout, timeout, LONG, Set.of());
    try (var harness = new HttpHarness(settings, NodeSecurity.NONE)) {
      harness.holdCommands = true;
      RawClient executing = harness.connect().writeRequest(SEND, "");
      Runnable answer = harness.takeHeldCommand();
      RawClient partialHead = harness.connect().write(SEND_HEAD);
      RawClient partialBody = harness.connect().write(SEND_HEAD + "Content-Length: 2\r\n\r\na");

      assertThat(partialHead.readToEnd()).isEmpty();
      assertThat(partialBody.readReply().summary()).isEqualTo("408 request_timeout");
      assertThat(partialBody.write("b").readToEnd()).isEmpty();
      answer.run();
      assertThat(executing.readReply().status()).isEqualTo(202);
      assertThat(harness.commands).hasSize(1);
    }
  }

  @Test
  void stalledUploadsCannotShutOutSmallRequests() throws Exception {
    var settings = new HttpSettings(100, 16 << 20, LONG, LONG, LONG, Set.of());
    try (var harness = new HttpHarness(settings, NodeSecurity.NONE)) {
      String request = RawClient.formatRequest(SEND, LARGEST_PAYLOAD);
      var stalled = new ArrayList<RawClient>();
      for (int index = 0; index < 12; index++) {
        stalled.add(harness.connect().write(request.substring(0, request.length() - 1)));
      }
      harness.waitForGauge("mailrun.http.buffered.bytes", byteCount -> byteCount == 12 << 20);

      RawClient.Reply refusal = harness.request(SEND, LARGEST_PAYLOAD);
      assertThat(refusal.summary()).isEqualTo("429 overloaded");
      assertThat(refusal.headers()).containsKey("Retry-After");
      assertThat(harness.request(SEND, "small").status()).isEqualTo(202);
      assertThat(harness.connect().write(RawClient.formatRequest(SEND, "").repeat(3)).readToEnd())
          .containsOnlyOnce("HTTP/1.1")
          .contains("202 Accepted", "connection: close");
      assertThat(harness.commands).hasSize(2);
      assertThat(stalled.getFirst().write("x").readReply().status()).isEqualTo(202);
    }
  }

  @Test
  void theConnectionLimitEvictsIdleConnectionsAndThenRefuses() throws Exception {
    var settings = new HttpSettings(2, 16 << 20, LONG, LONG, LONG, Set.of());
    try (var harness = new HttpHarness(settings, NodeSecurity.NONE)) {
      harness.holdCommands = true;
      RawClient first = harness.connect().writeRequest(SEND, "");
      Runnable firstAnswer = harness.takeHeldCommand();
      RawClient idle = harness.connect();
      RawClient second = harness.connect().writeRequest(SEND, "");
      Runnable secondAnswer = harness.takeHeldCommand();

      assertThat(idle.readToEnd()).isEmpty();
      assertThat(harness.request(SEND, "").summary()).isEqualTo("429 overloaded");
      assertThat(harness.request("GET /health/live", "").status()).isEqualTo(200);
      firstAnswer.run();
      secondAnswer.run();
      assertThat(List.of(first.readReply().status(), second.readReply().status()))
          .containsOnly(202);
    }
  }

  @Test
  void connectionsAboveTheLimitCauseNoRefusalOnceTheStallHasEnded() throws Exception {
    var settings = new HttpSettings(1, 16 << 20, LONG, LONG, LONG, Set.of());
    try (var harness = new HttpHarness(settings, NodeSecurity.NONE)) {
      harness.holdCommands = true;
      RawClient first = harness.connect().writeRequest(SEND, "");
      Runnable answer = harness.takeHeldCommand();
      RawClient second = harness.connect();
      harness.waitForGauge("mailrun.http.connections", count -> count == 2);
      harness.holdCommands = false;
      answer.run();
      RawClient.Reply firstReply = first.readReply();

      assertThat(second.writeRequest(SEND, "").readReply().status()).isEqualTo(202);
      assertThat(firstReply.headers()).containsEntry("connection", "close");
    }
  }

  @Test
  void theBodyOfAnAbandonedRequestStaysReservedUntilTheClusterAnswers() throws Exception {
    try (var harness = new HttpHarness()) {
      harness.holdCommands = true;
      RawClient client = harness.connect().writeRequest(SEND, "12345");
      Runnable answer = harness.takeHeldCommand();
      client.resetConnection();
      harness.waitForGauge("mailrun.http.connections", count -> count == 0);
      harness.waitForGauge("mailrun.http.buffered.bytes", byteCount -> byteCount == 5);
      answer.run();
    }
  }

  @Test
  void theBodyOfAHalfClosedRequestStaysReservedUntilTheClusterAnswers() throws Exception {
    try (var harness = new HttpHarness()) {
      harness.holdCommands = true;
      harness.connect().writeRequest(SEND, "12345").closeOutput();
      Runnable answer = harness.takeHeldCommand();
      // The loop has then also seen the earlier end of input.
      assertThat(harness.connect().closeOutput().readToEnd()).isEmpty();
      harness.waitForGauge("mailrun.http.buffered.bytes", byteCount -> byteCount == 5);
      answer.run();
    }
  }

  @Test
  void stalledBodiesWithoutATokenAreEvictedForOtherRequests() throws Exception {
    var settings = new HttpSettings(1_000, 16 << 20, LONG, LONG, LONG, Set.of());
    try (var harness = new HttpHarness(settings, NodeSecurity.NONE)) {
      fillBudget(harness, "POST /v1/webhooks/any");

      assertThat(harness.request(SEND, "x".repeat(1_000)).status()).isEqualTo(202);
      assertThat(harness.request(SEND, LARGEST_PAYLOAD).status()).isEqualTo(202);
    }
  }

  @Test
  void refusedLargeBodyEvictsNoSmallWebhook() throws Exception {
    var settings = new HttpSettings(1_000, 16 << 20, LONG, LONG, LONG, Set.of());
    try (var harness = new HttpHarness(settings, NodeSecurity.NONE)) {
      String webhook = RawClient.formatRequest("POST /v1/webhooks/any", "xx");
      RawClient sender = harness.connect().write(webhook.substring(0, webhook.length() - 1));
      harness.waitForGauge("mailrun.http.buffered.bytes", bytes -> bytes > 0);
      harness.holdCommands = true;
      var answers = new ArrayList<Runnable>();
      while (answers.size() < 11) {
        harness.connect().writeRequest(SEND, LARGEST_PAYLOAD);
        answers.add(harness.takeHeldCommand());
      }
      harness.holdCommands = false;

      int largeStatus = harness.request(SEND, LARGEST_PAYLOAD).status();
      answers.forEach(Runnable::run);

      assertThat(largeStatus).isEqualTo(429);
      assertThat(sender.write("x").readReply().status()).isEqualTo(404);
    }
  }

  @Test
  void healthChecksNeedNoBufferSpace() throws Exception {
    var settings = new HttpSettings(1_000, 16 << 20, LONG, LONG, LONG, Set.of());
    try (var harness = new HttpHarness(settings, NodeSecurity.NONE)) {
      fillBudget(harness, SEND);
      String padding = RawClient.formatRequest(SEND, "xx");
      while (harness.request(SEND, "x").status() == 202) {
        harness.connect().write(padding.substring(0, padding.length() - 1));
      }

      assertThat(harness.request("GET /health/live", "").status()).isEqualTo(200);
    }
  }

  @Test
  void listingsCountTheirItemsAgainstTheBudget() throws Exception {
    var settings = new HttpSettings(1_000, 16 << 20, LONG, LONG, LONG, Set.of());
    try (var harness = new HttpHarness(settings, NodeSecurity.NONE)) {
      var queryCount = new AtomicInteger();
      harness.queryResults =
          _ -> {
            queryCount.incrementAndGet();
            return QueryResult.newBuilder()
                .setCode(ResultCode.RESULT_CODE_OK)
                .addRuns(
                    RunDescription.newBuilder()
                        .setRunId("x".repeat(500))
                        .setStatus(RunStatus.RUN_STATUS_RUNNING))
                .setNextCursor(ListCursor.getDefaultInstance())
                .build();
          };
      fillBudget(harness, SEND);

      assertThat(harness.request("GET /v1/runs", "").summary()).isEqualTo("429 overloaded");
      assertThat(queryCount).hasValue(1);
    }
  }

  /** Leaves bodies of 16 MiB in all without their last byte. */
  private static void fillBudget(HttpHarness harness, String requestLine) throws Exception {
    long totalBytes = 0;
    for (int index = 0; index < 12 + 256; index++) {
      int byteCount = index < 12 ? 1 << 20 : 16 << 10;
      String request = RawClient.formatRequest(requestLine, "x".repeat(byteCount));
      harness.connect().write(request.substring(0, request.length() - 1));
      totalBytes += byteCount;
      long expectedBytes = totalBytes - index - 1;
      harness.waitForGauge("mailrun.http.buffered.bytes", usedBytes -> usedBytes >= expectedBytes);
    }
  }

  @Test
  void aClientThatClosesItsOutputGetsTheAnswersToItsCompleteRequests() throws Exception {
    try (var harness = new HttpHarness()) {
      harness.holdCommands = true;
      String request = RawClient.formatRequest(SEND, "body");
      RawClient client = harness.connect().write(request.repeat(2) + SEND_HEAD).closeOutput();
      Runnable firstAnswer = harness.takeHeldCommand();
      assertThat(harness.connect().closeOutput().readToEnd()).isEmpty();
      firstAnswer.run();
      assertThat(client.readReply().status()).isEqualTo(202);
      harness.takeHeldCommand().run();

      assertThat(client.readToEnd()).containsOnlyOnce("202 Accepted");
      assertThat(harness.commands).hasSize(2);
    }
  }

  @Test
  void aJsonBodyWithAContentEncodingIsRefused() throws Exception {
    try (var harness = new HttpHarness()) {
      assertThat(
              harness
                  .request("PUT /v1/runs/r", "{\"workflow\":\"w\"}", "Content-Encoding: gzip")
                  .summary())
          .isEqualTo("415 unsupported_encoding");
    }
  }
}
