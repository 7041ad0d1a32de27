package dev.mailrun.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LingerPolicyTest {
  private static final long EPOCH_MICROS = 1_798_761_600_000_000L;
  private static final long REQUEST_INTERVAL_NANOS = 100_000;

  private int commandsPerRequest = 2;

  /** Returns the cluster times, in microseconds, of the turns in the second second of a load. */
  private List<Long> listTurnTimes(long commandsPerSecond, long startMicros, boolean ofForwarding) {
    var loop = new ManualEventLoop();
    var turns = new TurnScheduler(loop);
    var forwardingTurns = new TurnScheduler(loop);
    ClusterClock clock =
        new StubClusterClock(
            () -> {
              long millis = (startMicros + loop.getNanoTime() / 1_000) / 1_000;
              return new ClusterClock.Interval(millis, millis + 1, 0, false);
            });
    var policy =
        new LingerPolicy(
            loop,
            turns,
            forwardingTurns,
            clock,
            () -> loop.getNanoTime() * commandsPerSecond / 1_000_000_000,
            () -> loop.getNanoTime() * commandsPerSecond / commandsPerRequest / 1_000_000_000,
            Duration.ofMillis(8));
    List<Long> times = new ArrayList<>();
    turns.addStage(TurnScheduler.Phase.SEND, policy::update);
    (ofForwarding ? forwardingTurns : turns)
        .addStage(
            TurnScheduler.Phase.PROPOSE, () -> times.add(startMicros + loop.getNanoTime() / 1_000));
    while (loop.getNanoTime() < 2_000_000_000) {
      turns.requestTurn();
      forwardingTurns.requestTurn();
      loop.advance(REQUEST_INTERVAL_NANOS);
    }
    return times.stream().filter(micros -> (micros - startMicros) / 1_000_000 == 1).toList();
  }

  @ParameterizedTest
  @CsvSource({"900, 10000", "1100, 250", "3000, 125", "20000, 125", "50000, 250"})
  void theLingerFollowsTheCommandRate(long commandsPerSecond, int expectedTurnCount) {
    assertThat(listTurnTimes(commandsPerSecond, EPOCH_MICROS, false)).hasSize(expectedTurnCount);
  }

  @ParameterizedTest
  @CsvSource({"4000, 10000", "6000, 250", "15000, 125", "25000, 125", "50000, 250"})
  void chainsOfCommandsCountOnce(long commandsPerSecond, int expectedTurnCount) {
    commandsPerRequest = 10;

    assertThat(listTurnTimes(commandsPerSecond, EPOCH_MICROS, false)).hasSize(expectedTurnCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2_300, 5_900})
  void turnsStartAtTheSameClusterTimesOnEveryNode(long startOffsetMicros) {
    assertThat(listTurnTimes(20_000, EPOCH_MICROS + startOffsetMicros, false))
        .isNotEmpty()
        .allMatch(micros -> (micros + 1_000) % 8_000 <= 2_000);
  }

  @Test
  void forwardedRequestsLeaveOnceInAPeriodAndBeforeTheLeadersPropose() {
    assertThat(listTurnTimes(20_000, EPOCH_MICROS, true))
        .hasSize(125)
        .allMatch(micros -> Math.abs(micros % 8_000 - 5_000) <= 1_000);
  }
}
