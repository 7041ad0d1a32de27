package dev.mailrun.server.partition;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_NOT_LEADER;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.server.StubClusterClock.UpperBoundRequest;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeadlineConfirmerTest {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final long TURN_MILLIS = 4;

  private final LeaderHarness harness = new LeaderHarness();
  private final TestWorker worker = new TestWorker(harness, "build", 100);
  private List<Task> tasks;

  @BeforeEach
  void startRuns() {
    harness.otherVoterIds = List.of(2, 3);
    harness.submit(TestCommands.createStart("run-0"));
    harness.submit(TestCommands.createStart("run-1"));
    tasks = worker.takeTasksAfter(100);
  }

  @Test
  void relativeDeadlineCountsFromTheTimeAfterAPeerHasAnswered() {
    var result = commitTimeout(0);
    assertThat(result.get()).isNull();

    harness.catchUpClusterTime(300);
    long answerTime = harness.getTime();
    answerRequests(2);

    assertThat(result.get().getCode()).isEqualTo(RESULT_CODE_OK);
    var description = harness.describe(tasks.getFirst().getRunId(), 0);
    harness.advanceMillis(TURN_MILLIS);
    assertThat(description.get().getRun().getOpenWait().getDeadline())
        .isGreaterThanOrEqualTo(answerTime + TIMEOUT_MILLIS);
  }

  @Test
  void answerToARoundFromBeforeTheCommitDoesNotConfirmIt() {
    var firstResult = commitTimeout(0);
    var secondResult = worker.commit(TestCommands.createWait(tasks.get(1), createTimeout()));

    answerRequests(2);

    assertThat(firstResult.get().getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(secondResult.get()).isNull();
    answerRequests(2);
    assertThat(secondResult.get().getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void fiveVotersNeedTheAnswersOfTwoPeers() {
    harness.otherVoterIds = List.of(2, 3, 4, 5);
    var result = commitTimeout(0);

    answerRequests(2);
    assertThat(result.get()).isNull();
    answerRequests(3);
    assertThat(result.get().getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void sendsAndAbsoluteDeadlinesNeedNoRound() {
    var commitResult = worker.commit(TestCommands.createWait(tasks.get(0), Long.MAX_VALUE / 2));
    var sendResult = harness.submit(TestCommands.createSend("run-1"));
    harness.advanceMillis(TURN_MILLIS);

    assertThat(commitResult.get().getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(sendResult.get().getCode()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(harness.clock.requests).isEmpty();
  }

  @Test
  void silentPeerIsReplacedByOneThatAnswers() {
    var result = commitTimeout(0);
    assertThat(harness.clock.requests).map(UpperBoundRequest::nodeId).containsExactly(2);
    harness.advanceMillis(20);
    answerRequests(3);
    assertThat(result.get().getCode()).isEqualTo(RESULT_CODE_OK);

    harness.clock.requests.clear();
    commitTimeout(1);

    assertThat(harness.clock.requests).map(UpperBoundRequest::nodeId).containsExactly(3);
  }

  @Test
  void aLingeringRoundLeavesWithTheTurnAndLetsItsAnswerWait() {
    harness.turns.setLingerNanos(32_000_000);
    harness.turns.expediteTurn();
    harness.advanceMillis(1);
    var result = commitTimeout(0);

    harness.advanceMillis(20);
    assertThat(harness.clock.requests).isEmpty();
    harness.advanceMillis(20);
    assertThat(harness.clock.requests).containsExactly(new UpperBoundRequest(2, 1, 16_000_000));
    harness.advanceMillis(40);
    assertThat(harness.clock.requests).contains(new UpperBoundRequest(3, 2, 0));

    answerRequests(3);
    harness.advanceMillis(70);
    assertThat(result.get().getCode()).isEqualTo(RESULT_CODE_OK);
  }

  @Test
  void roundIsNotRepeatedBeforeAnotherRegionCanAnswer() {
    harness.partitions.getContext().confirmer().setPropagationSource(_ -> 60_000_000);
    commitTimeout(0);

    harness.advanceMillis(60);
    assertThat(harness.clock.requests).map(UpperBoundRequest::nodeId).containsExactly(2);
    harness.advanceMillis(20);
    assertThat(harness.clock.requests).map(UpperBoundRequest::nodeId).contains(3);
  }

  @Test
  void commitThatNoPeerConfirmsIsRefused() {
    var result = commitTimeout(0);

    harness.advanceMillis(2_100);

    assertThat(result.get().getCode()).isEqualTo(RESULT_CODE_UNAVAILABLE);
    assertThat(harness.appliedCommands).noneMatch(command -> command.hasCommit());
  }

  @Test
  void heldCommitIsRefusedWhenTheLeadershipEnds() {
    var result = commitTimeout(0);

    harness.reelect();
    answerRequests(2);

    assertThat(result.get().getCode()).isEqualTo(RESULT_CODE_NOT_LEADER);
    assertThat(harness.appliedCommands).noneMatch(command -> command.hasCommit());
  }

  private AtomicReference<CommandResult> commitTimeout(int taskIndex) {
    var result = worker.commit(TestCommands.createWait(tasks.get(taskIndex), createTimeout()));
    harness.advanceMillis(TURN_MILLIS);
    return result;
  }

  private void answerRequests(int nodeId) {
    harness.clock.answerRequests(nodeId);
    harness.advanceMillis(TURN_MILLIS);
  }

  private static WaitEntry.Builder createTimeout() {
    return WaitEntry.newBuilder().setTimeoutMs(TIMEOUT_MILLIS);
  }
}
