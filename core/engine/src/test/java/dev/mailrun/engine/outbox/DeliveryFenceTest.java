package dev.mailrun.engine.outbox;

import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNFINISHED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ALREADY_EXISTS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.StartChildEntry;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An attempt of a delivery arrives long after the sender recorded the answer to another. */
class DeliveryFenceTest extends EngineTestBase {
  private static final long RETENTION_MILLIS = PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();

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
    partition.now -= RETENTION_MILLIS;

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
  }

  @Test
  void receiverThatStartsAfterTheSendWasRecordedIsNotFound() {
    run.sendToRun("receiver", "a");
    partition.now++;
    TestRun receiver = partition.startRun("receiver");

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    assertThat(receiver.listEvents()).isEmpty();
  }

  @Test
  void childStartIsAnsweredWhileAClosedRunOutlivesAShortenedRetention() {
    partition.startRun("child").complete();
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
  void sendThatAClosedRunRefusedSkipsItsSuccessorWhileTimeMayLag() {
    TestRun receiver = partition.startRun("receiver");
    receiver.complete();
    partition.possibleLagMillis = 2 * RETENTION_MILLIS;
    run.sendToRun("receiver", "a");
    Command delayedAttempt = deliverAndGetAttempt();
    closeAndPurge(receiver);
    partition.startRun("receiver");
    partition.apply(delayedAttempt);

    assertThat(run.readHistory().getLast().getSendEvent().getResult())
        .isEqualTo(RESULT_CODE_RUN_CLOSED);
    assertThat(receiver.listEvents()).isEmpty();
  }

  @Test
  void sendRefusedAsNotFoundSkipsARunThatStartsAfterARewind() {
    run.sendToRun("receiver", "a");
    Command delayedAttempt = deliverAndGetAttempt();
    partition.now -= 60_000;
    TestRun receiver = partition.startRun("receiver");
    partition.apply(delayedAttempt);

    assertThat(run.readHistory().getLast().getSendEvent().getResult())
        .isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    assertThat(receiver.listEvents()).isEmpty();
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
  void receiverThatStartsAfterARewindIsNotFoundByAnEarlierSend() {
    run.sendToRun("receiver", "a");
    restartCluster(-RETENTION_MILLIS);
    partition.startRun("receiver");

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
  }

  @Test
  void onlyTheSendThatPrecededARewindMissesANewReceiver() {
    run.sendToRun("receiver", "a");
    Command delayedAttempt = run.getNextDelivery().command();
    restartCluster(-RETENTION_MILLIS);
    TestRun receiver = partition.startRun("receiver");
    run.send("adjusts-the-record", "r1");

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    partition.apply(delayedAttempt);
    run.sendToRun("receiver", "b");
    run.deliverNext();
    assertThat(receiver.listEvents()).singleElement().matches(event -> event.getName().equals("b"));
  }

  @Test
  void sendThatANewReceiverStoredIsReportedAsAcceptedAfterARewind() {
    run.sendToRun("receiver", "a");
    Command attempt = run.getNextDelivery().command();
    restartCluster(-RETENTION_MILLIS);
    partition.startRun("receiver");
    partition.apply(attempt);

    assertThat(deliverAndGetResult()).isEqualTo(ResultCode.RESULT_CODE_ACCEPTED);
  }

  @ParameterizedTest
  @CsvSource({"true, -5000", "true, 0", "true, 5000", "false, -5000", "false, 5000"})
  void epochOrdersASendAndAStartInAnotherPartition(boolean startsFirst, long advanceMillis) {
    TestPartition destination = mode.createPartition();
    destination.startRun(startsFirst ? "receiver" : "other");
    partition.now += 10_000;
    TestRun sender = partition.startRun("sender");
    sender.sendToRun("receiver", "a");
    restartCluster(-15_000);
    partition.beginBatch();
    destination.now += advanceMillis;
    destination.timeEpoch = partition.timeEpoch;
    destination.startRun(startsFirst ? "other" : "receiver");

    assertThat(destination.apply(sender.getNextDelivery().command()).getCode())
        .isEqualTo(startsFirst ? ResultCode.RESULT_CODE_ACCEPTED : RESULT_CODE_RUN_NOT_FOUND);
  }

  /** The restored cluster's epoch begins before either start. */
  @ParameterizedTest
  @CsvSource({"true, RESULT_CODE_ACCEPTED", "false, RESULT_CODE_RUN_NOT_FOUND"})
  void restoredSendFromBeforeARewindFindsOnlyARestoredReceiver(
      boolean startsFirst, ResultCode expected) {
    TestPartition restored = mode.createPartition();
    restored.timeEpoch = 7;
    restored.beginBatch();
    TestPartition destination = mode.createPartition();
    destination.now += 1_000;
    destination.startRun(startsFirst ? "receiver" : "other");
    partition.now += 45_000;
    run.sendToRun("receiver", "a");
    restartCluster(-40_000);
    partition.beginBatch();

    restored.now = partition.now;
    restored.restoreRows(
        Stream.of(partition, destination).flatMap(source -> source.exportRows().stream()).toList(),
        PartitionEngine.STATE_MACHINE_VERSION);
    restored.now++;
    restored.startRun(startsFirst ? "other" : "receiver");

    assertThat(restored.apply(restored.getRun(run.runId()).getNextDelivery().command()).getCode())
        .isEqualTo(expected);
  }

  /** In corrected time, the send is committed at 2,000 ms. */
  @ParameterizedTest
  @CsvSource({"2000, RESULT_CODE_ACCEPTED", "2001, RESULT_CODE_RUN_NOT_FOUND"})
  void measuredCorrectionOrdersASendAndAStart(long startMillis, ResultCode expected) {
    TestPartition destination = mode.createPartition();
    destination.timeEpoch = partition.timeEpoch + 1;
    destination.now += startMillis;
    destination.startRun("receiver");
    partition.now += 47_000;
    run.sendToRun("receiver", "a");
    restartCluster(-40_000);
    partition.timeCorrectionMillis = 45_000;
    partition.beginBatch();
    partition.restart(SlotRange.ALL);

    assertThat(destination.apply(run.getNextDelivery().command()).getCode()).isEqualTo(expected);
  }

  @Test
  @ExpectedToFail("Without a measured correction, a commit before a rewind precedes the epoch")
  void sendOfAPartitionThatMissedACorrectionFindsAnEarlierReceiver() {
    TestPartition destination = mode.createPartition();
    destination.timeEpoch = partition.timeEpoch + 1;
    destination.now += 1_000;
    destination.startRun("receiver");
    partition.now += 45_000;
    run.sendToRun("receiver", "a");
    restartCluster(-40_000);
    partition.beginBatch();

    assertThat(destination.apply(run.getNextDelivery().command()).getCode())
        .isEqualTo(ResultCode.RESULT_CODE_ACCEPTED);
  }

  @Test
  @ExpectedToFail("Without a rewind, a new epoch does not order a send and a start")
  void receiverThatStartsAfterACorrectionWithoutARewindIsNotFoundByAnEarlierSend() {
    run.sendToRun("receiver", "a");
    restartCluster(-500);
    partition.startRun("receiver");

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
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

  private void restartCluster(long timeChangeMillis) {
    partition.now += timeChangeMillis;
    partition.timeEpoch++;
  }

  private ResultCode deliverAndGetResult() {
    run.deliverNext();
    return run.readHistory().getLast().getSendEvent().getResult();
  }

  private Command deliverAndGetAttempt() {
    Command attempt = run.getNextDelivery().command();
    run.deliverNext();
    return attempt;
  }

  private void closeAndPurge(TestRun target) {
    target.complete();
    partition.now += RETENTION_MILLIS;
    partition.runBackgroundWork();
    assertThat(target.exists()).isFalse();
  }
}
