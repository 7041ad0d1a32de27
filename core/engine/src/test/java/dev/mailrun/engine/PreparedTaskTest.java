package dev.mailrun.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.RestoreAction;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PreparedTaskTest {
  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);
  private final TestRun run = partition.startRun("run");
  private RunHandle handle;

  @BeforeEach
  void wakeRun() {
    run.openWait(WaitEntry.newBuilder().addNames("payment"));
    run.send("payment", "first");
    handle = partition.engine.pinRun("run");
  }

  @Test
  void aPreparedTaskEqualsTheBuiltOneAndIsKeptOnlyUntilItsUse() {
    Task expected = run.buildTask(0, 0).build();

    partition.engine.prepareTask(handle, 0, 0);
    assertThat(handle.findPreparedTask(0)).isNotNull();
    assertThat(run.buildTask(0, 0).build()).isEqualTo(expected);
    assertThat(handle.findPreparedTask(0)).isNull();
  }

  @Test
  void aTaskForACachedHandlerIsNotGivenToAnotherWorker() {
    Task expected = run.buildTask(0, 0).build();

    partition.engine.prepareTask(handle, expected.getGeneration(), 1);
    assertThat(handle.findPreparedTask(1)).isNotNull();
    assertThat(run.buildTask(0, 0).build()).isEqualTo(expected);
  }

  @Test
  void aChangeOfTheRunDiscardsItsPreparedTask() {
    partition.engine.prepareTask(handle, 0, 0);
    run.cancel();
    assertThat(run.buildTask(0, 0).getCancelRequested()).isTrue();
  }

  @Test
  void noTaskIsPreparedFromTheIncompleteRowsOfARestore() {
    var source = new TestPartition(TestPartition.TINY_LIMITS);
    var input = Payload.newBuilder().setData(ByteString.copyFromUtf8("x".repeat(10_000)));
    source.getRun("run").start(StartRun.newBuilder().setWorkflow("order").setInput(input));
    List<RunRow> rows = source.exportRows();
    assertThat(rows).hasSizeGreaterThan(1);

    var target = new TestPartition(TestPartition.TINY_LIMITS);
    target.setPolicy(target.engine.getPolicy().toBuilder().setTimeoutsHeld(true).setRestored(true));
    var step =
        RestoreStep.newBuilder()
            .setBackupId("backup")
            .setStateMachineVersion(PartitionEngine.STATE_MACHINE_VERSION);
    target.applyRestoreStep("any", step.setAction(RestoreAction.RESTORE_ACTION_BEGIN));
    RunHandle restored = target.engine.pinRun("run");
    for (RunRow row : rows) {
      target.applyRestoreStep(
          "run", step.setAction(RestoreAction.RESTORE_ACTION_LOAD_ROW).setRow(row));
      target.engine.prepareTask(restored, 0, 0);
      assertThat(restored.findPreparedTask(0)).isNull();
    }
  }
}
