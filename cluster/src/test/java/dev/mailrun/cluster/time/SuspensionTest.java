package dev.mailrun.cluster.time;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.time.ClockSimulation.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster time when monotonic clocks stop, also on several machines at once. */
class SuspensionTest {
  private static final long TIGHT_MILLIS = 9;
  private static final String SEEDS = "dev.mailrun.cluster.time.MajorityClockTest#provideSeeds";

  @ParameterizedTest
  @CsvSource({"1, 3600000", "2, 700", "3, 3", "3, 40", "3, 3600000", "5, 5000"})
  void possibleLagCoversSuspensionOfAllMachines(int nodeCount, long durationMillis) {
    var cluster = new ClockSimulation(nodeCount, 1).startAll();
    cluster.suspend(cluster.nodes, ofMillis(durationMillis));

    cluster.assertLagCoveredFor(ofMillis(100));
    assertThat(getPossibleLagMillis(cluster.getNode(0))).isLessThanOrEqualTo(durationMillis + 2);
    cluster.assertLagCoveredFor(ofMinutes(16));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9})
  void suspensionThatMonotonicClocksCountCausesNoLag(int nodeCount) {
    var cluster = new ClockSimulation(nodeCount, 1).startAll();

    cluster.suspend(cluster.nodes, ofHours(8));
    cluster.nodes.forEach(node -> node.stepMonotonicClock(ofHours(8)));

    cluster.assertSafeFor(ofMillis(150));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
  }

  @Test
  void possibleLagEndsWhenWrongStepIsCorrected() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.forEach(node -> node.stepWallClock(ofHours(1)));
    cluster.advance(ofSeconds(2));
    assertThat(getPossibleLagMillis(cluster.getNode(1))).isBetween(3_599_990L, 3_600_010L);

    cluster.getNode(0).stepWallClock(ofHours(-1));
    cluster.advance(ofSeconds(2));
    assertThat(getPossibleLagMillis(cluster.getNode(1))).isLessThanOrEqualTo(1);
  }

  @Test
  void wrongClockOfOneOfTwoSurvivorsIsNoPossibleLag() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).kill();
    cluster.advance(ofSeconds(10));
    cluster.getNode(0).stepWallClock(ofHours(1));

    for (Duration delay : List.of(ofSeconds(2), ofHours(1))) {
      cluster.advance(delay);
      assertThat(getPossibleLagMillis(cluster.getNode(0))).isLessThanOrEqualTo(1);
      assertThat(getPossibleLagMillis(cluster.getNode(1))).isLessThanOrEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {40, 700, 2_500, 3_600_000})
  void suspendedMajorityCatchesUpWithNodeThatKeptRunning(long durationMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).isolated = true;
    cluster.suspend(cluster.nodes.subList(0, 2), ofMillis(durationMillis));
    cluster.assertLagCoveredFor(ofSeconds(5));
    cluster.getNode(2).isolated = false;

    cluster.assertLagCoveredFor(ofSeconds(2));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void consecutiveSuspensionsOfDifferentNodesLeaveNoLag(long seed) {
    var cluster = new ClockSimulation(3, seed).startAll();
    for (int step = 0; step < 20; step++) {
      cluster.maxLatencyNanos = cluster.random.nextLong(100_000, 20_000_000);
      // A suspension shorter than a round trip can remain as a possible lag.
      cluster.getNode(step % 3).suspend(ofMillis(cluster.random.nextLong(50, 3_000)));
      cluster.assertSafeFor(ofMillis(cluster.random.nextLong(150, 700)));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, -3_000})
  void correctedStepDoesNotMakeWrongClockOfRestartedPeerTrusted(long stepMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    cluster.getNode(0).stepWallClock(ofMillis(stepMillis));
    cluster.advance(ofSeconds(1));
    cluster.getNode(0).stepWallClock(ofMillis(-stepMillis));
    cluster.advance(ofSeconds(1));
    cluster.getNode(1).stepWallClock(ofSeconds(2));
    cluster.getNode(1).start();

    cluster.assertSafeFor(ofSeconds(1));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS + 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 420, 3_000})
  void restartedPeerWithSlowClockDoesNotHideSuspension(long durationMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    cluster.getNode(0).suspend(ofMillis(durationMillis));
    cluster.getNode(1).stepWallClock(ofMillis(-300));
    cluster.getNode(1).start();

    cluster.assertLagCoveredFor(ofSeconds(5));
  }

  @Test
  void resumedNodeDoesNotTakeTheTimeOfPeerWithFastClock() {
    var cluster = new ClockSimulation(3, 1);
    cluster.getNode(1).stepWallClock(ofMillis(300));
    cluster.getNode(0).start();
    cluster.getNode(1).start();
    cluster.advance(ofSeconds(2));
    cluster.getNode(0).suspend(ofMillis(1_200));

    cluster.assertLagCoveredFor(ofSeconds(5));
  }

  @Test
  void errorKeptFromColdStartDoesNotConfirmEqualStepOfAnotherClock() {
    var cluster = new ClockSimulation(3, 1);
    cluster.getNode(1).stepWallClock(ofMillis(300));
    cluster.getNode(0).start();
    cluster.getNode(1).start();
    cluster.advance(ofSeconds(2));
    cluster.getNode(1).stepWallClock(ofMillis(-300));
    cluster.advance(ofSeconds(2));
    cluster.getNode(0).stepWallClock(ofMillis(300));

    cluster.assertSafeFor(ofSeconds(5));
  }

  @Test
  void backwardStepDoesNotHideSuspension() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(0).suspend(ofMillis(60));
    cluster.getNode(0).stepWallClock(ofSeconds(-3));

    cluster.assertSafeFor(ofSeconds(1));
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void possibleLagCoversRandomSuspensionsOfAnyMachines(long seed) {
    var cluster = new ClockSimulation(seed % 2 == 0 ? 3 : 5, seed);
    cluster.lossProbability = 0.05;
    cluster.maxLatencyNanos = cluster.random.nextLong(100_000, 20_000_000);
    cluster.startAll();
    for (int step = 0; step < 40; step++) {
      Node node = cluster.getNode(cluster.random.nextInt(cluster.nodes.size()));
      switch (cluster.random.nextInt(5)) {
        case 0 -> node.isolated = !node.isolated;
        case 1 -> {
          node.kill();
          node.start();
        }
        case 2 -> cluster.getNode(0).stepWallClock(ofHours(cluster.random.nextInt(-1, 2)));
        default ->
            cluster.suspend(
                cluster.nodes.stream().filter(_ -> cluster.random.nextInt(3) > 0).toList(),
                ofMillis(2 + (1L << cluster.random.nextInt(0, 14))));
      }
      cluster.assertLagCoveredFor(ofMillis(cluster.random.nextLong(10, 5_000)));
    }
  }

  private static long getPossibleLagMillis(Node node) {
    return node.clock.getInterval().possibleLagMillis();
  }
}
