package dev.mailrun.server.dispatch;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.server.partition.TestCommands.createCompletion;
import static dev.mailrun.server.partition.TestCommands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DispatcherTest {
  private final LeaderHarness harness = new LeaderHarness();

  @Test
  void backlogBeyondMemoryReachesALateWorkerOnce() {
    int runCount = 15_000;
    for (int index = 0; index < runCount; index++) {
      harness.submit(createStart("run-" + index));
    }
    harness.advanceMillis(100);

    var worker = new TestWorker(harness, "build", 1_000);
    List<String> runIds = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      List<Task> tasks = worker.takeTasksAfter(100);
      assertThat(tasks).hasSizeLessThanOrEqualTo(1_000);
      tasks.forEach(task -> runIds.add(task.getRunId()));
      tasks.forEach(task -> worker.commit(createCompletion(task)));
      harness.dispatcher.addCredits(worker.session, tasks.size());
    }

    assertThat(runIds).hasSize(runCount).doesNotHaveDuplicates();
  }

  @Test
  void revocationThatCrossedATaskCountsAgainstLaterCredits() {
    harness.submit(createStart("first"));
    var worker = new TestWorker(harness, "build", 1);
    assertThat(worker.takeTasksAfter(50)).hasSize(1);
    harness.submit(createStart("second"));

    harness.dispatcher.addCredits(worker.session, -1);
    harness.dispatcher.addCredits(worker.session, 1);
    assertThat(worker.takeTasksAfter(50)).isEmpty();

    harness.dispatcher.addCredits(worker.session, 1);
    assertThat(worker.takeTasksAfter(50)).hasSize(1);
  }

  @Test
  void taskOfAnEarlierTermCannotCommit() {
    harness.submit(createStart("run"));
    var worker = new TestWorker(harness, "build", 10);
    Task stale = worker.takeTasksAfter(50).getFirst();

    harness.reelect();
    Task current = worker.takeTasksAfter(50).getFirst();
    var staleResult = worker.commit(createCompletion(stale));
    var currentResult = worker.commit(createCompletion(current));
    harness.advanceMillis(50);

    assertThat(staleResult.get().getCode()).isEqualTo(RESULT_CODE_TASK_LOST);
    assertThat(currentResult.get().getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void releasedTaskCannotCommitAheadOfItsNextHolder() {
    harness.submit(createStart("run"));
    var former = new TestWorker(harness, "build", 1);
    Task stale = former.takeTasksAfter(50).getFirst();
    harness.dispatcher.release(former.session, stale.getToken());
    assertThat(new TestWorker(harness, "build", 1).takeTasksAfter(50)).hasSize(1);

    var staleResult = former.commit(createCompletion(stale));
    harness.advanceMillis(50);

    assertThat(staleResult.get().getCode()).isEqualTo(RESULT_CODE_TASK_LOST);
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_RUNNING);
  }

  @Test
  void workerWithTooManyWorkflowsUsesUpNoneOfTheLimit() {
    var link = new TestWorker(harness, "build", 0);
    var oversized = WorkerHello.newBuilder();
    for (int index = 0; index < Dispatcher.MAX_WORKFLOWS; index++) {
      oversized.addWorkflows("workflow-" + index);
    }
    var valid = WorkerHello.newBuilder().addWorkflows("other");

    assertThat(harness.dispatcher.attach(link, oversized.build())).isNull();
    assertThat(harness.dispatcher.attach(link, valid.build())).isNotNull();
  }

  @Test
  void commitInFlightIsAppliedBeforeTheTaskOfADeadWorkerMoves() {
    harness.submit(createStart("run"));
    var dying = new TestWorker(harness, "build", 1);
    Task task = dying.takeTasksAfter(50).getFirst();
    var survivor = new TestWorker(harness, "build", 1);

    harness.setCommitDelayMillis(500);
    dying.commit(createCompletion(task));
    harness.dispatcher.detach(dying.session);

    assertThat(survivor.takeTasksAfter(2_000)).isEmpty();
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_COMPLETED);
  }

  @Test
  void deathsBesideOtherRunsNeverPark() {
    harness.submit(createStart("run"));

    crashWorkers(20, false);

    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_RUNNING);
  }

  @Test
  void runThatKillsWorkersAloneParksUntilANewBuildArrives() {
    harness.submit(createStart("run"));
    crashWorkers(20, true);
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);

    var fixed = new TestWorker(harness, "fixed", 10);
    fixed.commit(createCompletion(fixed.takeTasksAfter(500).getFirst()));
    harness.advanceMillis(50);

    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_COMPLETED);
  }

  @Test
  void runsCountAsDelayedOnlyWhileCreditsWaitForTheLog() {
    var worker = new TestWorker(harness, "build", 10);
    for (int index = 0; index < 100; index++) {
      harness.submit(createStart("run-" + index));
    }
    List<Task> tasks = worker.takeTasksAfter(50);
    runTurns(50);
    assertThat(harness.dispatcher.getDelayedRunCount()).isZero();

    harness.setCommitDelayMillis(500);
    tasks.forEach(task -> worker.commit(createCompletion(task)));
    runTurns(50);
    assertThat(harness.dispatcher.getDelayedRunCount()).isEqualTo(90);

    runTurns(600);
    assertThat(harness.dispatcher.getDelayedRunCount()).isZero();
  }

  @Test
  void runThatLoadsWhileTheCreditsRunOutStillCountsAsDelayed() {
    var worker = new TestWorker(harness, "build", 0);
    int runCount = 2_000; // More than the cache holds.
    for (int index = 0; index < runCount; index++) {
      harness.submit(createStart("run-" + index));
    }
    harness.advanceMillis(1_000);

    harness.setCommitDelayMillis(500);
    harness.dispatcher.addCredits(worker.session, 10);
    worker.takeTasksAfter(50).forEach(task -> worker.commit(createCompletion(task)));
    runTurns(50);

    assertThat(harness.dispatcher.getDelayedRunCount()).isEqualTo(runCount - 10);
  }

  @Test
  void workerThatKeepsUpGetsConsecutiveTasksUntilItsSliceEnds() {
    List<Integer> workerIndexes = dispatchOneTaskEvery5Millis(200, true);

    long switchCount =
        IntStream.range(1, workerIndexes.size())
            .filter(index -> !workerIndexes.get(index).equals(workerIndexes.get(index - 1)))
            .count();
    assertThat(switchCount).isBetween(3L, 5L);
    assertThat(workerIndexes).hasSize(200).contains(0, 1, 2, 3);
  }

  @Test
  void tasksOfSlowHandlersSpreadOverAllWorkers() {
    assertThat(dispatchOneTaskEvery5Millis(12, false)).hasSize(12).contains(0, 1, 2, 3);
  }

  /** Returns, for each task, the index of the one of four workers that received it. */
  private List<Integer> dispatchOneTaskEvery5Millis(int taskCount, boolean commitTasks) {
    List<TestWorker> workers =
        Stream.generate(() -> new TestWorker(harness, "build", 1_000)).limit(4).toList();
    List<Integer> workerIndexes = new ArrayList<>();
    for (int count = 0; count < taskCount; count++) {
      harness.submit(createStart("run-" + count));
      harness.advanceMillis(5);
      for (int index = 0; index < workers.size(); index++) {
        for (Task task : workers.get(index).takeTasksAfter(0)) {
          workerIndexes.add(index);
          if (commitTasks) {
            workers.get(index).commit(createCompletion(task));
          }
        }
      }
    }
    return workerIndexes;
  }

  private void runTurns(int turnCount) {
    for (int turn = 0; turn < turnCount; turn++) {
      harness.turns.requestTurn();
      harness.advanceMillis(1);
    }
  }

  private void crashWorkers(int crashCount, boolean announceIsolatedTasks) {
    for (int crash = 0; crash < crashCount; crash++) {
      var worker = new TestWorker(harness, "build", 10);
      for (Task task : worker.takeTasksAfter(5_000)) {
        if (announceIsolatedTasks) {
          harness.dispatcher.markExecutingAlone(worker.session, task.getToken());
        }
      }
      harness.dispatcher.detach(worker.session);
    }
    harness.advanceMillis(1_000);
  }

  private RunStatus getStatus() {
    var description = harness.describe("run", 0);
    harness.advanceMillis(10);
    return description.get().getRun().getStatus();
  }
}
