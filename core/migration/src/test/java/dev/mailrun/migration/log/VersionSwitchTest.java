package dev.mailrun.migration.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.retention.Archiver;
import dev.mailrun.engine.retention.SweepPage;
import dev.mailrun.engine.store.Table;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The entry that changes the state machine version of a partition. */
class VersionSwitchTest {
  @Test
  void stateMachineVersionSwitchesThroughTheLogAndNeverDecreases() {
    var upgraded = EarlierPartitions.createPartition(1);
    upgraded.restart(SlotRange.ALL);
    assertThat(upgraded.engine.getPolicy().getStateMachineVersion()).isEqualTo(1);

    upgraded.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(2));
    upgraded.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(1));
    upgraded.restart(SlotRange.ALL);

    assertThat(upgraded.engine.getPolicy().getStateMachineVersion()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void sweepArchivesTheRunsThatClosedBeforeVersion4(int version) {
    var partition = EarlierPartitions.createPartition(version);
    List<TestRun> runs = List.of(closeRun(partition, 1), closeRun(partition, 80));
    List<List<HistoryEntry>> histories = runs.stream().map(TestRun::readHistory).toList();
    var purge = PurgeRun.newBuilder().setConvertsOnly(true);
    partition
        .getRun("absent")
        .apply(Command.newBuilder().setPurge(purge.clone().setSweptEndSlot(Slots.COUNT)));
    partition.runBackgroundWork();
    assertThat(partition.store.getKeyCount(Table.RUNS)).isEqualTo(2);

    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    assertThat(partition.engine.countUnsweptSlots()).isEqualTo(Slots.COUNT);
    LogContext context = partition.engine.getContext();
    SweepPage.readPage(
            partition.store,
            new byte[0],
            Slots.COUNT,
            InlineLimits.DEFAULT,
            RunUpgrader.NONE,
            run -> Archiver.isUnscheduled(run, context))
        .runIds()
        .forEach(runId -> partition.getRun(runId).apply(Command.newBuilder().setPurge(purge)));
    partition.runBackgroundWork();

    assertThat(Stream.of(Table.values()).filter(table -> partition.store.getKeyCount(table) > 0))
        .containsExactly(Table.ARCHIVED_RUNS, Table.ARCHIVED_HISTORIES, Table.ARCHIVED_COMPLETIONS);
    assertThat(runs).map(TestRun::readHistory).isEqualTo(histories);
    for (TestRun run : runs) {
      CommandResult duplicate = run.send("a", "r0");
      assertThat(duplicate.getCode()).isEqualTo(ResultCode.RESULT_CODE_DUPLICATE);
      assertThat(duplicate.getConflict() || duplicate.getConflictUnknown()).isFalse();
    }
  }

  private static TestRun closeRun(TestPartition partition, int eventCount) {
    TestRun run = partition.startRun("run-" + eventCount);
    for (int index = 0; index < eventCount; index++) {
      run.send("a", "r" + index);
      run.openWait(Commands.createWait("a"));
    }
    run.complete();
    return run;
  }
}
