package dev.mailrun.migration.log;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.outbox.DeliveryTestBase;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SlotRange;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** State machine version 3 orders a send and the start of its receiver by their times. */
class Version3DeliveriesTest extends DeliveryTestBase {
  @BeforeEach
  void useVersion3() {
    partition = EarlierPartitions.createPartition(mode, 3);
    run = partition.startRun(run.runId());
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
    TestPartition destination = EarlierPartitions.createPartition(mode, 3);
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
    TestPartition restored = EarlierPartitions.createPartition(mode, 3);
    restored.timeEpoch = 7;
    restored.beginBatch();
    TestPartition destination = EarlierPartitions.createPartition(mode, 3);
    destination.now += 1_000;
    destination.startRun(startsFirst ? "receiver" : "other");
    partition.now += 45_000;
    run.sendToRun("receiver", "a");
    restartCluster(-40_000);
    partition.beginBatch();

    restored.now = partition.now;
    restored.restoreRows(
        Stream.of(partition, destination).flatMap(source -> source.exportRows().stream()).toList(),
        3);
    restored.now++;
    restored.startRun(startsFirst ? "other" : "receiver");

    assertThat(restored.apply(restored.getRun(run.runId()).getNextDelivery().command()).getCode())
        .isEqualTo(expected);
  }

  /** In corrected time, the send is committed at 2,000 ms. */
  @ParameterizedTest
  @CsvSource({"2000, RESULT_CODE_ACCEPTED", "2001, RESULT_CODE_RUN_NOT_FOUND"})
  void measuredCorrectionOrdersASendAndAStart(long startMillis, ResultCode expected) {
    TestPartition destination = EarlierPartitions.createPartition(mode, 3);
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

  private void restartCluster(long timeChangeMillis) {
    partition.now += timeChangeMillis;
    partition.timeEpoch++;
  }
}
