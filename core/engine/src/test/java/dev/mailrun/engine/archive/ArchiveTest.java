package dev.mailrun.engine.archive;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.engine.TestPartition.START_TIME;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ALREADY_EXISTS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StartRun;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest extends EngineTestBase {
  private static final long HISTORY_RETENTION =
      PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
  private static final long RUN_RETENTION = PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 60, 300})
  void archivedRunHasNoOtherRowAndKeepsItsHistory(int eventCount) {
    readEvents(run, eventCount);
    List<HistoryEntry> history = run.readHistory();

    run.complete();
    partition.runBackgroundWork();

    assertThat(listUsedTables())
        .containsExactly(Table.ARCHIVED_RUNS, Table.ARCHIVED_HISTORIES, Table.ARCHIVED_COMPLETIONS);
    assertThat(run.readHistory()).isEqualTo(history);
    assertThat(run.describe().getInput()).isEqualTo(createPayload("input"));
    assertThat(run.getEvent(1).getPayload()).isEqualTo(createPayload("payload of r1"));
    assertDuplicatesAreRecognized(run, eventCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void historyAndThenTheRunExpireWithoutACommand(int eventCount) {
    archiveRun(run, eventCount);

    advanceTo(HISTORY_RETENTION - 1);
    assertThat(run.readHistory()).hasSize(2 * eventCount);
    advanceTo(HISTORY_RETENTION);
    assertThat(run.readHistory()).isEmpty();
    assertThat(run.getEvent(1).hasPayload()).isFalse();
    assertThat(listUsedTables()).containsExactly(Table.ARCHIVED_RUNS, Table.ARCHIVED_COMPLETIONS);
    advanceTo(RUN_RETENTION - 1);
    assertDuplicatesAreRecognized(run, eventCount);
    advanceTo(RUN_RETENTION);

    assertThat(run.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
    assertThat(listUsedTables()).isEmpty();
  }

  @Test
  void expiredDataDoesNotReturnWithALongerRetention() {
    archiveRun(run, 1);
    partition.now += 10;
    TestRun later = archiveRun(partition.startRun("later"), 1);
    advanceTo(RUN_RETENTION);

    partition.setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder()
            .setRunRetentionMs(3 * RUN_RETENTION)
            .setHistoryRetentionMs(3 * RUN_RETENTION));
    advanceTo(2 * RUN_RETENTION);

    assertThat(run.exists()).isFalse();
    assertThat(later.describe().getHistoryPurged()).isTrue();
    assertThat(partition.listRunIds(ListRuns.newBuilder())).containsExactly("later");
  }

  @Test
  void shorterRetentionAppliesAtOnce() {
    archiveRun(run, 1);
    partition.now += 5_000;

    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder().setRunRetentionMs(5_000));

    assertThat(run.exists()).isFalse();
  }

  @Test
  void idIsReusedBeforeTheExpiryIsStored() {
    archiveRun(run, 1);
    partition.now += RUN_RETENTION;

    run.start(createStart("other"));
    run.complete();

    assertThat(run.readHistory()).isEmpty();
    assertThat(run.describe().getEventCount()).isZero();
    assertThat(partition.listRunIds(ListRuns.newBuilder())).containsExactly("order-17");
    assertThat(partition.listRunIds(ListRuns.newBuilder().setWorkflow("shipment"))).isEmpty();
  }

  @Test
  void retentionCountsFromTheHighestLogTimeAfterACorrection() {
    archiveRun(run, 1);
    advanceTo(100_000);
    partition.correctTime(-90_000);

    advanceTo(RUN_RETENTION + 99_999);
    assertThat(run.exists()).isTrue();
    advanceTo(RUN_RETENTION + 100_000);
    assertThat(run.exists()).isFalse();
  }

  @Test
  void listingMergesOpenAndArchivedRunsOfEachStatus() {
    archiveRun(partition.startRun("completed"), 2);
    partition.startRun("failed").fail();
    partition.startRun("terminated").terminate();
    partition.runBackgroundWork();

    assertThat(partition.store.getKeyCount(Table.LISTING)).isEqualTo(1);
    assertThat(partition.listRunIds(ListRuns.newBuilder().setLimit(1)))
        .containsExactlyInAnyOrder("order-17", "completed", "failed", "terminated");
    assertThat(
            Stream.of(
                    RunStatus.RUN_STATUS_RUNNING,
                    RunStatus.RUN_STATUS_COMPLETED,
                    RunStatus.RUN_STATUS_FAILED,
                    RunStatus.RUN_STATUS_CANCELLED)
                .flatMap(s -> partition.listRunIds(ListRuns.newBuilder().setStatus(s)).stream()))
        .containsExactly("order-17", "completed", "failed", "terminated");
  }

  @Test
  void listingShowsTheHistoryUntilItExpires() {
    archiveRun(run, 2);

    for (long elapsedMillis : List.of(HISTORY_RETENTION - 1, HISTORY_RETENTION)) {
      advanceTo(elapsedMillis);
      RunDescription expected = run.describe().toBuilder().clearInput().clearResult().build();
      assertThat(partition.listRuns(ListRuns.newBuilder())).containsExactly(expected);
    }
  }

  @Test
  void runWithADeadLetterIsArchivedAfterItsAcknowledgement() {
    run.send("a", "r1");
    run.complete();
    partition.runBackgroundWork();
    assertThat(listUsedTables()).contains(Table.RUNS).doesNotContain(Table.ARCHIVED_RUNS);

    run.acknowledge(1);
    partition.now += Limits.ACKNOWLEDGEMENT_RETENTION_MILLIS;
    partition.runBackgroundWork();

    assertThat(listUsedTables()).contains(Table.ARCHIVED_RUNS).doesNotContain(Table.RUNS);
    assertThat(run.getEvent(1).getAcknowledged()).isTrue();
  }

  @Test
  void lateDeliveryMakesTheRunMutableAgainWithAllItsData() {
    archiveRun(run, 60);
    List<HistoryEntry> history = run.readHistory();
    partition.now += 5_000;

    assertThat(run.start(createChildStart(partition.now)).getCode())
        .isEqualTo(RESULT_CODE_ALREADY_EXISTS);

    assertThat(listUsedTables())
        .contains(Table.RUNS)
        .filteredOn(table -> table != Table.ARCHIVED_CHANGES)
        .doesNotContainAnyElementsOf(ArchiveRows.TABLES);
    assertThat(run.readHistory()).isEqualTo(history);
    assertDuplicatesAreRecognized(run, 60);
    assertThat(partition.listRunIds(ListRuns.newBuilder())).containsExactly("order-17");
    partition.now += RUN_RETENTION;
    partition.runBackgroundWork();
    assertThat(listUsedTables()).isEmpty();
  }

  @Test
  void delayedStartCannotReviveAnExpiredChild() {
    TestRun child = partition.getRun("child");
    child.start(createChildStart(START_TIME).clearParentRunId());
    archiveRun(child, 1);
    assertThat(listUsedTables()).contains(Table.ARCHIVED_RUNS);
    advanceTo(RUN_RETENTION);

    CommandResult answer = child.start(createChildStart(START_TIME));

    assertThat(DeliveryRules.isFenced(answer)).isTrue();
    assertThat(child.exists()).isFalse();
  }

  @Test
  void childThatEndsBeforeItsStampIsArchivedThenAndStillFencesThatStamp() {
    TestRun child = partition.getRun("child");
    child.start(createChildStart(START_TIME + 20).clearParentRunId());
    archiveRun(child, 1);
    assertThat(listUsedTables()).doesNotContain(Table.ARCHIVED_RUNS);

    partition.now += 20;
    partition.runBackgroundWork();
    assertThat(listUsedTables()).contains(Table.ARCHIVED_RUNS);
    advanceTo(RUN_RETENTION + 20);

    assertThat(DeliveryRules.isFenced(child.start(createChildStart(START_TIME + 20)))).isTrue();
  }

  @Test
  void oversizedHistoryStaysMutableUntilItIsPurged() {
    String result = "x".repeat(400_000);
    run.commit(createCommit(createStep("a", result), createStep("b", result)));
    run.commit(createCommit(createStep("c", result)));
    run.complete();
    partition.runBackgroundWork();
    assertThat(listUsedTables()).doesNotContainAnyElementsOf(ArchiveRows.TABLES);

    partition.now += HISTORY_RETENTION;
    partition.runBackgroundWork();

    assertThat(listUsedTables()).containsExactly(Table.ARCHIVED_RUNS, Table.ARCHIVED_COMPLETIONS);
    advanceTo(RUN_RETENTION);
    assertThat(run.exists()).isFalse();
  }

  @Test
  void oversizedStatusStaysMutableAndIsPurged() {
    for (int index = 0; index < 400; index++) {
      run.send("a", "r".repeat(500) + index);
      run.openWait(createWait("a"));
    }
    run.complete();
    partition.now += HISTORY_RETENTION;
    partition.runBackgroundWork();
    assertThat(listUsedTables()).contains(Table.RUNS).doesNotContain(Table.ARCHIVED_RUNS);

    partition.now += RUN_RETENTION;
    partition.runBackgroundWork();

    assertThat(listUsedTables()).isEmpty();
  }

  @Test
  void backupCarriesArchivedRunsWithAndWithoutHistory() {
    archiveRun(run, 60);
    partition.now += HISTORY_RETENTION;
    TestRun recent = archiveRun(partition.startRun("recent"), 60);
    List<RunRow> rows = partition.exportRows();
    TestPartition target = mode.createPartition();
    target.now = partition.now;
    target.setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder().setHistoryRetentionMs(RUN_RETENTION));

    target.restoreRows(rows.reversed(), PartitionEngine.STATE_MACHINE_VERSION);

    assertThat(rows).hasSize(3);
    assertThat(target.getRun("recent").readHistory()).isEqualTo(recent.readHistory());
    assertThat(target.listRuns(ListRuns.newBuilder()))
        .isEqualTo(partition.listRuns(ListRuns.newBuilder()));
    assertDuplicatesAreRecognized(target.getRun("order-17"), 60);
    target.now += RUN_RETENTION;
    target.beginBatch();
    target.writeCheckpoint();
    assertThat(target.store.dumpContents()).isEmpty();
  }

  @Test
  void resetAfterASecondRestoreKnowsTheBuildsOfTheFirstBackup() {
    TestPartition first = mode.createPartition();
    first.restoreRows(partition.exportRows(), PartitionEngine.STATE_MACHINE_VERSION);
    TestRun failed = first.getRun("order-17");
    failed.commit(createCommit(createStep("pack", "1")));
    failed.fail();
    first.now += 60_000;
    first.runBackgroundWork();
    assertThat(first.<Boolean>callPinned("order-17", handle -> handle.getRun().isArchived()))
        .isTrue();
    TestPartition second = mode.createPartition();
    second.now = first.now;
    second.restoreRows(first.exportRows(), PartitionEngine.STATE_MACHINE_VERSION);

    var reset = ResetRun.newBuilder().setPosition(1).setRequestToken(1);
    second.getRun("order-17").apply(Command.newBuilder().setReset(reset));

    RunRecord record = second.callPinned("order-17", handle -> handle.getRun().record.build());
    assertThat(record.getClosedAt()).isZero();
    assertThat(record.getRestored().hasEarlierBuildId()).isTrue();
  }

  @Test
  void timeFiltersFindARestoredRunThatClosedBeforeACorrection() {
    partition.now += 100_000;
    archiveRun(run, 1);
    partition.correctTime(-90_000);
    TestPartition target = mode.createPartition();
    target.now = partition.now;

    target.restoreRows(partition.exportRows(), PartitionEngine.STATE_MACHINE_VERSION);

    for (TestPartition each : List.of(partition, target)) {
      assertThat(each.listRunIds(ListRuns.newBuilder().setClosedAfter(START_TIME + 99_999)))
          .containsExactly("order-17");
      assertThat(each.listRunIds(ListRuns.newBuilder().setClosedAfter(START_TIME + 100_000)))
          .isEmpty();
    }
  }

  private static StartRun.Builder createChildStart(long stamp) {
    return createStart("shipment").setParentRunId("parent").setDeliveryStamp(stamp);
  }

  private TestRun archiveRun(TestRun target, int eventCount) {
    readEvents(target, eventCount);
    target.complete();
    partition.runBackgroundWork();
    return target;
  }

  private static void readEvents(TestRun target, int eventCount) {
    for (int index = 1; index <= eventCount; index++) {
      target.send("a", "r" + index);
      target.commit(createCommit(createStep("s", "y".repeat(300)), createEntry(createWait("a"))));
    }
  }

  private static void assertDuplicatesAreRecognized(TestRun target, int eventCount) {
    for (int sequence : List.of(1, eventCount)) {
      assertThat(target.send("a", "r" + sequence))
          .extracting(
              CommandResult::getCode, CommandResult::getSequence, CommandResult::getConflict)
          .containsExactly(RESULT_CODE_DUPLICATE, (long) sequence, false);
      var other = createSend("a", "r" + sequence).setPayload(createPayload("other"));
      assertThat(target.send(other).getConflict()).isTrue();
    }
    assertThat(target.send("a", "new").getCode()).isEqualTo(RESULT_CODE_RUN_CLOSED);
  }

  private void advanceTo(long elapsedMillis) {
    partition.now = START_TIME + elapsedMillis;
    partition.beginBatch();
  }

  private List<Table> listUsedTables() {
    partition.writeCheckpoint();
    return Stream.of(Table.values())
        .filter(table -> partition.store.getKeyCount(table) > 0)
        .toList();
  }
}
