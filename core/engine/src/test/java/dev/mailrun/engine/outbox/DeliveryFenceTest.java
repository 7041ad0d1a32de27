package dev.mailrun.engine.outbox;

import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNFINISHED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ALREADY_EXISTS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.StartChildEntry;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An attempt of a delivery arrives long after the sender recorded the answer to another. */
class DeliveryFenceTest extends DeliveryTestBase {
  @Test
  void revertedStepOfTheWallClocksNeitherDelaysNorRefusesSends() {
    TestRun receiver = partition.startRun("receiver");
    partition.possibleLagMillis = RETENTION_MILLIS;
    run.sendToRun("absent", "a");
    TestRun refused = partition.startRun("refused");
    refused.sendToRun("receiver", "a");
    partition.possibleLagMillis = 0;
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(1));
    refused.deliverNext();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    run.sendToRun("receiver", "b");
    run.deliverNext();
    assertThat(receiver.listEvents()).singleElement().matches(event -> event.getName().equals("b"));
  }

  @Test
  void sendThatIsPendingAtARewindIsAnswered() {
    run.sendToRun("absent", "a");
    partition.correctTime(-RETENTION_MILLIS);

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
  }

  @Test
  void childStartIsAnsweredWhileAClosedRunOutlivesAShortenedRetention() {
    // The acknowledgement keeps the run out of the archive, where it would expire at once.
    TestRun child = partition.startRun("child");
    child.send("a", "r1");
    child.complete();
    child.acknowledge(1);
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunRetentionMs(4_000));
    partition.now += 5_000;
    run.startChild("child");
    run.deliverNext();

    assertThat(run.readHistory().getLast().getStartChild().getResult())
        .isEqualTo(RESULT_CODE_ALREADY_EXISTS);
  }

  @Test
  void refusedChildDoesNotStartAfterThePurgeOfTheRunWithItsId() {
    TestRun child = partition.startRun("child");
    run.startChild("child");
    Command delayedAttempt = deliverAndGetAttempt();
    closeAndPurge(child);
    partition.apply(delayedAttempt);

    assertThat(run.readHistory().getLast().getStartChild().getResult())
        .isEqualTo(RESULT_CODE_ALREADY_EXISTS);
    assertThat(child.exists()).isFalse();
  }

  @Test
  void purgedChildDoesNotStartAgain() {
    run.startChild("child");
    Command delayedAttempt = deliverAndGetAttempt();
    closeAndPurge(partition.getRun("child"));
    partition.apply(delayedAttempt);

    assertThat(partition.getRun("child").exists()).isFalse();
  }

  @Test
  void purgedFollowUpDoesNotStartAgain() {
    run.setUnreadEventPolicy("refund");
    run.send("payment", "r1");
    run.complete();
    Command delayedAttempt = deliverAndGetAttempt();
    TestRun followUp = partition.getRun(delayedAttempt.getRunId());
    followUp.closeMailbox();
    closeAndPurge(followUp);
    partition.apply(delayedAttempt);

    assertThat(followUp.exists()).isFalse();
  }

  @Test
  void startThatAnotherDeliveryFencedSucceeds() {
    TestRun parent = partition.startRun("parent");
    parent.startChild("child");
    run.sendToRun("absent", "a");
    run.deliverNext();
    parent.deliverNext();

    assertThat(parent.readHistory().getLast().getStartChild().getResult())
        .isEqualTo(RESULT_CODE_STARTED);
  }

  @Test
  void quotaRefusalOfOneSendDoesNotRefuseAnEarlierOneThatFits() {
    TestRun receiver = partition.startRun("receiver");
    TestRun earlierSender = partition.startRun("earlier");
    earlierSender.sendToRun("receiver", "a");
    run.sendToRun("receiver", "b");
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunQuotaBytes(1));
    run.deliverNext();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    earlierSender.deliverNext();

    assertThat(receiver.listEvents()).singleElement().matches(event -> event.getName().equals("a"));
  }

  @Test
  void clientStartOfAClosedRunReportsItsRemainingRetention() {
    var attempt = Commands.createStart("shipment").setRequestToken(7);
    assertThat(run.start(attempt).hasRemainingRetentionMs()).isFalse();
    run.complete();
    partition.now += RETENTION_MILLIS - 5;

    assertThat(run.start(attempt).getRemainingRetentionMs()).isEqualTo(5);
  }

  @Test
  void clientSendToAClosedRunReportsItsRemainingRetention() {
    assertThat(run.send("a", "r1").hasRemainingRetentionMs()).isFalse();
    run.closeMailbox();
    run.complete();
    partition.now += RETENTION_MILLIS - 5;

    assertThat(run.send("a", "r1").getRemainingRetentionMs()).isEqualTo(5);
    assertThat(run.send("a", "r2").getRemainingRetentionMs()).isEqualTo(5);
  }

  @Test
  void runOutlivesTheAttemptsOfItsLastAcknowledgement() {
    run.send("a", "r1");
    run.complete();
    partition.now += RETENTION_MILLIS;
    assertThat(run.send("a", "r2").getRemainingRetentionMs()).isEqualTo(60_000);
    run.acknowledge(1);

    partition.now += 59_000;
    partition.runBackgroundWork();
    assertThat(run.exists()).isTrue();
    partition.now += 1_000;
    partition.runBackgroundWork();
    assertThat(run.exists()).isFalse();
  }

  @Test
  void sendIsReportedAsUnknownIfItsAnswerIsLostForTheWholeRetention() {
    TestRun receiver = partition.startRun("receiver");
    receiver.openWait(Commands.createWait("a"));
    run.sendToRun("receiver", "a");
    partition.apply(run.getNextDelivery().command());
    receiver.complete();
    partition.now += RETENTION_MILLIS;
    for (int purgeCount = 0; purgeCount < 3; purgeCount++) {
      receiver.purge();
    }
    assertThat(receiver.exists()).isFalse();
    partition.runBackgroundWork();

    assertThat(run.readHistory().getLast().getSendEvent().getResult())
        .isEqualTo(ResultCode.RESULT_CODE_UNKNOWN);
  }

  @Test
  void deadLetterReachesOneRunIfItsAnswerIsLostForTheWholeRetention() {
    TestRun receiver = partition.startRun("receiver");
    TestRun secondReceiver = partition.startRun("second");
    receiver.openWait(Commands.createWait("a"));
    run.send("a", "r1");
    run.complete();
    var resend = ResendDeadLetter.newBuilder().setSequence(1);
    run.resend(resend.setTargetRunId("receiver").setRequestToken(1));
    partition.apply(run.getNextDelivery().command());
    receiver.complete();
    partition.now += RETENTION_MILLIS;
    for (int purgeCount = 0; purgeCount < 3; purgeCount++) {
      receiver.purge();
    }
    partition.runBackgroundWork();
    run.resend(resend.setTargetRunId("second").setRequestToken(2));
    partition.runBackgroundWork();

    assertThat(secondReceiver.listEvents()).isEmpty();
  }

  @Test
  void resendStartsOneRunIfItsAnswerIsLostForTheWholeRetention() {
    run.send("a", "r1");
    run.complete();
    var resend = ResendDeadLetter.newBuilder().setSequence(1).setRequestToken(1);
    run.resend(resend.setTargetRunId("receiver").setStartWorkflow("refund"));
    TestRun receiver = deliverWithoutAnswerAndPurge();
    run.deliverNextIfPending();

    assertThat(receiver.exists()).isFalse();
    assertThat(run.resend(resend).getCode()).isEqualTo(ResultCode.RESULT_CODE_UNKNOWN);
    assertThat(run.resend(resend.setRequestToken(2)).getCode())
        .isEqualTo(ResultCode.RESULT_CODE_FORCE_REQUIRED);
  }

  @Test
  void followUpStartsOnceIfItsAnswerIsLostForTheWholeRetention() {
    run.setUnreadEventPolicy("refund");
    run.send("payment", "r1");
    run.complete();
    TestRun followUp = deliverWithoutAnswerAndPurge();
    partition.runBackgroundWork();

    assertThat(followUp.exists()).isFalse();
    assertThat(run.getEvent(1).getDeadLetter().getCause()).isEqualTo(DEAD_LETTER_CAUSE_UNFINISHED);
  }

  @Test
  void childStartsOnceIfItsAnswerIsLostForTheWholeRetention() {
    run.startChild("child");
    TestRun child = deliverWithoutAnswerAndPurge();
    run.deliverNextIfPending();

    assertThat(child.exists()).isFalse();
    assertThat(run.readHistory().getLast().getStartChild().getResult())
        .isEqualTo(ResultCode.RESULT_CODE_UNKNOWN);
  }

  @Test
  void fencedChildWithoutAnOutcomeStartsAfterTheWholeRetention() {
    TestRun parent = partition.startRun("parent");
    parent.startChild("child");
    run.sendToRun("absent", "a");
    run.deliverNext();
    partition.now += RETENTION_MILLIS;
    parent.deliverNext();

    assertThat(parent.readHistory().getLast().getStartChild().getResult())
        .isEqualTo(RESULT_CODE_STARTED);
  }

  @Test
  void repeatedForcedResendDoesNotStartItsPurgedTargetAgain() {
    run.send("a", "r1");
    run.complete();
    var resend = ResendDeadLetter.newBuilder().setSequence(1).setRequestToken(1).setForce(true);
    run.resend(resend.setTargetRunId("receiver").setStartWorkflow("refund"));
    TestRun receiver = deliverWithoutAnswerAndPurge();
    run.deliverNextIfPending();
    assertThat(run.resend(resend).getPermanent()).isTrue();
    ResultCode code = run.resend(resend.setRequestToken(2)).getCode();
    partition.runBackgroundWork();

    assertThat(receiver.exists()).isFalse();
    assertThat(code).isEqualTo(ResultCode.RESULT_CODE_DEAD_LETTER_RESOLVED);
    assertThat(run.resend(resend.setRequestToken(3).setTargetRunId("other")).getCode())
        .isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  @Test
  void renewedStampOfOneChildDoesNotStartItsPurgedSiblingAgain() {
    var batch = StartChildEntry.newBuilder().setRunId("child").setWorkflow("leg");
    batch.addFollowingBuilder().setRunId("sibling").setWorkflow("leg");
    run.commit(Commands.createCommit(HistoryEntry.newBuilder().setStartChild(batch).build()));
    TestRun child = deliverWithoutAnswerAndPurge();
    // The sibling is fenced, then the child is answered, and then the sibling starts.
    for (int commandIndex : new int[] {1, 0, 0}) {
      Delivery delivery = run.getNextDelivery();
      Command start = delivery.commands().get(commandIndex);
      partition.apply(
          delivery.createCompletion(
              start.getStart().getParentRunId(), Map.of(start.getRunId(), partition.apply(start))));
    }

    assertThat(child.exists()).isFalse();
    StartChildEntry sibling = run.readHistory().getLast().getStartChild();
    assertThat(sibling.getResult()).isEqualTo(RESULT_CODE_STARTED);
  }

  /** Returns the receiver of the next delivery, which has read its events and closed. */
  private TestRun deliverWithoutAnswerAndPurge() {
    Command attempt = run.getNextDelivery().command();
    partition.apply(attempt);
    TestRun receiver = partition.getRun(attempt.getRunId());
    receiver.closeMailbox();
    receiver.complete();
    if (attempt.hasStart()) {
      receiver.deliverNext();
    }
    partition.now += RETENTION_MILLIS;
    for (int purgeCount = 0; purgeCount < 3; purgeCount++) {
      receiver.purge();
    }
    assertThat(receiver.exists()).isFalse();
    return receiver;
  }
}
