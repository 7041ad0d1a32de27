package dev.mailrun.server.dispatch;

import static dev.mailrun.server.partition.TestCommands.createCommit;
import static dev.mailrun.server.partition.TestCommands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Task;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import org.junit.jupiter.api.Test;

/** A commit that the state machine applies only in part is not answered with OK. */
class TruncatedCommitTest {
  private final LeaderHarness harness = new LeaderHarness();
  private final TestWorker worker = new TestWorker(harness, "old", 1);

  @Test
  void labelsAboveTheLimitEndTheTaskWithoutALoss() {
    CommitTask.Builder commit = createStepCommit();
    commit.addEntriesBuilder().getMarkerBuilder().setKind(MarkerKind.MARKER_KIND_RANDOM);
    commit.addEntriesBuilder().getWaitBuilder().addNames("payment");
    for (int index = 0; index < 17; index++) {
      commit.getLabelChangesBuilder().setEntryIndex(1).addLabels("parcel" + index + ":packed");
    }

    assertTruncatedAfterTheStep(commit);
  }

  @Test
  void announcementAboveTheQuotaEndsTheTaskWithoutALoss() {
    harness.changePolicy(policy -> policy.setRunQuotaBytes(500));
    CommitTask.Builder commit = createStepCommit();
    commit.addEntriesBuilder().getMarkerBuilder().setKind(MarkerKind.MARKER_KIND_STEP_START);

    assertTruncatedAfterTheStep(commit);
  }

  private static CommitTask.Builder createStepCommit() {
    CommitTask.Builder commit = CommitTask.newBuilder();
    commit.addEntriesBuilder().getStepBuilder().setName("s".repeat(500));
    return commit;
  }

  private void assertTruncatedAfterTheStep(CommitTask.Builder commit) {
    harness.submit(createStart("run"));
    Task task = worker.takeTasksAfter(100).getFirst();
    var result =
        worker.commit(createCommit(task, commit).toBuilder().setHandlerCached(true).build());

    Task next = new TestWorker(harness, "fixed", 1).takeTasksAfter(20_000).getFirst();

    assertThat(result.get().getCode()).isEqualTo(ResultCode.RESULT_CODE_TASK_LOST);
    assertThat(next.getHistoryLength()).isOne();
    assertThat(next.hasEarlierBuilds()).isFalse();
  }
}
