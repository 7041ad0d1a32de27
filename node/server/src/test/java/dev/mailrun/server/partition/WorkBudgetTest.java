package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkBudgetTest {
  private static final int TURN_MILLIS = 4;

  private final WorkBudget budget = new WorkBudget(0);
  private long nowNanos;
  private int liveCommandsPerTurn;
  private boolean hasBacklog;

  @ParameterizedTest
  @ValueSource(ints = {5, 200})
  void backlogConvergesOnSpareCapacityWhateverTheBaseLatency(int baseMillis) {
    DoubleUnaryOperator latencyMillis = rate -> baseMillis + Math.max(0, rate - 50_000) / 500;
    runTurns(20_000, latencyMillis);
    assertThat(budget.getRate()).isEqualTo(WorkBudget.INITIAL_RATE);

    hasBacklog = true;
    runTurns(60_000, latencyMillis);
    assertThat(budget.getRate()).isBetween(40_000.0, 60_000.0);

    hasBacklog = false;
    runTurns(1_000, latencyMillis);
    assertThat(budget.getRate()).isEqualTo(WorkBudget.INITIAL_RATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 50, 250})
  void minimumRateHoldsWhileTurnsAreSlow(int turnMillis) {
    int tokenCount = 0;
    while (nowNanos < MILLISECONDS.toNanos(10_000)) {
      nowNanos += MILLISECONDS.toNanos(turnMillis);
      budget.refillTokens(nowNanos);
      for (; budget.hasTokens(); tokenCount++) {
        budget.takeTokens(1);
      }
      budget.recordCheckpointInFlight(Long.MAX_VALUE);
      budget.recordEntry(0, nowNanos, nowNanos);
    }

    assertThat(tokenCount / 10.0).isBetween(WorkBudget.MIN_RATE, 1.1 * WorkBudget.MIN_RATE);
  }

  @Test
  void overloadLeavesAShareOfTheLiveRate() {
    liveCommandsPerTurn = 80;
    runTurns(20_000, _ -> 10);

    hasBacklog = true;
    runTurns(10_000, _ -> 100);

    assertThat(budget.getRate()).isCloseTo(10_000, withinPercentage(1));
  }

  @Test
  void rateRecoversIfLatencyDoesNotDependOnIt() {
    runTurns(20_000, _ -> 10);
    hasBacklog = true;

    runTurns(1_000, _ -> 50);
    assertThat(budget.getRate()).isEqualTo(WorkBudget.MIN_RATE);

    runTurns(16_000, _ -> 50);
    assertThat(budget.getRate()).isGreaterThan(WorkBudget.INITIAL_RATE);
  }

  @Test
  void jitterOfTheNetworkDoesNotThrottleABacklog() {
    // The latency is 6 or 12 ms, and changes every 50 ms.
    DoubleUnaryOperator latencyMillis = _ -> nowNanos / 50_000_000 % 2 == 0 ? 6 : 12;
    runTurns(20_000, latencyMillis);
    hasBacklog = true;
    runTurns(5_000, latencyMillis);
    assertThat(budget.getRate()).isGreaterThan(WorkBudget.INITIAL_RATE);
  }

  /** Applies one entry per turn, whose latency is a function of the budget's rate. */
  private void runTurns(long durationMillis, DoubleUnaryOperator latencyMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += TURN_MILLIS) {
      nowNanos += MILLISECONDS.toNanos(TURN_MILLIS);
      budget.refillTokens(nowNanos);
      for (int count = 0; count < 10_000 && hasBacklog && budget.hasTokens(); count++) {
        budget.takeTokens(1);
      }
      long latencyNanos = (long) (latencyMillis.applyAsDouble(budget.getRate()) * 1e6);
      budget.recordEntry(liveCommandsPerTurn, nowNanos - latencyNanos, nowNanos);
    }
  }
}
