package dev.mailrun.migration.record;

import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_FORCE_REQUIRED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResendDeadLetter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.1.0 re-sent a dead letter by a plain send, and acknowledged it afterwards. So an equal
 * event in the target is either a re-send that lost its acknowledgement, or a client's event.
 */
class AmbiguousResendTest extends EngineTestBase {
  private long requestToken;

  @Override
  @BeforeEach
  protected void startRun() {
    partition = EarlierPartitions.createPartition(mode, 1);
    run = partition.startRun("order-17");
    partition.startRun("target");
    run.send("payment", "r1");
    run.send("payment", "r2");
  }

  @Test
  void equalEventRefusesEveryRepetitionAndTheLetterCanBeAcknowledged() {
    closeRunAndSendEqualEvent();
    switchToVersion(4);

    assertRefused();
    assertRefused();
    run.acknowledge(1);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(1);
    assertThat(getTarget().listEvents()).hasSize(1);
  }

  @Test
  void forceDuplicateStoresTheEventOnceBesideTheEqualOne() {
    closeRunAndSendEqualEvent();
    switchToVersion(4);
    assertRefused();

    CommandResult result = resend(createRequest().setForceDuplicate(true));
    assertThat(result.getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(result.getSequence()).isEqualTo(2);
    assertThat(resend(createRequest().setForceDuplicate(true)).getSequence()).isEqualTo(2);
    assertThat(getTarget().listEvents()).hasSize(2);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closedTargetAndOneWithAStartRefuseLikewise(boolean hasStart) {
    closeRunAndSendEqualEvent();
    getTarget().complete();
    switchToVersion(4);

    assertThat(resend(createRequest().setStartWorkflow(hasStart ? "refund" : "")).getCode())
        .isEqualTo(RESULT_CODE_FORCE_REQUIRED);
  }

  @Test
  void eventWithAnotherPayloadIsNoReasonToRefuse() {
    run.complete();
    getTarget().send(createSend("payment", "r1").setPayload(createPayload("another payment")));
    switchToVersion(4);

    assertThat(resend(createRequest()).getSequence()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "4, false", "4, true"})
  void laterDeadLetterIsResentAlthoughTheTargetHasAnEqualEvent(int version, boolean isRestored) {
    getTarget().send("payment", "r1");
    switchToVersion(version);
    run.complete();
    if (isRestored) {
      restoreBackup();
    }
    switchToVersion(4);

    assertThat(resend(createRequest()).getSequence()).isEqualTo(2);
  }

  /** A change at version 2 removes the sign that version 1 created the dead letters. */
  @ParameterizedTest
  @CsvSource({
    "0, false",
    "2, false",
    "3, false",
    "4, false",
    "0, true",
    "2, true",
    "3, true",
    "4, true"
  })
  void refusalSurvivesAChangeAtVersion2(int backupVersion, boolean isRewound) {
    partition.now += 120_000;
    closeRunAndSendEqualEvent();
    switchToVersion(2);
    run.acknowledge(2);
    if (isRewound) {
      partition.now -= 60_000;
      partition.startRun("later");
    }
    if (backupVersion != 0) {
      switchToVersion(backupVersion);
      restoreBackup();
      restoreBackup();
    }
    switchToVersion(4);

    assertRefused();
  }

  @Test
  void resendToTheClosedRunOfTheDeadLetterIsRefusedAsClosed() {
    run.complete();
    switchToVersion(4);

    assertThat(resend(createRequest().setTargetRunId("order-17")).getCode())
        .isEqualTo(RESULT_CODE_RUN_CLOSED);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"beforeClose, 2", "beforeUpgrade, 1", "afterUpgrade, 2"})
  void version3TakesAnEqualEventForTheResendByItsTime(String sendTime, long expectedSequence) {
    if (sendTime.equals("beforeClose")) {
      getTarget().send("payment", "r1");
    }
    run.complete();
    partition.now++;
    if (sendTime.equals("beforeUpgrade")) {
      getTarget().send("payment", "r1");
    }
    switchToVersion(3);
    getTarget().send("payment", "r1");

    assertThat(resend(createRequest()).getSequence()).isEqualTo(expectedSequence);
  }

  private void closeRunAndSendEqualEvent() {
    run.complete();
    partition.now++;
    getTarget().send("payment", "r1");
  }

  private void assertRefused() {
    CommandResult result = resend(createRequest());
    assertThat(result.getCode()).isEqualTo(RESULT_CODE_FORCE_REQUIRED);
    assertThat(result.getMessage()).contains("event 1", "acknowledge", "forceDuplicate");
    assertThat(result.getSequence()).isZero();
    assertThat(getTarget().listEvents()).hasSize(1);
    assertThat(run.getEvent(1).getAcknowledged()).isFalse();
  }

  private TestRun getTarget() {
    return partition.getRun("target");
  }

  /** The request has force, which answers another question. */
  private ResendDeadLetter.Builder createRequest() {
    return ResendDeadLetter.newBuilder()
        .setSequence(1)
        .setTargetRunId("target")
        .setForce(true)
        .setRequestToken(++requestToken);
  }

  private CommandResult resend(ResendDeadLetter.Builder request) {
    run.resend(request);
    // A lookup, a fenced attempt and its repetition.
    for (int round = 0; round < 3; round++) {
      run.deliverNextIfPending();
    }
    return run.resend(request);
  }

  private void switchToVersion(int version) {
    partition.now++;
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(version));
  }

  private void restoreBackup() {
    var rows = partition.exportRows();
    long restoreTime = partition.now + 1;
    int backupVersion = partition.engine.getPolicy().getStateMachineVersion();
    partition = EarlierPartitions.createPartition(mode, 4);
    partition.now = restoreTime;
    partition.restoreRows(rows, backupVersion);
    run = partition.getRun("order-17");
  }
}
