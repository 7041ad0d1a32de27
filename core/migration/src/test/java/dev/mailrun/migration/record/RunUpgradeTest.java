package dev.mailrun.migration.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.StorageMode;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.context.RunUpgrader;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.engine.retention.SweepPage;
import dev.mailrun.engine.store.Table;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Version 4 writes into each old record what version 3 inferred from the partition's metadata. */
@ParameterizedClass
@EnumSource(StorageMode.class)
class RunUpgradeTest {
  @Parameter StorageMode mode;
  private TestPartition partition;

  @BeforeEach
  void createRunsOfVersion1() {
    partition = EarlierPartitions.createPartition(mode, 1);
    partition.startRun("open");
    TestRun closed = partition.startRun("closed");
    closed.send("a", "r1");
    closed.terminate();
    partition.now += 1_000;
    switchToVersion(3);
    reportSweep(PurgeRun.newBuilder());
  }

  @Test
  void firstCommandAtVersion4StoresTheConversion() {
    partition.getRun("open").send("a", "r1");
    assertThat(readRecord("open").hasOccurrenceKeysAllowed()).isFalse();
    switchToVersion(4);

    partition.getRun("open").send("a", "r2");

    assertIsConverted(readRecord("open"));
    assertThat(findUnconvertedRunIds()).containsExactly("closed");
  }

  /** Only the leader reads, so a read must not make its rows differ from those of its followers. */
  @Test
  void readSeesTheConversionAndStoresNothing() {
    partition.getRun("open").send("a", "r1");
    switchToVersion(4);

    assertThat(partition.getRun("open").buildTask(0, 0).getInheritsPositionKeys()).isTrue();

    assertThat(readRecord("open").hasOccurrenceKeysAllowed()).isFalse();
  }

  @Test
  void sweepBeginsAgainAtVersion4AndIgnoresTheProgressOfAnEarlierScan() {
    assertThat(partition.engine.countUnsweptSlots()).isZero();
    switchToVersion(4);
    reportSweep(PurgeRun.newBuilder());
    assertThat(partition.engine.countUnsweptSlots()).isEqualTo(Slots.COUNT);
    assertThat(findUnconvertedRunIds()).containsExactlyInAnyOrder("open", "closed");

    for (String runId : findUnconvertedRunIds()) {
      partition
          .getRun(runId)
          .apply(Command.newBuilder().setPurge(PurgeRun.newBuilder().setConvertsOnly(true)));
    }
    reportSweep(PurgeRun.newBuilder().setScannedForUpgrades(true));

    assertThat(partition.engine.countUnsweptSlots()).isZero();
    assertThat(findUnconvertedRunIds()).isEmpty();
    assertIsConverted(readRecord("closed"));
    assertThat(readRecord("closed").getHasVersion1DeadLetters()).isTrue();
  }

  @Test
  void partitionThatBeganAtVersion3NeedsNoConversion() {
    partition = EarlierPartitions.createPartition(mode, 3);
    partition.startRun("open");

    switchToVersion(4);

    assertThat(findUnconvertedRunIds()).isEmpty();
  }

  /** Release 0.1.0 exported its rows as they were stored. */
  @Test
  void restoreStoresTheConversion() {
    partition.writeCheckpoint();
    BackupChunk backup = new RunRowReader(partition.store, List.of(SlotRange.ALL)).readChunk();
    partition = EarlierPartitions.createPartition(mode, 4);

    partition.restoreRows(backup.getRowsList(), 1);

    assertIsConverted(readRecord("open"));
    assertThat(readRecord("closed").getHasVersion1DeadLetters()).isTrue();
    assertThat(findUnconvertedRunIds()).isEmpty();
  }

  private static void assertIsConverted(RunRecord.Builder record) {
    assertThat(record.hasOccurrenceKeysAllowed()).isTrue();
    assertThat(record.getOccurrenceKeysAllowed()).isFalse();
  }

  private void reportSweep(PurgeRun.Builder purge) {
    partition
        .getRun("absent")
        .apply(Command.newBuilder().setPurge(purge.setSweptEndSlot(Slots.COUNT)));
  }

  private List<String> findUnconvertedRunIds() {
    partition.writeCheckpoint();
    RunUpgrader upgrader = partition.engine.getContext().upgrader();
    return SweepPage.readPage(
            partition.store, new byte[0], Slots.COUNT, InlineLimits.DEFAULT, upgrader, _ -> false)
        .runIds();
  }

  private void switchToVersion(int version) {
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(version));
  }

  private RunRecord.Builder readRecord(String runId) {
    partition.writeCheckpoint();
    return RecordCodec.decodeRecord(partition.store.get(Table.RUNS, RunKeys.encodeRunKey(runId)));
  }
}
