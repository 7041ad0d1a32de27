package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the budget against a model of a node's loop, store and log. */
class WorkBudgetTest {
  private static final int TURN_MILLIS = 4;
  private static final int CHECKPOINT_INTERVAL_MILLIS = 400;
  private static final int PARTITION_COUNT = 10;

  private final WorkBudget budget = new WorkBudget(0);
  private long nowMillis;
  private int liveCommandsPerTurn;
  private int liveTasksPerTurn;
  private boolean hasBacklog;

  private double liveLoopUtilization;
  private double loopMicrosPerToken;
  private double loopBusyMillis;

  private double storeMicrosPerToken;
  private final double[] dirtyMillis = new double[PARTITION_COUNT];
  private double storeQueueMillis;

  private DoubleSupplier baseLatencyMillis = () -> 10;
  private double logMicrosPerToken;
  private boolean isLogOnTheLoop;
  private double logQueueMillis;
  private double maxLogQueueMillis;

  WorkBudgetTest() {
    budget.setLoopMeter(() -> (long) (loopBusyMillis * 1e6));
  }

  @ParameterizedTest
  @CsvSource({"0.1, 5", "0.1, 100", "0.6, 5", "0.6, 20"})
  void backlogTakesWhatLiveTrafficLeavesOfTheLoop(double liveUtilization, double microsPerToken) {
    liveLoopUtilization = liveUtilization;
    loopMicrosPerToken = microsPerToken;
    runTurns(5_000);
    hasBacklog = true;
    runTurns(3_000);

    double spareRate = (WorkBudget.MAX_UTILIZATION - liveUtilization) * 1e6 / microsPerToken;
    assertThat(runTurns(5_000)).isCloseTo(spareRate, withinPercentage(5));
  }

  @Test
  void loopThatIsBusyWithSmallTurnsDoesNotThrottleABacklog() {
    liveLoopUtilization = 0.95;
    baseLatencyMillis = () -> 1;
    hasBacklog = true;
    runTurns(1_000);

    assertThat(budget.getRate()).isGreaterThan(WorkBudget.INITIAL_RATE);
  }

  @Test
  void onlyABacklogAboveTheMinimumRateCanYield() {
    loopMicrosPerToken = 10;
    runTurns(5_000);
    assertThat(budget.canYield()).isFalse();

    hasBacklog = true;
    runTurns(1_000);
    assertThat(budget.canYield()).isTrue();

    liveLoopUtilization = 0.95;
    runTurns(10_000);
    assertThat(budget.canYield()).isFalse();
  }

  @Test
  void backlogYieldsToASurgeOfLiveTraffic() {
    loopMicrosPerToken = 10;
    runTurns(5_000);
    hasBacklog = true;
    runTurns(5_000);

    liveLoopUtilization = 0.95;
    runTurns(5_000);

    assertThat(budget.getRate()).isEqualTo(WorkBudget.MIN_RATE);
  }

  @ParameterizedTest
  @ValueSource(doubles = {10, 100})
  void backlogTakesMostOfTheStore(double microsPerToken) {
    storeMicrosPerToken = microsPerToken;
    runTurns(5_000);
    hasBacklog = true;
    runTurns(10_000);

    assertThat(runTurns(20_000) * microsPerToken / 1e6).isBetween(0.7, 1.0);
    assertThat(storeQueueMillis).isLessThan(CHECKPOINT_INTERVAL_MILLIS);
  }

  /** A seal of the archive, or one slow fsync, delays all checkpoints. */
  @Test
  void pausesOfAStoreThatIsMostlyIdleDoNotThrottleABacklog() {
    loopMicrosPerToken = 20;
    runTurns(5_000);
    hasBacklog = true;
    double rate = 0;
    for (int count = 0; count < 20; count++) {
      storeQueueMillis += 200;
      rate = runTurns(500);
    }

    assertThat(rate).isCloseTo(WorkBudget.MAX_UTILIZATION * 1e6 / 20, withinPercentage(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 200})
  void backlogConvergesOnTheCapacityOfTheLogWhateverItsBaseLatency(int baseMillis) {
    baseLatencyMillis = () -> baseMillis;
    logMicrosPerToken = 20;
    runTurns(20_000);
    assertThat(budget.getRate()).isEqualTo(WorkBudget.INITIAL_RATE);

    hasBacklog = true;
    runTurns(10_000);
    maxLogQueueMillis = 0;
    assertThat(runTurns(50_000)).isBetween(40_000.0, 60_000.0);
    assertThat(maxLogQueueMillis).isLessThan(3.0 * (baseMillis + 8));

    hasBacklog = false;
    runTurns(1_000);
    assertThat(budget.getRate()).isEqualTo(WorkBudget.INITIAL_RATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 50, 250})
  void minimumRateHoldsFromTheFirstTurn(int turnMillis) {
    int tokenCount = 0;
    while (nowMillis < 10_000) {
      tokenCount += runStalledTurn(turnMillis, Long.MAX_VALUE);
    }

    assertThat(tokenCount / 10.0).isBetween(WorkBudget.MIN_RATE, 1.1 * WorkBudget.MIN_RATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 50, 250})
  void minimumRateHoldsWhileTurnsAreSlow(int turnMillis) {
    int tokenCount = 0;
    while (nowMillis < 15_000) {
      int takenCount = runStalledTurn(turnMillis, MILLISECONDS.toNanos(nowMillis + turnMillis));
      tokenCount += nowMillis > 5_000 ? takenCount : 0;
    }

    assertThat(tokenCount / 10.0).isCloseTo(WorkBudget.MIN_RATE, withinPercentage(1));
  }

  /** At 1,000 µs, the minimum rate is four times what the loop can execute. */
  @ParameterizedTest
  @ValueSource(doubles = {400, 1_000})
  void slowLoopIsKeptBusyWithAShortQueue(double microsPerToken) {
    loopMicrosPerToken = microsPerToken;
    logMicrosPerToken = microsPerToken;
    isLogOnTheLoop = true;
    runTurns(5_000);
    hasBacklog = true;

    assertThat(runTurns(10_000)).isCloseTo(1e6 / microsPerToken, withinPercentage(15));
    assertThat(maxLogQueueMillis).isLessThan(1_000);
  }

  @Test
  void slowLogOfAnIdleLoopKeepsTheMinimumRate() {
    liveLoopUtilization = 0.7;
    runTurns(5_000);
    baseLatencyMillis = () -> 1_000;
    hasBacklog = true;
    runTurns(500);

    assertThat(runTurns(1_000)).isGreaterThan(0.99 * WorkBudget.MIN_RATE);
  }

  @Test
  void slowLogOfABusyLoopKeepsTheShareOfTheLiveRate() {
    liveCommandsPerTurn = 80;
    liveLoopUtilization = 1;
    baseLatencyMillis = () -> 1_000;
    hasBacklog = true;
    runTurns(5_000);

    assertThat(runTurns(5_000)).isCloseTo(10_000, withinPercentage(1));
  }

  @Test
  void stormStartsWithTheTokensOfOneTurn() {
    runTurns(5_000);

    assertThat((double) takeAllTokens()).isLessThan(WorkBudget.INITIAL_RATE * 0.015);
  }

  @Test
  void workThatOnlyKeepsUpWithDelayedTasksCannotYield() {
    liveLoopUtilization = 1;
    liveTasksPerTurn = 20;
    hasBacklog = true;
    runTurns(10_000);

    assertThat(runTurns(1_000)).isCloseTo(WorkBudget.MIN_RATE + 10_000, withinPercentage(1));
    assertThat(budget.canYield()).isFalse();
  }

  @Test
  void pauseOfTheLoopSavesNoBurst() {
    loopMicrosPerToken = 20;
    runTurns(5_000);
    hasBacklog = true;
    double tokensPerTurn = runTurns(5_000) * TURN_MILLIS / 1e3;

    budget.beginTurn(MILLISECONDS.toNanos(nowMillis + 50));

    assertThat((double) takeAllTokens()).isLessThan(3 * tokensPerTurn);
  }

  @Test
  void overloadLeavesAShareOfTheLiveRate() {
    liveCommandsPerTurn = 80;
    liveLoopUtilization = 1;
    hasBacklog = true;
    runTurns(5_000);

    assertThat(runTurns(5_000)).isCloseTo(10_000, withinPercentage(1));
  }

  @Test
  void rateRecoversIfLatencyDoesNotDependOnIt() {
    baseLatencyMillis = () -> 10;
    runTurns(20_000);
    hasBacklog = true;

    baseLatencyMillis = () -> 50;
    runTurns(700);
    assertThat(budget.getRate()).isEqualTo(WorkBudget.MIN_RATE);

    runTurns(16_000);
    assertThat(budget.getRate()).isGreaterThan(WorkBudget.INITIAL_RATE);
  }

  @Test
  void stallBeforeABacklogDoesNotLetItQueueForLong() {
    logMicrosPerToken = 20;
    baseLatencyMillis = () -> 5;
    runTurns(10_000);
    baseLatencyMillis = () -> 1_000;
    runTurns(200);

    baseLatencyMillis = () -> 5;
    hasBacklog = true;
    runTurns(10_000);

    assertThat(maxLogQueueMillis).isLessThan(100);
  }

  @Test
  void jitterOfTheNetworkDoesNotThrottleABacklog() {
    baseLatencyMillis = () -> nowMillis / 50 % 2 == 0 ? 6 : 12;
    runTurns(20_000);
    hasBacklog = true;
    runTurns(5_000);
    assertThat(budget.getRate()).isGreaterThan(WorkBudget.INITIAL_RATE);
  }

  /** Returns the tokens of a turn in which a checkpoint has waited for {@code checkpointNanos}. */
  private int runStalledTurn(int turnMillis, long checkpointNanos) {
    nowMillis += turnMillis;
    long nowNanos = MILLISECONDS.toNanos(nowMillis);
    budget.recordCheckpointInFlight(checkpointNanos);
    budget.beginTurn(nowNanos);
    int tokenCount = takeAllTokens();
    budget.recordEntry(0, nowNanos, nowNanos);
    return tokenCount;
  }

  private int takeAllTokens() {
    int tokenCount = 0;
    for (; tokenCount < 10_000 && budget.hasTokens(); tokenCount++) {
      budget.takeTokens(1);
    }
    return tokenCount;
  }

  /** Applies one entry per turn, and returns the tokens per second that the backlog has taken. */
  private double runTurns(long durationMillis) {
    long totalCount = 0;
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += TURN_MILLIS;
      long nowNanos = MILLISECONDS.toNanos(nowMillis);
      if (storeQueueMillis > 0) {
        budget.recordCheckpointInFlight((long) (storeQueueMillis * 1e6));
      }
      budget.beginTurn(nowNanos);
      int tokenCount = hasBacklog ? takeAllTokens() : 0;
      totalCount += tokenCount;
      for (int count = 0; count < liveTasksPerTurn; count++) {
        budget.recordLiveTask();
      }
      double workMillis = liveLoopUtilization * TURN_MILLIS + tokenCount * loopMicrosPerToken / 1e3;
      loopBusyMillis +=
          isLogOnTheLoop ? Math.min(workMillis + logQueueMillis, TURN_MILLIS) : workMillis;
      advanceStore(tokenCount);
      logQueueMillis =
          Math.max(0, logQueueMillis + tokenCount * logMicrosPerToken / 1e3 - TURN_MILLIS);
      maxLogQueueMillis = Math.max(maxLogQueueMillis, logQueueMillis);
      long latencyNanos = (long) ((baseLatencyMillis.getAsDouble() + logQueueMillis) * 1e6);
      budget.recordEntry(liveCommandsPerTurn, nowNanos - latencyNanos, nowNanos);
    }
    return totalCount * 1e3 / (double) durationMillis;
  }

  /** The work of a token reaches the store with the next checkpoint of its partition. */
  private void advanceStore(int tokenCount) {
    storeQueueMillis = Math.max(0, storeQueueMillis - TURN_MILLIS);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      dirtyMillis[partition] += tokenCount * storeMicrosPerToken / 1e3 / PARTITION_COUNT;
      int phaseMillis = partition * CHECKPOINT_INTERVAL_MILLIS / PARTITION_COUNT;
      if (nowMillis % CHECKPOINT_INTERVAL_MILLIS == phaseMillis) {
        storeQueueMillis += dirtyMillis[partition];
        dirtyMillis[partition] = 0;
      }
    }
  }
}
