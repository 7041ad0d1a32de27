package dev.mailrun.migration.log;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.TestRun;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.ResultCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sends between runs of earlier state machine versions. */
class EarlierDeliveriesTest extends EngineTestBase {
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

  private void useVersion(int stateMachineVersion) {
    partition = EarlierPartitions.createPartition(mode, stateMachineVersion);
    run = partition.startRun(run.runId());
  }
}
