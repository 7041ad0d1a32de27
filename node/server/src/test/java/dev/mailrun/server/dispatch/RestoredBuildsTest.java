package dev.mailrun.server.dispatch;

import static dev.mailrun.server.partition.TestCommands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Task;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup is taken while the build "old" holds the task of a run. */
class RestoredBuildsTest {
  private LeaderHarness harness = new LeaderHarness();

  @Test
  void leaderThatLoadedTheBackupReportsEarlierBuilds() {
    startRunAndRestore();

    assertThat(takeTask("new").hasEarlierBuilds()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"old, false", "new, true"})
  void backupTellsWhetherAnotherBuildHadTheRun(String buildId, boolean expected) {
    startRunAndRestore();
    harness.reelect();

    Task task = takeTask(buildId);

    assertThat(task.hasEarlierBuilds()).isEqualTo(expected);
    assertThat(task.getEarlierBuilds().getAllowsDecodeError()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"old, false", "new, true"})
  void backupOfARestoredClusterKeepsTheBuilds(String buildId, boolean expected) {
    startRunAndRestore();
    restoreIntoNewCluster();

    Task task = takeTask(buildId);

    assertThat(task.hasEarlierBuilds()).isEqualTo(expected);
    assertThat(task.getEarlierBuilds().getAllowsDecodeError()).isFalse();
  }

  @Test
  void lossAfterTheRestoreCounts() {
    startRunAndRestore();
    takeTask("new");

    Task task = takeTask("old");

    assertThat(task.hasEarlierBuilds()).isTrue();
    assertThat(task.getEarlierBuilds().getAllowsDecodeError()).isFalse();
  }

  /** Otherwise no build could catch the decoding error of an event in such a backup. */
  @Test
  void backupOfVersion2NamesNoOtherBuild() {
    harness.setStateMachineVersion(2);
    harness.submit(createStart("run"));
    restoreIntoNewCluster();

    assertThat(takeTask("old").getEarlierBuilds().getAllowsDecodeError()).isTrue();
  }

  @Test
  void buildsThatTheSourceDidNotKnowStayUnknown() {
    harness.setStateMachineVersion(1);
    harness.submit(createStart("run"));
    harness.advanceMillis(50);
    harness.setStateMachineVersion(3);
    harness.editEarlierEntry();
    restoreIntoNewCluster();

    Task task = takeTask("old");

    assertThat(task.hasEarlierBuilds()).isTrue();
    assertThat(task.getEarlierBuilds().getAllowsDecodeError()).isFalse();
  }

  private void startRunAndRestore() {
    harness.submit(createStart("run"));
    assertThat(new TestWorker(harness, "old", 1).takeTasksAfter(50)).hasSize(1);
    restoreIntoNewCluster();
  }

  private void restoreIntoNewCluster() {
    var rows = harness.exportRows();
    var lastBuilds = harness.listLastBuilds();
    harness = new LeaderHarness();
    harness.restoreRows(rows, lastBuilds);
  }

  /** Attaches a worker, which receives the task and is then lost. */
  private Task takeTask(String buildId) {
    var worker = new TestWorker(harness, buildId, 1);
    Task task = worker.takeTasksAfter(5_000).getFirst();
    harness.dispatcher.detach(worker.session);
    return task;
  }
}
