package dev.mailrun.engine.time;

import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.engine.time.CatchUpCounter.TOLERANCE_MILLIS;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.format.CatchUpState;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CommandBatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Waits that open while log time may lag by an hour. */
class CatchUpTest extends EngineTestBase {
  private static final long LAG_MILLIS = 3_600_000;
  private static final long TIMEOUT_MILLIS = 5_000;
  private static final long MARGIN_MILLIS = TOLERANCE_MILLIS + LogClock.COUNTING_ERROR_MILLIS;
  private static final long ENTRY_INTERVAL_MILLIS = 10;

  @BeforeEach
  void startLag() {
    partition.possibleLagMillis = LAG_MILLIS;
  }

  @Test
  void timeoutDoesNotWaitForTheEndOfTheLag() {
    run.openWait(createWait("a").setTimeoutMs(500));

    assertThat(measureTimeout(() -> {})).isEqualTo(500 + MARGIN_MILLIS);
  }

  @Test
  void catchUpNeitherShortensTheTimeoutNorMovesItsDeadline() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    long deadline = run.describe().getOpenWait().getDeadline();
    catchUp(LAG_MILLIS);
    partition.beginBatch();
    assertThat(run.describe().getOpenWait().getDeadline()).isEqualTo(deadline);

    assertThat(measureTimeout(() -> {})).isEqualTo(TIMEOUT_MILLIS);
    assertThat(run.getLastWait().getDeadline()).isEqualTo(deadline);
    assertThat(run.getLastWait().getPostponedMs()).isEqualTo(partition.now - deadline);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 49, 51, 7_000})
  void gradualCatchUpDoesNotShortenTimeout(long stepMillis) {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));

    assertThat(measureTimeout(() -> catchUp(stepMillis)))
        .isBetween(TIMEOUT_MILLIS, TIMEOUT_MILLIS + 2 * TOLERANCE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 49, 51, 7_000})
  void elapsedTimeIsNotCountedAsCatchUp(long stepMillis) {
    var batch = CommandBatch.newBuilder().setElapsedMs(ENTRY_INTERVAL_MILLIS).build();
    CatchUpState state = CatchUpState.newBuilder().setGapMs(LAG_MILLIS).build();

    for (int count = 1; count <= 100; count++) {
      var counter = new CatchUpCounter(state);
      long lagMillis = count == 100 ? 0 : LAG_MILLIS - count * stepMillis;
      counter.recordEntry(batch, ENTRY_INTERVAL_MILLIS + stepMillis, lagMillis, lagMillis);
      state = counter.getState();
    }

    assertThat(state.getTotalMs()).isEqualTo(100 * stepMillis);
  }

  @Test
  void roundingAtTheEndOfALagThatWasNonePostponesNoTimeout() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    partition.now += 100;

    partition.engine.beginBatch(
        CommandBatch.newBuilder().setEarliest(partition.now).setElapsedMs(94).build());

    assertThat(run.describe().getOpenWait().getPostponedMs()).isZero();
  }

  @Test
  void intervalThatNarrowedBeforeTheWaitOpenedPostponesNoTimeout() {
    beginMeasuredBatch(0, 38, LAG_MILLIS);
    partition.now += 38;
    beginMeasuredBatch(0, 0, LAG_MILLIS);
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));

    partition.now += 38;
    beginMeasuredBatch(0, 0, 0);

    assertThat(run.describe().getOpenWait().getPostponedMs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30, 1_000})
  void onlyACatchUpBeyondTheIntervalPostponesTheTimeout(long excessMillis) {
    partition.uncertaintyMillis = 900;
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    partition.now += 900 + excessMillis;

    beginMeasuredBatch(0, 0, 0);

    assertThat(run.describe().getOpenWait().getPostponedMs())
        .isEqualTo(Math.max(excessMillis - LogClock.COUNTING_ERROR_MILLIS, 0));
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 0", "false, 0, 0", "true, 1000, 990", "false, 1000, 990"})
  void recoveryFromAStallOfLogTimeIsNoCatchUp(
      boolean opensBeforeStall, long catchUpMillis, long expectedMillis) {
    if (opensBeforeStall) {
      run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    }
    beginMeasuredBatch(300, 300, LAG_MILLIS);
    if (!opensBeforeStall) {
      partition.uncertaintyMillis = 300;
      run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    }
    partition.now += 300 + catchUpMillis;

    beginMeasuredBatch(0, 0, 0);

    assertThat(run.describe().getOpenWait().getPostponedMs()).isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"true, false, 0", "true, true, 2990", "false, false, 2990", "false, true, 2990"})
  void unmeasuredJumpPostponesNoTimeoutAfterADisputedLag(
      boolean isDisputed, boolean isMeasured, long expectedMillis) {
    partition.isLagDisputed = isDisputed;
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));

    partition.engine.beginBatch(
        CommandBatch.newBuilder()
            .setEarliest(partition.now + 3_000)
            .setElapsedMs(0)
            .setElapsedIsComplete(isMeasured)
            .build());

    assertThat(run.describe().getOpenWait().getPostponedMs()).isEqualTo(expectedMillis);
  }

  @Test
  void lagThatAWorkerDoesNotEndIsPartOfTheDeadline() {
    partition.possibleLagMillis = 110;
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    catchUp(110);

    assertThat(measureTimeout(() -> {})).isEqualTo(TIMEOUT_MILLIS);
    assertThat(run.getLastWait().getPostponedMs()).isZero();
  }

  @Test
  void workerCannotPostponeATimeout() {
    run.openWait(createWait("a").setTimeoutMs(500).setPostponedMs(LAG_MILLIS));

    assertThat(measureTimeout(() -> {})).isEqualTo(500 + MARGIN_MILLIS);
  }

  @Test
  void eventAfterCatchUpWins() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS).setCloseOnTimeout(true));
    catchUp(LAG_MILLIS);

    assertThat(run.send("a", "r1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_EVENTS);
    assertThat(PartitionClock.getExpiryTime(run.getLastWait()))
        .isEqualTo(partition.now + TIMEOUT_MILLIS);
  }

  @Test
  void correctionOfWrongWallClocksDoesNotDelayTimeoutByTheirError() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    partition.possibleLagMillis = 0;

    assertThat(measureTimeout(() -> {}))
        .isEqualTo(TIMEOUT_MILLIS + 2 * TOLERANCE_MILLIS + ENTRY_INTERVAL_MILLIS);
  }

  @Test
  void jitterOfThePossibleLagDoesNotAccumulate() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));

    assertThat(measureTimeout(() -> partition.possibleLagMillis ^= 32))
        .isEqualTo(TIMEOUT_MILLIS + MARGIN_MILLIS);
  }

  @Test
  void catchUpMovesNeitherAbsoluteDeadlinesNorThoseFromBeforeTheLag() {
    long deadline = partition.now + TIMEOUT_MILLIS;
    partition.possibleLagMillis = 0;
    TestRun earlierRun = partition.startRun("earlier");
    earlierRun.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    partition.possibleLagMillis = LAG_MILLIS;
    run.openWait(createWait("a").setDeadline(deadline));
    catchUp(LAG_MILLIS);

    run.expire();
    earlierRun.expire();

    assertThat(run.getLastWait().getDeadline()).isEqualTo(deadline);
    assertThat(earlierRun.getLastWait().getDeadline()).isEqualTo(deadline);
  }

  @Test
  void runToRunSendReachesRunThatStartedOnPartitionWithoutLag() {
    run.sendToRun("receiver", "a");
    catchUp(LAG_MILLIS);
    TestRun receiver = partition.startRun("receiver");

    run.deliverNext();

    assertThat(receiver.listEvents()).hasSize(1);
  }

  private void beginMeasuredBatch(long elapsedMillis, long widthMillis, long lagMillis) {
    partition.engine.beginBatch(
        CommandBatch.newBuilder()
            .setEarliest(partition.now)
            .setLatest(partition.now + widthMillis)
            .setPossibleLagMs(lagMillis)
            .setElapsedMs(elapsedMillis)
            .setElapsedIsComplete(true)
            .build());
  }

  private void catchUp(long millis) {
    partition.now += millis;
    partition.possibleLagMillis -= millis;
  }

  /** Acts as the leader, and returns the true milliseconds until the wait has timed out. */
  private long measureTimeout(Runnable beforeEntry) {
    long elapsedMillis = 0;
    while (run.describe().hasOpenWait() && elapsedMillis < 2 * TIMEOUT_MILLIS) {
      elapsedMillis += ENTRY_INTERVAL_MILLIS;
      partition.now += ENTRY_INTERVAL_MILLIS;
      beforeEntry.run();
      partition.beginBatch();
      if (run.getDueTime(Table.TIMERS) <= partition.now) {
        run.expire();
      }
    }
    return elapsedMillis;
  }
}
