package dev.mailrun.engine.build;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.SourceBuild;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
  void deactivationVisitsOnlyInactiveBuildsAndEvictsTheLastWorkflowsOfATie() {
    var listingCount = new AtomicInteger();
    var counting =
        new BuildLedger(PartitionMetadata.getDefaultInstance()) {
          @Override
          public List<BuildRecord> listRecords() {
            listingCount.incrementAndGet();
            return super.listRecords();
          }
        };
    List<String> workflows = IntStream.range(0, 200).mapToObj(index -> "w" + index).toList();
    for (String workflow : workflows) {
      counting.update(createBuild("old", 100).setWorkflow(workflow).setActive(true).build());
      counting.update(createBuild("new", 0).setWorkflow(workflow).setActive(true).build());
    }
    listingCount.set(0);

    for (String workflow : workflows.reversed()) {
      counting.update(createBuild("old", 100).setWorkflow(workflow).setDeactivatedAt(200).build());
    }

    assertThat(listingCount).hasValue(0);
    assertThat(counting.listRecords())
        .filteredOn(record -> !record.getActive())
        .extracting(BuildRecord::getWorkflow)
        .isEqualTo(workflows.subList(0, BuildLedger.MAX_INACTIVE_BUILDS));
  }

  @Test
  void restoredRunHasEarlierBuildsUnlessTheBackupNamesOnlyTheCurrentOne() {
    assertThat(findEarlierBuildsAfterRestore(true, "current")).isNull();
    assertThat(findEarlierBuildsAfterRestore(true, "current", "other")).isNotNull();
    assertThat(findEarlierBuildsAfterRestore(false, "other")).isNotNull();
  }

  @Test
  void backupNamesTheActiveBuildsOrElseTheLastToLeave() {
    var other = new BuildLedger(PartitionMetadata.getDefaultInstance());
    ledger.update(createBuild("first", 0).setDeactivatedAt(100).putVersions("a", 1).build());
    ledger.update(createBuild("second", 0).setDeactivatedAt(200).putVersions("b", 2).build());
    other.update(createBuild("first", 50).setDeactivatedAt(150).build());
    other.update(createBuild("second", 0).setDeactivatedAt(190).putVersions("c", 3).build());

    assertThat(ledger.listRecords()).map(BuildRecord::getBuildId).containsExactly("second");
    assertThat(listLastBuilds(other))
        .map(build -> Map.entry(build.getBuildId(), build.getVersionsMap()))
        .containsExactly(Map.entry("second", Map.of("b", 2, "c", 3)));

    other.update(createBuild("third", 0).setActive(true).build());
    ledger.update(createBuild("fourth", 0).setActive(true).build());
    assertThat(listLastBuilds(other))
        .map(SourceBuild::getBuildId)
        .containsExactly("fourth", "third");
  }

  private List<SourceBuild> listLastBuilds(BuildLedger other) {
    return LastBuilds.selectLast(Stream.of(ledger, other).flatMap(LastBuilds::streamCandidates));
  }

  private static EarlierBuilds findEarlierBuildsAfterRestore(boolean isActive, String... buildIds) {
    var source = new TestPartition(InlineLimits.DEFAULT);
    source.startRun("run");
    BuildRecord.Builder build = createBuild("", 0).setWorkflow("shipment").setActive(isActive);
    for (String buildId : buildIds) {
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
