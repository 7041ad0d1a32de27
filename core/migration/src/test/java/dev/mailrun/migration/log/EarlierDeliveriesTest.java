package dev.mailrun.migration.log;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.outbox.DeliveryTestBase;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.ResultCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sends between runs of earlier state machine versions. */
class EarlierDeliveriesTest extends DeliveryTestBase {
  @Test
  void sendRefusedAsNotFoundIsNeverAcceptedByALaterRunInVersion1() {
    useVersion(1);
    partition.uncertaintyMillis = 5;
    run.sendToRun("receiver", "a");
    Command attempt = run.getNextDelivery().command();

    partition.now += 5;
    assertThat(partition.apply(attempt).getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    partition.now += 1;
    assertThat(partition.apply(attempt).getCode()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    partition.startRun("receiver");

    assertThat(partition.apply(attempt).getCode()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
  }

  @ParameterizedTest
  @CsvSource({
    "1, RESULT_CODE_QUOTA_EXCEEDED",
    "2, RESULT_CODE_QUOTA_EXCEEDED",
    "3, RESULT_CODE_TASK_LOST",
    "4, RESULT_CODE_TASK_LOST"
  })
  void sendRefusedForTheQuotaIsNeverAcceptedLater(int version, ResultCode expectedCode) {
    useVersion(version);
    TestRun receiver = partition.startRun("receiver");
    run.sendToRun("receiver", "a");
    Command attempt = run.getNextDelivery().command();
    partition.setPolicy(partition.engine.getPolicy().toBuilder().setRunQuotaBytes(1));
    assertThat(partition.apply(attempt).getCode()).isEqualTo(RESULT_CODE_QUOTA_EXCEEDED);
    run.deliverNext();
    partition.setPolicy(partition.engine.getPolicy().toBuilder().setRunQuotaBytes(1 << 20));

    assertThat(partition.apply(attempt).getCode()).isEqualTo(expectedCode);
    run.sendToRun("receiver", "b");
    run.deliverNext();
    assertThat(receiver.listEvents()).extracting(MailboxEvent::getName).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendThatIsPendingAtTheUpgradeIsStoredOnce(boolean wasStored) {
    useVersion(3);
    TestRun receiver = partition.startRun("receiver");
    run.sendToRun("receiver", "a");
    Delivery delivery = run.getNextDelivery();
    if (wasStored) {
      partition.apply(delivery.command());
      receiver.complete();
    }
    partition.now += RETENTION_MILLIS / 2;
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    assertThat(partition.apply(delivery.command()).getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    assertThat(run.completeDelivery(delivery, RunResults.RUN_NOT_FOUND).getCode())
        .isEqualTo(ResultCode.RESULT_CODE_TASK_LOST);
    assertThat(deliverAndGetResult()).isEqualTo(ResultCode.RESULT_CODE_ACCEPTED);
    assertThat(receiver.listEvents()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendThatAPurgedRunStoredBeforeTheUpgradeIsUnknown(boolean hasSuccessor) {
    useVersion(3);
    TestRun receiver = partition.startRun("receiver");
    run.sendToRun("receiver", "a");
    partition.apply(run.getNextDelivery().command());
    receiver.closeMailbox();
    receiver.complete();
    partition.now += RETENTION_MILLIS;
    for (int purgeCount = 0; purgeCount < 3; purgeCount++) {
      receiver.purge();
    }
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    if (hasSuccessor) {
      partition.startRun("receiver");
    }

    assertThat(deliverAndGetResult()).isEqualTo(ResultCode.RESULT_CODE_UNKNOWN);
    assertThat(receiver.listEvents()).isEmpty();
  }

  /** Such a partition could still store an attempt that is bound to no instance. */
  @Test
  void partitionOfVersion3AnswersNoLookup() {
    TestPartition destination = EarlierPartitions.createPartition(mode, 3);
    TestRun receiver = destination.startRun("receiver");
    run.sendToRun("receiver", "a");

    assertThat(receiver.query(run.peekDelivery().lookup().toBuilder()).getCode())
        .isEqualTo(RESULT_CODE_UNAVAILABLE);
  }

  private void useVersion(int stateMachineVersion) {
    partition = EarlierPartitions.createPartition(mode, stateMachineVersion);
    run = partition.startRun(run.runId());
  }
}
