package dev.mailrun.engine.deadletter;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createDecodeFailure;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNDECODABLE;
import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNFINISHED;
import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNREAD;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DISCARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_FORWARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.protocol.CompletedSteps;
import dev.mailrun.protocol.DeadLetterDetail;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that a handler read, and that become dead letters all the same. */
class DeadLetterTest extends EngineTestBase {
  @Test
  void failureMakesDeadLettersOfTheLastBatchAndShowsItsCompletedSteps() {
    run.setUnreadEventPolicy("refund");
    sendPayments(4);
    run.openWait(createWait("payment"));
    run.commit(createCommit(createStep("earlier", "")));
    run.openWait(createWait("payment").setMaxEvents(2));
    run.commit(createCommit(createStep("book", "")));
    run.openWait(createWait().setTimeoutMs(0));
    run.openWait(createWait(Limits.CHILD_EVENT_PREFIX + "child").setTimeoutMs(0));
    run.fail();
    partition.runBackgroundWork();

    assertThat(run.getEventStates())
        .containsExactly(
            EVENT_STATE_READ,
            EVENT_STATE_DEAD_LETTER,
            EVENT_STATE_DEAD_LETTER,
            EVENT_STATE_FORWARDED);
    assertThat(partition.listDeadLetters(1))
        .extracting(letter -> letter.getEvent().getDeadLetter())
        .hasSize(2)
        .containsOnly(
            DeadLetterDetail.newBuilder()
                .setCause(DEAD_LETTER_CAUSE_UNFINISHED)
                .setCompletedSteps(CompletedSteps.newBuilder().setCount(1).addNames("book"))
                .build());
  }

  @Test
  void terminationBetweenPagesOfCloseMailboxLosesNoEvent() {
    sendPayments(2_100);
    run.openWait(createWait("payment"));
    run.closeMailbox();
    run.closeMailbox();
    run.terminate();

    assertThat(run.describe().getDeadLetterCount()).isEqualTo(2_099);
    assertThat(partition.listDeadLetters(1_000))
        .hasSize(2_099)
        .allMatch(
            letter -> letter.getEvent().getDeadLetter().getCause() == DEAD_LETTER_CAUSE_UNREAD);
  }

  @Test
  void eventsOfACompleteCloseMailboxKeepTheirPayloadsPastTheRetention() {
    sendPayments(2);
    run.closeMailbox();
    run.commit(createCommit(createStep("refund", "")));
    run.fail();
    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();

    assertThat(partition.listDeadLetters(10)).hasSize(2);
    assertThat(run.getEvent(2).getPayload()).isEqualTo(createPayload("payload of r2"));
    assertThat(run.getEvent(2).getDeadLetter().getCause()).isEqualTo(DEAD_LETTER_CAUSE_UNFINISHED);
  }

  @Test
  void lastReadOutlivesContinueAsNewUntilTheNextEventWait() {
    sendPayments(2);
    for (int generation = 0; generation < 2; generation++) {
      run.openWait(createWait("payment"));
      run.continueAsNew();
      partition.runBackgroundWork();
    }
    run.fail();

    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_READ, EVENT_STATE_DEAD_LETTER);
    assertThat(run.getEvent(1).hasPayload()).isFalse();
    assertThat(run.getEvent(2).getPayload()).isEqualTo(createPayload("payload of r2"));
  }

  @Test
  void undecodableEventIsADeadLetterOfAnOpenRunUntilItIsAcknowledged() {
    sendPayments(2);
    run.openWait(createWait("payment"));
    run.commit(
        createCommit(createDecodeFailure(1), createDecodeFailure(1), createStep("alert", "")));
    run.openWait(createWait("payment"));
    run.continueAsNew();
    partition.runBackgroundWork();

    assertThat(partition.listDeadLetters(10))
        .extracting(letter -> letter.getEvent().getDeadLetter())
        .containsExactly(
            DeadLetterDetail.newBuilder()
                .setCause(DEAD_LETTER_CAUSE_UNDECODABLE)
                .setDecodeError("unknown currency")
                .setCompletedSteps(CompletedSteps.newBuilder().setCount(1).addNames("alert"))
                .build());
    assertThat(run.getEvent(1).getPayload()).isEqualTo(createPayload("payload of r1"));

    run.acknowledge(1);

    assertThat(run.describe().getDeadLetterCount()).isZero();
    assertThat(run.getEvent(1).hasPayload()).isFalse();
  }

  @Test
  void acknowledgedUndecodableEventKeepsItsPayloadForReplays() {
    sendPayments(1);
    run.openWait(createWait("payment"));
    run.commit(createCommit(createDecodeFailure(1)));

    assertThat(run.acknowledge(1).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(run.getEvent(1).hasPayload()).isTrue();
    run.continueAsNew();
    partition.runBackgroundWork();
    assertThat(run.getEvent(1).hasPayload()).isFalse();
  }

  @Test
  void undecodableEventOfAFailedRunIsCountedOnce() {
    sendPayments(3);
    run.openWait(createWait("payment").setMaxEvents(2));
    run.commit(
        createCommit(createDecodeFailure(2), createDecodeFailure(3), createDecodeFailure(4)));
    run.fail();

    assertThat(run.describe().getDeadLetterCount()).isEqualTo(3);
    assertThat(run.listEvents())
        .extracting(event -> event.getDeadLetter().getCause())
        .containsExactly(
            DEAD_LETTER_CAUSE_UNFINISHED, DEAD_LETTER_CAUSE_UNDECODABLE, DEAD_LETTER_CAUSE_UNREAD);
  }

  private void sendPayments(int eventCount) {
    for (int sequence = 1; sequence <= eventCount; sequence++) {
      run.send("payment", "r" + sequence);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"refund", ""})
  void terminationBetweenPagesOfCloseMailboxAppliesTheUnreadEventPolicy(String followUpWorkflow) {
    run.setUnreadEventPolicy(followUpWorkflow, "scan");
    int eventCount = 2 * Limits.MAX_OUTCOME_EVENTS + 200;
    for (int index = 1; index <= eventCount; index++) {
      run.send(index % 100 == 0 ? "payment" : "scan", "r" + index);
    }
    run.closeMailbox();
    run.setUnreadEventPolicy(followUpWorkflow);
    run.closeMailbox();
    run.terminate();
    partition.runBackgroundWork();

    int paymentCount = eventCount / 100;
    boolean forwards = !followUpWorkflow.isEmpty();
    for (MailboxEvent event : run.listEvents()) {
      EventState retainedState = forwards ? EVENT_STATE_FORWARDED : EVENT_STATE_DEAD_LETTER;
      assertThat(event.getState())
          .isEqualTo(event.getName().equals("scan") ? EVENT_STATE_DISCARDED : retainedState);
    }
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(forwards ? 0 : paymentCount);
    assertThat(partition.listDeadLetters(100)).hasSize(forwards ? 0 : paymentCount);
    if (forwards) {
      TestRun followUp = partition.getRun(run.describe().getFollowUpRunId());
      assertThat(followUp.listEvents()).hasSize(paymentCount);
      assertThat(followUp.getEvent(1).getPayload()).isEqualTo(createPayload("payload of r100"));
    }
  }
}
