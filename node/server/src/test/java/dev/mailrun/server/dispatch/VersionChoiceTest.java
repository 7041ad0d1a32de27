package dev.mailrun.server.dispatch;

import static dev.mailrun.server.partition.TestCommands.WORKFLOW;
import static dev.mailrun.server.partition.TestCommands.createCommit;
import static dev.mailrun.server.partition.TestCommands.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.protocol.VersionRules;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import dev.mailrun.testing.ExpectedToFail;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader concludes from the lost task of another build, also for workers of 0.4.0. */
class VersionChoiceTest {
  private static final String CHANGE_ID = "carrier";
  private static final int PARKED = -1;

  private final LeaderHarness harness = new LeaderHarness();

  private int resetCount;

  @BeforeEach
  void startRun() {
    harness.submit(createStart("run"));
  }

  @Test
  void buildWithoutTheCallGivesVersion0AndRecordsNoStepStarts() {
    Task task = loseTask(TestWorker.createHello("old"), null);

    assertThat(task.hasDeclaredChanges()).isFalse();
    assertThat(passChange()).isZero();
  }

  @Test
  void buildWithTheCallGivesTheLatestVersionIfItHasStartedNoStep() {
    Task task = loseTask(createDeclaringHello(), null);
    harness.reelect();

    assertThat(task.getDeclaredChanges().getChangeIdsList()).containsExactly(CHANGE_ID);
    assertThat(passChange()).isOne();
  }

  @Test
  void buildWithADisabledCallGivesVersion0IfItHasStartedAStep() {
    loseTask(createDeclaringHello(), CommitTask.newBuilder().setStartsStep(true));
    harness.reelect();

    assertThat(passChange()).isZero();
  }

  @Test
  void callThatTheScanHasMissedCountsAsDeclared() {
    loseTask(TestWorker.createHello("old"), addMarker(CommitTask.newBuilder(), 1));

    Task task = loseTask(TestWorker.createHello("old"), null);

    assertThat(task.getDeclaredChanges().getChangeIdsList()).containsExactly(CHANGE_ID);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void buildOfRelease040ParksTheRunUntilAVersionIsChosen(int version) {
    loseTask(TestWorker.createHello("old").setProtocolVersion(4), null);
    assertThat(passChange()).isEqualTo(PARKED);

    resume(
        ResumeRun.newBuilder()
            .setChosenVersion(NamedNumber.newBuilder().setName(CHANGE_ID).setNumber(version)));

    assertThat(passChange()).isEqualTo(version);
  }

  @Test
  void resumeAllowsADecodingErrorOnlyAfterEarlierLosses() {
    loseTask(TestWorker.createHello("old"), null);
    TestWorker worker = attach(TestWorker.createHello("new"));
    Task task = worker.takeTasksAfter(5_000).getFirst();
    assertThat(task.getEarlierBuilds().getAllowsDecodeError()).isFalse();
    var failure =
        FailTask.newBuilder()
            .setInstanceId(task.getInstanceId())
            .setPark(true)
            .setDecodingFailed(true);
    worker.commit(
        Request.newBuilder()
            .setTaskToken(task.getToken())
            .setCommand(Command.newBuilder().setRunId("run").setFailTask(failure))
            .build());
    harness.advanceMillis(50);

    resume(ResumeRun.newBuilder());
    // Any entry advances log time, which dates the next loss.
    harness.submit(createStart("run"));

    assertThat(
            loseTask(TestWorker.createHello("third"), null)
                .getEarlierBuilds()
                .getAllowsDecodeError())
        .isTrue();
    assertThat(
            loseTask(TestWorker.createHello("new"), null).getEarlierBuilds().getAllowsDecodeError())
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void choiceDoesNotOverrideALaterStepOfTheOldBranch(boolean hasDisabledCall) {
    loseTask(TestWorker.createHello("oldest").setProtocolVersion(4), null);
    assertThat(passChange()).isEqualTo(PARKED);
    resume(
        ResumeRun.newBuilder()
            .setChosenVersion(NamedNumber.newBuilder().setName(CHANGE_ID).setNumber(1)));

    if (hasDisabledCall) {
      loseTask(createDeclaringHello(), CommitTask.newBuilder().setStartsStep(true));
    } else {
      loseTask(TestWorker.createHello("old"), null);
    }

    assertThat(passChange()).isZero();
  }

  @Test
  void lateDeclarationCoversTheRunsThatBecomeRunnableAfterIt() {
    loseTask(TestWorker.createHello("old"), null);
    loseTask(createDeclaringHello(), null);
    harness.submit(
        Command.newBuilder()
            .setRunId("run")
            .setTerminate(TerminateRun.getDefaultInstance())
            .build());
    harness.advanceMillis(50);
    harness.submit(createStart("later"));

    loseTask(createDeclaringHello(), null);

    assertThat(passChange()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderChangeIsNoLossForABuildThatHasLeftWithoutATask(boolean returns) {
    var hello = TestWorker.createHello("old").setProtocolVersion(4);
    TestWorker worker = attach(hello);
    var complete = CommitTask.newBuilder().setComplete(Payload.getDefaultInstance());
    worker.commit(createCommit(worker.takeTasksAfter(5_000).getFirst(), complete));
    harness.advanceMillis(50);
    harness.dispatcher.detachAfterReconnectPeriod(worker.session);
    harness.submit(createStart("later"));
    harness.advanceMillis(50);
    if (returns) {
      worker = attach(hello);
      assertThat(worker.takeTasksAfter(100)).hasSize(1);
      harness.dispatcher.detachAfterReconnectPeriod(worker.session);
    }

    harness.reelect();

    assertThat(passChange()).isEqualTo(returns ? PARKED : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetDoesNotRelyOnAnEarlierCallOfTheBuild(boolean hasMadeCall) {
    if (hasMadeCall) {
      loseTask(
          createDeclaringHello(),
          addMarker(CommitTask.newBuilder(), 1).setContinueAsNew(Payload.getDefaultInstance()));
    }
    loseTask(createDeclaringHello(), CommitTask.newBuilder().setStartsStep(true));
    failStep(createDeclaringHello());
    harness.advanceMillis(20_000);
    harness.reelect();

    reset(ResetRun.newBuilder());

    assertThat(passChange()).isEqualTo(PARKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetDoesNotRelyOnAnEqualBuildId(boolean declaresMore) {
    failStep(TestWorker.createHello("old"));
    harness.advanceMillis(50);
    reset(ResetRun.newBuilder());

    Task task =
        loseTask(declaresMore ? createDeclaringHello() : TestWorker.createHello("old"), null);

    assertThat(VersionRules.findRequiredVersion(task.getVersionConstraints(), CHANGE_ID))
        .isEqualTo(VersionRules.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "old", "parking"})
  void resetOfAParkedRunCountsAStepThatALostTaskMayHaveStarted(String lostBuildId) {
    boolean losesTask = !lostBuildId.isEmpty();
    var commit = CommitTask.newBuilder().setKeyScheme(KeyScheme.KEY_SCHEME_OCCURRENCE);
    commit.addEntriesBuilder().getWaitBuilder().setTimeoutMs(0);
    if (losesTask) {
      loseTask(TestWorker.createHello(lostBuildId), commit);
    }
    TestWorker worker = new TestWorker(harness, TestWorker.createHello("parking"), 2);
    worker.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));
    Task task = worker.takeTasksAfter(5_000).getFirst();
    if (!losesTask) {
      worker.commit(createCommit(task, commit));
      harness.advanceMillis(50);
    }
    var failure =
        FailTask.newBuilder().setInstanceId(task.getInstanceId()).setPosition(1).setPark(true);
    worker.commit(
        Request.newBuilder()
            .setTaskToken(task.getToken())
            .setCommand(Command.newBuilder().setRunId("run").setFailTask(failure))
            .build());
    harness.advanceMillis(50);

    reset(ResetRun.newBuilder().setPosition(0));

    task = worker.takeTasksAfter(5_000).getFirst();
    assertThat(task.getHistoryLength()).isZero();
    assertThat(VersionRules.findRequiredVersion(task.getVersionConstraints(), CHANGE_ID))
        .isEqualTo(losesTask ? VersionRules.UNKNOWN : VersionRules.UNCONSTRAINED);
  }

  @Test
  void secondResetThatDiscardsOnlyAWaitKeepsTheVersionUnknown() {
    var wait = CommitTask.newBuilder().setKeyScheme(KeyScheme.KEY_SCHEME_OCCURRENCE);
    wait.addEntriesBuilder().getWaitBuilder().setTimeoutMs(0);
    loseTask(TestWorker.createHello("old"), wait);
    harness.advanceMillis(20_000);
    failStep(createDeclaringHello());
    reset(ResetRun.newBuilder());
    var failure = Failure.newBuilder().setType("InvalidConfiguration");
    loseTask(createDeclaringHello(), CommitTask.newBuilder().setFail(failure));
    reset(ResetRun.newBuilder().setPosition(0));

    Task task = loseTask(createDeclaringHello(), null);

    assertThat(task.getHistoryLength()).isZero();
    assertThat(VersionRules.findRequiredVersion(task.getVersionConstraints(), CHANGE_ID))
        .isEqualTo(VersionRules.UNKNOWN);
  }

  @Test
  void lostTaskDoesNotRelyOnACallOfAnotherRun() {
    loseTask(
        createDeclaringHello(),
        addMarker(CommitTask.newBuilder(), 1).setComplete(Payload.getDefaultInstance()));
    harness.submit(createStart("later"));

    loseTaskInStep(createDeclaringHello());

    assertThat(passChange()).as("the version after the lost step").isZero();
  }

  @Test
  @ExpectedToFail(
      reason = "journal/declared-changes.md#histories-that-cannot-be-told-apart",
      messagePattern = "version after the lost step.*actual:\\s+1\\s")
  void lostTaskOfRelease040DoesNotRelyOnACallOfAnotherRun() {
    WorkerHello.Builder hello = TestWorker.createHello("old").setProtocolVersion(4);
    loseTask(
        hello, addMarker(CommitTask.newBuilder(), 1).setComplete(Payload.getDefaultInstance()));
    harness.submit(createStart("later"));

    loseTask(hello, null);

    assertThat(passChange()).as("the version after the lost step").isIn(0, PARKED);
  }

  @Test
  void resetOfAFailedRunKeepsTheOldBranchOfALostStep() {
    loseTask(TestWorker.createHello("old"), createWaitCommit());
    loseTask(
        createDeclaringHello().setBuildId("failing"),
        addMarker(CommitTask.newBuilder(), 0).setFail(Failure.newBuilder().setType("Invalid")));

    reset(ResetRun.newBuilder().setPosition(0));

    assertThat(passChange()).as("the version after the reset").isIn(0, PARKED);
  }

  @Test
  void resetOfAFailedRunKeepsTheMarkerOfALostStep() {
    loseTask(createDeclaringHello(), createWaitCommit());
    loseTask(createDeclaringHello(), addMarker(CommitTask.newBuilder(), 1));
    loseTaskInStep(createDeclaringHello());
    loseTask(
        createDeclaringHello().setBuildId("failing"),
        CommitTask.newBuilder().setFail(Failure.newBuilder().setType("Invalid")));
    var unforced = ResetRun.newBuilder().setPosition(1).setRequestToken(++resetCount);
    var refusal = harness.submit(Command.newBuilder().setRunId("run").setReset(unforced).build());
    harness.advanceMillis(50);
    assertThat(refusal.get().getCode()).isEqualTo(ResultCode.RESULT_CODE_RESET_REFUSED);

    reset(ResetRun.newBuilder().setPosition(1).setForce(true));

    Task task = loseTask(createDeclaringHello().setBuildId("rollback"), null);
    assertThat(task.getHistoryLength()).isOne();
    assertThat(VersionRules.findRequiredVersion(task.getVersionConstraints(), CHANGE_ID))
        .as("the required version after the reset")
        .isIn(1, VersionRules.UNKNOWN);
  }

  @Test
  void resetOfARunThatFailedBeforeTheCallKeepsTheOldBranchOfALostStep() {
    loseTask(TestWorker.createHello("old"), createWaitCommit());
    loseTask(
        createDeclaringHello().setBuildId("failing"),
        CommitTask.newBuilder().setFail(Failure.newBuilder().setType("Invalid")));

    reset(ResetRun.newBuilder().setPosition(0));

    assertThat(passChange()).as("the version after the reset").isIn(0, PARKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetToThePositionOfALostStepGivesVersion0(boolean hasRecordedStart) {
    loseTask(
        hasRecordedStart ? createDeclaringHello() : TestWorker.createHello("old"),
        createWaitCommit());
    if (hasRecordedStart) {
      loseTaskInStep(createDeclaringHello());
    }
    loseTask(
        createDeclaringHello().setBuildId("failing"),
        CommitTask.newBuilder().setFail(Failure.newBuilder().setType("Invalid")));

    reset(ResetRun.newBuilder().setPosition(1));

    assertThat(passChange()).isZero();
  }

  @Test
  void resetIgnoresALostTaskThatWouldHaveRecordedTheStartOfAStep() {
    loseTask(createDeclaringHello(), createWaitCommit());
    loseTask(
        createDeclaringHello().setBuildId("failing"),
        CommitTask.newBuilder().setFail(Failure.newBuilder().setType("Invalid")));

    reset(ResetRun.newBuilder().setPosition(0));

    assertThat(passChange()).isOne();
  }

  @Test
  void resetIgnoresALossAfterTheFailure() {
    loseTask(
        TestWorker.createHello("old"),
        CommitTask.newBuilder()
            .setKeyScheme(KeyScheme.KEY_SCHEME_OCCURRENCE)
            .setFail(Failure.newBuilder().setType("Invalid")));
    harness.submit(createStart("other"));
    loseTask(TestWorker.createHello("old"), null);
    harness.submit(
        Command.newBuilder()
            .setRunId("other")
            .setTerminate(TerminateRun.getDefaultInstance())
            .build());
    harness.advanceMillis(50);

    reset(ResetRun.newBuilder().setPosition(0));

    assertThat(passChange()).isOne();
  }

  private static CommitTask.Builder createWaitCommit() {
    var commit = CommitTask.newBuilder().setKeyScheme(KeyScheme.KEY_SCHEME_OCCURRENCE);
    commit.addEntriesBuilder().getWaitBuilder().setTimeoutMs(0);
    return commit;
  }

  private static CommitTask.Builder addMarker(CommitTask.Builder commit, int version) {
    var marker = commit.addEntriesBuilder().getMarkerBuilder();
    marker.setKind(MarkerKind.MARKER_KIND_VERSION).setName(CHANGE_ID).setValue(version);
    return commit.setKeyScheme(KeyScheme.KEY_SCHEME_OCCURRENCE);
  }

  /** The worker begins a step, and commits its start only if the task requires that. */
  private void loseTaskInStep(WorkerHello.Builder hello) {
    TestWorker worker = attach(hello);
    Task task = worker.takeTasksAfter(5_000).getFirst();
    if (task.getDeclaredChanges().getChangeIdsList().contains(CHANGE_ID)) {
      worker.commit(createCommit(task, CommitTask.newBuilder().setStartsStep(true)));
      harness.advanceMillis(50);
    }
    harness.dispatcher.detach(worker.session);
  }

  private void failStep(WorkerHello.Builder hello) {
    var commit = CommitTask.newBuilder().setFail(Failure.newBuilder().setType("Down"));
    commit.addEntriesBuilder().getStepBuilder().setName("ship").setFailure(commit.getFail());
    loseTask(hello, commit);
  }

  private void reset(ResetRun.Builder reset) {
    reset.setRequestToken(++resetCount);
    var result = harness.submit(Command.newBuilder().setRunId("run").setReset(reset).build());
    harness.advanceMillis(50);
    assertThat(result.get().getCode()).as("%s", result).isEqualTo(ResultCode.RESULT_CODE_OK);
  }

  private void resume(ResumeRun.Builder resume) {
    harness.submit(Command.newBuilder().setRunId("run").setResume(resume).build());
    harness.advanceMillis(50);
  }

  private static WorkerHello.Builder createDeclaringHello() {
    return TestWorker.createHello("old")
        .putDeclaredChanges(WORKFLOW, DeclaredChanges.newBuilder().addChangeIds(CHANGE_ID).build());
  }

  private TestWorker attach(WorkerHello.Builder hello) {
    var worker = new TestWorker(harness, hello, 1);
    worker.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));
    return worker;
  }

  private Task loseTask(WorkerHello.Builder hello, CommitTask.Builder commit) {
    TestWorker worker = attach(hello);
    Task task = worker.takeTasksAfter(5_000).getFirst();
    if (commit != null) {
      var result = worker.commit(createCommit(task, commit.setGeneration(task.getGeneration())));
      harness.advanceMillis(50);
      assertThat(result.get().getCode()).as("%s", result).isEqualTo(ResultCode.RESULT_CODE_OK);
    }
    harness.dispatcher.detach(worker.session);
    return task;
  }

  /** Selects a version as the SDK of 0.4.0 does. Returns it if it is recorded, or else PARKED. */
  private int passChange() {
    TestWorker worker = attach(TestWorker.createHello("new").setProtocolVersion(4));
    Task task = worker.takeTasksAfter(5_000).getFirst();
    boolean needsVersion0 =
        task.hasEarlierBuilds() && !task.getEarlierBuilds().getChangeIdsList().contains(CHANGE_ID);
    int version = task.getChosenVersionsOrDefault(CHANGE_ID, needsVersion0 ? 0 : 1);
    var commit = addMarker(CommitTask.newBuilder(), version).setGeneration(task.getGeneration());
    var result = worker.commit(createCommit(task, commit));
    harness.advanceMillis(50);
    harness.dispatcher.detach(worker.session);
    return result.get().getCode() == ResultCode.RESULT_CODE_OK ? version : PARKED;
  }
}
