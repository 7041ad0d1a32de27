package dev.mailrun.server.partition;

import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.SetTimeoutHold;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimerServiceTest {
  /** More than a due queue keeps in memory. */
  private static final int STORM_SIZE = 12_000;

  private final LeaderHarness harness = new LeaderHarness();
  private final TestWorker worker = new TestWorker(harness, "build", 60_000);
  private final long deadline = harness.getTime() + 20_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2_000})
  void stormProposesOneExpiryPerWaitHoweverSlowCommitsAre(long commitDelayMillis) {
    worker.openWaits(STORM_SIZE, deadline);
    harness.setCommitDelayMillis(commitDelayMillis);

    assertThat(worker.takeTasksAfter(deadline - harness.getTime() - 1)).isEmpty();
    List<Task> tasks = worker.takeTasksAfter(400_000);

    assertThat(tasks).extracting(Task::getRunId).hasSize(STORM_SIZE).doesNotHaveDuplicates();
    assertThat(tasks)
        .map(task -> HistoryBlocks.expand(task.getHistoryList()).getFirst())
        .allMatch(entry -> entry.getWait().getResolution() == WAIT_RESOLUTION_TIMEOUT);
    assertThat(harness.appliedCommands).filteredOn(Command::hasExpire).hasSize(STORM_SIZE);
  }

  @Test
  void expiryThatNeverCommittedIsProposedAgainInTheNextTerm() {
    worker.openWaits(1, deadline);
    harness.setCommitDelayMillis(1_000);
    assertThat(worker.takeTasksAfter(deadline - harness.getTime() + 500)).isEmpty();

    harness.setCommitDelayMillis(1);
    harness.reelect();

    assertThat(worker.takeTasksAfter(50)).hasSize(1);
  }

  /** The possible lag is only an upper bound, which need not shrink when time catches up. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpWithAnUnchangedPossibleLagKeepsDurationOfTimeout(boolean changesTerm) {
    harness.setPossibleLagMillis(3_600_000);
    harness.submit(TestCommands.createStart("run-0"));
    Task task = worker.takeTasksAfter(100).getFirst();
    worker.commit(TestCommands.createWait(task, WaitEntry.newBuilder().setTimeoutMs(60_000)));
    harness.advanceMillis(30_000);

    if (changesTerm) {
      harness.reelect();
    }
    harness.catchUpClusterTime(20_000);

    assertThat(worker.takeTasksAfter(30_000)).isEmpty();
    assertThat(worker.takeTasksAfter(70)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 10000", "69, 0", "20000, 10000"})
  void endOfPossibleLagKeepsDurationOfTimeout(long catchUpMillis, long outageMillis) {
    harness.setPossibleLagMillis(3_600_000);
    harness.submit(TestCommands.createStart("run-0"));
    Task task = worker.takeTasksAfter(100).getFirst();
    worker.commit(TestCommands.createWait(task, WaitEntry.newBuilder().setTimeoutMs(60_000)));
    harness.advanceMillis(30_000 - outageMillis);
    harness.refusesProposals = true;
    harness.advanceMillis(outageMillis);
    harness.reelect();

    harness.catchUpClusterTime(catchUpMillis);
    harness.setPossibleLagMillis(0);
    harness.refusesProposals = false;

    assertThat(worker.takeTasksAfter(30_000)).isEmpty();
    assertThat(worker.takeTasksAfter(70)).hasSize(1);
  }

  @Test
  void newLeaderRecordsOverdueTimeoutsWithinFiveSecondsDespiteSlowCommits() {
    worker.openWaits(2_200, deadline);
    harness.advanceMillis(deadline - harness.getTime() - 1);
    harness.setCommitDelayMillis(200);

    harness.reelect();

    assertThat(worker.takeTasksAfter(5_000)).hasSize(2_200);
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 800})
  void suddenlySlowDiskDoesNotThrottleTimeouts(long commitDelayMillis) {
    worker.openWaits(1_500, deadline);
    harness.advanceMillis(deadline - harness.getTime() - 1);

    harness.setCommitDelayMillis(commitDelayMillis);

    assertThat(worker.takeTasksAfter(3_000)).hasSize(1_500);
  }

  @Test
  void liveEventOvertakesTheStorm() {
    worker.openWaits(STORM_SIZE, deadline);
    worker.takeTasksAfter(deadline - harness.getTime() + 20);

    harness.submit(TestCommands.createStart("live"));

    assertThat(worker.takeTasksAfter(10))
        .extracting(Task::getRunId)
        .contains("live")
        .hasSizeLessThan(STORM_SIZE / 4);
  }

  @Test
  void readSeesDecidedTimeoutsThatAreNotWrittenYet() {
    worker.openWaits(STORM_SIZE, deadline);
    worker.takeTasksAfter(deadline - harness.getTime() + 10);

    var reads =
        List.of(harness.describe("run-1", 0), harness.describe("run-" + (STORM_SIZE - 1), 0));
    harness.advanceMillis(10);

    assertThat(harness.appliedCommands).filteredOn(Command::hasExpire).hasSizeLessThan(2_000);
    assertThat(reads).allMatch(read -> read.get() != null && !read.get().getRun().hasOpenWait());
  }

  @Test
  void waitThatAnEventResolvedCostsNoExpiry() {
    worker.openWaits(1, harness.getTime() + 6_500);
    harness.submit(TestCommands.createSend("run-0"));

    assertThat(worker.takeTasksAfter(10_000)).hasSize(1);
    assertThat(harness.appliedCommands).noneMatch(Command::hasExpire);
  }

  @Test
  void timeoutFiresAfterOverlappingHoldsOfTheRunAndTheCluster() {
    worker.openWaits(1, deadline);
    setRunHold(true);
    assertThat(worker.takeTasksAfter(deadline - harness.getTime() + 1_000)).isEmpty();
    setClusterHold(true);
    setRunHold(false);
    assertThat(worker.takeTasksAfter(1_000)).isEmpty();

    setClusterHold(false);

    assertThat(worker.takeTasksAfter(1_000)).hasSize(1);
  }

  @Test
  void timeoutFiresAfterAReleaseThatCommitsAcrossTheDeadline() {
    worker.openWaits(1, deadline);
    setRunHold(true);
    harness.advanceMillis(deadline - harness.getTime() - 100);
    harness.setCommitDelayMillis(200);

    setRunHold(false);

    assertThat(worker.takeTasksAfter(2_000)).hasSize(1);
  }

  private void setRunHold(boolean held) {
    var hold = SetTimeoutHold.newBuilder().setHeld(held).setRequestToken(held ? 1 : 2);
    harness.submit(Command.newBuilder().setRunId("run-0").setSetTimeoutHold(hold).build());
  }

  private void setClusterHold(boolean held) {
    harness.policy =
        harness.policy.toBuilder()
            .setTimeoutsHeld(held)
            .setSettingsRevision(harness.policy.getSettingsRevision() + 1)
            .build();
    harness.turns.requestTurn();
    harness.advanceMillis(1_000);
  }
}
