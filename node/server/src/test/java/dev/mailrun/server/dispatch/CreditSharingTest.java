package dev.mailrun.server.dispatch;

import static dev.mailrun.server.partition.TestCommands.WORKFLOW;
import static dev.mailrun.server.partition.TestCommands.createCommit;
import static dev.mailrun.server.partition.TestCommands.createCompletion;
import static dev.mailrun.server.partition.TestCommands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How runs with large tasks share a worker's credits with other runs. */
class CreditSharingTest {
  private static final String OTHER_WORKFLOW = "other";

  private final LeaderHarness harness = new LeaderHarness();
  private final TestWorker worker =
      new TestWorker(harness, TestWorker.createHello("build").addWorkflows(OTHER_WORKFLOW), 0);

  @Test
  void distantWorkerGetsOnlyTheTasksThatANearOneCannotTake() {
    var distant = new TestWorker(harness, "build", 100);
    var near = new TestWorker(harness, "build", 6);
    distant.sendFrame(ClientFrame.newBuilder().setRoundTripMillis(20));
    near.sendFrame(ClientFrame.newBuilder().setRoundTripMillis(1));
    harness.advanceMillis(ReconnectPeriod.MAX_DURATION_MILLIS);

    for (int index = 0; index < 8; index++) {
      startRun("run-" + index, WORKFLOW, 1);
      harness.advanceMillis(50);
    }

    assertThat(near.takeTasksAfter(0)).hasSize(6);
    assertThat(distant.takeTasksAfter(0)).map(Task::getRunId).containsExactly("run-6", "run-7");
  }

  @ParameterizedTest
  @ValueSource(strings = {WORKFLOW, OTHER_WORKFLOW})
  void laterRunsDoNotTakeTheCreditOfARunThatIsLoading(String laterWorkflow) {
    worker.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));
    harness.advanceMillis(ReconnectPeriod.MAX_DURATION_MILLIS);
    startRun("large", WORKFLOW, 10_000);
    for (int index = 0; index < 10; index++) {
      startRun("small-" + index, laterWorkflow, 1);
    }
    List<String> runIds = new ArrayList<>();

    for (int round = 0; round < 3; round++) {
      worker.addCredits(1);
      for (Task task : worker.takeTasksAfter(50)) {
        runIds.add(task.getRunId());
        worker.commit(createCompletion(task));
      }
    }

    assertThat(runIds).hasSize(3).contains("large");
  }

  @Test
  void loadsThatYieldNoTaskReturnTheirCredit() {
    worker.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));
    int runCount = 2_000; // More than the cache holds.
    for (int index = 0; index < runCount; index++) {
      startRun("run-" + index, WORKFLOW, 1);
      terminateRun("run-" + index);
    }
    startRun("last", WORKFLOW, 1);

    worker.addCredits(1);

    assertThat(worker.takeTasksAfter(5_000)).map(Task::getRunId).containsExactly("last");
  }

  @Test
  void committingTasksCountAgainstTheShareOfBytes() {
    worker.sendFrame(ClientFrame.newBuilder().setCredits(100).setCreditBytes(4_000_000));
    for (int index = 0; index < 5; index++) {
      startRun("export-" + index, WORKFLOW, 1_000_000);
    }
    List<Task> tasks = worker.takeTasksAfter(1_000);
    assertThat(tasks).hasSize(3);
    var step =
        HistoryEntry.newBuilder()
            .setStep(
                StepEntry.newBuilder().setName("step").setResult(Payload.getDefaultInstance()));

    harness.setCommitDelayMillis(20);
    tasks.forEach(
        task -> worker.commit(createCommit(task, CommitTask.newBuilder().addEntries(step))));
    harness.advanceMillis(100);
    startRun("order", OTHER_WORKFLOW, 1);

    assertThat(worker.takeTasksAfter(200)).map(Task::getRunId).containsExactly("order");
  }

  private void startRun(String runId, String workflow, int inputBytes) {
    Command.Builder start = createStart(runId).toBuilder();
    start
        .getStartBuilder()
        .setWorkflow(workflow)
        .setInput(Payload.newBuilder().setData(ByteString.copyFrom(new byte[inputBytes])));
    harness.submit(start.build());
    harness.advanceMillis(5);
  }

  private void terminateRun(String runId) {
    harness.submit(
        Command.newBuilder()
            .setRunId(runId)
            .setTerminate(TerminateRun.getDefaultInstance())
            .build());
    harness.advanceMillis(5);
  }
}
