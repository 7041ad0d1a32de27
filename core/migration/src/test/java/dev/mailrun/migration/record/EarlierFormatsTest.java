package dev.mailrun.migration.record;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.record.SealingTest;
import dev.mailrun.engine.retention.SweepPage;
import dev.mailrun.engine.store.Table;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.Task;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The storage of runs at earlier state machine versions, and its conversion. */
class EarlierFormatsTest {
  private TestPartition partition =
      EarlierPartitions.createPartition(PartitionEngine.STATE_MACHINE_VERSION);

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 0", "4, 0"})
  void largeFirstStepResultStaysInTheRecordFromVersion3(int version, int expectedKeyCount) {
    partition = EarlierPartitions.createPartition(version);
    TestRun run = partition.startRun("run");

    run.commit(createCommit(createStep("label", "1".repeat(1_500))));
    partition.restart(SlotRange.ALL);

    assertThat(partition.store.getKeyCount(Table.PAYLOADS)).isEqualTo(expectedKeyCount);
  }

  @Test
  void runOfVersion1IsSealedByPurgesAfterItsNextChange() {
    partition = EarlierPartitions.createPartition(1);
    TestRun run = SealingTest.startLoop(partition, 300);
    List<HistoryEntry> history = run.readHistory().subList(0, 600);
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    SealingTest.handleScan(run, 300);
    partition.runBackgroundWork();

    assertThat(run.readHistory().subList(0, 600)).isEqualTo(history);
    assertThat(partition.store.getKeyCount(Table.OVERFLOW)).isEqualTo(300 / 16);
    assertThat(partition.store.getKeyCount(Table.PAYLOADS)).isLessThan(15);
    assertThat(run.send(SealingTest.createScan(150)).getSequence()).isEqualTo(151);
  }

  @Test
  void sweepFindsIdleLongRunsAndBothHalvesOfASplitKeepItsProgress() {
    assertThat(partition.engine.countUnsweptSlots()).isZero();
    partition = EarlierPartitions.createPartition(1);
    SealingTest.startLoop(partition, 20);
    partition.startRun("short");
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());
    assertThat(partition.engine.countUnsweptSlots()).isEqualTo(Slots.COUNT);
    assertThat(findUnconvertedRunIds()).containsExactly("run");

    partition.apply(
        Command.newBuilder()
            .setRunId("run")
            .setPurge(
                PurgeRun.newBuilder()
                    .setSweptEndSlot(150)
                    .setScannedForUpgrades(true)
                    .setSweepNumber(partition.engine.getSweepNumber()))
            .build());

    assertThat(findUnconvertedRunIds()).isEmpty();
    partition.restart(new SlotRange(0, 100));
    assertThat(partition.engine.countUnsweptSlots()).isZero();
    partition.restart(new SlotRange(100, 200));
    assertThat(partition.engine.countUnsweptSlots()).isEqualTo(50);
  }

  @Test
  void consecutiveUnsealedItemsAreReadInRanges() {
    partition = EarlierPartitions.createPartition(1);
    TestRun run = partition.startRun("shipment-1");
    for (int index = 0; index < 1000; index++) {
      run.send("a", "r" + index);
      run.openWait(createWait("a"));
    }
    Task expected = run.buildTask(0, 300).build();
    partition.restart(SlotRange.ALL);
    partition.store.readCount = 0;
    RunHandle handle = partition.engine.pinRun(run.runId());
    ItemPrefetch prefetch = partition.engine.createTaskPrefetch(handle, 0, 300);
    prefetch.readItems(partition.store, sizeBytes -> true);

    Task task = prefetch.callWithItems(() -> partition.engine.buildTask(handle, 0, 300).build());

    assertThat(task).isEqualTo(expected);
    assertThat(HistoryBlocks.expand(task.getHistoryList())).hasSize(700);
    assertThat(partition.store.readCount).isLessThan(10);
  }

  private List<String> findUnconvertedRunIds() {
    partition.writeCheckpoint();
    return SweepPage.readPage(
            partition.store,
            new byte[0],
            Slots.COUNT,
            InlineLimits.DEFAULT,
            RunUpgrader.NONE,
            _ -> false)
        .runIds();
  }

  @ParameterizedTest
  @CsvSource({"1, 2001, 9999", "2, 2001, 9999", "3, 1, 599", "4, 1, 599"})
  void recordsAreCompressedFromVersion3(int version, long minBytes, long maxBytes) {
    partition = EarlierPartitions.createPartition(version);
    partition
        .startRun("shipment-12345678")
        .send(createSend("a", "r").setPayload(createPayload("x".repeat(2000))));

    assertThat(partition.writeCheckpoint().getSizeBytes()).isBetween(minBytes, maxBytes);
  }
}
