package dev.mailrun.server.dispatch;

import static dev.mailrun.server.partition.TestCommands.createCommit;
import static dev.mailrun.server.partition.TestCommands.createSend;
import static dev.mailrun.server.partition.TestCommands.createStart;
import static dev.mailrun.server.partition.TestCommands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the failed task of one build means for the later tasks of its run. */
class FailedBuildsTest {
  private final LeaderHarness harness = new LeaderHarness();
  private final TestWorker oldWorker = new TestWorker(harness, "old", 1);

  @BeforeEach
  void startRun() {
    harness.submit(createStart("run"));
  }

  @ParameterizedTest
  @CsvSource({
    "java.lang.Error, true, false, true",
    "dev.mailrun.sdk.PayloadDecodeException, false, false, false",
    "dev.mailrun.sdk.PayloadDecodeException, true, true, false",
    "java.lang.Error, false, false, false"
  })
  void buildThatFailedToDecodeCannotHaveActedInALostTask(
      String causeType, boolean decodingFailed, boolean stepStarted, boolean expected) {
    var failure =
        FailTask.newBuilder().setDecodingFailed(decodingFailed).setStepStarted(stepStarted);
    failure.getCauseBuilder().setType(causeType);
    failOldTask(failure);
    harness.reelect();

    Task task = new TestWorker(harness, "new", 1).takeTasksAfter(5_000).getFirst();

    assertThat(task.hasEarlierBuilds()).isTrue();
    assertThat(task.getEarlierBuilds().getAllowsDecodeError()).isEqualTo(expected);
  }

  @Test
  void decodingFailureCountsOnlyUntilTheNextEntry() {
    failOldTask(FailTask.newBuilder().setDecodingFailed(true));
    var commit = CommitTask.newBuilder();
    commit
        .addEntriesBuilder()
        .getStepBuilder()
        .setName("step")
        .setResult(Payload.getDefaultInstance());
    var newWorker = new TestWorker(harness, "new", 2);
    newWorker.commit(createCommit(newWorker.takeTasksAfter(500).getFirst(), commit));
    harness.advanceMillis(50);
    harness.reelect();

    Task task = newWorker.takeTasksAfter(5_000).getFirst();

    assertThat(task.hasEarlierBuilds()).isTrue();
    assertThat(task.getEarlierBuilds().getAllowsDecodeError()).isFalse();
  }

  @Test
  void unknownVersionExcludesNoWorkerFromTheNextGeneration() {
    failOldTask(FailTask.newBuilder().setPark(true).setUnknownVersion(true));
    var canary = new TestWorker(harness, "new", 1);
    var commit = CommitTask.newBuilder();
    commit.getContinueAsNewBuilder().clear();
    canary.commit(createCommit(canary.takeTasksAfter(200).getFirst(), commit));
    harness.advanceMillis(50);
    harness.dispatcher.detach(canary.session);

    oldWorker.addCredits(1);

    assertThat(oldWorker.takeTasksAfter(500)).map(Task::getGeneration).containsExactly(1);
  }

  @Test
  void unknownVersionNoLongerExcludesAWorkerThatHasCommitted() {
    failOldTask(FailTask.newBuilder().setPark(true).setUnknownVersion(true));
    oldWorker.addCredits(2);
    Task task = oldWorker.takeTasksAfter(20_000).getFirst();
    oldWorker.commit(createWait(task, harness.getTime() + 60_000));
    harness.advanceMillis(50);

    harness.submit(createSend("run"));

    assertThat(oldWorker.takeTasksAfter(500)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasedTaskIsLostUnlessItWasIdle(boolean isIdle) {
    releaseTask(oldWorker, isIdle);

    Task task = new TestWorker(harness, "new", 1).takeTasksAfter(500).getFirst();

    assertThat(task.hasEarlierBuilds()).isEqualTo(!isIdle);
  }

  @Test
  void idleReleaseKeepsAnEarlierLoss() {
    releaseTask(oldWorker, false);
    releaseTask(new TestWorker(harness, "old", 1), true);

    Task task = new TestWorker(harness, "new", 1).takeTasksAfter(500).getFirst();

    assertThat(task.hasEarlierBuilds()).isTrue();
  }

  @Test
  void taskThatAwaitsItsBuildRecordIsNotSentAfterARevocation() {
    var leader = new LeaderHarness();
    var closingWorker = new TestWorker(leader, "old", 0);
    leader.submit(createStart("run"));
    leader.advanceMillis(5_000);
    leader.setCommitDelayMillis(80);
    closingWorker.addCredits(1);
    assertThat(closingWorker.takeTasksAfter(50)).isEmpty();

    closingWorker.addCredits(-1);

    assertThat(closingWorker.takeTasksAfter(50)).isEmpty();
    leader.dispatcher.detach(closingWorker.session);
    Task task = new TestWorker(leader, "new", 1).takeTasksAfter(500).getFirst();
    assertThat(task.hasEarlierBuilds()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void terminationRecordsNoLossForOtherRuns(boolean isCommitting) {
    Task terminated = oldWorker.takeTasksAfter(50).getFirst();
    harness.submit(createStart("other"));
    harness.submit(
        Command.newBuilder()
            .setRunId("run")
            .setTerminate(TerminateRun.getDefaultInstance())
            .build());
    if (isCommitting) {
      oldWorker.commit(createWait(terminated, harness.getTime() + 60_000));
    }
    harness.advanceMillis(50);
    harness.dispatcher.onStopRequested(harness.getLeadership(), "run");

    Task task = new TestWorker(harness, "new", 1).takeTasksAfter(500).getFirst();

    assertThat(task.getRunId()).isEqualTo("other");
    assertThat(task.hasEarlierBuilds()).isFalse();
  }

  private static void releaseTask(TestWorker worker, boolean isIdle) {
    Task task = worker.takeTasksAfter(50).getFirst();
    var frame = ClientFrame.newBuilder().addReleasedTasks(task.getToken());
    worker.sendFrame(isIdle ? frame.addIdleReleasedTasks(task.getToken()) : frame);
  }

  private void failOldTask(FailTask.Builder failure) {
    Task task = oldWorker.takeTasksAfter(50).getFirst();
    failure.setInstanceId(task.getInstanceId()).getCauseBuilder().setMessage("failed");
    oldWorker.commit(
        Request.newBuilder()
            .setTaskToken(task.getToken())
            .setCommand(Command.newBuilder().setRunId("run").setFailTask(failure))
            .build());
    harness.advanceMillis(50);
  }
}
