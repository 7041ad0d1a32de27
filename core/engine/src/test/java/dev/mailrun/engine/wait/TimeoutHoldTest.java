package dev.mailrun.engine.wait;

import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.SetTimeoutHold;
import org.junit.jupiter.api.Test;

final class TimeoutHoldTest extends EngineTestBase {
  @Test
  void aLateEventWinsWhileTheClusterIsHeld() {
    run.openWait(createWait("payment").setTimeoutMs(1000).setCloseOnTimeout(true));
    setClusterHold(true, 1);
    partition.now += 5000;
    run.expire();

    assertThat(run.describe().getClusterTimeoutsHeld()).isTrue();
    assertThat(run.send("payment", "p1").getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(run.getLastSequences()).containsExactly(1L);
  }

  @Test
  void aWaitThatOpensOverdueTimesOutOnlyAfterANewerRevisionReleasesIt() {
    setClusterHold(true, 2);
    run.openWait(createWait("payment").setTimeoutMs(0).setCloseOnTimeout(true));
    setClusterHold(false, 1);
    run.expire();
    assertThat(run.describe().hasOpenWait()).isTrue();

    setClusterHold(false, 3);
    assertThat(run.send("payment", "p1").getCode()).isEqualTo(RESULT_CODE_EVENT_CLOSED);
  }

  @Test
  void aSleepIsNotHeld() {
    setClusterHold(true, 1);
    run.openWait(createWait().setTimeoutMs(1000));
    partition.now += 1000;
    run.expire();

    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_TIMEOUT);
  }

  @Test
  void theHoldOfARunLastsAcrossGenerationsAndADelayedRelease() {
    setRunHold(false, 1);
    setRunHold(true, 2);
    setRunHold(false, 1);
    run.continueAsNew();
    run.openWait(createWait("payment").setTimeoutMs(1000));
    partition.now += 5000;
    run.expire();
    assertThat(run.describe().hasOpenWait()).isTrue();
    assertThat(run.describe().getTimeoutsHeld()).isTrue();

    setRunHold(false, 3);
    assertThat(run.getLastWait().getResolution()).isEqualTo(WAIT_RESOLUTION_TIMEOUT);
  }

  @Test
  void onlyWaitsForEventsAfterTheirDeadlineAreListedAsOverdue() {
    run.openWait(createWait("payment").setTimeoutMs(1000));
    partition.startRun("overdue").openWait(createWait("payment").setTimeoutMs(10));
    partition.startRun("sleeping").openWait(createWait().setTimeoutMs(10));
    partition.startRun("later").openWait(createWait("payment").setTimeoutMs(1001));
    partition.startRun("unlimited").openWait(createWait("payment"));
    ListRuns.Builder filter =
        ListRuns.newBuilder().setOverdue(true).setOverdueAt(partition.now + 1000).setLimit(1);

    assertThat(partition.listRunIds(filter)).containsExactlyInAnyOrder("order-17", "overdue");
    assertThat(partition.listRunIds(filter.setWorkflow("other"))).isEmpty();
  }

  private void setClusterHold(boolean held, long revision) {
    partition.setPolicy(
        PartitionEngine.DEFAULT_POLICY.toBuilder()
            .setTimeoutsHeld(held)
            .setSettingsRevision(revision));
  }

  @Test
  void delayedReleaseEndsNoLaterHoldAndFurtherHoldsWaitForItsExpiry() {
    setRunHold(false, 1);
    for (int token = 2; token <= 2_048; token++) {
      setRunHold(true, token);
    }
    setRunHold(false, 1);
    assertThat(run.describe().getTimeoutsHeld()).isTrue();

    var release = SetTimeoutHold.newBuilder().setRequestToken(2_049);
    assertThat(run.apply(Command.newBuilder().setSetTimeoutHold(release)).getCode())
        .isEqualTo(RESULT_CODE_OVERLOADED);
    partition.now += 600_000;
    setRunHold(false, 2_049);
    assertThat(run.describe().getTimeoutsHeld()).isFalse();
  }

  private void setRunHold(boolean held, long requestToken) {
    var hold = SetTimeoutHold.newBuilder().setHeld(held).setRequestToken(requestToken);
    assertThat(run.apply(Command.newBuilder().setSetTimeoutHold(hold)).getCode())
        .isEqualTo(RESULT_CODE_OK);
  }
}
