package dev.mailrun.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestCommands;
import dev.mailrun.server.partition.TestWorker;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskHistoryTest {
  private static final int STEP_COUNT = 200;

  private final LeaderHarness harness = new LeaderHarness();

  @Test
  void runWhoseHandlerWasEvictedGetsItsWholeHistory() {
    var worker = new TestWorker(harness, "build", 10);
    worker.commit(createLongCommit(worker, "evicted").setHandlerCached(true).build());
    worker.commit(
        createLongCommit(worker, "cached")
            .setHandlerCached(true)
            .setHandlerNumber(1)
            .setFirstCachedHandlerNumber(1)
            .build());

    cancelRun("evicted");
    cancelRun("cached");

    assertThat(worker.takeTasksAfter(50))
        .extracting(
            Task::getRunId,
            Task::getFirstPosition,
            task -> task.getHistory(0).getBlock().hasLz4Content())
        .containsExactly(tuple("evicted", 0, true), tuple("cached", STEP_COUNT, false));
  }

  @Test
  void taskNamesTheUnreadEvents() {
    harness.submit(TestCommands.createStart("idle"));
    harness.submit(TestCommands.createStart("busy"));
    Command send = TestCommands.createSend("busy");
    harness.submit(send);
    harness.advanceMillis(50);

    assertThat(new TestWorker(harness, "build", 10).takeTasksAfter(50))
        .extracting(Task::getRunId, task -> List.copyOf(task.getUnreadEventNamesList()))
        .containsExactlyInAnyOrder(
            tuple("idle", List.of()), tuple("busy", List.of(send.getSend().getName())));
  }

  private Request.Builder createLongCommit(TestWorker worker, String runId) {
    harness.submit(TestCommands.createStart(runId));
    Task task = worker.takeTasksAfter(50).getFirst();
    Request.Builder request =
        TestCommands.createWait(task, task.getClusterTime() + 3_600_000).toBuilder();
    var step = StepEntry.newBuilder().setName("step").setResult(Payload.getDefaultInstance());
    for (int index = 0; index < STEP_COUNT; index++) {
      request
          .getCommandBuilder()
          .getCommitBuilder()
          .addEntries(0, HistoryEntry.newBuilder().setStep(step));
    }
    return request;
  }

  private void cancelRun(String runId) {
    harness.advanceMillis(50);
    harness.submit(
        Command.newBuilder().setRunId(runId).setCancel(CancelRun.getDefaultInstance()).build());
  }
}
