package dev.mailrun.server.dispatch;

import static dev.mailrun.server.partition.TestCommands.createCommit;
import static dev.mailrun.server.partition.TestCommands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.protocol.Task;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which version of one change a leader lets a restored run record. */
class RestoredVersionChoiceTest {
  private static final String CHANGE_ID = "carrier";
  private static final int PARKED = -1;
  private static final int DEACTIVATION_MILLIS = 11_000;

  private LeaderHarness harness = new LeaderHarness();

  @ParameterizedTest
  @CsvSource({
    "1, source, 1, 1",
    "0, source, 1, 1",
    "1, other, 1, 1",
    "1, other, 2, -1",
    "2, other, 1, -1",
    "0, other, 1, -1"
  })
  void latestVersionNeedsTheOnlyBuildOrItsRecordedVersion(
      int recordedVersion, String buildId, int latestVersion, int expected) {
    executeOtherRun("source", recordedVersion);
    startRunAndRestore();

    assertThat(passChange(buildId, latestVersion)).isEqualTo(expected);
  }

  @Test
  void onlyBuildIsNamedAfterItHasStopped() {
    executeOtherRun("source", 0);
    awaitDeactivation();
    startRunAndRestore();

    assertThat(passChange("other", 1)).isEqualTo(PARKED);
    assertThat(passChange("source", 1)).isEqualTo(1);
  }

  @Test
  void nothingIsCertainWithTwoLastBuilds() {
    executeOtherRun("first", 1);
    executeOtherRun("second", 1);
    startRunAndRestore();

    assertThat(passChange("second", 1)).isEqualTo(PARKED);
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "2"})
  void backupOfVersion3NeedsAChoice(int chosenVersion) {
    harness.setStateMachineVersion(3);
    harness
        .editEarlierEntry()
        .addBuildsBuilder()
        .setWorkflow(TestWorker.createHello("source").getWorkflows(0))
        .setBuildId("source")
        .setProtocolVersion(3)
        .setActive(true)
        .addChangeIds(CHANGE_ID);
    harness.advanceMillis(50);
    harness.submit(createStart("run"));
    restore(List.of());

    assertThat(passChange("source", 2)).isEqualTo(PARKED);
    harness.changePolicy(policy -> policy.putChosenVersions(CHANGE_ID, chosenVersion));
    assertThat(passChange("source", 2)).isEqualTo(chosenVersion);
  }

  @Test
  void taskThatADepartedBuildLostGivesVersion0WhateverTheChoice() {
    harness.submit(createStart("run"));
    loseTask("old");
    awaitDeactivation();
    var worker = new TestWorker(harness, "source", 1);
    assertThat(worker.takeTasksAfter(5_000)).hasSize(1);
    restore(harness.listLastBuilds());
    harness.changePolicy(policy -> policy.putChosenVersions(CHANGE_ID, 1));

    assertThat(passChange("other", 1)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"never, true", "before, false", "before, true", "after, false", "after, true"})
  void lostTaskOutlastsAFailureAndTheEndOfTheRestoredState(String failureTime, boolean isEnded) {
    harness.submit(createStart("run"));
    loseTask("old");
    awaitDeactivation();
    if (failureTime.equals("before")) {
      failRun();
    } else {
      loseTask("source");
    }
    restore(harness.listLastBuilds());
    if (failureTime.equals("after")) {
      failRun();
    }
    if (isEnded) {
      harness.changePolicy(policy -> policy.clearRestored());
    }
    if (!failureTime.equals("never")) {
      var reset = ResetRun.newBuilder().setPosition(0).setRequestToken(1);
      harness.submit(Command.newBuilder().setRunId("run").setReset(reset).build());
    }

    assertThat(passChange("source", 1)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, -1, 1", "1, 1, 1", "1, 0, 0", "0, -1, -1", "0, 1, -1", "0, 0, 0"})
  void taskThatIsLostAfterTheRestoreGivesVersion0OnlyByChoice(
      int recordedVersion, int chosenVersion, int expected) {
    executeOtherRun("source", recordedVersion);
    startRunAndRestore();
    if (chosenVersion >= 0) {
      harness.changePolicy(policy -> policy.putChosenVersions(CHANGE_ID, chosenVersion));
    }
    loseTask("source");

    assertThat(passChange("other", 1)).isEqualTo(expected);
    if (expected == PARKED) {
      assertThat(passChange("source", 1)).isEqualTo(1);
    }
  }

  @Test
  void version0ParksAlthoughTheLostBuildRecordsTheChangeDuringTheTask() {
    executeOtherRun("source", 1);
    startRunAndRestore();
    loseTask("other");
    var worker = new TestWorker(harness, "source", 1);
    Task task = worker.takeTasksAfter(5_000).getFirst();
    assertThat(task.hasEarlierBuilds()).isTrue();
    assertThat(task.getEarlierBuilds().getChangeIdsList()).isEmpty();
    executeOtherRun("other", 1);

    assertThat(commitVersion(worker, task, 0)).isEqualTo(PARKED);
    harness.dispatcher.detach(worker.session);
    assertThat(passChange("source", 1)).isEqualTo(1);
  }

  @Test
  void lastBuildIsNamedAlthoughItHasStoppedWithoutATask() {
    executeOtherRun("first", 0);
    awaitDeactivation();
    var idle = new TestWorker(harness, "second", 1);
    harness.advanceMillis(100);
    harness.dispatcher.detach(idle.session);
    awaitDeactivation();

    assertThat(harness.listLastBuilds())
        .extracting(SourceBuild::getBuildId)
        .containsExactly("second");
  }

  @Test
  void secondRestoreDoesNotForgetThatADepartedBuildLostATask() {
    harness.submit(createStart("run"));
    loseTask("old");
    awaitDeactivation();
    loseTask("source");
    restore(harness.listLastBuilds());
    loseTask("source");
    restore(harness.listLastBuilds());

    assertThat(passChange("source", 1)).isEqualTo(PARKED);
  }

  @Test
  void taskThatTheLastBuildLostGivesNoVersion0() {
    harness.submit(createStart("run"));
    loseTask("source");
    awaitDeactivation();
    restore(harness.listLastBuilds());

    assertThat(passChange("other", 1)).isEqualTo(PARKED);
    assertThat(passChange("source", 1)).isEqualTo(1);
  }

  @Test
  void choiceAndEndRetryParkedRunsBeforeTheirBackoff() {
    executeOtherRun("source", 0);
    startRunAndRestore();
    var worker = new TestWorker(harness, "other", 3);
    assertThat(commitVersion(worker, worker.takeTasksAfter(500).getFirst(), 1)).isEqualTo(PARKED);
    assertThat(worker.takeTasksAfter(500)).isEmpty();

    harness.changePolicy(policy -> policy.putChosenVersions(CHANGE_ID, 0));
    Task task = worker.takeTasksAfter(500).getFirst();
    assertThat(task.getChosenVersionsMap()).isEqualTo(Map.of(CHANGE_ID, 0));
    // An SDK of 0.3.0 ignores the choice.
    assertThat(commitVersion(worker, task, 1)).isEqualTo(PARKED);

    harness.changePolicy(policy -> policy.clearRestored().clearChosenVersions());
    task = worker.takeTasksAfter(500).getFirst();
    assertThat(task.hasEarlierBuilds()).isFalse();
    assertThat(commitVersion(worker, task, 1)).isEqualTo(1);
  }

  @Test
  void parkingRecordsTheStepsBeforeTheChange() {
    startRunAndRestore();
    var worker = new TestWorker(harness, "other", 2);
    CommitTask.Builder commit = CommitTask.newBuilder();
    commit.addEntriesBuilder().getStepBuilder().setName("pack");
    worker.commit(createCommit(worker.takeTasksAfter(500).getFirst(), addVersion(commit, 1)));
    harness.advanceMillis(50);
    resumeRun();

    assertThat(worker.takeTasksAfter(500).getFirst().getHistoryLength()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"source, false, 1", "other, false, -1", "other, true, 1"})
  void secondRestoreNeedsTheSameBuildInBothBackupsUnlessTheFirstWasEnded(
      String buildId, boolean isEnded, int expected) {
    executeOtherRun("source", 0);
    startRunAndRestore();
    loseTask(buildId);
    harness.changePolicy(policy -> policy.setRestored(!isEnded));
    restore(harness.listLastBuilds());

    assertThat(passChange(buildId, 1)).isEqualTo(expected);
  }

  /** The assumption of a restore: it uses the build that ran last, here not the backup's. */
  @Test
  void rollbackAfterTheBackupIsInvisibleToTheBuildOfTheBackup() {
    executeOtherRun("source", 1);
    harness.submit(createStart("run"));
    LeaderHarness source = harness;
    var rows = source.exportRows();
    List<SourceBuild> lastBuilds = source.listLastBuilds();
    loseTask("rolled-back");
    assertThat(passChange("source", 1)).isZero();

    harness = new LeaderHarness();
    harness.restoreRows(rows, lastBuilds);
    assertThat(passChange("source", 1)).isEqualTo(1);

    harness = new LeaderHarness();
    harness.restoreRows(rows, lastBuilds);
    assertThat(passChange("rolled-back", 2)).isEqualTo(PARKED);
  }

  /** Makes the build active, and lets it record {@code version} unless that is 0. */
  private void executeOtherRun(String buildId, int version) {
    harness.submit(createStart("executed-by-" + buildId));
    var worker = new TestWorker(harness, buildId, 1);
    CommitTask.Builder commit = CommitTask.newBuilder().setCancelled(true);
    Task task = worker.takeTasksAfter(100).getFirst();
    worker.commit(createCommit(task, version == 0 ? commit : addVersion(commit, version)));
    harness.advanceMillis(50);
    harness.dispatcher.detach(worker.session);
  }

  private void startRunAndRestore() {
    harness.submit(createStart("run"));
    restore(harness.listLastBuilds());
  }

  private void restore(List<SourceBuild> lastBuilds) {
    var rows = harness.exportRows();
    harness = new LeaderHarness();
    harness.restoreRows(rows, lastBuilds);
  }

  private void loseTask(String buildId) {
    var worker = new TestWorker(harness, buildId, 1);
    assertThat(worker.takeTasksAfter(1_000)).hasSize(1);
    harness.dispatcher.detach(worker.session);
  }

  private void failRun() {
    var worker = new TestWorker(harness, "source", 1);
    var commit =
        CommitTask.newBuilder()
            .setKeyScheme(KeyScheme.KEY_SCHEME_OCCURRENCE)
            .setFail(Failure.newBuilder().setType("Invalid"));
    worker.commit(createCommit(worker.takeTasksAfter(5_000).getFirst(), commit));
    harness.advanceMillis(50);
    harness.dispatcher.detach(worker.session);
  }

  private void awaitDeactivation() {
    for (int millis = 0; millis < DEACTIVATION_MILLIS; millis += 500) {
      harness.getLeadership().getContext().turns().requestTurn();
      harness.advanceMillis(500);
    }
  }

  private void resumeRun() {
    harness.submit(
        Command.newBuilder().setRunId("run").setResume(ResumeRun.getDefaultInstance()).build());
  }

  /** Selects a version as the SDK does. Returns it if it is recorded, and otherwise PARKED. */
  private int passChange(String buildId, int latestVersion) {
    var worker = new TestWorker(harness, buildId, 1);
    Task task = worker.takeTasksAfter(5_000).getFirst();
    boolean needsVersion0 =
        task.hasEarlierBuilds() && !task.getEarlierBuilds().getChangeIdsList().contains(CHANGE_ID);
    int version = task.getChosenVersionsOrDefault(CHANGE_ID, needsVersion0 ? 0 : latestVersion);
    int recorded = commitVersion(worker, task, version);
    harness.dispatcher.detach(worker.session);
    return recorded;
  }

  private int commitVersion(TestWorker worker, Task task, int version) {
    var commit = addVersion(CommitTask.newBuilder(), version).setGeneration(task.getGeneration());
    var result = worker.commit(createCommit(task, commit));
    harness.advanceMillis(50);
    return result.get().getCode() == ResultCode.RESULT_CODE_OK ? version : PARKED;
  }

  private static CommitTask.Builder addVersion(CommitTask.Builder commit, int version) {
    commit
        .setKeyScheme(KeyScheme.KEY_SCHEME_OCCURRENCE)
        .addEntriesBuilder()
        .getMarkerBuilder()
        .setKind(MarkerKind.MARKER_KIND_VERSION)
        .setName(CHANGE_ID)
        .setValue(version);
    return commit;
  }
}
