package dev.mailrun.server.dispatch;

import static dev.mailrun.server.partition.TestCommands.createCompletion;
import static dev.mailrun.server.partition.TestCommands.createStart;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Task;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitLimitTest {
  private static final int QUEUED_COUNT = 2 * CommitLimit.MIN_LIMIT;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tasksWaitForQueuedCommitsOnlyWhileTheLoopIsSaturated(boolean isSaturated) {
    var harness = new LeaderHarness();
    harness.dispatcher.setLoopMeter(() -> isSaturated ? harness.loop.getNanoTime() : 0);
    var worker = new TestWorker(harness, "build", 10_000);
    harness.advanceMillis(ReconnectPeriod.MAX_DURATION_MILLIS);
    for (int index = 0; index < QUEUED_COUNT; index++) {
      harness.submit(createStart("first-" + index));
    }
    List<Task> tasks = worker.takeTasksAfter(500);
    assertThat(tasks).hasSize(QUEUED_COUNT);

    harness.setCommitDelayMillis(200);
    harness.submit(createStart("second"));
    harness.advanceMillis(100);
    tasks.forEach(task -> worker.commit(createCompletion(task)));

    assertThat(worker.takeTasksAfter(180)).hasSize(isSaturated ? 0 : 1);
    assertThat(worker.takeTasksAfter(100)).hasSize(isSaturated ? 1 : 0);
  }

  @Test
  void workflowWithLessThanItsShareIsNotHeldBack() {
    CommitLimit limit = createFullLimit(0);

    assertThat(limit.canStartTask(CommitLimit.MIN_LIMIT / 2 - 1)).isTrue();
    assertThat(limit.canStartTask(CommitLimit.MIN_LIMIT / 2)).isFalse();
  }

  @Test
  void tasksThatKeepCommittingLeaveAShareToNewOnes() {
    CommitLimit limit = createFullLimit(0);
    int taskCount = 0;

    for (int count = 0; count < 10 * CommitLimit.ANSWERS_PER_TASK; count++) {
      limit.recordAnswer();
      limit.recordCommit();
      if (limit.canStartTask(QUEUED_COUNT)) {
        limit.recordTask();
        taskCount++;
      }
    }

    assertThat(taskCount).isEqualTo(10);
  }

  @Test
  void heldTasksStartOnlyUpToTheLimit() {
    CommitLimit limit = createFullLimit(0);
    assertThat(limit.canStartTask(QUEUED_COUNT)).isFalse();
    for (int count = 0; count < QUEUED_COUNT - 100; count++) {
      limit.recordAnswer();
    }

    int taskCount = 0;
    for (; taskCount < QUEUED_COUNT && limit.canStartTask(QUEUED_COUNT); taskCount++) {
      limit.recordTask();
    }

    assertThat(taskCount).isEqualTo(CommitLimit.MIN_LIMIT - 100);
  }

  @Test
  void promptlyAnsweredTasksAreNotLimitedAfterAHold() {
    CommitLimit limit = createFullLimit(0);
    assertThat(limit.canStartTask(QUEUED_COUNT)).isFalse();
    for (int count = 0; count < QUEUED_COUNT; count++) {
      limit.recordAnswer();
    }

    int taskCount = 0;
    for (; taskCount < 10 * QUEUED_COUNT && limit.canStartTask(QUEUED_COUNT); taskCount++) {
      limit.recordTask();
      limit.recordCommit();
      limit.recordFirstCommit();
      limit.recordAnswer();
    }

    assertThat(taskCount).isEqualTo(10 * QUEUED_COUNT);
  }

  @Test
  void noTaskIsHeldBackWhileBackgroundWorkCanYield() {
    CommitLimit limit = createFullLimit(0);
    limit.setBackgroundSource(() -> true);

    limit.recordTurn(2, SECONDS.toNanos(1) + MILLISECONDS.toNanos(50));
    assertThat(limit.canStartTask(QUEUED_COUNT)).isTrue();
  }

  @Test
  void fastNodeMayQueueTheCommitsOfFourPeriods() {
    assertThat(createFullLimit(6 * QUEUED_COUNT).canStartTask(QUEUED_COUNT)).isTrue();
    assertThat(createFullLimit(4 * QUEUED_COUNT).canStartTask(QUEUED_COUNT)).isFalse();
  }

  @Test
  void holdingIsReportedForOnePeriod() {
    CommitLimit limit = createFullLimit(0);
    assertThat(limit.canStartTask(QUEUED_COUNT)).isFalse();

    limit.recordTurn(2, SECONDS.toNanos(2));
    assertThat(limit.isHoldingTasks()).isTrue();

    limit.recordTurn(2, SECONDS.toNanos(3));
    assertThat(limit.isHoldingTasks()).isFalse();
  }

  /** Returns the limit of two workflows after a saturated second with {@code answerCount} tasks. */
  private static CommitLimit createFullLimit(int answerCount) {
    var limit = new CommitLimit(0);
    var busyNanos = new long[1];
    limit.setLoopMeter(() -> busyNanos[0]);
    for (int count = 0; count < answerCount + QUEUED_COUNT; count++) {
      limit.recordCommit();
    }
    for (int count = 0; count < answerCount; count++) {
      limit.recordAnswer();
      limit.recordTask();
    }
    busyNanos[0] = SECONDS.toNanos(1);
    limit.recordTurn(2, busyNanos[0]);
    return limit;
  }
}
