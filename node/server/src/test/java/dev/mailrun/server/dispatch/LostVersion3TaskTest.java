package dev.mailrun.server.dispatch;

import static dev.mailrun.server.partition.TestCommands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All workers have one build, which 0.4.0 attached before the partition left version 3. */
class LostVersion3TaskTest {
  private final LeaderHarness harness = new LeaderHarness();

  @BeforeEach
  void startAtVersion3() {
    harness.setStateMachineVersion(3);
    harness.submit(createStart("run"));
    harness.advanceMillis(50);
  }

  @Test
  void nextTaskReportsTheLoss() {
    logActiveBuild();
    switchToVersion4();

    Task next = takeTask(new TestWorker(harness, "build", 1));
    assertThat(next.getStateMachineVersion()).isEqualTo(4);
    assertThat(next.hasEarlierBuilds()).isFalse();
    assertThat(next.getMayFollowVersion3Task()).isTrue();
  }

  @Test
  void runWithoutALostTaskReportsNoLoss() {
    switchToVersion4();

    assertThat(takeTask(new TestWorker(harness, "build", 1)).getMayFollowVersion3Task()).isFalse();
  }

  @Test
  void runThatBecomesRunnableAfterTheSwitchReportsNoLoss() {
    logActiveBuild();
    switchToVersion4();
    assertThat(takeTask(new TestWorker(harness, "build", 1)).getRunId()).isEqualTo("run");
    harness.submit(createStart("later"));
    var holder = new TestWorker(harness, "build", 1);
    assertThat(takeTask(holder).getRunId()).isEqualTo("later");

    harness.dispatcher.detach(holder.session);

    assertThat(takeTask(new TestWorker(harness, "build", 1)).getMayFollowVersion3Task()).isFalse();
  }

  private void logActiveBuild() {
    WorkerHello hello = TestWorker.createHello("build").build();
    harness
        .editEarlierEntry()
        .addBuildsBuilder()
        .setWorkflow(hello.getWorkflows(0))
        .setBuildId(hello.getBuildId())
        .setProtocolVersion(hello.getProtocolVersion())
        .setActive(true)
        .addHolderIds(1);
    harness.advanceMillis(50);
    harness.reelect();
  }

  private void switchToVersion4() {
    harness.setStateMachineVersion(4);
    harness.advanceMillis(5_000);
    assertThat(harness.getLeadership().getEngine().getPolicy().getStateMachineVersion())
        .isEqualTo(4);
  }

  private static Task takeTask(TestWorker worker) {
    return worker.takeTasksAfter(5_000).getFirst();
  }
}
