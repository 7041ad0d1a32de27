package dev.mailrun.engine.time;

import static dev.mailrun.engine.Commands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.QueryHandlers;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.WaitEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup or a listing reads a run that has had no command since cluster time changed. */
class TimeAdjustmentTest extends EngineTestBase {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long TIMEOUT_MILLIS = 30_000;

  @Test
  void restoreKeepsTheCorrectionOfARewind() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    moveTime(-HOUR_MILLIS);

    assertThat(restoreRun().describe().getOpenWait().getDeadline())
        .isEqualTo(partition.now + TIMEOUT_MILLIS);
  }

  @Test
  void restoreAfterARewindDelaysNoWork() {
    moveTime(HOUR_MILLIS);
    run.sendToRun("receiver", "a");
    TestRun failing = partition.startRun("failing");
    failing.failTask(false);
    moveTime(-HOUR_MILLIS);
    TestRun restored = restoreRun();
    TestPartition target = restored.partition();

    assertThat(restored.getDueTime(Table.OUTBOX)).isEqualTo(partition.now);
    assertThat(target.getRun("failing").getDueTime(Table.RUNNABLE)).isEqualTo(partition.now + 100);
    assertThat(target.<Long>callPinned("failing", target.engine::getRunnableSince))
        .isEqualTo(partition.now);
  }

  @Test
  void restorePostponesNoTimeoutByADisputedLag() {
    partition.possibleLagMillis = 3_600_000;
    partition.isLagDisputed = true;
    run.openWait(createWait("a").setTimeoutMs(5_000));

    assertThat(restoreRun().describe().getOpenWait().getPostponedMs()).isZero();
  }

  @Test
  void restoreIgnoresAStepOfTheWallClocksThatWasReverted() {
    partition.possibleLagMillis = HOUR_MILLIS;
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    partition.possibleLagMillis = 0;
    moveTime(100);
    TestRun restored = restoreRun();
    run.expire();

    assertThat(PartitionClock.getExpiryTime(restored.describe().getOpenWait()))
        .isEqualTo(PartitionClock.getExpiryTime(run.describe().getOpenWait()))
        .isLessThan(partition.now + 2 * TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDoesNotShortenATimeoutThatOpenedDuringALag(boolean hasCaughtUp) {
    partition.possibleLagMillis = HOUR_MILLIS;
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    long deadline = run.describe().getOpenWait().getDeadline();
    long expectedExpiryTime = partition.now + HOUR_MILLIS + TIMEOUT_MILLIS;
    if (hasCaughtUp) {
      partition.possibleLagMillis = 0;
      moveTime(HOUR_MILLIS);
    }

    WaitEntry restored = restoreRun().describe().getOpenWait();
    assertThat(restored.getDeadline()).isEqualTo(deadline);
    assertThat(PartitionClock.getExpiryTime(restored)).isEqualTo(expectedExpiryTime);
  }

  @Test
  void runIsOverdueOnlyAfterItsCorrectedDeadline() {
    run.openWait(createWait("a").setDeadline(partition.now + HOUR_MILLIS / 2));
    moveTime(-HOUR_MILLIS);
    moveTime(HOUR_MILLIS);
    assertThat(listOverdueRunIds()).isEmpty();

    moveTime(HOUR_MILLIS / 2);
    assertThat(listOverdueRunIds()).containsExactly(run.runId());
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
  void descriptionAndListingShowTheCorrectedExpiryTime(long correctionMillis) {
    partition.possibleLagMillis = Math.max(correctionMillis, 0);
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    partition.possibleLagMillis = 0;
    moveTime(correctionMillis);
    partition.writeCheckpoint();
    Query query = Query.newBuilder().setListRuns(ListRuns.getDefaultInstance()).build();
    QueryResult page =
        QueryHandlers.listPage(
            partition.store, SlotRange.ALL, query, partition.engine.getContext());

    assertThat(List.of(run.describe(), page.getRuns(0)))
        .map(description -> PartitionClock.getExpiryTime(description.getOpenWait()))
        .containsOnly(partition.now + TIMEOUT_MILLIS);
  }

  private List<String> listOverdueRunIds() {
    long indexTime = partition.now + partition.engine.getTotalRewindMillis();
    return partition.listRunIds(ListRuns.newBuilder().setOverdue(true).setOverdueAt(indexTime));
  }

  private void moveTime(long millis) {
    if (millis < 0) {
      partition.correctTime(millis);
    } else {
      partition.now += millis;
      partition.beginBatch();
    }
  }

  private TestRun restoreRun() {
    var target = new TestPartition(InlineLimits.DEFAULT);
    target.now = partition.now;
    target.restoreRows(partition.exportRows(), PartitionEngine.STATE_MACHINE_VERSION);
    return target.getRun(run.runId());
  }
}
