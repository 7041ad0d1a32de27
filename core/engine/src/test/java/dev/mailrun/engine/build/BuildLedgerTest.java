package dev.mailrun.engine.build;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.EarlierBuilds;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BuildLedgerTest {
  private final BuildLedger ledger =
      new BuildLedger(
          PartitionMetadata.newBuilder().setPolicy(PartitionEngine.DEFAULT_POLICY).build());
  private final BuildRecord current = createBuild("current", 500).build();

  @Test
  void onlyLaterLossesOfOtherBuildsOfTheWorkflowConcernARun() {
    ledger.update(current);
    ledger.update(createBuild("other", 500).setWorkflow("other").build());
    ledger.update(createBuild("first", 100).addChangeIds("a").setProtocolVersion(0).build());
    ledger.update(createBuild("second", 200).addChangeIds("a").addChangeIds("b").build());

    assertThat(ledger.findEarlierBuilds(current, 201)).isNull();
    assertThat(ledger.findEarlierBuilds(current, 200).getChangeIdsList()).containsExactly("a", "b");
    assertThat(ledger.findEarlierBuilds(current, 200).getPositionKeys()).isFalse();
    assertThat(ledger.findEarlierBuilds(current, 100).getChangeIdsList()).containsExactly("a");
    assertThat(ledger.findEarlierBuilds(current, 100).getPositionKeys()).isTrue();
  }

  @Test
  void lossOfAnEvictedBuildStillCounts() {
    for (int time = 1; time <= BuildLedger.MAX_INACTIVE_BUILDS + 1; time++) {
      ledger.update(createBuild("build-" + time, time).addChangeIds("a").build());
    }

    assertThat(ledger.listRecords()).hasSize(BuildLedger.MAX_INACTIVE_BUILDS);
    assertThat(ledger.findEarlierBuilds(current, 1).getChangeIdsList()).isEmpty();
    assertThat(ledger.findEarlierBuilds(current, 2).getChangeIdsList()).containsExactly("a");
  }

  @Test
  void restoredRunHasEarlierBuildsUnlessTheBackupNamesOnlyTheCurrentOne() {
    assertThat(findEarlierBuildsAfterRestore(true, "current")).isNull();
    assertThat(findEarlierBuildsAfterRestore(true, "current", "other")).isNotNull();
    assertThat(findEarlierBuildsAfterRestore(false, "other")).isNotNull();
  }

  @Test
  @ExpectedToFail("A backup does not name a build that has stopped without losing a task")
  void restoredRunHasNoEarlierBuildsIfTheOnlyBuildWasInactive() {
    assertThat(findEarlierBuildsAfterRestore(false, "current")).isNull();
  }

  @Test
  void restoredRunListsTheChangesThatAllBuildsOfTheBackupHave() {
    assertThat(findEarlierBuildsAfterRestore(true, "first").getChangeIdsList())
        .containsExactlyInAnyOrder("common", "first-change");
    assertThat(findEarlierBuildsAfterRestore(true, "first", "second", "third").getChangeIdsList())
        .containsExactly("common");
    assertThat(findEarlierBuildsAfterRestore(false, "first").getChangeIdsList()).isEmpty();
  }

  @Test
  @ExpectedToFail("journal/bugs/new-rollback-after-backup-switches-branch.md")
  void restoredRunHasTheEarlierBuildsOfItsSourceAfterARollback() {
    var source = new TestPartition(InlineLimits.DEFAULT);
    source.startRun("run");
    BuildRecord current = createBuild("current", 0).setWorkflow("shipment").setActive(true).build();
    source.engine.beginBatch(CommandBatch.newBuilder().addBuilds(current).build());
    var target = new TestPartition(InlineLimits.DEFAULT);
    target.restoreRows(source.exportRows(), PartitionEngine.STATE_MACHINE_VERSION);
    source
        .engine
        .getBuilds()
        .update(createBuild("old", source.now + 1_000).setWorkflow("shipment").build());

    assertThat(List.of(source, target))
        .map(
            partition ->
                partition.callPinned(
                    "run",
                    run -> partition.engine.getBuilds().findEarlierBuilds(current, run) != null))
        .containsExactly(true, true);
  }

  private static EarlierBuilds findEarlierBuildsAfterRestore(boolean isActive, String... buildIds) {
    var source = new TestPartition(InlineLimits.DEFAULT);
    source.startRun("run");
    BuildRecord.Builder build = createBuild("", 0).setWorkflow("shipment").setActive(isActive);
    for (String buildId : buildIds) {
      build.clearChangeIds().addChangeIds("common").addChangeIds(buildId + "-change");
      source.engine.beginBatch(
          CommandBatch.newBuilder().addBuilds(build.setBuildId(buildId)).build());
    }
    var target = new TestPartition(InlineLimits.DEFAULT);
    target.restoreRows(source.exportRows(), PartitionEngine.STATE_MACHINE_VERSION);
    return target.callPinned(
        "run",
        run ->
            target.engine.getBuilds().findEarlierBuilds(build.setBuildId("current").build(), run));
  }

  private static BuildRecord.Builder createBuild(String buildId, long taskLostAt) {
    return BuildRecord.newBuilder()
        .setWorkflow("order")
        .setBuildId(buildId)
        .setProtocolVersion(2)
        .setTaskLostAt(taskLostAt);
  }
}
