package dev.mailrun.server.dispatch;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.mailrun.server.partition.TestCommands.WORKFLOW;
import static dev.mailrun.server.partition.TestCommands.createCompletion;
import static dev.mailrun.server.partition.TestCommands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ReclaimTask;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.server.environment.NodeLimits;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node with a small heap, whose workers grant far more credits than it can hold tasks. */
class TaskMemoryTest {
  private static final NodeLimits LIMITS = NodeLimits.createForHeap(6 << 20);
  private static final int CREDIT_COUNT = 65_536;
  private static final int INPUT_BYTES = 4_000;

  /** Their records take about seven times the budget. */
  private static final int RUN_COUNT = 1_000;

  private LeaderHarness harness = new LeaderHarness(LIMITS);

  @Test
  void slowTasksKeepOnlyTheRecordsThatFitAndStillCommit() {
    var worker = new TestWorker(harness, "build", CREDIT_COUNT);
    List<Task> tasks = assignTasks(worker);

    assertThat(harness.getPinnedRunCount()).isBetween(1, countFittingRecords(INPUT_BYTES));
    for (Task task : tasks) {
      AtomicReference<CommandResult> result = worker.commit(createCompletion(task));
      harness.advanceMillis(5);
      assertThat(result.get().getCode()).isEqualTo(RESULT_CODE_OK);
    }
    assertThat(harness.dispatcher.getTaskMemoryBytes()).isZero();
    assertThat(harness.readBudget.getReservedBytes()).isZero();
  }

  @Test
  void recordsThatGrowDuringTheirTasksAreEvicted() {
    var worker = new TestWorker(harness, "build", CREDIT_COUNT);
    startRuns(WORKFLOW, 500, 0);
    List<Task> tasks = worker.takeTasksAfter(5_000);
    assertThat(harness.getPinnedRunCount()).isEqualTo(500);

    tasks.forEach(task -> sendEvent(task.getRunId(), "scan", 0, INPUT_BYTES));
    harness.advanceMillis(2_000);

    assertThat(harness.getPinnedRunCount()).isLessThanOrEqualTo(countFittingRecords(INPUT_BYTES));
  }

  @Test
  void evictedTasksOfALostWorkerGoToAnother() {
    var worker = new TestWorker(harness, "build", CREDIT_COUNT);
    assignTasks(worker);
    var other = new TestWorker(harness, "build", CREDIT_COUNT);

    harness.dispatcher.detach(worker.session);

    assertThat(other.takeTasksAfter(5_000)).hasSize(RUN_COUNT);
  }

  @Test
  void releaseOfAnEvictedTaskFollowsItsCommit() {
    var worker = new TestWorker(harness, "build", CREDIT_COUNT);
    Task evicted = assignTasks(worker).getFirst();

    AtomicReference<CommandResult> result = worker.commit(createCompletion(evicted));
    worker.sendFrame(ClientFrame.newBuilder().addReleasedTasks(evicted.getToken()));

    assertThat(worker.takeTasksAfter(1_000)).isEmpty();
    assertThat(result.get().getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void workerLearnsThatAnEvictedRunWasTerminated() {
    var worker = new TestWorker(harness, "build", CREDIT_COUNT);
    String runId = assignTasks(worker).getFirst().getRunId();

    harness
        .getLeadership()
        .submit(
            Command.newBuilder().setRunId(runId).setTerminate(TerminateRun.newBuilder()).build(),
            _ -> harness.dispatcher.onStopRequested(harness.getLeadership(), runId));
    harness.advanceMillis(100);

    assertThat(worker.notices.getLast().getKind()).isEqualTo(TaskNotice.Kind.KIND_RUN_CLOSED);
  }

  @Test
  void dispatchStopsAtTheBudgetAndLeavesAShareToAnotherWorkflow() {
    var worker = new TestWorker(harness, "build", CREDIT_COUNT);
    var other =
        new TestWorker(
            harness, TestWorker.createHello("other").clearWorkflows().addWorkflows("other"), 1);
    other.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 20));
    int maxTaskCount = (int) LIMITS.assignmentBytes() / TaskMemory.computeAssignmentBytes("");
    startRuns(WORKFLOW, 10 * maxTaskCount, 0);
    List<Task> tasks = worker.takeTasksAfter(30_000);
    assertThat(tasks.size()).isBetween(maxTaskCount / 2, maxTaskCount);

    startRuns("other", 1, 0);
    assertThat(other.takeTasksAfter(100)).hasSize(1);

    tasks.subList(0, 100).forEach(task -> worker.commit(createCompletion(task)));
    assertThat(worker.takeTasksAfter(1_000)).hasSizeBetween(90, 110);
  }

  @Test
  void reclaimsLoadFewRecordsAtOnceAndAreRefusedBeyondTheBudget() {
    var worker = new TestWorker(harness, "build", CREDIT_COUNT);
    List<Task> tasks = assignTasks(worker);
    harness.reelect();
    List<ResultCode> codes = new ArrayList<>();

    for (int index = 0; index < 10 * RUN_COUNT; index++) {
      reclaim(worker, tasks.get(index % RUN_COUNT), codes);
    }

    assertThat(harness.getPinnedRunCount()).isLessThan(RUN_COUNT / 10);
    assertThat(codes).contains(RESULT_CODE_OVERLOADED);
    assertThat(worker.takeTasksAfter(5_000)).isEmpty();
    assertThat(codes).filteredOn(RESULT_CODE_OK::equals).hasSize(RUN_COUNT);
    assertThat(harness.getPinnedRunCount()).isLessThanOrEqualTo(countFittingRecords(INPUT_BYTES));
  }

  @Test
  void largeOutcomesAmongSmallEventsAreReadWithinTheBudget() {
    harness = new LeaderHarness();
    int runCount = 40;
    startRuns(WORKFLOW, runCount, 0);
    for (int index = 0; index < runCount; index++) {
      String runId = WORKFLOW + "-" + index;
      sendEvent(runId, "payment", 0, 1_000_000);
      IntStream.range(0, 80).forEach(number -> sendEvent(runId, "scan", number, 10));
    }
    harness.advanceMillis(2_000);
    var worker = new TestWorker(harness, "build", runCount);
    List<Task> tasks = worker.takeTasksAfter(5_000);
    harness.setCommitDelayMillis(1_000);

    List<AtomicReference<CommandResult>> results =
        tasks.stream().map(task -> worker.commit(createWait(task, 0))).toList();
    harness.advanceMillis(1_500);

    // The share of outcomes is an eighth of the read budget.
    assertThat(results.stream().filter(result -> result.get() != null).count())
        .isBetween(1L, LeaderHarness.READ_BUDGET_BYTES / 8 / 1_000_000L);
    harness.advanceMillis(runCount * 1_000L);
    assertThat(results)
        .hasSize(runCount)
        .allMatch(result -> result.get().getResolvedEntry().getSerializedSize() > 1_000_000);
    assertThat(harness.readBudget.getReservedBytes()).isZero();
  }

  private static int countFittingRecords(int recordBytes) {
    return (int) LIMITS.readBudgetBytes() / recordBytes;
  }

  private List<Task> assignTasks(TestWorker worker) {
    startRuns(WORKFLOW, RUN_COUNT, INPUT_BYTES);
    List<Task> tasks = worker.takeTasksAfter(5_000);
    assertThat(tasks).hasSize(RUN_COUNT);
    return tasks;
  }

  private void startRuns(String workflow, int runCount, int inputBytes) {
    var start = StartRun.newBuilder().setWorkflow(workflow).setInput(createPayload(inputBytes));
    for (int index = 0; index < runCount; index++) {
      harness.submit(Command.newBuilder().setRunId(workflow + "-" + index).setStart(start).build());
    }
  }

  private void sendEvent(String runId, String name, int number, int sizeBytes) {
    var send =
        SendEvent.newBuilder()
            .setName(name)
            .setReferenceId(name + number)
            .setPayload(createPayload(sizeBytes));
    harness.submit(Command.newBuilder().setRunId(runId).setSend(send).build());
  }

  private static Payload createPayload(int sizeBytes) {
    return Payload.newBuilder().setData(ByteString.copyFrom(new byte[sizeBytes])).build();
  }

  private void reclaim(TestWorker worker, Task task, List<ResultCode> codes) {
    var reclaim =
        ReclaimTask.newBuilder()
            .setRunId(task.getRunId())
            .setInstanceId(task.getInstanceId())
            .setPosition(task.getHistoryLength());
    harness.dispatcher.reclaim(
        worker.session,
        Request.newBuilder().setTaskToken(task.getToken()).setReclaimTask(reclaim).build(),
        (Response.Builder response) -> codes.add(response.getResult().getCode()));
  }
}
