package dev.mailrun.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.server.rpc.ClientArrivals;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LingerPolicyTest {
  private static final long EPOCH_MICROS = 1_798_761_600_000_000L;
  private static final long STEP_NANOS = 100_000;
  private static final long SECOND_NANOS = 1_000_000_000;

  /** The time from a turn to its answers, and from an answer to its caller's next command. */
  private static final long ANSWER_DELAY_NANOS = 1_000_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final TurnScheduler turns = new TurnScheduler(loop);
  private final TurnScheduler forwardingTurns = new TurnScheduler(loop);
  private final ClientArrivals arrivals = new ClientArrivals(turns);
  private final List<Long> turnMicros = new ArrayList<>();
  private final List<Long> forwardingMicros = new ArrayList<>();
  private final List<Long> lingerNanos = new ArrayList<>();
  private Runnable onAnswer = () -> {};
  private long startMicros = EPOCH_MICROS;
  private double utilization = 1;
  private double chainLength = 2;
  private Duration maxLinger = NodeConfig.Resources.DEFAULT.maxLinger();
  private int queuedCount;

  private long getClusterMicros() {
    return startMicros + loop.getNanoTime() / 1_000;
  }

  private void startPolicy() {
    ClusterClock clock =
        new StubClusterClock(
            () -> {
              long millis = getClusterMicros() / 1_000;
              return new ClusterClock.Interval(millis, millis + 1, 0, false);
            });
    var load =
        new LingerPolicy.Load(
            () -> Math.round(chainLength * arrivals.getCommandCount()),
            arrivals,
            () -> utilization);
    var policy = new LingerPolicy(loop, turns, forwardingTurns, clock, load, maxLinger);
    turns.addStage(TurnScheduler.Phase.SEND, policy::update);
    turns.addStage(TurnScheduler.Phase.PROPOSE, this::proposeCommands);
    forwardingTurns.addStage(
        TurnScheduler.Phase.SEND, () -> recordSample(forwardingMicros, getClusterMicros()));
  }

  private void proposeCommands() {
    recordSample(turnMicros, getClusterMicros());
    for (; queuedCount > 0; queuedCount--) {
      loop.schedule(
          ANSWER_DELAY_NANOS,
          () -> {
            arrivals.recordAnswer();
            onAnswer.run();
          });
    }
  }

  /** Keeps only the samples of the third second. */
  private void recordSample(List<Long> samples, long value) {
    if (loop.getNanoTime() / SECOND_NANOS == 2) {
      samples.add(value);
    }
  }

  private void submitCommand() {
    arrivals.recordCommand(loop.getNanoTime());
    queuedCount++;
    turns.requestTurn();
  }

  /** Runs for three seconds, with independent commands at random times. */
  private void runLoad(long commandsPerSecond) {
    startPolicy();
    var random = new SplittableRandom(1);
    double nextNanos = commandsPerSecond == 0 ? Double.MAX_VALUE : 0;
    while (loop.getNanoTime() < 3 * SECOND_NANOS) {
      for (;
          nextNanos <= loop.getNanoTime();
          nextNanos += random.nextExponential() * 1e9 / commandsPerSecond) {
        submitCommand();
      }
      turns.requestTurn();
      forwardingTurns.requestTurn();
      loop.advance(STEP_NANOS);
      recordSample(lingerNanos, turns.getLingerNanos());
    }
  }

  private void runWaitingCallers(int callerCount) {
    onAnswer = () -> loop.schedule(ANSWER_DELAY_NANOS, this::submitCommand);
    for (int index = 0; index < callerCount; index++) {
      loop.schedule(index * STEP_NANOS, this::submitCommand);
    }
    runLoad(0);
  }

  private long getMedianLingerMillis() {
    return lingerNanos.stream().sorted().toList().get(lingerNanos.size() / 2) / 1_000_000;
  }

  @ParameterizedTest
  @CsvSource({
    "250, 0.01, 0",
    "250, 0.07, 4",
    "250, 0.28, 16",
    "250, 0.6, 32",
    "7000, 0.6, 8",
    "20000, 0.6, 4"
  })
  void theLingerGrowsWithTheUtilizationAndShrinksWithTheRate(
      long clientCommandsPerSecond, double utilization, long expectedMillis) {
    this.utilization = utilization;

    runLoad(clientCommandsPerSecond);

    assertThat(getMedianLingerMillis()).isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"1, 32", "2, 32", "5, 8", "10, 4"})
  void longerChainsOfCommandsShortenTheLinger(int chainLength, long expectedMillis) {
    this.chainLength = chainLength;

    runLoad(600);

    assertThat(getMedianLingerMillis()).isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 5})
  void theLingerDoesNotExceedItsSetting(long maxMillis) {
    maxLinger = Duration.ofMillis(maxMillis);

    runLoad(1_000);

    assertThat(lingerNanos).containsOnly(maxLinger.toNanos());
  }

  @Test
  void oneCallerThatWaitsForEachAnswerNeverLingersOnABusyMachine() {
    runWaitingCallers(1);

    assertThat(arrivals.getCommandCount()).isGreaterThan(1_400);
    assertThat(lingerNanos).containsOnly(0L);
  }

  @Test
  void severalSuchCallersLingerAtMostFourTimesTheirOwnDelay() {
    runWaitingCallers(16);

    assertThat(lingerNanos).allMatch(nanos -> nanos <= 4 * 2 * ANSWER_DELAY_NANOS);
  }

  @Test
  void theLingerEndsWithTheLoad() {
    runLoad(250);
    assertThat(turns.getLingerNanos()).isPositive();

    for (int tickCount = 0; tickCount < 10; tickCount++) {
      turns.requestTurn();
      loop.advance(SECOND_NANOS / 10);
    }

    assertThat(turns.getLingerNanos()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2_300, 5_900})
  void turnsStartAtTheSameClusterTimesOnEveryNode(long startOffsetMicros) {
    startMicros += startOffsetMicros;

    runLoad(10_000);

    assertThat(turnMicros).hasSize(125).allMatch(micros -> (micros + 1_000) % 8_000 <= 2_000);
  }

  @Test
  void forwardedRequestsLeaveOnceInAPeriodAndBeforeTheLeadersPropose() {
    runLoad(10_000);

    assertThat(forwardingMicros)
        .hasSize(125)
        .allMatch(micros -> Math.abs(micros % 8_000 - 5_000) <= 1_000);
  }
}
