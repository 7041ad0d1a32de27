package dev.mailrun.server.dispatch;

import static dev.mailrun.server.partition.TestCommands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Task;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import org.junit.jupiter.api.Test;

/** A generation begins at version 2, after one that recorded no key scheme. */
class UnknownFirstWorkerTest {
  private final LeaderHarness harness = new LeaderHarness();

  @Test
  void workerIsToldToChooseTheKeyScheme() {
    harness.setStateMachineVersion(2);
    harness.submit(createStart("run"));
    harness.advanceMillis(50);
    var description = harness.describe("run", 0);
    harness.advanceMillis(50);
    var commit =
        CommitTask.newBuilder()
            .setInstanceId(description.get().getRun().getInstanceId())
            .setContinueAsNew(Payload.getDefaultInstance());
    harness.submit(Command.newBuilder().setRunId("run").setCommit(commit).build());
    harness.advanceMillis(50);
    harness.setStateMachineVersion(4);
    harness.advanceMillis(5_000);

    var worker = new TestWorker(harness, TestWorker.createHello("a"), 1);
    worker.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));
    Task task = worker.takeTasksAfter(5_000).getFirst();

    assertThat(task.getFirstWorkerUnknown()).isTrue();
    assertThat(task.getEarlierBuilds().getPositionKeys()).isFalse();
  }
}
