package dev.mailrun.migration.record;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_INHERITED_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_OCCURRENCE;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run is backed up before its first task, and executes in both the original and the restore. */
class KeySchemeRestoreTest {
  private static final long UPGRADE_MILLIS = Duration.ofDays(2).toMillis();

  private TestPartition source =
      EarlierPartitions.createPartition(PartitionEngine.STATE_MACHINE_VERSION);

  @Test
  void backupBeforeTheSwitchFromVersion1() {
    source = EarlierPartitions.createPartition(1);
    TestPartition restored = startRunAndRestore();
    source.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    assertSchemes(restored, KEY_SCHEME_INHERITED_POSITION);
  }

  @Test
  void backupBetweenTheSwitchAndTheFirstTaskOfAReleasedWorker() {
    source = EarlierPartitions.createPartition(1);
    source.now += UPGRADE_MILLIS;
    source.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    assertSchemes(startRunAndRestore(), KEY_SCHEME_INHERITED_POSITION);
  }

  @Test
  void backupWhileAReleasedWorkerGetsTasks() {
    setReleasedBuildActive(true);
    source.now += UPGRADE_MILLIS;
    TestPartition restored = startRunAndRestore();
    setReleasedBuildActive(false);

    assertSchemes(restored, KEY_SCHEME_INHERITED_POSITION);
  }

  @Test
  void backupAfterTheUpgrade() {
    setReleasedBuildActive(true);
    setReleasedBuildActive(false);
    source.now += UPGRADE_MILLIS;

    assertSchemes(startRunAndRestore(), KEY_SCHEME_OCCURRENCE);
  }

  @Test
  void backupOfANewCluster() {
    assertSchemes(startRunAndRestore(), KEY_SCHEME_OCCURRENCE);
  }

  @Test
  void backupAtVersion2() {
    source = EarlierPartitions.createPartition(2);
    TestPartition restored = startRunAndRestore();
    source.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    assertSchemes(restored, KEY_SCHEME_OCCURRENCE);
  }

  /** The run has position keys, and its partition passes {@code versions} with a backup at each. */
  @ParameterizedTest
  @CsvSource({"1 3, KEY_SCHEME_INHERITED_POSITION", "2 3, KEY_SCHEME_OCCURRENCE"})
  void descendantsOfARunOfTheFirstReleaseKeepTheSchemeOfItsLastVersion(
      String versions, KeyScheme expected) {
    source = EarlierPartitions.createPartition(1);
    source.restart(SlotRange.ALL);
    source.startRun("order").commit(createCommit().addEntries(Commands.createStep("quote", "1")));
    List<TestPartition> partitions = new ArrayList<>();
    for (String version : versions.split(" ", -1)) {
      source.setPolicy(
          PartitionEngine.DEFAULT_POLICY.toBuilder()
              .setStateMachineVersion(Integer.parseInt(version)));
      partitions.add(restoreBackup());
    }
    partitions.add(source);

    for (TestPartition partition : partitions) {
      partition.restart(SlotRange.ALL);
      TestRun run = partition.getRun("order");
      run.startChild("child");
      run.deliverNext();
      assertThat(commitScheme(partition.getRun("child"))).isEqualTo(expected);
      run.commit(createCommit().setKeyScheme(KeyScheme.KEY_SCHEME_POSITION));
      run.continueAsNew();
      assertThat(commitScheme(run)).isEqualTo(expected);
    }
  }

  /** The backup cannot show the later upgrade, so its restore needs {@code --accept-new-keys}. */
  @Test
  void childGetsAnotherSchemeIfTheSourcePassedVersion2AfterTheBackup() {
    source = EarlierPartitions.createPartition(1);
    source.restart(SlotRange.ALL);
    source.startRun("order").commit(createCommit().addEntries(Commands.createStep("quote", "1")));
    TestPartition restored = restoreBackup();
    source.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setStateMachineVersion(2));

    for (TestPartition partition : List.of(source, restored)) {
      partition.getRun("order").startChild("child");
      partition.getRun("order").deliverNext();
    }

    assertThat(commitScheme(restored.getRun("child"))).isEqualTo(KEY_SCHEME_INHERITED_POSITION);
    assertThat(commitScheme(source.getRun("child"))).isEqualTo(KeyScheme.KEY_SCHEME_OCCURRENCE);
  }

  /** Version 1 does not derive a child's instance ID, which {@code --accept-new-keys} accepts. */
  @Test
  void childThatVersion1StartsAfterTheBackupGetsAnotherInstanceId() {
    source = EarlierPartitions.createPartition(1);
    TestPartition restored = startRunAndRestore();

    for (TestPartition partition : List.of(source, restored)) {
      partition.getRun("order").startChild("child");
      partition.getRun("order").deliverNext();
    }

    assertThat(restored.getRun("child").buildTask(0, 0).getInstanceId())
        .isNotEqualTo(source.getRun("child").buildTask(0, 0).getInstanceId());
  }

  private void setReleasedBuildActive(boolean active) {
    var build = BuildRecord.newBuilder().setWorkflow("leg").setActive(active);
    source.engine.beginBatch(
        CommandBatch.newBuilder().setEarliest(source.now).addBuilds(build).build());
  }

  private TestPartition startRunAndRestore() {
    source.restart(SlotRange.ALL);
    source.startRun("order");
    return restoreBackup();
  }

  private TestPartition restoreBackup() {
    RunRow row = source.exportRows().getFirst();
    var target = EarlierPartitions.createPartition(PartitionEngine.STATE_MACHINE_VERSION);
    target.now = source.now;
    target.restoreRows(List.of(row), source.engine.getPolicy().getStateMachineVersion());
    return target;
  }

  private void assertSchemes(TestPartition restored, KeyScheme expected) {
    source.now += UPGRADE_MILLIS;
    assertThat(executeRunAndDescendants(source)).containsOnly(expected);
    assertThat(executeRunAndDescendants(restored)).containsOnly(expected);
  }

  /** Returns the schemes of two generations, a child and the follow-up run. */
  private static List<KeyScheme> executeRunAndDescendants(TestPartition partition) {
    List<KeyScheme> schemes = new ArrayList<>();
    TestRun run = partition.getRun("order");
    schemes.add(commitScheme(run));
    run.continueAsNew();
    schemes.add(commitScheme(run));
    run.startChild("child");
    run.deliverNext();
    schemes.add(commitScheme(partition.getRun("child")));
    run.setUnreadEventPolicy("refund");
    run.send("payment", "r1");
    run.complete();
    run.deliverNext();
    schemes.add(commitScheme(partition.getRun(run.describe().getFollowUpRunId())));
    return schemes;
  }

  /** Acts as a worker of this release on an empty history. */
  private static KeyScheme commitScheme(TestRun run) {
    var task = run.buildTask(0, 0);
    KeyScheme scheme = task.getKeyScheme();
    if (scheme == KEY_SCHEME_UNSPECIFIED) {
      scheme =
          task.getInheritsPositionKeys() ? KEY_SCHEME_INHERITED_POSITION : KEY_SCHEME_OCCURRENCE;
    }
    run.commit(createCommit().setKeyScheme(scheme));
    return scheme;
  }
}
