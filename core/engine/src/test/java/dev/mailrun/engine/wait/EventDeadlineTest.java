package dev.mailrun.engine.wait;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_CLOSE_EVENT_AT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SetTimeoutHold;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventDeadlineTest extends EngineTestBase {
  private static final long DEADLINE = TestPartition.START_TIME + 1_000;

  private int sendCount;

  private static HistoryEntry createClosing(String name, long time) {
    var marker =
        MarkerEntry.newBuilder().setKind(MARKER_KIND_CLOSE_EVENT_AT).setName(name).setValue(time);
    return HistoryEntry.newBuilder().setMarker(marker).build();
  }

  private void closeAt(String name, long time) {
    run.commit(createCommit(createClosing(name, time)));
  }

  private ResultCode sendAt(long time, String name) {
    partition.now = time;
    return run.send(name, "r" + sendCount++).getCode();
  }

  private void holdRun(boolean held) {
    run.apply(Command.newBuilder().setSetTimeoutHold(SetTimeoutHold.newBuilder().setHeld(held)));
  }

  private void holdCluster(boolean held) {
    partition.setPolicy(partition.engine.getPolicy().toBuilder().setTimeoutsHeld(held));
  }

  @Test
  void stampDecidesEachSendWithoutATimer() {
    closeAt("change", DEADLINE);

    assertThat(sendAt(DEADLINE - 1, "change")).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(sendAt(DEADLINE, "change")).isEqualTo(RESULT_CODE_EVENT_CLOSED);
    assertThat(sendAt(DEADLINE, "scan")).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(run.send("change", "r0").getCode()).isEqualTo(RESULT_CODE_DUPLICATE);
    run.openWait(createWait("change"));
    assertThat(run.getLastSequences()).containsExactly(1L);
  }

  @Test
  void earliestTimeAppliesAcrossGenerations() {
    closeAt("change", DEADLINE + 5);
    closeAt("change", DEADLINE);
    run.continueAsNew();
    closeAt("change", DEADLINE + 10);

    assertThat(sendAt(DEADLINE, "change")).isEqualTo(RESULT_CODE_EVENT_CLOSED);
    assertThat(run.getDueTime(Table.TIMERS)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void waitWithoutDeadlineEndsWhenItsLastNameCloses() {
    closeAt("past", 0);
    closeAt("first", DEADLINE);
    closeAt("last", DEADLINE + 5);
    run.openWait(createWait("past", "first", "last"));

    partition.now = DEADLINE + 4;
    run.expire();
    assertThat(run.describe().hasOpenWait()).isTrue();
    partition.now++;
    assertThat(partition.findDueRunIds(Table.TIMERS)).containsExactly(run.runId());
    run.expire();
    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_TIMEOUT);
  }

  @Test
  void waitWithAnOpenNameHasNoDeadline() {
    closeAt("change", DEADLINE);
    run.openWait(createWait("change", "scan"));

    assertThat(run.describe().getOpenWait().hasDeadline()).isFalse();
  }

  @Test
  void laterHoldDoesNotReopenTheName() {
    closeAt("change", DEADLINE);
    assertThat(run.getDueTime(Table.TIMERS)).isEqualTo(DEADLINE);
    partition.now = DEADLINE;
    run.expire();
    holdCluster(true);

    assertThat(sendAt(DEADLINE + 1, "change")).isEqualTo(RESULT_CODE_EVENT_CLOSED);
  }

  private boolean isTimeoutHeld() {
    return partition.<Boolean>callPinned(run.runId(), partition.engine::isTimeoutHeld);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdKeepsAWaitWithoutDeadlineOnlyWhileANameIsOpen(boolean isNameOpen) {
    closeAt("first", DEADLINE);
    closeAt("last", isNameOpen ? DEADLINE + 5 : DEADLINE);
    closeAt("other", DEADLINE + 5);
    run.openWait(createWait("first", "last"));
    partition.now = DEADLINE;
    partition.getRun("unrelated").expire();
    holdCluster(true);
    partition.now = DEADLINE + 10;

    assertThat(isTimeoutHeld()).isEqualTo(isNameOpen);
    run.expire();
    assertThat(run.describe().hasOpenWait()).isEqualTo(isNameOpen);
    assertThat(sendAt(DEADLINE + 10, "last"))
        .isEqualTo(isNameOpen ? RESULT_CODE_ACCEPTED : RESULT_CODE_EVENT_CLOSED);
  }

  @Test
  void heldNameStaysOpenAndDelaysNoSleep() {
    closeAt("change", DEADLINE);
    run.openWait(createWait().setDeadline(DEADLINE + 500));
    holdCluster(true);
    partition.now = DEADLINE;
    run.expire();

    assertThat(run.getDueTime(Table.TIMERS)).isEqualTo(DEADLINE + 500);
    assertThat(sendAt(DEADLINE + 1, "change")).isEqualTo(RESULT_CODE_ACCEPTED);
    holdCluster(false);
    assertThat(sendAt(DEADLINE + 2, "change")).isEqualTo(RESULT_CODE_EVENT_CLOSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseBetweenTwoHoldsClosesTheNameUnlessTheRunIsHeld(boolean isRunHeld) {
    closeAt("change", DEADLINE);
    holdRun(isRunHeld);
    holdCluster(true);
    partition.now = DEADLINE;
    run.expire();
    partition.now++;
    holdCluster(false);
    holdCluster(true);
    holdRun(false);

    assertThat(sendAt(DEADLINE + 2, "change"))
        .isEqualTo(isRunHeld ? RESULT_CODE_ACCEPTED : RESULT_CODE_EVENT_CLOSED);
  }

  @Test
  void lateEventWinsDuringTheHoldOfItsRun() {
    holdRun(true);
    closeAt("change", 0);
    run.openWait(createWait("change"));

    assertThat(sendAt(DEADLINE, "change")).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(run.getLastSequences()).containsExactly(1L);
    holdRun(false);
    holdCluster(true);
    assertThat(sendAt(DEADLINE, "change")).isEqualTo(RESULT_CODE_EVENT_CLOSED);
  }

  private void passDeadlineDuringHold() {
    closeAt("change", DEADLINE);
    holdCluster(true);
    sendAt(DEADLINE + 3_600_000, "scan");
  }

  private ResultCode sendAfterRestore() {
    List<RunRow> rows = partition.exportRows();
    TestPartition target = mode.createPartition();
    target.now = partition.now;
    target.restoreRows(rows, PartitionEngine.STATE_MACHINE_VERSION);
    return target.getRun("order-17").send("change", "late").getCode();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDoesNotReopenANameThatClosedAtARelease(boolean isHeldAgain) {
    passDeadlineDuringHold();
    assertThat(sendAfterRestore()).isEqualTo(RESULT_CODE_ACCEPTED);
    holdCluster(false);
    holdCluster(isHeldAgain);

    assertThat(sendAfterRestore()).isEqualTo(RESULT_CODE_EVENT_CLOSED);
  }

  /** A continuous backup has only the records that have changed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sweepAfterAReleaseRecordsTheClosing(boolean isHeldAgain) {
    passDeadlineDuringHold();
    holdCluster(false);
    holdCluster(isHeldAgain);
    partition.sweep();

    assertThat(
            partition.<Boolean>callPinned(
                "order-17", handle -> handle.getRun().mailbox.isNameOpen("change")))
        .isFalse();
  }

  @Test
  void nameClosesBetweenTwoHoldsAfterACorrectionOfTime() {
    passDeadlineDuringHold();
    partition.correctTime(-3_600_500);
    holdCluster(false);
    partition.sweep();
    partition.now = DEADLINE;
    partition.findDueRunIds(Table.TIMERS).forEach(runId -> partition.getRun(runId).expire());
    holdCluster(true);

    assertThat(sendAt(DEADLINE + 1, "change")).isEqualTo(RESULT_CODE_EVENT_CLOSED);
  }

  @Test
  void holdDoesNotReopenANameWhoseTimerIsLate() {
    closeAt("change", DEADLINE);
    holdCluster(true);
    partition.now = DEADLINE;
    holdCluster(false);
    holdCluster(true);
    closeAt("other", DEADLINE - 1);

    assertThat(sendAt(DEADLINE, "change")).isEqualTo(RESULT_CODE_EVENT_CLOSED);
    assertThat(sendAt(DEADLINE, "other")).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void holdOfTheClusterKeepsANameWhoseTimePassedWhileTheRunWasFailed() {
    closeAt("change", DEADLINE);
    run.fail();
    partition.now = DEADLINE;
    partition.beginBatch();
    holdCluster(true);
    run.apply(
        Command.newBuilder().setReset(ResetRun.newBuilder().setPosition(1).setRequestToken(1)));

    assertThat(sendAt(DEADLINE, "change")).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void closedRunHasNoTimer() {
    closeAt("change", DEADLINE);
    run.complete();

    assertThat(run.getDueTime(Table.TIMERS)).isEqualTo(Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitEndsWithTheDeadlineThatExceedsTheLimit(boolean isPartial) {
    CommitTask.Builder commit = createCommit().setPartial(isPartial);
    IntStream.range(0, 2_000)
        .forEach(index -> commit.addEntries(createClosing("n" + index, DEADLINE)));

    assertThat(run.commit(commit).getTaskContinues()).isFalse();

    assertThat(run.describe().getFailure().getMessage()).contains("257 names");
    assertThat(run.describe().getHistoryLength()).isEqualTo(257);
  }

  @Test
  void namesThatRepeatOrCloseAtOnceDoNotCountTowardTheLimit() {
    CommitTask.Builder commit = createCommit();
    for (int index = 0; index < 300; index++) {
      commit.addEntries(createClosing("repeated", DEADLINE + index));
      commit.addEntries(createClosing("n" + index, DEADLINE));
      commit.addEntries(createClosing("n" + index, 1));
      commit.addEntries(createClosing("n" + index, DEADLINE));
    }

    assertThat(run.commit(commit).getTaskContinues()).isTrue();

    assertThat(run.describe().getHistoryLength()).isEqualTo(1_200);
  }

  @Test
  void tooManyDeadlinesParkTheRunAndStillApply() {
    IntStream.range(0, 256).forEach(index -> closeAt("name" + index, DEADLINE));
    assertThat(run.describe().getStatus()).isEqualTo(RUN_STATUS_RUNNING);

    closeAt("change", DEADLINE);

    assertThat(run.describe().getFailure().getMessage()).contains("257 names");
    assertThat(sendAt(DEADLINE, "change")).isEqualTo(RESULT_CODE_EVENT_CLOSED);
  }
}
