package dev.mailrun.server.partition;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_NOT_LEADER;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RESET_REFUSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.EraseRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResultCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work that precedes a send in the log, or a scan on its thread, is bounded by its cost. */
class PacedRequestsTest {
  private static final int STEP_COUNT = 4_000;
  private static final int COMMIT_DELAY_MILLIS = 100;

  /** With this size of each result, a run is too large for the archive. */
  private static final int LARGE_RESULT_BYTES = 400;

  private static final Command.Builder DRY_RUN =
      Command.newBuilder().setReset(ResetRun.newBuilder().setDryRun(true).setRequestToken(1));

  private final LeaderHarness harness = new LeaderHarness();
  private final List<ResultCode> codes = new ArrayList<>();
  private int commandCount;
  private int releaseCount;

  @AfterEach
  void checkThatNothingLeaks() {
    harness.advanceMillis(10_000);

    assertThat(codes).hasSize(commandCount);
    assertThat(releaseCount).isEqualTo(commandCount);
    assertThat(harness.getPinnedRunCount()).isZero();
    assertThat(harness.readBudget.getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, LARGE_RESULT_BYTES})
  void atMostTwoDryRunsOfLongHistoriesPrecedeASend(int resultBytes) {
    failRuns(6, STEP_COUNT, resultBytes);

    assertThat(countCommandsBeforeSend(6, DRY_RUN)).isBetween(1, 2);
    harness.advanceMillis(1_000);
    assertThat(codes).hasSize(6).containsOnly(RESULT_CODE_RESET_REFUSED);
  }

  @Test
  void atMostTwoErasuresOfLongArchivedRunsPrecedeASend() {
    failRuns(6, STEP_COUNT, 1);
    Command.Builder erase = Command.newBuilder().setErase(EraseRun.getDefaultInstance());

    assertThat(countCommandsBeforeSend(6, erase)).isBetween(1, 2);
    harness.advanceMillis(1_000);
    assertThat(codes).hasSize(6).containsOnly(RESULT_CODE_OK);
  }

  @Test
  void commandsForShortRunsShareAnEntry() {
    failRuns(200, 2, 1);

    assertThat(countCommandsBeforeSend(200, DRY_RUN)).isEqualTo(200);
  }

  @Test
  void commandsForOneLongRunDelayNoCommandForAnother() {
    failRuns(2, STEP_COUNT, LARGE_RESULT_BYTES);
    harness.submit(TestCommands.createStart("short"));
    harness.setCommitDelayMillis(COMMIT_DELAY_MILLIS);
    for (int index = 0; index < 300; index++) {
      submitCommand("run-0", DRY_RUN);
    }
    harness.advanceMillis(10);

    submitCommand("run-1", Command.newBuilder().setErase(EraseRun.newBuilder().setDryRun(true)));
    submitCommand("short", Command.newBuilder().setCancel(CancelRun.getDefaultInstance()));
    harness.advanceMillis(4 * COMMIT_DELAY_MILLIS);

    assertThat(codes).filteredOn(RESULT_CODE_OK::equals).hasSize(2);
  }

  @Test
  void commandThatHasWaitedForASecondIsRefusedAndNeverApplied() {
    failRuns(1, STEP_COUNT, LARGE_RESULT_BYTES);
    harness.setCommitDelayMillis(COMMIT_DELAY_MILLIS);
    for (int index = 0; index < 100; index++) {
      submitCommand("run-0", DRY_RUN);
    }
    assertThat(codes).isEmpty();

    harness.advanceMillis(1_500);

    assertThat(codes).hasSize(100).containsOnly(RESULT_CODE_RESET_REFUSED, RESULT_CODE_UNAVAILABLE);
    assertThat(codes)
        .filteredOn(RESULT_CODE_RESET_REFUSED::equals)
        .hasSameSizeAs(harness.appliedCommands.stream().filter(Command::hasReset).toList());
  }

  @Test
  void commandIsRefusedIfItsReadEndsAfterItsExpiry() {
    failRuns(1, STEP_COUNT, LARGE_RESULT_BYTES);
    harness.searchExecutor = read -> harness.loop.schedule(3_000_000_000L, read);

    submitCommand("run-0", DRY_RUN);
    harness.advanceMillis(4_000);

    assertThat(codes).containsExactly(RESULT_CODE_UNAVAILABLE);
    assertThat(harness.appliedCommands).noneMatch(Command::hasReset);
  }

  @Test
  void fewRunsAreLoadedAtOnceAndTheEndOfTheLeadershipAnswersTheirCommands() {
    for (int index = 0; index < 100; index++) {
      submitCommand("absent-" + index, DRY_RUN);
    }
    assertThat(harness.getPinnedRunCount()).isEqualTo(16);

    harness.reelect();

    assertThat(codes).hasSize(100).containsOnly(RESULT_CODE_NOT_LEADER);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 50})
  void endOfTheLeadershipAnswersEveryCommand(int elapsedMillis) {
    failRuns(1, STEP_COUNT, LARGE_RESULT_BYTES);
    harness.setCommitDelayMillis(COMMIT_DELAY_MILLIS);
    harness.searchExecutor = read -> harness.loop.schedule(20_000_000, read);
    for (int index = 0; index < 300; index++) {
      submitCommand("run-0", DRY_RUN);
    }
    harness.advanceMillis(elapsedMillis);

    harness.reelect();
    harness.advanceMillis(50);

    assertThat(codes).hasSize(300).isSubsetOf(RESULT_CODE_NOT_LEADER, RESULT_CODE_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, LARGE_RESULT_BYTES})
  void queriesOfALongRunHaveOneShortTaskOnTheThreadThatScansTimers(int resultBytes) {
    failRuns(2, STEP_COUNT, resultBytes);
    Queue<Runnable> tasks = new ArrayDeque<>();
    harness.scanExecutor = tasks::add;
    List<AtomicReference<QueryResult>> results = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      results.add(readHistory("run-0"));
    }
    harness.advanceMillis(10);
    AtomicReference<QueryResult> other = readHistory("run-1");

    for (int count = 0; count < 3; count++) {
      harness.advanceMillis(10);
      assertThat(tasks).hasSize(1);
      tasks.remove().run();
    }
    harness.advanceMillis(10);

    assertThat(other.get().getHistoryCount()).isEqualTo(1_000);
    assertThat(results).filteredOn(result -> result.get() != null).hasSizeLessThan(12);
    harness.scanExecutor = harness.loop;
    tasks.remove().run();
    harness.advanceMillis(10);
    assertThat(results).allMatch(result -> result.get().getHistoryCount() == 1_000);
  }

  @Test
  void backlogOfLargeCommitsDelaysNeitherASendNorASmallerCommit() {
    List<Command> commits = new ArrayList<>();
    for (int index = 0; index <= 10; index++) {
      commits.add(createCommit("run-" + index, index < 10 ? STEP_COUNT : 100));
    }
    harness.setCommitDelayMillis(COMMIT_DELAY_MILLIS);

    List<AtomicReference<CommandResult>> results = commits.stream().map(harness::submit).toList();
    var send = harness.submit(TestCommands.createSend("run-0"));
    harness.advanceMillis(COMMIT_DELAY_MILLIS + 10);

    assertThat(send.get().getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(results).filteredOn(result -> result.get() != null).hasSize(2);
    harness.advanceMillis(COMMIT_DELAY_MILLIS);
    assertThat(results.getLast().get().getCode()).isEqualTo(RESULT_CODE_OK);
    harness.reelect();
    assertThat(results.get(9).get().getCode()).isEqualTo(RESULT_CODE_NOT_LEADER);
  }

  private Command createCommit(String runId, int stepCount) {
    var commit = CommitTask.newBuilder().setInstanceId(startRun(runId));
    for (int index = 0; index < stepCount; index++) {
      commit.addEntriesBuilder().getStepBuilder().setName("step").getResultBuilder();
    }
    return Command.newBuilder().setRunId(runId).setCommit(commit).build();
  }

  /** Returns the instance ID. */
  private long startRun(String runId) {
    harness.submit(TestCommands.createStart(runId));
    harness.advanceMillis(10);
    var description = harness.describe(runId, 0);
    harness.advanceMillis(10);
    return description.get().getRun().getInstanceId();
  }

  private AtomicReference<QueryResult> readHistory(String runId) {
    var page = ReadHistory.newBuilder().setLimit(1_000);
    return harness.read(Query.newBuilder().setRunId(runId).setReadHistory(page).build());
  }

  private int countCommandsBeforeSend(int runCount, Command.Builder command) {
    harness.submit(TestCommands.createStart("live"));
    harness.setCommitDelayMillis(COMMIT_DELAY_MILLIS);
    for (int index = 0; index < runCount; index++) {
      submitCommand("run-" + index, command);
    }
    harness.advanceMillis(20);
    var send = harness.submit(TestCommands.createSend("live"));
    harness.advanceMillis(COMMIT_DELAY_MILLIS + 10);

    assertThat(send.get().getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    return codes.size();
  }

  private void submitCommand(String runId, Command.Builder command) {
    commandCount++;
    harness
        .getLeadership()
        .getPacer()
        .submitCommand(
            command.clone().setRunId(runId).build(),
            OptionalLong.of(harness.loop.getNanoTime() + 2_000_000_000L),
            () -> releaseCount++,
            result -> codes.add(result.getCode()));
  }

  private void failRuns(int runCount, int stepCount, int resultBytes) {
    for (int runIndex = 0; runIndex < runCount; runIndex++) {
      String runId = "run-" + runIndex;
      long instanceId = startRun(runId);
      for (int position = 0; position < stepCount; position += 500) {
        var commit = CommitTask.newBuilder().setInstanceId(instanceId);
        for (int index = position; index < Math.min(position + 500, stepCount); index++) {
          var step = commit.addEntriesBuilder().getStepBuilder().setName("step");
          step.getResultBuilder().setData(ByteString.copyFrom(new byte[resultBytes]));
        }
        if (position + 500 >= stepCount) {
          commit.getFailBuilder().setType("Failure");
        }
        commit.setPosition(position).setPartial(!commit.hasFail());
        harness.submit(Command.newBuilder().setRunId(runId).setCommit(commit).build());
      }
    }
    harness.advanceMillis(20_000);
  }
}
