package dev.mailrun.migration.record;

import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_CLAIM;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.key.KeyDelivery;
import dev.mailrun.engine.key.KeyFanOut;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyEntry;
import dev.mailrun.protocol.KeyRouting;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.Results;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Resets of a run whose key has dead letters of state machine version 4. */
class EarlierKeyResetTest {
  private static final String KEY = "invoice";
  private static final String RECORD_ID = Keys.formatRecordId(KEY);

  private final TestPartition partition = EarlierPartitions.createPartition(4);
  private final TestRun run = partition.startRun("order-17");

  private void bufferEvent(String referenceId) {
    Command send = Keys.createSend(KEY, Commands.createSend("payment", referenceId), true);
    Query lookup = KeyRouting.createLookup(send, List.of(referenceId));
    Command attempt =
        KeyRouting.bindSend(
            send,
            partition.getRun(RECORD_ID).query(lookup.toBuilder()).getKeyRoutes().getRoutes(0));
    while (attempt != null) {
      attempt = KeyRouting.findNextAttempt(attempt, partition.apply(attempt));
    }
  }

  private void expireBufferedEvent(String referenceId) {
    bufferEvent(referenceId);
    partition.now += Keys.getBufferTimeoutMillis(0);
    partition.apply(KeyDelivery.createMaintenance(RECORD_ID, List.of()));
    assertThat(partition.listDeadLetters(10).getLast().getEvent().getReferenceId())
        .isEqualTo(referenceId);
  }

  private static void finishDeliveries(TestRun member) {
    for (int count = 0; member.peekDelivery() != null; count++) {
      assertThat(count).isLessThan(100);
      member.deliverNext();
    }
  }

  private static void claimAndFail(TestRun member) {
    var claim = KeyEntry.newBuilder().setOperation(KEY_OPERATION_CLAIM).setKey(KEY);
    member.commit(Commands.createCommit(HistoryEntry.newBuilder().setKey(claim).build()));
    finishDeliveries(member);
    member.fail();
  }

  private void refuseBufferedEventAndFail(TestRun member) {
    bufferEvent("refused");
    member.openWait(Commands.createWait("payment").setTimeoutMs(0).setCloseOnTimeout(true));
    var claim = KeyEntry.newBuilder().setOperation(KEY_OPERATION_CLAIM).setKey(KEY);
    member.commit(Commands.createCommit(HistoryEntry.newBuilder().setKey(claim).build()));
    for (int count = 0; member.peekDelivery() != null; count++) {
      assertThat(count).isLessThan(100);
      Delivery step = member.peekDelivery();
      if (step.lookup() != null) {
        member.deliverNext();
        continue;
      }
      CommandResult answer = partition.apply(step.command());
      if (!Results.isRetryable(answer)) {
        member.completeDelivery(step, answer);
      }
      for (KeyDelivery delivery :
          partition.callPinned(
              RECORD_ID, key -> KeyFanOut.listFirstDeliveries(key.getRun(), partition.now))) {
        var receipt = delivery.createReceipt(partition.apply(delivery.command()));
        partition.apply(KeyDelivery.createMaintenance(RECORD_ID, List.of(receipt)));
      }
    }
    member.fail();
    assertThat(partition.listDeadLetters(10)).hasSize(1);
  }

  private CommandResult switchVersionAndReset() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    Command.Builder reset =
        Command.newBuilder()
            .setReset(
                ResetRun.newBuilder()
                    .setPosition(run.describe().getHistoryLength())
                    .setRequestToken(1));
    assertThat(run.apply(reset).getCode()).isEqualTo(RESULT_CODE_QUEUED);
    finishDeliveries(run);
    return run.apply(reset);
  }

  @Test
  void eventThatExpiredBeforeTheClaimNeedsNoForce() {
    expireBufferedEvent("earlier");
    claimAndFail(run);

    assertThat(switchVersionAndReset().getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void eventThatAnotherHolderRefusedNeedsForce() {
    claimAndFail(run);
    refuseBufferedEventAndFail(partition.startRun("next"));

    assertThat(switchVersionAndReset().getMessage()).contains("run \"next\"", "force");
  }

  @Test
  void eventThatTheRunItselfRefusedNeedsNoForce() {
    refuseBufferedEventAndFail(run);

    assertThat(switchVersionAndReset().getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void eventThatExpiredAfterTheFailureNeedsForce() {
    claimAndFail(run);
    expireBufferedEvent("missed");

    assertThat(switchVersionAndReset().getMessage()).contains("dead letters", "force");
  }

  @Test
  void eventThatExpiredBeforeTheClaimOfALaterHolderNeedsForce() {
    claimAndFail(run);
    expireBufferedEvent("missed");
    claimAndFail(partition.startRun("next"));

    assertThat(switchVersionAndReset().getMessage()).contains("dead letters", "force");
  }
}
