package dev.mailrun.migration.record;

import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_OCCURRENCE;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_POSITION;
import static dev.mailrun.protocol.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.StartChildEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlierFailureResetTest {
  private final TestPartition partition = EarlierPartitions.createPartition(3);
  private final TestRun run = partition.startRun("order-17");

  private CommandResult switchVersionAndReset(int position) {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    partition.runBackgroundWork();
    return run.apply(
        Command.newBuilder()
            .setReset(ResetRun.newBuilder().setPosition(position).setRequestToken(1)));
  }

  @Test
  void outcomeThatTheFailedRunRefusedNeedsForce() {
    run.startChild("leg");
    run.deliverNext();
    run.fail();
    partition.getRun("leg").complete();
    partition.runBackgroundWork();
    assertThat(switchVersionAndReset(1).getMessage()).contains("outcome of child \"leg\"", "force");
  }

  @Test
  void runWithAllOutcomesIsReset() {
    run.send("payment", "p1");
    run.startChild("leg");
    run.deliverNext();
    partition.getRun("leg").complete();
    partition.runBackgroundWork();
    run.openWait(Commands.createWait("payment"));
    run.fail();
    assertThat(switchVersionAndReset(1).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_UNREAD, EVENT_STATE_UNREAD);
    assertThat(run.describe().getDeadLetterCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"4, 10, true", "4, 0, false", "5, 10, false"})
  void failureBeforeVersion5MayFollowALostTask(int version, int delayMillis, boolean expected) {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(version));
    run.openWait(Commands.createWait().setTimeoutMs(0));
    partition.now += delayMillis;
    run.fail();

    assertThat(switchVersionAndReset(1).getCode()).isEqualTo(RESULT_CODE_OK);

    assertThat(run.buildTask(0, 0).getVersionConstraints().hasLostTaskRange()).isEqualTo(expected);
  }

  @Test
  void emptiedHistoryKeepsItsKeysByPosition() {
    run.openWait(Commands.createWait().setTimeoutMs(0));
    run.fail();
    switchVersionAndReset(0);
    assertThat(run.buildTask(0, 0).getKeyScheme()).isEqualTo(KEY_SCHEME_POSITION);
  }

  @Test
  void mailboxThatAKeptEntryHasClosedStaysClosed() {
    run.closeMailbox();
    run.closeMailbox();
    run.fail();

    assertThat(switchVersionAndReset(1).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(run.send("payment", "p1").getCode()).isEqualTo(RESULT_CODE_RUN_CLOSED);
  }

  @Test
  void onlyTheNameThatAKeptEntryHasClosedStaysClosed() {
    run.openWait(Commands.createWait("payment").setTimeoutMs(0).setCloseOnTimeout(true));
    run.openWait(Commands.createWait("payment", "scan").setTimeoutMs(0).setCloseOnTimeout(true));
    run.fail();
    switchVersionAndReset(1);
    run.apply(
        Command.newBuilder()
            .setReset(ResetRun.newBuilder().setPosition(1).setForce(true).setRequestToken(2)));

    assertThat(run.send("payment", "p1").getCode()).isEqualTo(RESULT_CODE_EVENT_CLOSED);
    assertThat(run.send("scan", "s1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void mailboxThatAnEarlierGenerationMayHaveClosedNeedsForce() {
    run.continueAsNew();
    run.closeMailbox();
    run.fail();

    assertThat(switchVersionAndReset(0).getMessage()).contains("reopen the mailbox", "force");
  }

  @Test
  void decodingFailureOfAKeptEntryStaysADeadLetter() {
    run.send("payment", "p1");
    run.openWait(Commands.createWait("payment"));
    run.commit(
        Commands.createCommit(Commands.createDecodeFailure(1), Commands.createDecodeFailure(1)));
    run.fail();

    assertThat(switchVersionAndReset(2).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(run.describe().getDeadLetterCount()).isEqualTo(1);
  }

  @Test
  void readThatAResetOfVersion4HasLostBecomesADeadLetter() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(4));
    run.commit(Commands.createCommit().setKeyScheme(KEY_SCHEME_OCCURRENCE));
    run.send("payment", "p1");
    run.openWait(Commands.createWait("payment"));
    run.openWait(Commands.createWait("customs").setTimeoutMs(0));
    run.fail();
    run.apply(
        Command.newBuilder()
            .setReset(ResetRun.newBuilder().setPosition(1).setForce(true).setRequestToken(2)));
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    run.fail();

    assertThat(run.getEventStates()).containsExactly(EVENT_STATE_DEAD_LETTER);
  }

  @Test
  void childThatFailedUnderVersion4ObeysItsClosePolicy() {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(4));
    var start =
        StartChildEntry.newBuilder()
            .setRunId("leg")
            .setWorkflow("leg")
            .setParentClosePolicy(PARENT_CLOSE_POLICY_TERMINATE);
    run.commit(Commands.createCommit(HistoryEntry.newBuilder().setStartChild(start).build()));
    run.deliverNext();
    TestRun child = partition.getRun("leg");
    child.fail();
    partition.runBackgroundWork();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    var reset = ResetRun.newBuilder().setPosition(0).setForce(true).setRequestToken(1);
    assertThat(child.apply(Command.newBuilder().setReset(reset)).getMessage())
        .contains("failed before release 0.5.0");
    run.complete();
    partition.runBackgroundWork();

    assertThat(child.describe().getStatus())
        .as("the child after the close of its parent")
        .isNotEqualTo(RUN_STATUS_RUNNING);
  }
}
