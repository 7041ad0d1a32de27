package dev.mailrun.server.dispatch;

import static dev.mailrun.server.partition.TestCommands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Task;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All workers have one build of this release, and the partition switches from version 3 to 4. */
class LostVersion3TaskTest {
  private final LeaderHarness harness = new LeaderHarness();

  @BeforeEach
  void startAtVersion3() {
    harness.setStateMachineVersion(3);
    harness.submit(createStart("run"));
    harness.advanceMillis(50);
  }

  @ParameterizedTest
  @ValueSource(strings = {"before the switch", "after the switch", "with the leader"})
  void nextTaskReportsTheLoss(String lossTime) {
    var holder = new TestWorker(harness, "build", 1);
    assertThat(takeTask(holder).getStateMachineVersion()).isEqualTo(3);

    if (lossTime.equals("before the switch")) {
      harness.dispatcher.detach(holder.session);
    }
    switchToVersion4();
    if (lossTime.equals("with the leader")) {
      harness.reelect();
    }
    if (!lossTime.equals("before the switch")) {
      harness.dispatcher.detach(holder.session);
    }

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
    assertThat(takeTask(new TestWorker(harness, "build", 1)).getRunId()).isEqualTo("run");
    switchToVersion4();
    harness.submit(createStart("later"));
    var holder = new TestWorker(harness, "build", 1);
    assertThat(takeTask(holder).getRunId()).isEqualTo("later");

    harness.dispatcher.detach(holder.session);

    assertThat(takeTask(new TestWorker(harness, "build", 1)).getMayFollowVersion3Task()).isFalse();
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
