package dev.mailrun.server.dispatch;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.server.partition.TestCommands.createCommit;
import static dev.mailrun.server.partition.TestCommands.createCompletion;
import static dev.mailrun.server.partition.TestCommands.createStart;
import static dev.mailrun.server.partition.TestCommands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ReclaimReport;
import dev.mailrun.protocol.ReclaimTask;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.SuspectReport;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import dev.mailrun.testing.ExpectedToFail;
import dev.mailrun.transport.TurnScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
      worker.addCredits(tasks.size());
    }

    assertThat(runIds).hasSize(runCount).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"true, 75", "false, 0"})
  void waitingRunsAreBlockedByTheFractionOfTasksThatWaitForASaturatedLoop(
      boolean isSaturated, int expectedCount) {
    harness.dispatcher.setLoopMeter(() -> isSaturated ? harness.loop.getNanoTime() : 0);
    var worker = new TestWorker(harness, "build", 4);
    harness.advanceMillis(ReconnectPeriod.MAX_DURATION_MILLIS);
    for (int index = 0; index < 104; index++) {
      harness.submit(createStart("run-" + index));
    }
    List<Task> tasks = worker.takeTasksAfter(100);
    assertThat(harness.dispatcher.countBlockedRuns()).isZero();

    harness.setCommitDelayMillis(200);
    tasks.subList(0, 3).forEach(task -> worker.commit(createCompletion(task)));
    harness.advanceMillis(100);
    assertThat(harness.dispatcher.countBlockedRuns()).isEqualTo(expectedCount);

    harness.advanceMillis(200);
    assertThat(harness.dispatcher.countBlockedRuns()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 11", "20, 0"})
  void onlyCommitsOfAFastHandlerAreExpedited(int stepMillis, int expectedExpeditedCount) {
    harness.submit(createStart("run"));
    var worker = new TestWorker(harness, "build", 1);
    Task.Builder task = worker.takeTasksAfter(50).getFirst().toBuilder();
    var step =
        HistoryEntry.newBuilder()
            .setStep(
                StepEntry.newBuilder().setName("step").setResult(Payload.getDefaultInstance()));

    for (int position = 0; position < 12; position++) {
      harness.advanceMillis(stepMillis);
      var result =
          worker.commit(
              createCommit(
                  task.setHistoryLength(position).build(),
                  CommitTask.newBuilder().addEntries(step)));
      harness.advanceMillis(5);
      assertThat(result.get().getTaskContinues()).isTrue();
    }

    assertThat(harness.turns.getAwaitedTurnCount()).isEqualTo(expectedExpeditedCount);
  }

  @ParameterizedTest
  @CsvSource({"4, 4, 1", "4, 5, 1", "5, 4, 1", "5, 5, 1", "3, 4, 0", "3, 5, 0"})
  void workerOfEachSupportedProtocolGetsTasksFromVersion4On(
      int stateMachineVersion, int protocolVersion, int expectedTaskCount) {
    harness.setStateMachineVersion(stateMachineVersion);
    harness.submit(createStart("run"));
    var hello = TestWorker.createHello("build").setProtocolVersion(protocolVersion);
    var worker = new TestWorker(harness, hello, 1);
    worker.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 20));

    assertThat(worker.takeTasksAfter(500)).hasSize(expectedTaskCount);
  }

  @Test
  void revocationThatCrossedATaskCountsAgainstLaterCredits() {
    harness.submit(createStart("first"));
    var worker = new TestWorker(harness, "build", 1);
    assertThat(worker.takeTasksAfter(50)).hasSize(1);
    harness.submit(createStart("second"));

    worker.addCredits(-1);
    worker.addCredits(1);
    assertThat(worker.takeTasksAfter(50)).isEmpty();

    worker.addCredits(1);
    assertThat(worker.takeTasksAfter(50)).hasSize(1);
  }

  @Test
  void taskThatWaitedForTheLogReturnsItsCreditWhenTheTermEnds() {
    harness.submit(createStart("run"));
    harness.advanceMillis(50);
    harness.setCommitDelayMillis(500);
    var worker = new TestWorker(harness, "build", 1);
    assertThat(worker.takeTasksAfter(100)).isEmpty();

    harness.reelect();

    assertThat(worker.takeTasksAfter(1_000)).hasSize(1);
  }

  @Test
  void taskThatWaitedForTheLogRestoresItsWorkflowLimitWhenTheTermEnds() {
    harness.submit(createStart("first"));
    harness.submit(createStart("second"));
    harness.advanceMillis(50);
    harness.setCommitDelayMillis(500);
    var worker = new TestWorker(harness, "build", 0);
    var frame = ClientFrame.newBuilder().setCredits(10);
    frame.getWorkflowLimitsBuilder().putTaskCounts(worker.session.hello.getWorkflows(0), 1);
    worker.sendFrame(frame);
    assertThat(worker.takeTasksAfter(100)).isEmpty();

    harness.reelect();

    assertThat(worker.takeTasksAfter(1_000)).hasSize(1);
  }

  @Test
  void taskOfAnEarlierTermCannotCommit() {
    harness.submit(createStart("run"));
    var worker = new TestWorker(harness, "build", 10);
    Task stale = worker.takeTasksAfter(50).getFirst();

    harness.reelect();
    Task current = worker.takeTasksAfter(ReclaimWindow.MAX_DURATION_MILLIS + 50).getFirst();
    var staleResult = worker.commit(createCompletion(stale));
    var currentResult = worker.commit(createCompletion(current));
    harness.advanceMillis(50);

    assertThat(staleResult.get().getCode()).isEqualTo(ResultCode.RESULT_CODE_NOT_LEADER);
    assertThat(currentResult.get().getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void commitThatCrossesASplitDoesNotLoseItsTask() {
    harness.submit(createStart("run"));
    var worker = new TestWorker(harness, "build", 10);
    Task task = worker.takeTasksAfter(50).getFirst();

    harness.restartLeadership();

    assertThat(worker.commit(createCompletion(task)).get().getCode())
        .isEqualTo(ResultCode.RESULT_CODE_NOT_LEADER);
    assertThat(reclaim(worker, task).hasTaskToken()).isTrue();
  }

  @Test
  void releasedTaskPrecedesTheQueueOnlyOnce() {
    var worker = new TestWorker(harness, "build", 0);
    harness.submit(createStart("first"));
    harness.advanceMillis(50);
    harness.submit(createStart("second"));
    harness.advanceMillis(50);
    List<String> runIds = new ArrayList<>();

    for (int count = 0; count < 4; count++) {
      worker.addCredits(1);
      Task task = worker.takeTasksAfter(50).getFirst();
      runIds.add(task.getRunId());
      worker.sendFrame(ClientFrame.newBuilder().addReleasedTasks(task.getToken()));
    }

    assertThat(runIds).containsExactly("first", "first", "second", "second");
  }

  @Test
  void timeoutThatWaitsForACreditHasTheWeightOfTheBacklog() {
    var worker = new TestWorker(harness, "build", 1);
    harness.advanceMillis(ReconnectPeriod.MAX_DURATION_MILLIS);
    harness.submit(createStart("sleeping"));
    List<Task> tasks = worker.takeTasksAfter(50);

    for (int round = 0; round < 3; round++) {
      tasks.stream()
          .filter(task -> task.getRunId().equals("sleeping"))
          .forEach(task -> worker.commit(createWait(task, harness.getTime() + 100)));
      harness.advanceMillis(200);
      harness.submit(createStart("live-" + round));
      harness.advanceMillis(50);
      worker.addCredits(2);
      tasks = worker.takeTasksAfter(50);
    }

    assertThat(tasks).map(Task::getRunId).containsExactly("live-2", "sleeping");
  }

  @Test
  void workersLearnWhenTheNumberOfWaitingRunsHasDoubledOrHalved() {
    var worker = new TestWorker(harness, "build", 1);
    harness.submit(createStart("served"));
    assertThat(worker.takeTasksAfter(50)).hasSize(1);
    assertThat(worker.waitingRunCounts).isEmpty();

    for (int index = 0; index < 8; index++) {
      harness.submit(createStart("run-" + index));
      harness.advanceMillis(50);
    }
    var lateWorker = new TestWorker(harness, "build", 0);
    for (int count = 0; count < 8; count++) {
      worker.addCredits(1);
      harness.advanceMillis(50);
    }

    assertThat(worker.waitingRunCounts).containsExactly(1, 3, 7, 3, 1, 0);
    assertThat(lateWorker.waitingRunCounts).containsExactly(7, 3, 1, 0);
  }

  @Test
  void releasedTaskCannotCommitAheadOfItsNextHolder() {
    harness.submit(createStart("run"));
    var former = new TestWorker(harness, "build", 1);
    Task stale = former.takeTasksAfter(50).getFirst();
    former.sendFrame(ClientFrame.newBuilder().addReleasedTasks(stale.getToken()));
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
    for (int index = 0; index <= Dispatcher.MAX_WORKFLOWS_PER_WORKER; index++) {
      oversized.addWorkflows("workflow-" + index);
    }
    var valid = WorkerHello.newBuilder().addWorkflows("other");

    assertThat(harness.dispatcher.attach(link, oversized.build())).isNull();
    assertThat(harness.dispatcher.attach(link, valid.build())).isNotNull();
  }

  @Test
  void workerWith600WorkflowsCanFollowOneWith600Others() {
    for (String prefix : List.of("first-", "second-")) {
      var hello = TestWorker.createHello(prefix);
      IntStream.range(0, 600).forEach(index -> hello.addWorkflows(prefix + index));
      var worker = new TestWorker(harness, hello, 0);

      assertThat(worker.session).isNotNull();
      harness.dispatcher.detach(worker.session);
    }
  }

  @Test
  void newLeaderHoldsEarlierTasksForReclaimingButNotNewRuns() {
    harness.submit(createStart("run"));
    var holder = new TestWorker(harness, "build", 1);
    Task task = holder.takeTasksAfter(50).getFirst();
    var other = new TestWorker(harness, "build", 10);

    harness.reelect();
    harness.submit(createStart("new"));

    assertThat(holder.notices)
        .map(TaskNotice::getKind)
        .containsExactly(
            TaskNotice.Kind.KIND_LEADER_CHANGED, TaskNotice.Kind.KIND_LEADERSHIP_STARTED);
    assertThat(other.takeTasksAfter(1_000)).map(Task::getRunId).containsExactly("new");
    assertThat(reclaim(holder, task.toBuilder().setHistoryLength(1).build()).hasTaskToken())
        .isFalse();
    TaskToken token = reclaim(holder, task).getTaskToken();
    assertThat(reclaim(other, task).getResult().getCode()).isEqualTo(RESULT_CODE_TASK_LOST);
    assertThat(other.takeTasksAfter(5_000)).isEmpty();
    holder.commit(createCompletion(task.toBuilder().setToken(token).build()));
    harness.advanceMillis(50);
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void reconnectedWorkerKeepsItsTask(boolean nodeSawClose) {
    harness.submit(createStart("run"));
    var holder = new TestWorker(harness, "build", 1);
    Task task = holder.takeTasksAfter(50).getFirst();
    var other = new TestWorker(harness, "build", 1);
    if (nodeSawClose) {
      harness.dispatcher.detachAfterReconnectPeriod(holder.session);
    }

    assertThat(other.takeTasksAfter(400)).isEmpty();
    assertThat(reclaim(other, task).getResult().getCode()).isEqualTo(RESULT_CODE_TASK_LOST);
    TestWorker reconnected = holder.reconnect();
    TaskToken token = reclaim(reconnected, task).getTaskToken();

    assertThat(other.takeTasksAfter(5_000)).isEmpty();
    reconnected.commit(createCompletion(task.toBuilder().setToken(token).build()));
    harness.advanceMillis(50);
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_COMPLETED);
  }

  @Test
  void taskOfAWorkerThatDoesNotReconnectMoves() {
    harness.submit(createStart("run"));
    var holder = new TestWorker(harness, "build", 1);
    assertThat(holder.takeTasksAfter(50)).hasSize(1);
    var other = new TestWorker(harness, "build", 1);

    harness.dispatcher.detachAfterReconnectPeriod(holder.session);

    assertThat(other.takeTasksAfter(ReclaimWindow.CONNECT_MILLIS + 50)).hasSize(1);
  }

  @Test
  void isolatedLeaderNotifiesHoldersAndDispatchesNothing() {
    harness.submit(createStart("first"));
    harness.submit(createStart("second"));
    var holder = new TestWorker(harness, "build", 1);
    assertThat(holder.takeTasksAfter(50)).hasSize(1);

    harness.isolated = true;
    holder.addCredits(1);

    assertThat(holder.takeTasksAfter(200)).isEmpty();
    assertThat(holder.notices)
        .map(TaskNotice::getKind)
        .containsExactly(TaskNotice.Kind.KIND_LEADER_ISOLATED);
    harness.isolated = false;
    holder.addCredits(1);
    assertThat(holder.takeTasksAfter(50)).hasSize(1);
  }

  @Test
  void commitsBeyondTheMemoryLimitAreRefusedUntilEarlierOnesAreApplied() {
    IntStream.range(0, 100).forEach(index -> harness.submit(createStart("run-" + index)));
    var worker = new TestWorker(harness, "build", 100);
    List<Task> tasks = worker.takeTasksAfter(500);
    var result = Payload.newBuilder().setData(ByteString.copyFrom(new byte[1 << 20]));
    var step = StepEntry.newBuilder().setName("step").setResult(result);
    var commit = CommitTask.newBuilder().addEntries(HistoryEntry.newBuilder().setStep(step));

    var results =
        tasks.subList(0, 99).stream()
            .map(task -> worker.commit(createCommit(task, commit)))
            .toList();
    var smallResult = worker.commit(createCompletion(tasks.getLast()));
    harness.advanceMillis(500);
    var repeatedResult = worker.commit(createCommit(tasks.get(98), commit));
    harness.advanceMillis(500);

    assertThat(results)
        .filteredOn(answer -> answer.get().getCode() == ResultCode.RESULT_CODE_OVERLOADED)
        .hasSize(99 - 64);
    assertThat(smallResult.get().getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(repeatedResult.get().getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void holdEndsOnceEveryHolderHasReported() {
    harness.submit(createStart("run"));
    var holder = new TestWorker(harness, "build", 1);
    assertThat(holder.takeTasksAfter(50)).hasSize(1);
    var other = new TestWorker(harness, "build", 1);
    harness.reelect();

    reportReclaimed(holder);

    assertThat(other.takeTasksAfter(50)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 1900", "3000, 500"})
  void holdLastsWhileAHolderCanBeConnecting(long uptimeMillis, long connectMillis) {
    harness.submit(createStart("other"));
    var other = new TestWorker(harness, "build", 1);
    other.commit(createCompletion(other.takeTasksAfter(50).getFirst()));
    harness.submit(createStart("run"));
    var holder = new TestWorker(harness, "build", 1);
    assertThat(holder.takeTasksAfter(50 + uptimeMillis)).hasSize(1);

    harness.dispatcher.detach(holder.session);
    harness.reelect();
    other.addCredits(1);
    reportReclaimed(other);

    assertThat(other.takeTasksAfter(connectMillis)).isEmpty();
    assertThat(other.takeTasksAfter(150)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1250, 1750", "60000, 3750, 4250"})
  void holdLastsWhileAHolderIsAttachedToThePreviousLeader(
      long attachedMillis, long minHoldMillis, long maxHoldMillis) {
    harness.submit(createStart("run"));
    var holder = new TestWorker(harness, "build", 1);
    assertThat(holder.takeTasksAfter(5_000)).hasSize(1);
    var previousLeader = new LeaderHarness();
    WorkerSession previousSession = new TestWorker(previousLeader, "build", 0).session;
    harness.dispatcher.setFormerHolderListener(
        (replica, holders) -> {
          List<Long> ids = holders.stream().map(each -> each.hello.getInstanceId()).toList();
          new HolderHandover(
                  harness.loop,
                  () -> 2,
                  List.of(previousSession),
                  (_, _) -> harness.dispatcher.onHoldersAlive(replica.getGroupId(), ids))
              .scheduleReport();
        });
    harness.loop.schedule(
        attachedMillis * 1_000_000 + 1, () -> previousLeader.dispatcher.detach(previousSession));

    harness.reelect();
    harness.dispatcher.detach(holder.session);
    var other = new TestWorker(harness, "build", 1);

    assertThat(other.takeTasksAfter(minHoldMillis)).isEmpty();
    assertThat(other.takeTasksAfter(maxHoldMillis - minHoldMillis)).hasSize(1);
  }

  @Test
  void reportsOfAllListedHoldersDoNotEndTheHoldForAnUnlistedOne() {
    List<TestWorker> holders = new ArrayList<>();
    while (holders.size() <= BuildTracker.MAX_LISTED_HOLDERS) {
      harness.submit(createStart("run-" + holders.size()));
      holders.add(new TestWorker(harness, "build", 1));
      assertThat(holders.getLast().takeTasksAfter(100)).hasSize(1);
    }
    harness.advanceMillis(ReconnectPeriod.MAX_GAP_MILLIS);
    harness.dispatcher.detach(holders.removeLast().session);
    harness.reelect();
    var other = new TestWorker(harness, "build", 1);

    holders.forEach(DispatcherTest::reportReclaimed);
    reportReclaimed(other);

    assertThat(other.takeTasksAfter(ReclaimWindow.CONNECT_MILLIS - 50)).isEmpty();
    assertThat(other.takeTasksAfter(100)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"8, 4500", "19, 9500"})
  void holdLastsWhileWorkersAttachToAStartedNode(int workerCount, int minHoldMillis) {
    harness.dispatcher.addPendingHandshakes(1);
    TestWorker other = electLeaderWithoutTheHolderOfATask();

    for (int count = 0; count < workerCount; count++) {
      assertThat(other.takeTasksAfter(500)).isEmpty();
      new TestWorker(harness, "build", 0);
    }

    assertThat(other.takeTasksAfter(minHoldMillis - workerCount * 500L)).isEmpty();
    assertThat(other.takeTasksAfter(550)).hasSize(1);
  }

  @Test
  void holdAfterALongReplayCountsFromTheOpeningOfTheClientPort() {
    harness.advanceMillis(5_000);
    harness.dispatcher.onClientPortOpened();
    TestWorker other = electLeaderWithoutTheHolderOfATask();

    assertThat(other.takeTasksAfter(ReclaimWindow.MAX_DURATION_MILLIS - 50)).isEmpty();
    assertThat(other.takeTasksAfter(100)).hasSize(1);
  }

  @Test
  void holdLastsWhileTheFirstHandshakesArePending() {
    harness.dispatcher.addPendingHandshakes(1);
    TestWorker other = electLeaderWithoutTheHolderOfATask();

    assertThat(other.takeTasksAfter(ReconnectPeriod.FIRST_HANDSHAKE_MILLIS - 100)).isEmpty();
    assertThat(other.takeTasksAfter(200)).hasSize(1);
  }

  @Test
  void holdDoesNotExpireWhileAnIsolatedLeaderRefusesReclaims() {
    harness.submit(createStart("run"));
    var holder = new TestWorker(harness, "build", 1);
    Task task = holder.takeTasksAfter(5_000).getFirst();
    var other = new TestWorker(harness, "build", 0);
    harness.reelect();
    harness.isolated = true;
    harness.advanceMillis(ReclaimWindow.MAX_DURATION_MILLIS);
    assertThat(reclaim(holder, task).hasTaskToken()).isFalse();

    harness.isolated = false;
    other.addCredits(1);

    assertThat(other.takeTasksAfter(200)).isEmpty();
    assertThat(reclaim(holder, task).hasTaskToken()).isTrue();
  }

  @Test
  void extendedHoldDelaysNoTaskOfThisTerm() {
    harness.dispatcher.addPendingHandshakes(1);
    TestWorker other = electLeaderWithoutTheHolderOfATask();
    harness.advanceMillis(50);
    // Without a worker of its workflow, a run is only in the due index.
    Command.Builder start = createStart("new").toBuilder();
    start.getStartBuilder().setWorkflow("second");
    harness.submit(start.build());
    harness.advanceMillis(500);
    var second = new TestWorker(harness, TestWorker.createHello("build").addWorkflows("second"), 9);
    second.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));

    for (int count = 0; count < 8; count++) {
      assertThat(other.takeTasksAfter(500)).isEmpty();
      new TestWorker(harness, "build", 0);
    }

    assertThat(second.takeTasksAfter(0)).map(Task::getRunId).containsExactly("new");
    other.addCredits(-1);
    assertThat(second.takeTasksAfter(1_100)).map(Task::getRunId).containsExactly("run");
  }

  @Test
  @ExpectedToFail(
      reason = "A dead worker looks like one that waits for its TLS handshake",
      messagePattern = "Expected size: 1 but was: 0")
  void holdForADeadWorkerEndsWithinFiveSecondsWhileHandshakesArePending() {
    harness.dispatcher.addPendingHandshakes(1);

    verifyHoldEndsWithinFiveSeconds();
  }

  @Test
  void holdForADeadWorkerEndsWithinFiveSecondsWhileOthersAttach() {
    verifyHoldEndsWithinFiveSeconds();
  }

  private void verifyHoldEndsWithinFiveSeconds() {
    TestWorker other = electLeaderWithoutTheHolderOfATask();

    List<Task> tasks = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      tasks.addAll(other.takeTasksAfter(500));
      new TestWorker(harness, "build", 0);
    }

    assertThat(tasks).hasSize(1);
  }

  @Test
  void newWorkersDoNotExtendTheHoldForADeadWorker() {
    TestWorker other = electLeaderWithoutTheHolderOfATask();

    List<Task> tasks = new ArrayList<>();
    for (int count = 0; count < 6; count++) {
      tasks.addAll(other.takeTasksAfter(500));
      new TestWorker(harness, TestWorker.createHello("build").setHasReceivedNoTask(true), 0);
    }

    assertThat(tasks).hasSize(1);
  }

  @Test
  void holdLastsWhileNewWorkersAttachAheadOfAPendingHandshake() {
    harness.dispatcher.addPendingHandshakes(1);
    TestWorker other = electLeaderWithoutTheHolderOfATask();

    for (int count = 0; count < 12; count++) {
      assertThat(other.takeTasksAfter(500)).isEmpty();
      new TestWorker(harness, TestWorker.createHello("build").setHasReceivedNoTask(true), 0);
    }

    assertThat(other.takeTasksAfter(ReconnectPeriod.MAX_GAP_MILLIS + 50)).hasSize(1);
  }

  /** Returns another worker, which has a credit. */
  private TestWorker electLeaderWithoutTheHolderOfATask() {
    harness.submit(createStart("run"));
    var holder = new TestWorker(harness, "build", 1);
    assertThat(holder.takeTasksAfter(50)).hasSize(1);
    harness.dispatcher.detach(holder.session);
    harness.reelect();
    return new TestWorker(harness, "build", 1);
  }

  @Test
  void workerThatLeftAnEarlierLeaderIsNotAwaited() {
    harness.submit(createStart("run"));
    var former = new TestWorker(harness, "build", 1);
    assertThat(former.takeTasksAfter(50)).hasSize(1);
    var other = new TestWorker(harness, "build", 0);
    harness.dispatcher.detach(former.session);
    runTurns(11_000);

    harness.reelect();
    other.addCredits(1);

    assertThat(other.takeTasksAfter(50)).hasSize(1);
  }

  @Test
  void parkedRunIsRetriedAfterMostCreditsWereRevoked() {
    harness.submit(createStart("run"));
    var worker = new TestWorker(harness, "build", 1_000);
    worker.commit(createParking(worker.takeTasksAfter(50).getFirst(), false));

    worker.addCredits(-900);

    assertThat(worker.takeTasksAfter(16_000)).hasSize(1);
  }

  @Test
  void tasksAreBoundedInBytes() {
    var input = Payload.newBuilder().setData(ByteString.copyFrom(new byte[1 << 20]));
    for (int index = 0; index < 30; index++) {
      Command.Builder start = createStart("run-" + index).toBuilder();
      start.getStartBuilder().setInput(input);
      harness.submit(start.build());
    }

    var current = new TestWorker(harness, TestWorker.createHello("current"), 1_000);
    current.sendFrame(ClientFrame.newBuilder().setCreditBytes(3 << 20));
    assertThat(current.takeTasksAfter(1_000)).hasSize(3);
  }

  @Test
  void runWithAnUnknownVersionParksOnlyAfterEveryBuildHasDeclinedIt() {
    harness.submit(createStart("run"));
    var first = new TestWorker(harness, "first", 10);
    Task task = first.takeTasksAfter(50).getFirst();
    var second = new TestWorker(harness, "second", 0);

    first.commit(createParking(task, true));
    harness.submit(createStart("unrelated"));

    assertThat(first.takeTasksAfter(1_000)).map(Task::getRunId).containsExactly("unrelated");
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_RUNNING);
    second.addCredits(1);
    long waitMillis = WorkerDiscovery.MIN_DISCOVERY_MILLIS;
    second.commit(createParking(second.takeTasksAfter(waitMillis).getFirst(), true));
    harness.advanceMillis(50);
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
  }

  @Test
  void runWithAnUnknownVersionWaitsForABuildThatIsStillConnecting() {
    harness.submit(createStart("run"));
    var old = new TestWorker(harness, "old", 10);
    old.commit(createParking(old.takeTasksAfter(50).getFirst(), true));

    assertThat(old.takeTasksAfter(2_000)).isEmpty();
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_RUNNING);
    assertThat(new TestWorker(harness, "canary", 1).takeTasksAfter(200)).hasSize(1);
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
  void deathsAtUnrelatedTimesDoNotParkARunThatExecutesAlone() {
    harness.submit(createStart("run"));

    for (int count = 0; count < 20; count++) {
      crashWorker(true, count % 2 == 0 ? 100 : 900);
    }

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

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void fixedBuildGetsAParkedRunAfterTheOldBuildRestarts(
      boolean changesLeader, boolean isAssignedDuringSweep) {
    harness.submit(createStart("run"));
    var defective = new TestWorker(harness, "defective", 10);
    defective.commit(createParking(defective.takeTasksAfter(50).getFirst(), false));
    harness.advanceMillis(50);
    harness.dispatcher.detach(defective.session);
    var fixed = new TestWorker(harness, "fixed", 0);
    harness.advanceMillis(50);
    var restarted = new TestWorker(harness, "defective", 10);
    if (changesLeader) {
      harness.reelect();
    }
    Task task = restarted.takeTasksAfter(3_000).getLast();

    fixed.addCredits(isAssignedDuringSweep ? 1 : 0);
    harness.advanceMillis(200);
    restarted.commit(createParking(task, false));
    fixed.addCredits(1);

    assertThat(fixed.takeTasksAfter(500)).hasSize(1);
    assertThat(restarted.takeTasksAfter(0)).isEmpty();
  }

  @Test
  void newBuildGetsAParkedRunAgainAfterReleasingIt() {
    harness.submit(createStart("run"));
    var defective = new TestWorker(harness, "defective", 10);
    defective.commit(createParking(defective.takeTasksAfter(50).getFirst(), false));
    harness.advanceMillis(50);
    harness.dispatcher.detach(defective.session);
    var fixed = new TestWorker(harness, "fixed", 10);

    Task task = fixed.takeTasksAfter(1_000).getFirst();
    fixed.sendFrame(ClientFrame.newBuilder().addReleasedTasks(task.getToken()));

    assertThat(fixed.takeTasksAfter(500)).hasSize(1);
  }

  @Test
  void restartedWorkerDoesNotGetTheParkedRunThatKilledItBeforeItsRetryTime() {
    parkRunForCrashes();

    var restarted = new TestWorker(harness, "build", 10);
    assertThat(restarted.takeTasksAfter(3_000)).isEmpty();
    harness.reelect();
    assertThat(restarted.takeTasksAfter(3_000)).isEmpty();

    harness.submit(
        Command.newBuilder().setRunId("run").setResume(ResumeRun.getDefaultInstance()).build());
    assertThat(restarted.takeTasksAfter(500)).hasSize(1);
  }

  @Test
  void parkedRunReturnsEarlyToNoneOfTheBuildsThatItKilled() {
    parkRunForCrashes();
    crashWorker("canary", true, 0);

    var worker = new TestWorker(harness, "build", 10);
    assertThat(new TestWorker(harness, "canary", 10).takeTasksAfter(9_000)).isEmpty();
    assertThat(worker.takeTasksAfter(0)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2000, 2000", "2000, 10", "40000, 40000"})
  void runThatKillsEveryWorkerLateInItsStepIsParked(long newWorkerMillis, long oldWorkerMillis) {
    harness.submit(createStart("run"));

    for (int crash = 0; crash < 8 && getStatus() != RunStatus.RUN_STATUS_PARKED; crash++) {
      var worker = new TestWorker(harness, "build", 10);
      List<Task> tasks = worker.takeTasksAfter(1_000);
      Task task = (tasks.isEmpty() ? worker.takeTasksAfter(30_000) : tasks).getFirst();
      var report = SuspectReport.newBuilder().setToken(task.getToken()).setAlone(true);
      worker.sendFrame(ClientFrame.newBuilder().addSuspectReports(report));
      harness.advanceMillis(tasks.isEmpty() ? oldWorkerMillis : newWorkerMillis);
      harness.dispatcher.detach(worker.session);
      harness.advanceMillis(50);
    }

    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
  }

  @ParameterizedTest
  @CsvSource({"2, build, false", "2, build, true", "2, next, false", "90, build, false"})
  void runCompletesWithoutAnOperatorAfterACrashLoopWithAnotherCause(
      int workerLifeSeconds, String buildId, boolean changesLeader) {
    harness.submit(createStart("run"));
    for (int crash = 0; crash < 10; crash++) {
      var worker = new TestWorker(harness, "build", 10);
      for (int second = 0; second < workerLifeSeconds; second++) {
        for (Task task : worker.takeTasksAfter(1_000)) {
          var report = SuspectReport.newBuilder().setToken(task.getToken()).setAlone(true);
          worker.sendFrame(ClientFrame.newBuilder().addSuspectReports(report));
        }
      }
      harness.dispatcher.detach(worker.session);
    }
    if (changesLeader) {
      harness.reelect();
    }

    // The last interval is at most 1.5 times as long as all earlier ones and the first together.
    var stable = new TestWorker(harness, buildId, 10);
    List<Task> tasks = stable.takeTasksAfter(15_000L * (workerLifeSeconds + 1));
    stable.commit(createCompletion(tasks.getFirst()));
    harness.advanceMillis(50);

    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void parkedRunReachesWorkersAtDoublingIntervals(boolean reportsStart, boolean changesLeader) {
    parkRunForCrashes();

    for (long minSeconds = 10; minSeconds <= 1_280; minSeconds *= 2) {
      var worker = new TestWorker(harness, "build", 10);
      assertThat(worker.takeTasksAfter(1_000)).isEmpty();
      if (changesLeader) {
        harness.reelect();
      }
      assertThat(worker.takeTasksAfter(1_000 * minSeconds - 1_500)).isEmpty();
      List<Task> tasks = worker.takeTasksAfter(500 * minSeconds + 1_000);
      assertThat(tasks).singleElement().matches(Task::getExclusive);
      if (reportsStart) {
        var report = SuspectReport.newBuilder().setToken(tasks.getFirst().getToken());
        worker.sendFrame(ClientFrame.newBuilder().addSuspectReports(report));
      }
      harness.dispatcher.detach(worker.session);
    }
  }

  @Test
  void parkedRunThatKilledTheOnlyBuildCausesNoWorkUntilItsRetryTime() {
    parkRunForCrashes();
    assertThat(new TestWorker(harness, "build", 10).takeTasksAfter(1_000)).isEmpty();
    var turnCount = new AtomicInteger();
    harness.turns.addStage(TurnScheduler.Phase.SEND, turnCount::incrementAndGet);
    harness.advanceMillis(7_000);
    int parkedTurnCount = turnCount.get();
    var terminate = TerminateRun.getDefaultInstance();
    harness.submit(Command.newBuilder().setRunId("run").setTerminate(terminate).build());
    harness.advanceMillis(1_000);
    turnCount.set(0);

    harness.advanceMillis(7_000);

    assertThat(parkedTurnCount).isLessThanOrEqualTo(turnCount.get() + 5);
  }

  private void parkRunForCrashes() {
    harness.submit(createStart("run"));
    for (int crash = 0; crash < 10 && getStatus() != RunStatus.RUN_STATUS_PARKED; crash++) {
      crashWorker(true, 0);
      harness.advanceMillis(50);
    }
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
  }

  @Test
  void parkedRunReachesANewBuildWhoseSweepWasReplaced() {
    parkRunForCrashes();
    assertThat(new TestWorker(harness, "build", 10).takeTasksAfter(1_000)).isEmpty();

    var fixed = new TestWorker(harness, "fixed", 10);
    harness.dispatcher.detach(new TestWorker(harness, "canary", 0).session);

    assertThat(fixed.takeTasksAfter(500)).hasSize(1);
  }

  @Test
  void sweepKeepsTheBackoffOfARunThatIsNoLongerParked() {
    harness.submit(createStart("run"));
    var first = new TestWorker(harness, "first", 2);
    first.commit(createParking(first.takeTasksAfter(50).getFirst(), false));
    harness.advanceMillis(1_000);
    var second = new TestWorker(harness, "second", 0);
    harness.advanceMillis(1_000);
    resumeRun();
    Request.Builder failure = createParking(first.takeTasksAfter(50).getFirst(), false).toBuilder();
    failure.getCommandBuilder().getFailTaskBuilder().setPark(false);
    first.commit(failure.build());
    harness.advanceMillis(10);

    second.addCredits(1);

    assertThat(second.takeTasksAfter(50)).isEmpty();
    assertThat(second.takeTasksAfter(100)).hasSize(1);
  }

  @Test
  void retryOfAParkedRunIsReclaimedAfterAResume() {
    parkRunForCrashes();
    assertThat(new TestWorker(harness, "build", 10).takeTasksAfter(1_000)).isEmpty();
    var holder = new TestWorker(harness, "fixed", 1);
    Task task = holder.takeTasksAfter(500).getFirst();
    var other = new TestWorker(harness, "fixed", 1);
    harness.reelect();
    harness.advanceMillis(50);

    resumeRun();

    assertThat(other.takeTasksAfter(100)).isEmpty();
    assertThat(reclaim(holder, task).getResult().getCode()).isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  private void resumeRun() {
    harness.submit(
        Command.newBuilder().setRunId("run").setResume(ResumeRun.getDefaultInstance()).build());
  }

  @Test
  void newBuildGetsTheParkedRunThatKilledAnother() {
    parkRunForCrashes();
    assertThat(new TestWorker(harness, "build", 10).takeTasksAfter(9_000)).isEmpty();

    assertThat(new TestWorker(harness, "fixed", 10).takeTasksAfter(500)).hasSize(1);
  }

  @Test
  void runParksOnlyAfterEveryAttachedBuildHasFailed() {
    harness.submit(createStart("run"));
    var first = new TestWorker(harness, "first", 10);
    Task task = first.takeTasksAfter(50).getFirst();
    var second = new TestWorker(harness, "second", 10);

    first.commit(createParking(task, false));
    List<Task> tasks = second.takeTasksAfter(50);

    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_RUNNING);
    assertThat(tasks).singleElement().matches(next -> !next.hasEarlierBuilds());
    second.commit(createParking(tasks.getFirst(), false));
    harness.advanceMillis(50);
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
  }

  @Test
  void buildThatFailedAfterAStepStartedIsReportedToTheNext() {
    harness.submit(createStart("run"));
    var first = new TestWorker(harness, "first", 10);
    Request.Builder parking = createParking(first.takeTasksAfter(50).getFirst(), false).toBuilder();
    parking.getCommandBuilder().getFailTaskBuilder().setStepStarted(true);
    var second = new TestWorker(harness, "second", 10);

    first.commit(parking.build());

    assertThat(second.takeTasksAfter(50)).singleElement().matches(Task::hasEarlierBuilds);
    assertThat(getStatus()).isEqualTo(RunStatus.RUN_STATUS_RUNNING);
  }

  @Test
  void retryAfterAnExceptionWaitsForAnotherBuild() {
    harness.submit(createStart("run"));
    var failing = new TestWorker(harness, "failing", 10);
    Request.Builder failure =
        createParking(failing.takeTasksAfter(50).getFirst(), false).toBuilder();
    failure.getCommandBuilder().getFailTaskBuilder().setPark(false);
    var busy = new TestWorker(harness, "busy", 0);

    failing.commit(failure.build());

    assertThat(failing.takeTasksAfter(1_000)).isEmpty();
    busy.addCredits(1);
    assertThat(busy.takeTasksAfter(500)).hasSize(1);
  }

  @Test
  void retryAfterAnExceptionReturnsToItsBuildIfTheOtherStaysBusy() {
    harness.submit(createStart("run"));
    var failing = new TestWorker(harness, "failing", 10);
    Request.Builder failure =
        createParking(failing.takeTasksAfter(50).getFirst(), false).toBuilder();
    failure.getCommandBuilder().getFailTaskBuilder().setPark(false);
    var busy = new TestWorker(harness, "busy", 0);

    failing.commit(failure.build());

    assertThat(failing.takeTasksAfter(3_000)).hasSize(1);
    assertThat(busy.takeTasksAfter(0)).isEmpty();
  }

  @Test
  void runWithRecordedDecodingRulesGoesToNoEarlierWorker() {
    harness.submit(createStart("run"));
    var dying = new TestWorker(harness, "new", 1);
    CommitTask.Builder commit = CommitTask.newBuilder();
    commit.getCodecBuilder().setVersion(3);
    var result = dying.commit(createCommit(dying.takeTasksAfter(50).getFirst(), commit));
    harness.advanceMillis(50);
    assertThat(result.get().getCode()).isEqualTo(RESULT_CODE_OK);
    var old = new TestWorker(harness, TestWorker.createHello("old").setProtocolVersion(2), 1);
    old.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));

    harness.dispatcher.detach(dying.session);

    assertThat(old.takeTasksAfter(2_000)).isEmpty();
    assertThat(new TestWorker(harness, "new", 1).takeTasksAfter(2_000)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"old, RESULT_CODE_TASK_LOST", "new, RESULT_CODE_OK"})
  void reclaimedTaskRecordsNoVersionAfterAnotherBuildLostTheRun(
      String otherBuildId, ResultCode expectedCode) {
    harness.submit(createStart("run"));
    var paused = new TestWorker(harness, "new", 1);
    Task task = paused.takeTasksAfter(50).getFirst();
    harness.dispatcher.detach(paused.session);
    var other = new TestWorker(harness, otherBuildId, 1);
    assertThat(other.takeTasksAfter(50)).hasSize(1);
    harness.dispatcher.detach(other.session);

    var resumed = new TestWorker(harness, "new", 0);
    TaskToken token = reclaim(resumed, task).getTaskToken();
    Request.Builder request =
        createCompletion(task.toBuilder().setToken(token).build()).toBuilder();
    request
        .getCommandBuilder()
        .getCommitBuilder()
        .clearComplete()
        .addEntriesBuilder()
        .getMarkerBuilder()
        .setKind(MarkerKind.MARKER_KIND_VERSION)
        .setName("charge")
        .setValue(1);
    var result = resumed.commit(request.build());
    harness.advanceMillis(50);

    assertThat(token).isNotEqualTo(TaskToken.getDefaultInstance());
    assertThat(result.get().getCode()).isEqualTo(expectedCode);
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

  private static void reportReclaimed(TestWorker worker) {
    worker.sendFrame(
        ClientFrame.newBuilder()
            .addReclaimReports(
                ReclaimReport.newBuilder().setToken(worker.notices.getLast().getToken())));
  }

  private Response reclaim(TestWorker worker, Task task) {
    var reclaim =
        ReclaimTask.newBuilder()
            .setRunId(task.getRunId())
            .setInstanceId(task.getInstanceId())
            .setPosition(task.getHistoryLength());
    var response = new AtomicReference<Response.Builder>();
    harness.dispatcher.reclaim(
        worker.session,
        Request.newBuilder().setTaskToken(task.getToken()).setReclaimTask(reclaim).build(),
        response::set);
    harness.advanceMillis(10);
    return response.get().build();
  }

  private static Request createParking(Task task, boolean unknownVersion) {
    var failure =
        FailTask.newBuilder()
            .setInstanceId(task.getInstanceId())
            .setPark(true)
            .setUnknownVersion(unknownVersion);
    return Request.newBuilder()
        .setTaskToken(task.getToken())
        .setCommand(Command.newBuilder().setRunId(task.getRunId()).setFailTask(failure))
        .build();
  }

  private void runTurns(int turnCount) {
    for (int turn = 0; turn < turnCount; turn++) {
      harness.turns.requestTurn();
      harness.advanceMillis(1);
    }
  }

  private void crashWorkers(int crashCount, boolean alone) {
    for (int crash = 0; crash < crashCount; crash++) {
      crashWorker(alone, 0);
    }
    harness.advanceMillis(1_000);
  }

  private void crashWorker(boolean alone, long survivalMillis) {
    crashWorker("build", alone, survivalMillis);
  }

  private void crashWorker(String buildId, boolean alone, long survivalMillis) {
    var worker = new TestWorker(harness, buildId, 10);
    for (Task task : worker.takeTasksAfter(5_000)) {
      var report = SuspectReport.newBuilder().setToken(task.getToken()).setAlone(alone);
      worker.sendFrame(ClientFrame.newBuilder().addSuspectReports(report));
    }
    harness.advanceMillis(survivalMillis);
    harness.dispatcher.detach(worker.session);
  }

  private RunStatus getStatus() {
    var description = harness.describe("run", 0);
    harness.advanceMillis(10);
    return description.get().getRun().getStatus();
  }
}
