package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.server.http.RawClient.Reply;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The translation of a batch into sends, and of their results. JSON here has single quotes. */
class BatchRoutesTest {
  private static final String EVENT = "{'runId':'r','name':'a','referenceId':'id'}";

  private HttpHarness harness;

  @BeforeEach
  void startServer() throws Exception {
    harness = new HttpHarness();
  }

  @AfterEach
  void stopServer() throws Exception {
    harness.close();
  }

  private Reply postBody(String body) throws IOException {
    return harness.request("POST /v1/events", body.replace('\'', '"'));
  }

  private Reply postEvents(String... events) throws IOException {
    return postBody("{'events':[" + String.join(",", events) + "]}");
  }

  private static List<Integer> listStatuses(Reply reply) throws IOException {
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply
        .json()
        .path("results")
        .valueStream()
        .map(result -> result.path("status").intValue())
        .toList();
  }

  private static String createEvent(String payload) {
    return "{'runId':'r','name':'a','referenceId':'id','payload':" + payload + "}";
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{ 'a' : 1.10,\n'a': [1e999, {}] }",
        "[]",
        "'é🚚\\u0041\\'\\ud800'",
        "''",
        "0",
        "-1.50E+3",
        "123456789012345678901234567890",
        "true",
        "false",
        "null"
      })
  void anEventBecomesTheCommandOfASingleSendWithTheSameBytes(String payload) throws Exception {
    harness.request(
        "POST /v1/runs/r/events/a?referenceId=id",
        payload.replace('\'', '"'),
        "Content-Type: application/json");
    postEvents(
        createEvent(payload),
        createEvent(" \n" + payload + "\t\r\n "),
        "{'payload':"
            + payload
            + ",'referenceId':'id','headers':{},'key':null,'name':'\\u0061','runId':'r'}");

    assertThat(harness.commands).hasSize(4).containsOnly(harness.commands.getFirst());
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
  void aResultHasTheStatusAndFieldsOfASingleAnswer(ResultCode code) throws Exception {
    harness.commandResult = CommandResult.newBuilder().setCode(code).setSequence(3).build();
    Reply single = harness.request("POST /v1/runs/r/events/a?referenceId=id", "");
    Reply batch = postEvents(EVENT);

    assertThat(batch.status()).isEqualTo(200);
    assertThat(batch.json().path("results"))
        .containsExactly(((ObjectNode) single.json()).put("status", single.status()));
    assertThat(batch.headers().containsKey("Retry-After"))
        .isEqualTo(single.headers().containsKey("Retry-After"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1",
        "null",
        "[{}]",
        "{}",
        "{'name':'a'}",
        "{'runId':'r'}",
        "{'runId':'r','key':'k','name':'a'}",
        "{'runId':'r','runId':'s','name':'a'}",
        "{'runId':{'name':['a']},'name':'a'}",
        "{'runId':7,'name':'a'}",
        "{'runId':'\\ud800','name':'a'}",
        "{'runId':'r','name':'a','referenceId':''}",
        "{'payloads':[{}],'runId':'r','name':'a'}",
        "{'headers':{'a':'b','c':{}},'runId':'r','name':'a'}",
        "{'headers':[[]],'runId':'r','name':'a'}"
      })
  void anInvalidEventIsRefusedAlone(String event) throws Exception {
    harness.nextResults.add(
        CommandResult.newBuilder().setCode(ResultCode.RESULT_CODE_RUN_CLOSED).build());

    assertThat(listStatuses(postEvents(EVENT, event, EVENT))).containsExactly(409, 400, 202);
    assertThat(harness.commands).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{}",
        "{'events':{}}",
        "{'events':[" + EVENT,
        "{'events':[" + EVENT + ",]}",
        "{'events':[" + EVENT + "]} {}",
        "{'events':[" + EVENT + "],'events':[]}",
        "{'events':[" + EVENT + ",{'payload':{'a':tru}}]}",
        "{'events':[" + EVENT + ",{'payload':['\\x']}]}"
      })
  void aMalformedBatchSendsNothing(String body) throws Exception {
    assertThat(postBody(body).summary()).isEqualTo("400 invalid_argument");
    assertThat(harness.commands).isEmpty();
  }

  @Test
  void otherEncodingsAreRefused() throws Exception {
    String body = ("{'events':[" + createEvent("'??'") + "]}").replace('\'', '"');
    String overlong =
        RawClient.formatRequest("POST /v1/events", body).replace("??", "\u00c0\u0080");

    assertThat(harness.connect().write(overlong.getBytes(ISO_8859_1)).readReply().status())
        .isEqualTo(400);
    assertThat(postBody(new String(body.getBytes(UTF_16BE), UTF_8)).status()).isEqualTo(400);
    assertThat(harness.request("POST /v1/events", body, "Content-Encoding: gzip").status())
        .isEqualTo(415);
    assertThat(harness.commands).isEmpty();
  }

  @Test
  void limitsAreExact() throws Exception {
    String fullBatch = String.join(",", Collections.nCopies(Limits.MAX_BATCH_EVENTS, EVENT));
    String padded = "{'events':[]}" + " ".repeat(Limits.MAX_BATCH_BYTES - 13);
    assertThat(postEvents(fullBatch, EVENT).summary()).isEqualTo("413 payload_too_large");
    assertThat(postBody(padded + " ").summary()).isEqualTo("413 payload_too_large");
    assertThat(listStatuses(postBody(padded))).isEmpty();
    assertThat(harness.commands).isEmpty();

    String digits = "1".repeat(Limits.MAX_PAYLOAD_BYTES);
    String nested = "[".repeat(1_000) + "]".repeat(1_000);
    assertThat(
            listStatuses(
                postEvents(createEvent(digits + "1"), createEvent(digits), createEvent(nested))))
        .containsExactly(413, 202, 202);
    assertThat(listStatuses(postEvents(fullBatch))).hasSize(1_000).containsOnly(202);
  }

  @Test
  void anEventWithoutReferenceIdOrPayloadGetsANewIdAndNull() throws Exception {
    JsonNode results =
        postEvents("{'runId':'r','name':'a'}", "{'key':'k','name':'a'}").json().path("results");

    assertThat(results.findValuesAsText("referenceId"))
        .hasSize(2)
        .doesNotHaveDuplicates()
        .isEqualTo(harness.commands.stream().map(send -> send.getSend().getReferenceId()).toList());
    assertThat(harness.commands.getFirst().getSend().getPayload().getData().toStringUtf8())
        .isEqualTo("null");
    assertThat(harness.commands.getLast().getSend().getKey().getKey()).isEqualTo("k");
  }
}
