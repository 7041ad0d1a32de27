package dev.mailrun.migration.record;

import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_POSITION;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResetRun;
import org.junit.jupiter.api.Test;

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

  @Test
  void emptiedHistoryKeepsItsKeysByPosition() {
    run.openWait(Commands.createWait().setTimeoutMs(0));
    run.fail();
    switchVersionAndReset(0);
    assertThat(run.buildTask(0, 0).getKeyScheme()).isEqualTo(KEY_SCHEME_POSITION);
  }
}
