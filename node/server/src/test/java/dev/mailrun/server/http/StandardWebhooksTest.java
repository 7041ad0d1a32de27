package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.server.security.SignatureVerifier;
import dev.mailrun.server.security.WebhookFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The format {@code standard}, and with it pings, ignored types and arrays. */
class StandardWebhooksTest {
  /** The secret of the published test vector of Standard Webhooks. */
  private static final String KEY = "MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";

  private static final String OTHER_KEY = "b3RoZXIta2V5LW9mLTI0LWJ5dGVzLi4u";
  private static final String SETTINGS =
      """
      shop.signature-format = standard
      shop.secret = whsec_%s
      shop.run-id-pointer = /order
      shop.event-name-pointer = /type
      """
          .formatted(KEY);
  private static final String ARRAY_SETTINGS = SETTINGS + "shop.events-pointer = /\n";
  private static final String EVENT = createEvent("order-1", "paid");

  @TempDir Path directory;

  @Test
  void publishedVectorIsValidOnlyUnchangedAndWithinTheTolerance() throws Exception {
    SignatureVerifier verifier =
        WebhookFile.loadAll(writeSettings(SETTINGS)).get("shop").verifier();
    String signature = "g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=";
    Map<String, String> headers =
        Map.of(
            "webhook-id", "msg_p5jXN8AQM9LWM0D4loKWxJek",
            "webhook-timestamp", "1614265330",
            "webhook-signature", "v1a,AAAA v1,AAAA v1," + signature + " v2,AAAA");
    byte[] body = "{\"test\": 2432232314}".getBytes(UTF_8);
    Instant signed = Instant.ofEpochSecond(1614265330);

    assertThat(List.of(-301, -300, 0, 300, 301))
        .filteredOn(seconds -> verifier.isValid(headers::get, body, signed.plusSeconds(seconds)))
        .containsExactly(-300, 0, 300);
    assertThat(verifier.isValid(headers::get, "{\"test\": 1}".getBytes(UTF_8), signed)).isFalse();
    Map.of(
            "webhook-id",
            "msg_2",
            "webhook-timestamp",
            "1614265331",
            "webhook-signature",
            "v2," + signature)
        .forEach(
            (name, value) -> {
              Map<String, String> changed = new HashMap<>(headers);
              changed.put(name, value);
              assertThat(verifier.isValid(changed::get, body, signed)).as(name).isFalse();
              changed.remove(name);
              assertThat(verifier.isValid(changed::get, body, signed)).as(name).isFalse();
            });
  }

  @Test
  void messageIdIsTheReferenceIdUnderBothSecretsAndTheQueryHasNoEffect() throws Exception {
    String settings =
        SETTINGS
            + "shop.signature-header = Svix-Signature\nshop.previous-secret = whsec_"
            + OTHER_KEY;
    try (var harness = startHarness(settings)) {
      String post = "POST /v1/webhooks/shop?header=role:admin";
      assertThat(harness.request(post, EVENT, signBody("svix", KEY, EVENT)).status())
          .isEqualTo(202);
      assertThat(harness.request(post, EVENT, signBody("svix", OTHER_KEY, EVENT)).status())
          .isEqualTo(202);
      assertThat(harness.request(post, EVENT, signBody("svix", "AAAA" + KEY, EVENT)).summary())
          .isEqualTo("403 invalid_signature");

      assertThat(getReferenceIds(harness)).containsExactly("msg_1", "msg_1");
      assertThat(harness.commands)
          .noneMatch(command -> command.getSend().getPayload().hasHeaders());
      assertThat(getMetrics(harness))
          .contains("refused_total{code=\"invalid_signature\",webhook=\"shop\"} 1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          event-types = paid | {"hook": {}} | 400 invalid_argument | code="invalid_argument"
          ping-pointer = /hook | {"hook": {}} | 200 ignored | cause="ping",type=""
          ping-pointer = /hook | {"order": 1} | 400 invalid_argument | code="invalid_argument"
          ping-pointer = /hook | {"hook": 1, "type": "paid"} | 400 invalid_argument | code="invalid_argument"
          ignored-types = test | {"type": "test"} | 200 ignored | cause="ignored_type",type="test"
          event-types = payed | {"type": "paid", "order": 1} | 400 invalid_argument | code="invalid_argument"
          event-types = payed;ignored-types = test | {"type": "paid", "order": 1} | 400 invalid_argument | code="invalid_argument"
          events-pointer = /list | {"hook": 1} | 400 invalid_argument | code="invalid_argument"
          events-pointer = /list;ping-pointer = /hook | {"hook": 1} | 200 | cause="ping",type=""
          """)
  void onlyConfiguredEventsAreIgnoredAndAllAreCounted(
      String settings, String body, String expectedSummary, String expectedLabels)
      throws Exception {
    try (var harness = startHarness(SETTINGS + "shop." + settings.replace(";", "\nshop."))) {
      assertThat(postBody(harness, body).summary()).isEqualTo(expectedSummary);
      assertThat(harness.commands).isEmpty();
      assertThat(getMetrics(harness)).contains("{" + expectedLabels + ",webhook=\"shop\"} 1");
    }
  }

  @Test
  void pingOfAWebhookWithoutTypesLacksTheRunId() throws Exception {
    String settings =
        SETTINGS.replace("event-name-pointer = /type", "event-name = scan")
            + "shop.event-types = *\nshop.ping-pointer = /hook";
    try (var harness = startHarness(settings)) {
      assertThat(postBody(harness, "{\"hook\": 1}").summary()).isEqualTo("200 ignored");
      assertThat(postBody(harness, "{\"hook\": 1, \"order\": 1}").status()).isEqualTo(202);
      assertThat(postBody(harness, "{}").status()).isEqualTo(400);
    }
  }

  @Test
  void traceContextReachesTheEventAndTheStart() throws Exception {
    String traceParent = "00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-01";
    String[] headers = Arrays.copyOf(signBody("webhook", KEY, EVENT), 4);
    headers[3] = "traceparent: " + traceParent;
    try (var harness = startHarness(SETTINGS + "shop.start-workflow = shipment")) {
      harness.request("POST /v1/webhooks/shop", EVENT, headers);

      SendEvent send = harness.commands.getFirst().getSend();
      assertThat(List.of(send.getPayload(), send.getStart().getInput()))
          .map(HeaderMaps::getHeaders)
          .containsOnly(Map.of("traceparent", traceParent));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 409 reference_conflict", "true, 409 partial_failure"})
  void otherEventWithAKnownReferenceIdGetsNoSuccess(boolean isArray, String expectedSummary)
      throws Exception {
    try (var harness = startHarness(isArray ? ARRAY_SETTINGS : SETTINGS)) {
      harness.commandResult =
          CommandResult.newBuilder()
              .setCode(ResultCode.RESULT_CODE_DUPLICATE)
              .setConflict(true)
              .build();

      assertThat(postBody(harness, isArray ? "[" + EVENT + "]" : EVENT).summary())
          .isEqualTo(expectedSummary);
    }
  }

  @Test
  void invalidElementLeavesTheStartToTheNextOne() throws Exception {
    try (var harness = startHarness(ARRAY_SETTINGS + "shop.start-workflow = shipment")) {
      postBody(
          harness,
          List.of(createEvent("order-1", Limits.CHILD_EVENT_PREFIX + "x"), EVENT).toString());

      assertThat(harness.commands.getLast().getSend().hasStart()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"17, 202", "17.0, 400", "1e3, 400", "\"17.0\", 202"})
  void numericKeyMustBeAnInteger(String key, int expectedStatus) throws Exception {
    try (var harness = startHarness(SETTINGS.replace("run-id-pointer", "key-pointer"))) {
      String body = "{\"type\": \"paid\", \"order\": " + key + "}";

      assertThat(postBody(harness, body).status()).isEqualTo(expectedStatus);
    }
  }

  @Test
  void numberOfTypeLabelsIsBounded() throws Exception {
    String types = IntStream.range(0, 150).mapToObj(index -> "t" + index).collect(joining(","));
    try (var harness = startHarness(ARRAY_SETTINGS + "shop.ignored-types = " + types)) {
      postBody(
          harness,
          IntStream.range(0, 150)
              .mapToObj(index -> createEvent("a", "t" + index))
              .toList()
              .toString());

      assertThat(getMetrics(harness))
          .contains("type=\"t99\"", "type=\"\",webhook=\"shop\"} 50")
          .doesNotContain("t100");
    }
  }

  /** The body exceeds both the parser's buffer and the limit of a single event. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"/ | %s", "/data/list | {\"list\": [1], \"data\": {\"list\": %s, \"more\": [2]}}"})
  void elementsKeepTheirBytesAndOrderAndOnlyTheFirstStartsItsRun(String pointer, String envelope)
      throws Exception {
    List<String> elements =
        IntStream.range(0, Limits.MAX_BATCH_EVENTS)
            .mapToObj(
                index ->
                    "{\"order\":%d,\r\n \"type\": \"paid\", \"price\": 1.10, \"note\": \"\\u0041%s\"}"
                        .formatted(index % 2, "\u00e9\ud83d\ude9a".repeat(index)))
            .toList();
    String settings = SETTINGS + "shop.start-workflow = shipment\nshop.events-pointer = " + pointer;
    try (var harness = startHarness(settings)) {
      RawClient.Reply reply =
          postBody(harness, "\ufeff" + envelope.replace("%s", elements.toString()));

      assertThat(reply.status()).isEqualTo(200);
      assertThat(reply.json().get("results")).hasSameSizeAs(elements);
      assertThat(harness.commands)
          .map(command -> command.getSend().getPayload().getData().toStringUtf8())
          .isEqualTo(elements);
      assertThat(getReferenceIds(harness)).doesNotHaveDuplicates().startsWith("msg_1/0", "msg_1/1");
      assertThat(harness.commands)
          .filteredOn(command -> command.getSend().hasStart())
          .isEqualTo(harness.commands.subList(0, 2));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ACCEPTED, DUPLICATE, 200, '202,200,200'",
    "RUN_CLOSED, ACCEPTED, 409 partial_failure, '409,200,202'",
    "ACCEPTED, UNKNOWN, 503 partial_failure, '202,200,503'",
    "RUN_NOT_FOUND, OVERLOADED, 429 partial_failure, '404,200,429'"
  })
  void arraySucceedsOnlyIfEachElementIsStoredOrIgnored(
      String firstCode, String lastCode, String expectedSummary, String expectedStatuses)
      throws Exception {
    try (var harness = startHarness(ARRAY_SETTINGS + "shop.ignored-types = test")) {
      for (String code : List.of(firstCode, lastCode)) {
        harness.nextResults.add(Results.create(ResultCode.valueOf("RESULT_CODE_" + code), ""));
      }
      RawClient.Reply reply =
          postBody(harness, List.of(EVENT, createEvent("a", "test"), EVENT).toString());

      assertThat(reply.summary()).isEqualTo(expectedSummary);
      assertThat(getStatuses(reply)).isEqualTo(expectedStatuses);
      assertThat(reply.headers().containsKey("Retry-After")).isEqualTo(reply.status() >= 429);
      assertThat(getReferenceIds(harness)).containsExactly("msg_1/0", "msg_1/2");
    }
  }

  @Test
  void invalidAndDeniedElementsFailTheRequestButNotTheOtherElements() throws Exception {
    String settings =
        ARRAY_SETTINGS.replace("run-id-pointer", "key-pointer")
            + "shop.prefix = eu/\nshop.reference-pointer = /order";
    String oversized =
        createEvent("eu/2", "paid").replace("}", " ".repeat(Limits.MAX_PAYLOAD_BYTES) + "}");
    try (var harness = startHarness(settings)) {
      RawClient.Reply reply =
          postBody(
              harness,
              List.of(
                      "7",
                      "null",
                      "\"a\"",
                      "{}",
                      createEvent("us/1", "paid"),
                      oversized,
                      createEvent("eu/1", "paid"))
                  .toString());

      assertThat(reply.summary()).isEqualTo("400 partial_failure");
      assertThat(getStatuses(reply)).isEqualTo("400,400,400,400,403,413,202");
      assertThat(getReferenceIds(harness)).containsExactly("eu/1");
      Command command = harness.commands.getFirst();
      assertThat(command.getSend().getKey().getKey()).isEqualTo("eu/1");
      assertThat(command.getCallerPrefix()).isEqualTo("eu/");
      assertThat(getMetrics(harness)).contains("{code=\"permission_denied\",webhook=\"shop\"} 1");
    }
  }

  @Test
  void emptyOversizedAndMalformedArraysSendNothing() throws Exception {
    try (var harness = startHarness(ARRAY_SETTINGS)) {
      assertThat(postBody(harness, "[]").status()).isEqualTo(200);
      assertThat(
              postBody(harness, "[" + (EVENT + ",").repeat(Limits.MAX_BATCH_EVENTS) + EVENT + "]")
                  .summary())
          .isEqualTo("413 payload_too_large");
      assertThat(postBody(harness, "[" + EVENT + ",").summary()).isEqualTo("400 invalid_argument");
      assertThat(harness.commands).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"'', 1048576", "shop.events-pointer = /, 4194304"})
  void bodyLimitDependsOnTheWebhook(String setting, int maxBytes) throws Exception {
    try (var harness = startHarness(SETTINGS + setting)) {
      String head =
          "POST /v1/webhooks/shop HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n";
      assertThat(harness.connect().write(head.formatted(maxBytes)).readHead().status())
          .isEqualTo(100);
      assertThat(harness.connect().write(head.formatted(maxBytes + 1)).readHead().status())
          .isEqualTo(413);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "previous-secret = " + OTHER_KEY + ", needs whsec_",
    "previous-secret = whsec_" + OTHER_KEY + "!, needs whsec_",
    "previous-secret = whsec_AAAA, at least 16 bytes",
    "signature-header = X-Hmac, needs a header like",
    "reference-header = X-Delivery, the signed header webhook-id",
    "events-pointer = events, a JSON pointer starts with /",
    "ignored-types = *, without wildcards",
    "ignored-types = paid;event-types = paid, cannot be in both"
  })
  void invalidSettingIsRefusedWithoutItsSecret(String settings, String expectedError) {
    assertThatThrownBy(
            () ->
                WebhookFile.loadAll(
                    writeSettings(SETTINGS + "shop." + settings.replace(";", "\nshop."))))
        .hasMessageContainingAll("line 5: ", expectedError)
        .hasMessageNotContaining(OTHER_KEY);
  }

  private static String createEvent(String order, String type) {
    return "{\"order\": \"%s\", \"type\": \"%s\"}".formatted(order, type);
  }

  private static RawClient.Reply postBody(HttpHarness harness, String body) throws Exception {
    return harness.request("POST /v1/webhooks/shop", body, signBody("webhook", KEY, body));
  }

  private static String[] signBody(String headerPrefix, String key, String body) throws Exception {
    long seconds = Instant.now().getEpochSecond();
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(Base64.getDecoder().decode(key), "HmacSHA256"));
    byte[] signature = mac.doFinal(("msg_1." + seconds + "." + body).getBytes(UTF_8));
    return new String[] {
      headerPrefix + "-id: msg_1",
      headerPrefix + "-timestamp: " + seconds,
      headerPrefix + "-signature: v1," + Base64.getEncoder().encodeToString(signature)
    };
  }

  private static List<String> getReferenceIds(HttpHarness harness) {
    return harness.commands.stream().map(command -> command.getSend().getReferenceId()).toList();
  }

  private static String getStatuses(RawClient.Reply reply) throws IOException {
    return String.join(",", reply.json().get("results").findValuesAsText("status"));
  }

  private static String getMetrics(HttpHarness harness) throws IOException {
    return harness.request("GET /metrics", "").body();
  }

  private HttpHarness startHarness(String settings) throws Exception {
    return new HttpHarness(
        HttpSettings.DEFAULTS, NodeSecurity.NONE.withWebhooks(writeSettings(settings)));
  }

  private Path writeSettings(String settings) throws IOException {
    return Files.writeString(directory.resolve("webhooks.conf"), settings);
  }
}
