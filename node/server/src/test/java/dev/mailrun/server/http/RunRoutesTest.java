package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ListCursor;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.server.http.RawClient.Reply;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The translation between HTTP and commands, queries and their results. */
class RunRoutesTest {
  private static final String SEND = "POST /v1/runs/r/events/a";

  private HttpHarness harness;

  @BeforeEach
  void startServer() throws Exception {
    harness = new HttpHarness();
  }

  @AfterEach
  void stopServer() throws Exception {
    harness.close();
  }

  @ParameterizedTest
  @CsvSource({
    "a%2Fb%25%3a%20c, a/b%: c",
    "a+b, a+b",
    "%2541, %41",
    "%F0%9F%9A%9A, 🚚",
    "é…, é…",
    "'..', '..'",
    "a;b=c, a;b=c"
  })
  void pathSegmentsAreDecodedOnce(String segment, String expected) throws Exception {
    harness.request("POST /v1/runs/" + segment + "/events/" + segment, "");
    assertThat(harness.commands.getFirst().getRunId()).isEqualTo(expected);
    assertThat(getSend().getName()).isEqualTo(expected);
  }

  @Test
  void unknownConflictIsAFieldBesideTheBoolean() throws Exception {
    var result = CommandResult.newBuilder().setSequence(7).setConflictUnknown(true);
    harness.nextResults.add(result.setCode(ResultCode.RESULT_CODE_DUPLICATE).build());
    harness.nextResults.add(result.setCode(ResultCode.RESULT_CODE_ALREADY_EXISTS).build());

    assertThat(harness.request(SEND + "?referenceId=r1", "").body())
        .contains("\"conflict\":false,\"conflictUnknown\":true");
    assertThat(harness.request("PUT /v1/runs/r", "{\"workflow\": \"w\"}").body())
        .contains("\"conflict\":false,\"conflictUnknown\":true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendPassesForceDuplicate(boolean isSet) throws Exception {
    harness.request(
        "POST /v1/dead-letters/r/1/resend",
        "{\"runId\": \"t\", \"force\": true, \"forceDuplicate\": " + isSet + "}");
    assertThat(harness.commands.getFirst().getResendDeadLetter().getForceDuplicate())
        .isEqualTo(isSet);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%", "a%2", "%zz", "%+1", "%FF", "%C0%AF", "%ED%A0%80", ""})
  void invalidSegmentsAreRefused(String segment) throws Exception {
    assertThat(harness.request("POST /v1/runs/" + segment + "/events/a", "").summary())
        .isEqualTo("400 invalid_argument");
    assertThat(harness.commands).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "? | Idempotency-Key: à/%2F+ 世…à | à/%2F+ 世…à",
        "?referenceId=a+b%2B | Idempotency-Key: other | a b+",
        "?referenceHeader=x-delivery | X-Delivery: d1 | d1",
        "?referencePointer=/data/1/a~1b | A: b | evt",
        "?referencePointer=/id | A: b | 12345678901234567890.10"
      })
  void theReferenceIdComesFromItsSource(String query, String header, String expected)
      throws Exception {
    String body = "{\"data\": [{\"id\": 1}, {\"a/b\": \"evt\"}], \"id\": 12345678901234567890.10}";
    assertThat(harness.request(SEND + query, body, header).body())
        .isEqualTo("{\"outcome\":\"accepted\",\"sequence\":7}");
    assertThat(getSend().getReferenceId()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "?referenceHeader=Missing | {}",
        "?referencePointer=/id | {}",
        "?referencePointer=/id | {\"id\": null}",
        "?referencePointer=/id | {\"id\": {\"a\": 1}}",
        "?referencePointer=/id | {\"id\": \"\\ud800\"}",
        "?referencePointer=/id | {\"id\": \"unterminated",
        "?referencePointer=/id | id=1",
        "?referencePointer=id | {\"id\": 1}",
        "?referenceId= | {}",
        "?referenceId=1&referenceId=2 | {}",
        "?referenceId=1&referencePointer=/id | {\"id\": 1}"
      })
  void aMissingOrAmbiguousReferenceIdIsRefusedNotGenerated(String query, String body)
      throws Exception {
    assertThat(harness.request(SEND + query, body).summary()).isEqualTo("400 invalid_argument");
    assertThat(harness.commands).isEmpty();
  }

  @Test
  void invalidHeadersAreRefused() throws Exception {
    byte[] latin1 = RawClient.formatRequest(SEND, "", "Idempotency-Key: é").getBytes(ISO_8859_1);
    assertThat(harness.connect().write(latin1).readReply().status()).isEqualTo(400);
    assertThat(harness.request(SEND, "", "Idempotency-Key: 1", "Idempotency-Key: 2").status())
        .isEqualTo(400);
    assertThat(harness.request(SEND, "", "Content-Encoding: gzip").status()).isEqualTo(415);
    assertThat(harness.commands).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "RESULT_CODE_RUN_NOT_FOUND, 404 run_not_found",
    "RESULT_CODE_RUN_CLOSED, 409 run_closed",
    "RESULT_CODE_EVENT_CLOSED, 409 event_closed",
    "RESULT_CODE_QUOTA_EXCEEDED, 413 quota_exceeded",
    "RESULT_CODE_OVERLOADED, 429 overloaded",
    "RESULT_CODE_DISK_FULL, 503 disk_full",
    "RESULT_CODE_UNAVAILABLE, 503 unavailable",
    "RESULT_CODE_UNAUTHENTICATED, 503 unavailable",
    "RESULT_CODE_UNKNOWN, 503 outcome_unknown",
    "RESULT_CODE_UNSPECIFIED, 503 outcome_unknown"
  })
  void refusalsAndDoubtHaveDistinctCodes(ResultCode code, String expected) throws Exception {
    harness.commandResult = CommandResult.newBuilder().setCode(code).build();
    Reply reply = harness.request(SEND, "");
    assertThat(reply.summary()).isEqualTo(expected);
    assertThat(reply.headers()).containsEntry("content-type", "application/problem+json");
    assertThat(reply.headers().containsKey("Retry-After"))
        .isEqualTo(Set.of(429, 503).contains(reply.status()));
    assertThat(reply.json().path("referenceId").asText()).isEqualTo(getSend().getReferenceId());
  }

  @Test
  void theNodesOwnRetryOfAGeneratedReferenceIdCountsAsAccepted() throws Exception {
    harness.commandResult =
        HttpHarness.ACCEPTED.toBuilder().setCode(ResultCode.RESULT_CODE_DUPLICATE).build();
    assertThat(harness.request(SEND, "").summary()).isEqualTo("202 accepted");
    assertThat(harness.request(SEND, "", "Idempotency-Key: r").summary())
        .isEqualTo("200 duplicate");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1e999",
        "123456789012345678901234567890.10",
        "\"é\\u00e9🚚\"",
        "{ \"a\" : [1.0, {}] }",
        "null",
        "true",
        "-0"
      })
  void inputsAndResultsAreKeptAsWritten(String value) throws Exception {
    harness.request("PUT /v1/runs/r", "{\"input\": " + value + " , \"workflow\": \"w\"}");
    harness.request("PUT /v1/runs/r", "{\"workflow\":\"é\",\"input\":" + value + "}");
    assertThat(harness.commands)
        .extracting(command -> command.getStart().getInput().getData().toStringUtf8())
        .containsExactly(value, value);
    scriptResult(createPayload(value, ""));
    assertThat(harness.request("GET /v1/runs/r", "").body()).contains("\"result\":" + value + ",");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{\"workflow\": 1}",
        "{\"workflow\": \"w\"",
        "{\"workflow\": \"w\"} {}",
        "{\"workflow\": \"w\", \"inptu\": 1}",
        "{\"workflow\": \"w\", \"workflow\": \"v\"}",
        "{\"workflow\": \"w\", \"input\": [1,]}"
      })
  void invalidStartBodiesAreRefused(String body) throws Exception {
    assertThat(harness.request("PUT /v1/runs/r", body).summary()).isEqualTo("400 invalid_argument");
    assertThat(harness.commands).isEmpty();
  }

  @Test
  void deeplyNestedInputIsRefused() throws Exception {
    String body = "{\"workflow\": \"w\", \"input\": " + "[".repeat(500_000);
    assertThat(harness.request("PUT /v1/runs/r", body).summary()).isEqualTo("400 invalid_argument");
  }

  @Test
  void anEmptyBinaryResultDiffersFromNull() throws Exception {
    scriptResult(createPayload("", "application/octet-stream"));
    assertThat(harness.request("GET /v1/runs/r", "").json().path("resultBase64").textValue())
        .isEmpty();
  }

  @Test
  void aResultThatIsNotJsonCannotAlterTheDocument() throws Exception {
    String bytes = "1, \"status\": \"failed\"";
    scriptResult(createPayload(bytes, ""));
    Reply reply = harness.request("GET /v1/runs/r", "");
    assertThat(reply.json().path("result").isNull()).isTrue();
    assertThat(reply.json().path("resultBase64").binaryValue()).asString().isEqualTo(bytes);
  }

  @Test
  void aPayloadCannotRunAsAPageOrAddHeaders() throws Exception {
    scriptEvent(MailboxEvent.newBuilder().setPayload(createPayload("<b>", "text/html")));
    Reply page = harness.request("GET /v1/runs/r/events/1/payload", "");
    assertThat(page.body()).isEqualTo("<b>");
    assertThat(page.headers())
        .containsEntry("content-type", "text/html")
        .containsEntry("x-content-type-options", "nosniff")
        .containsEntry("content-security-policy", "sandbox; default-src 'none'");

    scriptEvent(MailboxEvent.newBuilder().setPayload(createPayload("", "a/b\r\nSet-Cookie: c")));
    assertThat(harness.request("GET /v1/runs/r/events/1/payload", "").headers())
        .containsEntry("content-type", "application/octet-stream")
        .doesNotContainKey("Set-Cookie");

    scriptEvent(MailboxEvent.newBuilder());
    assertThat(harness.request("GET /v1/runs/r/events/1/payload", "").summary())
        .isEqualTo("410 payload_expired");
  }

  @Test
  void aListingOfEmptyPartitionsDoesBoundedWorkAndContinues() throws Exception {
    harness.queryResults =
        query -> {
          int nextSlot = query.getListDeadLetters().getCursor().getSlot() + 1;
          QueryResult.Builder result = createOkResult();
          return (nextSlot < 200
                  ? result.setNextCursor(ListCursor.newBuilder().setSlot(nextSlot))
                  : result)
              .build();
        };
    String token =
        harness.request("GET /v1/dead-letters", "").json().path("nextPageToken").textValue();
    assertThat(token).isNotNull();
    assertThat(harness.request("GET /v1/dead-letters?pageToken=" + token, "").body())
        .isEqualTo("{\"deadLetters\":[],\"nextPageToken\":null}");
  }

  @Test
  void aHistoryIsNotJoinedAcrossGenerations() throws Exception {
    QueryResult.Builder page =
        createOkResult().addHistory(HistoryEntry.getDefaultInstance()).setHasMore(true);
    harness.queryResults = _ -> page.build();
    String token =
        harness.request("GET /v1/runs/r/history", "").json().path("nextPageToken").asText();
    String nextPage = "GET /v1/runs/r/history?pageToken=" + token;
    assertThat(harness.request(nextPage, "").json().at("/entries/0/position").asInt()).isEqualTo(1);

    QueryResult later = page.clone().setRun(RunDescription.newBuilder().setGeneration(1)).build();
    harness.queryResults = _ -> later;
    assertThat(harness.request(nextPage, "").summary()).isEqualTo("409 history_changed");
  }

  @ParameterizedTest
  @CsvSource({
    "GET /v1/runs?pageToken=***, 400 invalid_argument",
    "GET /v1/runs?pageToken=AQAAAAAAAEAA, 400 invalid_argument",
    "GET /v1/runs?status=open, 400 invalid_argument",
    "GET /v1/runs/r?waitMs=-1, 400 invalid_argument",
    "GET /v1/runs/r/events/x/payload, 400 invalid_argument",
    "GET /v1/runs/a/b/c, 404 route_not_found",
    "DELETE /v1/runs/r, 405 method_not_allowed",
    "GET /health/ready, 503 not_ready",
    "GET /v1/cluster, 500 internal_error",
    "GET http://localhost/health/live, 200"
  })
  void otherRequestsGetAClearAnswer(String requestLine, String expected) throws Exception {
    assertThat(harness.request(requestLine, "").summary()).isEqualTo(expected);
  }

  private SendEvent getSend() {
    return harness.commands.getFirst().getSend();
  }

  private void scriptResult(Payload result) {
    harness.queryResults =
        _ -> createOkResult().setRun(RunDescription.newBuilder().setResult(result)).build();
  }

  private void scriptEvent(MailboxEvent.Builder event) {
    harness.queryResults = _ -> createOkResult().addEvents(event).build();
  }

  private static QueryResult.Builder createOkResult() {
    return QueryResult.newBuilder().setCode(ResultCode.RESULT_CODE_OK);
  }

  private static Payload createPayload(String data, String contentType) {
    return Payload.newBuilder()
        .setData(ByteString.copyFromUtf8(data))
        .setContentType(contentType)
        .build();
  }
}
