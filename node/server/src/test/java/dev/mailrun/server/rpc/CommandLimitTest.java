package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Tests the limit in front of a queue, with turns of 10 ms. */
class CommandLimitTest {
  private static final int MAX_LIMIT = 16_384;

  private int blockedRunCount;
  private boolean isHoldingTasks;
  private final CommandLimit limit =
      new CommandLimit(MAX_LIMIT, () -> blockedRunCount, () -> isHoldingTasks, 0);
  private long nowMillis;
  private int queuedCount;
  private int refusalCount;

  @Test
  void lastingOverloadKeepsTheQueueOfOnePeriodUntilItEnds() {
    runTurns(6_000, 330, 300);
    assertThat(limit.getLimit()).isBetween(1_450, 1_500);

    runTurns(2_000, 100, 300);
    assertThat(limit.getLimit()).isEqualTo(CommandLimit.BURST_FACTOR * CommandLimit.MIN_LIMIT);
  }

  /** Clients refuse the excess themselves, so the node may see no refusal in an overload. */
  @Test
  void standingQueueShrinksWithoutRefusals() {
    runTurns(5_000, 150, 150);
    runTurns(200, 150, 0);
    runTurns(3_000, 150, 150);

    assertThat(queuedCount).isLessThanOrEqualTo(CommandLimit.MIN_LIMIT);
  }

  /** The queue exceeds {@code MIN_LIMIT} for 3 s. */
  @Test
  void burstThatASlowNodeWorksOffCausesNoRefusal() {
    runTurns(1_000, 60, 35);
    runTurns(5_000, 29, 35);

    assertThat(refusalCount).isZero();
    assertThat(queuedCount).isZero();
  }

  @Test
  void fullQueueBecomesAnOverloadInASecond() {
    runTurns(1_100, 10_000, 100);

    assertThat(limit.getLimit()).isEqualTo(CommandLimit.MIN_LIMIT);
  }

  @Test
  void pauseOfABusyNodeCausesNoRefusal() {
    runTurns(5_000, 350, 500);
    runTurns(200, 350, 0);
    runTurns(2_000, 350, 500);

    assertThat(refusalCount).isZero();
  }

  @Test
  void limitLeavesItsFloorWhileTheOverloadLasts() {
    runTurns(5_000, 2_000, 0);
    assertThat(limit.getLimit()).isEqualTo(CommandLimit.MIN_LIMIT);

    runTurns(5_000, 2_000, 300);
    assertThat(limit.getLimit()).isBetween(1_450, 1_500);
  }

  @Test
  void fastNodeStaysWithinTheMaximum() {
    runTurns(5_000, 2_000, 2_000);

    assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
  }

  /** 30,000 commands a second are each answered after 70 ms. */
  @Test
  void commandsInTransitBetweenRegionsAreNoOverload() {
    limit.setPropagationSource(() -> MILLISECONDS.toNanos(70));
    runTurns(70, 300, 0);

    runTurns(10_000, 300, 300);

    assertThat(refusalCount).isZero();
  }

  /**
   * Each send causes ten commits, of which credits allow 1,000 at once. The node answers 100
   * commands in a turn, and sends and commits share those by their numbers in its queue.
   */
  @Test
  void handlersKeepUpWithALastingOverload() {
    int pendingCommitCount = 0;
    int answeredSendCount = 0;
    for (int turn = 0; turn < 12_000; turn++) {
      int commitCount = Math.min(pendingCommitCount, 1_000);
      int sendAnswerCount = 100 * queuedCount / Math.max(queuedCount + commitCount, 100);
      runTurns(10, 100, sendAnswerCount);
      answeredSendCount += sendAnswerCount;
      pendingCommitCount += 10 * sendAnswerCount - Math.min(commitCount, 100 - sendAnswerCount);
      blockedRunCount = Math.max(pendingCommitCount - 1_000, 0) / 10;
    }

    assertThat(blockedRunCount).isLessThan(CommandLimit.MIN_LIMIT);
    assertThat(answeredSendCount).isGreaterThanOrEqualTo(12_000 * 100 / 11);
  }

  /** A slow disk answers 2,000 commands a second, each after 200 ms. */
  @Test
  void blockedRunsCauseNoRefusalWithoutAnOverload() {
    blockedRunCount = 100_000;
    runTurns(200, 20, 0);

    runTurns(10_000, 20, 20);

    assertThat(refusalCount).isZero();
  }

  @Test
  void blockedRunsNeitherStopAllCommandsNorProlongAnOverload() {
    blockedRunCount = 100_000;
    runTurns(5_000, 2_000, 0);
    assertThat(limit.getLimit()).isEqualTo(CommandLimit.MIN_BLOCKED_LIMIT);

    runTurns(5_000, 100, 300);
    assertThat(limit.getLimit()).isEqualTo(CommandLimit.BURST_FACTOR * CommandLimit.MIN_LIMIT);
  }

  @Test
  void tasksThatAreHeldBackForLongAreAnOverload() {
    isHoldingTasks = true;
    blockedRunCount = 5_000;

    runTurns(19_000, 30, 30);
    assertThat(limit.getLimit()).isEqualTo(CommandLimit.BURST_FACTOR * CommandLimit.MIN_LIMIT);

    runTurns(2_000, 30, 30);
    assertThat(limit.getLimit()).isLessThanOrEqualTo(5 * 30);
  }

  private void runTurns(int durationMillis, int arrivalsPerTurn, int maxAnswersPerTurn) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += 10;
      for (int count = 0; count < arrivalsPerTurn; count++) {
        limit.recordArrival(queuedCount);
        if (queuedCount < limit.getLimit()) {
          queuedCount++;
        } else {
          refusalCount++;
        }
      }
      for (int count = 0; count < maxAnswersPerTurn && queuedCount > 0; count++) {
        queuedCount--;
        limit.recordAnswer();
      }
      limit.recordTurn(MILLISECONDS.toNanos(nowMillis));
    }
  }
}
