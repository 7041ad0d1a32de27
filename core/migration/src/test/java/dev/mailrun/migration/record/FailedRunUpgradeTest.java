package dev.mailrun.migration.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.KeyScheme;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker of 0.1.0 may have started a step of a run that it parked at state machine version 1. */
class FailedRunUpgradeTest {
  private final TestPartition partition = EarlierPartitions.createPartition(1);
  private final TestRun run = partition.startRun("order");

  @BeforeEach
  void parkRun() {
    run.failTask(true);
  }

  @Test
  void nextTaskKnowsOfTheEarlierBuild() {
    switchToVersion(3);

    assertReleasedBuildIsReported();
  }

  @Test
  void earlyRetryAtVersion2KeepsTheEarlierBuild() {
    switchToVersion(2);
    run.failTask(true);
    switchToVersion(3);

    assertReleasedBuildIsReported();
  }

  @Test
  void resumptionKeepsTheEarlierBuild() {
    switchToVersion(3);
    partition.now += 1_000;
    run.resume();

    assertReleasedBuildIsReported();
  }

  @Test
  void longestRetryDelayKeepsTheEarlierBuild() {
    for (int failureCount = 0; failureCount < 10; failureCount++) {
      partition.now += Parking.MAX_RETRY_DELAY_MILLIS;
      run.failTask(true);
    }
    switchToVersion(3);

    assertReleasedBuildIsReported();
  }

  @Test
  void resumptionAtVersion2KeepsTheEarlierBuild() {
    assertBuildIsReportedAfterResumptionAtVersion2();
  }

  @Test
  void resumptionAtVersion2KeepsTheEarlierBuildOfALaterStep() {
    run.resume();
    run.commit(Commands.createCommit(Commands.createStep("quote", "1")));
    run.failTask(true);

    assertBuildIsReportedAfterResumptionAtVersion2();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1000, false", "1000, true"})
  void resumptionAtVersion2KeepsTheEarlierBuildOfAnyHistory(int stepCount, boolean failsLater) {
    run.resume();
    for (int index = 0; index < stepCount; index++) {
      run.commit(Commands.createCommit(Commands.createStep("quote", "1")));
    }
    run.failTask(true);
    switchToVersion(2);
    partition.now += 2 * Parking.MAX_RETRY_DELAY_MILLIS;
    run.resume();
    switchToVersion(4);
    if (failsLater) {
      run.failTask(true);
    }

    var build = BuildRecord.newBuilder().setProtocolVersion(4).build();
    assertThat(
            partition.<Boolean>callPinned(
                "order",
                handle -> partition.engine.getBuilds().findEarlierBuilds(build, handle) != null))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumptionAtVersion2LeavesTheFirstWorkerOfALaterGenerationUnknown(boolean isRestored) {
    run.resume();
    run.continueAsNew();
    run.failTask(true);
    switchToVersion(2);
    partition.now += 1_000;
    run.resume();
    switchToVersion(3);
    assertThat(run.buildTask(0, 0).getFirstWorkerUnknown()).isFalse();
    switchToVersion(4);
    run.failTask(true);
    run.resume();
    TestRun current = run;
    if (isRestored) {
      TestPartition restored = EarlierPartitions.createPartition(4);
      restored.now = partition.now + 1;
      restored.restoreRows(partition.exportRows(), 4);
      current = restored.getRun("order");
    }

    assertThat(current.buildTask(0, 0).getFirstWorkerUnknown()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 4, false", "2, 3, false", "2, 4, false", "2, 2, true"})
  void firstWorkerIsKnownWithoutVersion2OrAfterALaterOne(
      int secondVersion, int continueVersion, boolean recordsScheme) {
    run.resume();
    switchToVersion(secondVersion);
    assertThat(run.buildTask(0, 0).getFirstWorkerUnknown()).isFalse();
    if (secondVersion > 1) {
      switchToVersion(continueVersion);
    }
    if (recordsScheme) {
      run.commit(
          Commands.createCommit(Commands.createStep("quote", "1"))
              .setKeyScheme(KeyScheme.KEY_SCHEME_POSITION));
    }
    run.continueAsNew();
    switchToVersion(4);

    assertThat(run.buildTask(0, 0).getFirstWorkerUnknown()).isFalse();
  }

  private void assertBuildIsReportedAfterResumptionAtVersion2() {
    switchToVersion(2);
    partition.now += 1_000;
    run.resume();
    switchToVersion(3);

    assertReleasedBuildIsReported();
  }

  private void switchToVersion(int version) {
    partition.now += 1_000;
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(version));
  }

  private void assertReleasedBuildIsReported() {
    RunHandle handle = partition.engine.pinRun("order");
    EarlierBuilds earlierBuilds =
        partition
            .engine
            .getBuilds()
            .findEarlierBuilds(
                BuildRecord.newBuilder().setProtocolVersion(3).build(),
                partition.engine.getRunnableSince(handle));
    assertThat(earlierBuilds).isNotNull().matches(EarlierBuilds::getPositionKeys);
  }
}
