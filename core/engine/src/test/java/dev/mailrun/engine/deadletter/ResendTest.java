package dev.mailrun.engine.deadletter;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createDecodeFailure;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DEAD_LETTER_RESOLVED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_FORCE_REQUIRED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DeadLetterDetail;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResendTest extends EngineTestBase {
  private long requestCount;

  @Test
  void deadLetterGoesToOneRunAndRecordsWhich() {
    createDeadLetter(run);
    TestRun target = partition.startRun("target");
    TestRun other = partition.startRun("other");

    assertThat(run.resend(createResend("target")).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(run.resend(createResend("other")).getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    assertThat(run.acknowledge(1).getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    partition.runBackgroundWork();
    assertThat(completeResend(run, createResend("other").setForce(true)))
        .isEqualTo(RESULT_CODE_DEAD_LETTER_RESOLVED);
    assertThat(completeResend(run, createResend("target"))).isEqualTo(RESULT_CODE_DUPLICATE);

    assertThat(target.listEvents()).hasSize(1);
    assertThat(target.getEvent(1).getPayload())
        .isEqualTo(createPayload("payload of installment-1"));
    assertThat(other.listEvents()).isEmpty();
    assertThat(run.getEvent(1).getDeadLetter())
        .isEqualTo(
            DeadLetterDetail.newBuilder().setResentToRunId("target").setResentSequence(1).build());
    assertThat(partition.listDeadLetters(10)).isEmpty();
  }

  @Test
  void resendThatWouldStartARunWithTheIdOfAKeyIsInvalid() {
    Command resend =
        Command.newBuilder()
            .setRunId(run.runId())
            .setResendDeadLetter(createResend(Keys.formatRecordId("parcel")).setStartWorkflow("w"))
            .build();

    assertThat(String.valueOf(CommandHandlers.validateCommand(resend)))
        .contains("reserved for keys");
  }

  @Test
  void acknowledgedDeadLetterIsNotResent() {
    createDeadLetter(run);
    run.acknowledge(1);

    assertThat(completeResend(run, createResend("target").setStartWorkflow("shipment")))
        .isEqualTo(RESULT_CODE_DEAD_LETTER_RESOLVED);
  }

  @Test
  void deadLettersWithOneReferenceIdBothReachOneRun() {
    for (TestRun source : List.of(run, partition.startRun("order-18"))) {
      createDeadLetter(source);
      assertThat(completeResend(source, createResend("target").setStartWorkflow("refund")))
          .isEqualTo(RESULT_CODE_ACCEPTED);
    }

    assertThat(partition.getRun("target").listEvents())
        .hasSize(2)
        .allMatch(event -> event.getReferenceId().endsWith(":installment-1"));
  }

  @Test
  void refusedResendLeavesTheDeadLetter() {
    createDeadLetter(run);
    createDeadLetter(partition.startRun("closed"));

    assertThat(completeResend(run, createResend("closed"))).isEqualTo(RESULT_CODE_RUN_CLOSED);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(1);
    assertThat(run.getEvent(1).getDeadLetter().getResentToRunId()).isEmpty();
  }

  @Test
  void pendingResendThatIsRefusedLaterCausesNoFinalAnswer() {
    createDeadLetter(run);
    partition.startRun("target");
    run.resend(createResend("absent"));
    ResendDeadLetter.Builder request = createResend("target");

    assertThat(run.resend(request)).matches(Results::isRetryable);
    assertThat(run.acknowledge(1)).matches(Results::isRetryable);
    partition.runBackgroundWork();

    assertThat(run.describe().getDeadLetterCount()).isEqualTo(1);
    assertThat(completeResend(run, request)).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void delayedAttemptOfARefusedResendIsRefusedToo() {
    createDeadLetter(run);
    partition.startRun("late");
    run.resend(createResend("late"));
    Command delayedAttempt = run.getNextDelivery().command();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(1));
    partition.runBackgroundWork();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    partition.startRun("target");

    assertThat(completeResend(run, createResend("target"))).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(partition.apply(delayedAttempt).getCode())
        .isEqualTo(ResultCode.RESULT_CODE_TASK_LOST);
    assertThat(partition.getRun("late").listEvents()).isEmpty();
  }

  @Test
  void resendToAnAbsentRunMakesNoAttempt() {
    createDeadLetter(run);
    ResendDeadLetter.Builder request = createResend("late");
    run.resend(request);

    assertThat(run.getNextDelivery()).isNull();
    assertThat(run.resend(request).getCode()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
  }

  @Test
  void eventThatAHandlerReceivedIsResentOnlyByForce() {
    createUndecodableEvent();

    assertThat(completeResend(run, createResend(run.runId())))
        .isEqualTo(RESULT_CODE_FORCE_REQUIRED);
    assertThat(completeResend(run, createResend(run.runId()).setForce(true)))
        .isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_DEAD_LETTER, EVENT_STATE_UNREAD);
  }

  @Test
  void answerToAResendDoesNotResolveASendOfTheHandler() {
    createUndecodableEvent();
    partition.startRun("target");
    run.resend(createResend("target").setForce(true));
    Delivery resend = run.getNextDelivery();
    run.sendToRun("absent", "a");

    run.completeDelivery(resend, partition.apply(resend.command()));
    partition.runBackgroundWork();

    assertThat(run.readHistory().getLast().getSendEvent().getResult())
        .isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    assertThat(run.getEvent(1).getDeadLetter().getResentSequence()).isEqualTo(1);
  }

  @Test
  void recordOfAResendIsKeptForTheRetention() {
    createDeadLetter(run);
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();

    assertThat(completeResend(run, createResend("target").setStartWorkflow("refund")))
        .isEqualTo(RESULT_CODE_ACCEPTED);
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();
    assertThat(run.exists()).isFalse();
  }

  @Test
  void pendingResendsAreBounded() {
    for (int index = 0; index < 65; index++) {
      run.send("payment", "r" + index);
    }
    run.complete();
    for (int sequence = 1; sequence <= 64; sequence++) {
      run.resend(createResend("target").setSequence(sequence));
    }

    assertThat(run.resend(createResend("target").setSequence(65)).getCode())
        .isEqualTo(RESULT_CODE_OVERLOADED);
  }

  private static void createDeadLetter(TestRun source) {
    source.send("payment", "installment-1");
    source.complete();
  }

  private void createUndecodableEvent() {
    run.send("payment", "r1");
    run.openWait(createWait("payment"));
    run.commit(createCommit(createDecodeFailure(1)));
  }

  private ResendDeadLetter.Builder createResend(String targetRunId) {
    return ResendDeadLetter.newBuilder()
        .setSequence(1)
        .setTargetRunId(targetRunId)
        .setRequestToken(++requestCount);
  }

  private ResultCode completeResend(TestRun source, ResendDeadLetter.Builder request) {
    source.resend(request);
    partition.runBackgroundWork();
    return source.resend(request).getCode();
  }
}
