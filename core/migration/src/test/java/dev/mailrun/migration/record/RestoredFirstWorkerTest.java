package dev.mailrun.migration.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.KeyScheme;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost task of a worker of 0.1.0 selects position keys, but only its own cluster records it. */
class RestoredFirstWorkerTest {
  private static final BuildRecord CURRENT_BUILD =
      BuildRecord.newBuilder().setWorkflow("shipment").setProtocolVersion(4).build();

  private final TestPartition source = EarlierPartitions.createPartition(1);

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 3", "1, 4", "2, 2", "2, 3", "2, 4", "3, 3", "3, 4"})
  void restoredRunNeedsAnAssumptionIfItsSourceSelectsPositionKeys(
      int startVersion, int backupVersion) {
    source.startRun("other");
    switchToVersion(Math.min(startVersion, 2));
    switchToVersion(startVersion);
    source.now += 2 * 86_400_000;
    source.startRun("order");
    switchToVersion(Math.max(startVersion, 2));
    recordLostTaskOfProtocol1();
    switchToVersion(backupVersion);

    TestPartition restored = restoreBackup();
    switchToVersion(4);

    assertThat(hasEarlierPositionKeys(source)).isTrue();
    assertThat(hasEarlierPositionKeys(restored)).isFalse();
    assertNeedsAssumption(source, false);
    assertNeedsAssumption(restored, true);
  }

  @Test
  void laterGenerationWaitsForAWorkerThatCanPark() {
    TestRun run = source.startRun("order");
    run.commit(Commands.createCommit(Commands.createStep("quote", "1")));
    run.continueAsNew();
    switchToVersion(2);

    assertNeedsAssumption(restoreBackup(), true);
  }

  @Test
  void runThatAnEarlierReleaseRestoredNeedsAnAssumptionFromVersion4() {
    switchToVersion(2);
    source.startRun("order");
    TestPartition restored = restoreBackup(3);
    assertNeedsAssumption(restored, false);

    restored.setPolicy(restored.engine.getPolicy().toBuilder().setStateMachineVersion(4));

    assertNeedsAssumption(restored, true);
  }

  @Test
  void firstCommitEndsTheAmbiguity() {
    switchToVersion(2);
    source.startRun("order");
    TestRun run = restoreBackup().getRun("order");

    run.commit(Commands.createCommit().setKeyScheme(KeyScheme.KEY_SCHEME_OCCURRENCE));

    assertThat(run.buildTask(0, 0).getFirstWorkerUnknown()).isFalse();
  }

  @Test
  void runWithAHistoryNeedsNoAssumption() {
    source.startRun("order").commit(Commands.createCommit(Commands.createStep("quote", "1")));
    switchToVersion(2);

    assertNeedsAssumption(restoreBackup(), false);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void runThatNeverPassedVersion2NeedsNoAssumption(int version) {
    switchToVersion(version);
    source.startRun("order");

    assertNeedsAssumption(restoreBackup(), false);
  }

  private void switchToVersion(int version) {
    source.now += 1_000;
    source.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(version));
  }

  private void recordLostTaskOfProtocol1() {
    var build = BuildRecord.newBuilder().setWorkflow("shipment").setTaskLostAt(source.now);
    source.engine.beginBatch(
        CommandBatch.newBuilder().setEarliest(source.now).addBuilds(build).build());
  }

  private TestPartition restoreBackup() {
    return restoreBackup(4);
  }

  private TestPartition restoreBackup(int targetVersion) {
    TestPartition restored = EarlierPartitions.createPartition(targetVersion);
    restored.now = source.now;
    restored.restoreRows(source.exportRows(), source.engine.getPolicy().getStateMachineVersion());
    return restored;
  }

  private static boolean hasEarlierPositionKeys(TestPartition partition) {
    return partition.<Boolean>callPinned(
        "order",
        handle -> {
          EarlierBuilds builds =
              partition.engine.getBuilds().findEarlierBuilds(CURRENT_BUILD, handle);
          return builds != null && builds.getPositionKeys();
        });
  }

  private static void assertNeedsAssumption(TestPartition partition, boolean expected) {
    assertThat(partition.getRun("order").buildTask(0, 0).getFirstWorkerUnknown())
        .isEqualTo(expected);
    assertThat(partition.<Integer>callPinned("order", RunHandle::getMinWorkerProtocolVersion))
        .isEqualTo(expected ? 4 : 0);
  }
}
