package dev.mailrun.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Version1ResendTest {
  @ParameterizedTest
  @CsvSource({
    "RESULT_CODE_ACCEPTED, false, RESULT_CODE_OK, 202",
    "RESULT_CODE_DUPLICATE, false, RESULT_CODE_OK, 200",
    "RESULT_CODE_ACCEPTED, false, RESULT_CODE_OVERLOADED, 503",
    "RESULT_CODE_DUPLICATE, true, , 409",
    "RESULT_CODE_RUN_NOT_FOUND, false, , 404"
  })
  void letterIsSentAndAcknowledgedOnlyIfTheTargetHasIt(
      ResultCode sendCode, boolean isConflict, ResultCode acknowledgeCode, int expectedStatus)
      throws Exception {
    try (var harness = new HttpHarness()) {
      var letter =
          MailboxEvent.newBuilder()
              .setName("payment")
              .setReferenceId("r1")
              .setPayload(Payload.getDefaultInstance())
              .setState(EventState.EVENT_STATE_DEAD_LETTER);
      harness.isAtVersion1 = true;
      harness.queryResults =
          _ ->
              QueryResult.newBuilder().setCode(ResultCode.RESULT_CODE_OK).addEvents(letter).build();
      harness.nextResults.add(
          CommandResult.newBuilder().setCode(sendCode).setConflict(isConflict).build());
      if (acknowledgeCode != null) {
        harness.nextResults.add(CommandResult.newBuilder().setCode(acknowledgeCode).build());
      }

      RawClient.Reply reply =
          harness.request(
              "POST /v1/dead-letters/source/4/resend",
              "{\"runId\": \"target\"}",
              "Content-Type: application/json");

      Command send = harness.commands.getFirst();
      assertThat(send.getRunId()).isEqualTo("target");
      assertThat(send.getSend().getReferenceId()).isEqualTo("r1");
      assertThat(harness.commands.getLast().getAcknowledgeDeadLetter().getSequence())
          .isEqualTo(acknowledgeCode == null ? 0 : 4);
      assertThat(reply.status()).isEqualTo(expectedStatus);
    }
  }
}
