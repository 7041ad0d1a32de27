package dev.mailrun.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.command.CommandValidator;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.OutboxReferenceIds;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
      serveDeadLetter(harness, "r1");
      harness.nextResults.add(
          CommandResult.newBuilder().setCode(sendCode).setConflict(isConflict).build());
      if (acknowledgeCode != null) {
        harness.nextResults.add(CommandResult.newBuilder().setCode(acknowledgeCode).build());
      }

      RawClient.Reply reply = requestResend(harness, "target");

      Command send = harness.commands.getFirst();
      assertThat(send.getRunId()).isEqualTo("target");
      assertThat(send.getSend().getReferenceId()).isEqualTo("r1");
      assertThat(harness.commands.getLast().getAcknowledgeDeadLetter().getSequence())
          .isEqualTo(acknowledgeCode == null ? 0 : 4);
      assertThat(reply.status()).isEqualTo(expectedStatus);
    }
  }

  @Test
  @ExpectedToFail("At version 1 the source records nothing before the send")
  void letterWhoseAcknowledgementFailedGoesToNoSecondRun() throws Exception {
    try (var harness = new HttpHarness()) {
      serveDeadLetter(harness, "r1");
      harness.nextResults.add(
          CommandResult.newBuilder().setCode(ResultCode.RESULT_CODE_ACCEPTED).build());
      harness.nextResults.add(
          CommandResult.newBuilder().setCode(ResultCode.RESULT_CODE_OVERLOADED).build());

      requestResend(harness, "first");
      requestResend(harness, "second");

      assertThat(harness.commands)
          .filteredOn(Command::hasSend)
          .map(Command::getRunId)
          .containsExactly("first");
    }
  }

  @Test
  void letterFromAnotherRunIsSentAsAValidCommand() throws Exception {
    try (var harness = new HttpHarness()) {
      serveDeadLetter(harness, OutboxReferenceIds.formatPrefix(7) + 1);

      requestResend(harness, "target");

      assertThat(CommandValidator.validate(harness.commands.getFirst())).isNull();
    }
  }

  @Test
  void resendIsUnavailableUntilTheVersionIsKnown() throws Exception {
    try (var harness = new HttpHarness()) {
      harness.stateMachineVersion = 0;

      assertThat(requestResend(harness, "target").status()).isEqualTo(503);
      assertThat(harness.commands).isEmpty();
    }
  }

  private static void serveDeadLetter(HttpHarness harness, String referenceId) {
    var letter =
        MailboxEvent.newBuilder()
            .setName("payment")
            .setReferenceId(referenceId)
            .setPayload(Payload.getDefaultInstance())
            .setState(EventState.EVENT_STATE_DEAD_LETTER);
    harness.stateMachineVersion = 1;
    harness.queryResults =
        _ -> QueryResult.newBuilder().setCode(ResultCode.RESULT_CODE_OK).addEvents(letter).build();
  }

  private static RawClient.Reply requestResend(HttpHarness harness, String runId) throws Exception {
    return harness.request(
        "POST /v1/dead-letters/source/4/resend",
        "{\"runId\": \"%s\"}".formatted(runId),
        "Content-Type: application/json");
  }
}
