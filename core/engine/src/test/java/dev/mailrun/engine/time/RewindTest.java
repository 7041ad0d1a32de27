package dev.mailrun.engine.time;

import static dev.mailrun.engine.Commands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.MachineUptime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cluster time goes back by a day. */
class RewindTest extends EngineTestBase {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long TIMEOUT_MILLIS = 1_000;
  private static final long OUTAGE_MILLIS = 20_000;
  private static final long MAX_DRIFT_MILLIS = 10;
  private static final int NODE_ID = 1;
  private static final long BOOT_ID = 7;

  @Test
  void newTimeoutLastsItsDuration() {
    moveTime(-DAY_MILLIS);
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void openTimeoutStartsAgainAtTheRewind() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    moveTime(-DAY_MILLIS);

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void timeoutFromBeforeTheErrorKeepsItsDeadline() {
    run.openWait(createWait("a").setTimeoutMs(2 * DAY_MILLIS));
    moveTime(DAY_MILLIS);
    moveTime(-DAY_MILLIS);

    assertTimeoutAfter(2 * DAY_MILLIS);
  }

  @Test
  void absoluteDeadlineIsUnchanged() {
    run.openWait(createWait("a").setDeadline(partition.now + TIMEOUT_MILLIS));
    moveTime(-DAY_MILLIS);

    assertTimeoutAfter(DAY_MILLIS + TIMEOUT_MILLIS);
  }

  @Test
  void correctionOfSlowClocksDoesNotShortenNewTimeout() {
    moveTime(-DAY_MILLIS);
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    moveTime(DAY_MILLIS);

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void correctionOfSlowClocksDoesNotShortenATimeoutThatStartsLongAfterTheRewind() {
    moveTime(-DAY_MILLIS);
    endOutage(DAY_MILLIS / 2, CommandBatch.newBuilder().setElapsedMs(DAY_MILLIS / 2));
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    moveTime(DAY_MILLIS);

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void catchUpBeforeTheRewindDoesNotExtendAnOpenTimeout() {
    long stepMillis = 20_000;
    partition.possibleLagMillis = stepMillis;
    run.openWait(createWait("a").setTimeoutMs(2 * stepMillis));
    partition.possibleLagMillis = 0;
    moveTime(stepMillis + TIMEOUT_MILLIS);
    moveTime(-stepMillis);

    long remainingMillis = run.describe().getOpenWait().getDeadline() - partition.now;
    assertThat(remainingMillis).isEqualTo(2 * stepMillis);
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void suspensionOrRebootThatAllWorkersMeasuredDoesNotExtendANewTimeout(long bootIdChange) {
    openWaitBeforeOutage();
    endOutage(0, addWorkers(createBatch(NODE_ID, BOOT_ID, 0), 0, 0));
    endOutage(
        OUTAGE_MILLIS,
        addWorkers(createBatch(NODE_ID, BOOT_ID + bootIdChange, 0), OUTAGE_MILLIS, OUTAGE_MILLIS));

    moveTime(MAX_DRIFT_MILLIS);
    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void catchUpThatOneWorkerDidNotMeasureDoesNotShortenANewTimeout(boolean isListed) {
    openWaitBeforeOutage();
    endOutage(0, addWorkers(createBatch(NODE_ID, BOOT_ID, 0), 0, 0));
    long[] uptimesMillis = isListed ? new long[] {OUTAGE_MILLIS, 0} : new long[] {OUTAGE_MILLIS};
    endOutage(OUTAGE_MILLIS, addWorkers(createBatch(NODE_ID, BOOT_ID, 0), uptimesMillis));

    assertThat(run.describe().getOpenWait().getDeadline())
        .isEqualTo(partition.now + OUTAGE_MILLIS + TIMEOUT_MILLIS);
  }

  private static CommandBatch.Builder addWorkers(
      CommandBatch.Builder batch, long... uptimesMillis) {
    for (int index = 0; index < uptimesMillis.length; index++) {
      batch
          .addUptimesBuilder()
          .setWorkerInstanceId(index + 1L)
          .setMinMs(uptimesMillis[index])
          .setMaxMs(uptimesMillis[index]);
    }
    return batch;
  }

  @Test
  @ExpectedToFail("Without the uptimes of all workers, no clock measures the suspension")
  void suspensionOfAllMachinesDoesNotExtendANewTimeout() {
    openWaitBeforeOutage();
    endOutage(OUTAGE_MILLIS, createBatch(NODE_ID, BOOT_ID, 0));

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void outageThatTheNextLeaderMeasuredDoesNotExtendANewTimeout() {
    openWaitBeforeOutage();
    endOutage(OUTAGE_MILLIS, CommandBatch.newBuilder().setElapsedMs(OUTAGE_MILLIS));

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void outageBeforeARestartDoesNotExtendANewTimeout() {
    openWaitBeforeOutage();
    endOutage(OUTAGE_MILLIS, createBatch(NODE_ID, BOOT_ID, OUTAGE_MILLIS));

    moveTime(MAX_DRIFT_MILLIS);
    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  @ExpectedToFail("No clock tells a reboot of all machines from the correction of slow clocks")
  void outageBeforeARebootOfAllMachinesDoesNotExtendANewTimeout() {
    openWaitBeforeOutage();
    endOutage(OUTAGE_MILLIS, createBatch(NODE_ID, BOOT_ID + 1, 0));

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void uptimeOfAnotherMachineDoesNotShortenANewTimeout(int nodeIdChange, long bootIdChange) {
    openWaitBeforeOutage();
    endOutage(
        DAY_MILLIS / 2, createBatch(NODE_ID + nodeIdChange, BOOT_ID + bootIdChange, DAY_MILLIS));
    // An unmeasured advance of over 1 s would count as a correction.
    for (long elapsedMillis = 0; elapsedMillis < OUTAGE_MILLIS; elapsedMillis += 1_000) {
      moveTime(1_000);
    }

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"500, 0", "500, 800", "3600000, 0", "3600000, 800"})
  void correctionDuringARestartDoesNotShortenANewTimeout(long correctionMillis, long widthMillis) {
    openWaitBeforeOutage();
    long trueTime = partition.now + OUTAGE_MILLIS + correctionMillis;
    endOutage(
        OUTAGE_MILLIS + correctionMillis - widthMillis,
        createBatch(NODE_ID, BOOT_ID, OUTAGE_MILLIS).setLatest(trueTime));
    moveTime(widthMillis);

    moveTime(MAX_DRIFT_MILLIS);
    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  private void openWaitBeforeOutage() {
    moveTime(-DAY_MILLIS);
    run.openWait(createWait("a").setTimeoutMs(OUTAGE_MILLIS + TIMEOUT_MILLIS));
    partition.engine.beginBatch(
        createBatch(NODE_ID, BOOT_ID, 0).setEarliest(partition.now).build());
  }

  private void endOutage(long advanceMillis, CommandBatch.Builder batch) {
    partition.now += advanceMillis;
    partition.engine.beginBatch(batch.setEarliest(partition.now).build());
  }

  static CommandBatch.Builder createBatch(int nodeId, long bootId, long uptimeMillis) {
    return CommandBatch.newBuilder()
        .setElapsedMs(0)
        .addUptimes(
            MachineUptime.newBuilder()
                .setNodeId(nodeId)
                .setBootId(bootId)
                .setMinMs(uptimeMillis)
                .setMaxMs(uptimeMillis));
  }

  @Test
  void correctionOfSlowClocksRestoresEarlierDeadline() {
    run.openWait(createWait("a").setTimeoutMs(TIMEOUT_MILLIS));
    moveTime(-DAY_MILLIS);
    run.send("other", "r1");
    moveTime(DAY_MILLIS);

    assertTimeoutAfter(TIMEOUT_MILLIS);
  }

  @Test
  void runToRunSendReachesRunThatStartedBeforeTheRewind() {
    TestRun receiver = partition.startRun("receiver");
    moveTime(-DAY_MILLIS);

    run.sendToRun("receiver", "a");
    run.deliverNext();

    assertThat(receiver.listEvents()).hasSize(1);
  }

  /** Applies an entry, and then the expiry that a leader would propose. */
  private void moveTime(long millis) {
    partition.now += millis;
    partition.beginBatch();
    if (run.getDueTime(Table.TIMERS) <= partition.now + partition.engine.getTotalRewindMillis()) {
      run.expire();
    }
  }

  private void assertTimeoutAfter(long millis) {
    moveTime(millis - 1);
    assertThat(run.describe().hasOpenWait()).isTrue();
    moveTime(1);
    assertThat(run.describe().hasOpenWait()).isFalse();
    assertThat(run.getLastWait().getDeadline()).isEqualTo(partition.now);
  }
}
