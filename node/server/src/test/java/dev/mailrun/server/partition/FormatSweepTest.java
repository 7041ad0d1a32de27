package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.Slots;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class FormatSweepTest {
  private final LeaderHarness harness = new LeaderHarness();

  @Test
  void sweepOfVersion3IsRepeatedAtVersion4WithinOneLeadership() {
    harness.setStateMachineVersion(1);
    harness.submit(TestCommands.createStart("run"));
    harness.advanceMillis(100);
    harness.setStateMachineVersion(3);
    var progress = PurgeRun.newBuilder().setSweptEndSlot(Slots.COUNT).setConvertsOnly(true);
    harness.submit(Command.newBuilder().setRunId("absent").setPurge(progress).build());
    harness.advanceMillis(2_000);
    assertThat(harness.getLeadership().getEngine().countUnsweptSlots()).isZero();
    assertThat(harness.appliedCommands).noneMatch(FormatSweepTest::convertsRun);

    harness.setStateMachineVersion(4);
    harness.advanceMillis(2_000);

    assertThat(harness.getLeadership().getEngine().countUnsweptSlots()).isZero();
    assertThat(harness.appliedCommands).filteredOn(FormatSweepTest::convertsRun).hasSize(1);
  }

  @Test
  void commandIsRefusedRetryablyUntilAPartitionOfVersion2HasSwitched() {
    harness.setStateMachineVersion(2);
    var refusal = new AtomicReference<CommandResult>();

    harness.getLeadership().submit(TestCommands.createStart("run"), refusal::set);
    harness.setStateMachineVersion(4);
    var result = harness.submit(TestCommands.createStart("run"));
    harness.advanceMillis(100);

    assertThat(Results.isRetryable(refusal.get())).isTrue();
    assertThat(result.get().getCode()).isEqualTo(ResultCode.RESULT_CODE_STARTED);
  }

  private static boolean convertsRun(Command command) {
    return command.hasPurge() && command.getRunId().equals("run");
  }
}
