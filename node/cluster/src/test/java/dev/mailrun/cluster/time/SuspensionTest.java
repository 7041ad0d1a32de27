package dev.mailrun.cluster.time;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.time.ClockSimulation.Node;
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
  void possibleLagEndsWhenAMajorityOfWrongStepsIsCorrected() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.forEach(node -> node.stepWallClock(ofHours(1)));
    cluster.advance(ofSeconds(2));
    assertThat(getPossibleLagMillis(cluster.getNode(1))).isBetween(3_599_990L, 3_600_010L);

    cluster.nodes.subList(0, 2).forEach(node -> node.stepWallClock(ofHours(-1)));
    cluster.advance(ofSeconds(2));
    assertThat(cluster.nodes).allMatch(node -> getPossibleLagMillis(node) == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wrongClockOfOneOfTwoSurvivorsIsADisputedLagUnlessBothWereSuspended(boolean isSuspended) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).kill();
    cluster.advance(ofSeconds(10));
    cluster.getNode(0).stepWallClock(ofHours(1));
    if (isSuspended) {
      cluster.suspend(cluster.nodes, ofSeconds(10));
    }
    cluster.advance(ofSeconds(3));

    assertThat(cluster.nodes.subList(0, 2))
        .allMatch(node -> node.clock.getInterval().isLagDisputed() != isSuspended);
  }

  /** The other survivor may instead have had both clocks stopped during a suspension of both. */
  @Test
  void wrongClockOfOneOfTwoSurvivorsIsOnlyAPossibleLagUntilTheThirdNodeReturns() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).kill();
    cluster.advance(ofSeconds(10));
    cluster.getNode(0).stepWallClock(ofHours(1));
    cluster.advance(ofSeconds(2));

    cluster.assertAccurateFor(ofMinutes(10), TIGHT_MILLIS + 3);
    assertThat(getPossibleLagMillis(cluster.getNode(1))).isBetween(3_599_990L, 3_600_010L);
    // The end of the quarantine must not make one wrong wall clock the time of the cluster.
    cluster.advance(ofHours(1));
    cluster.assertSafeFor(ofSeconds(10));

    cluster.getNode(2).start();
    cluster.advance(ofSeconds(2));
    assertThat(cluster.nodes).allMatch(node -> getPossibleLagMillis(node) == 0);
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

  /** In these seeds, two suspended peers outvote a node whose clocks are right. */
  @ParameterizedTest
  @ValueSource(longs = {172, 180, 526})
  void outvotedNodeCoversAShortLagOfItsPeers(long seed) {
    consecutiveSuspensionsOfDifferentNodesLeaveNoLag(seed);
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

  @ParameterizedTest
  @CsvSource({
    "3, 40, true",
    "3, 1450, true",
    "9, 1450, true",
    "3, 600000, false",
    "5, 9000, false"
  })
  void restartedMajorityEndsLagOfSuspendedSurvivor(
      int nodeCount, long durationMillis, boolean rebooted) {
    var cluster = new ClockSimulation(nodeCount, 1).startAll();
    cluster.nodes.subList(1, nodeCount).forEach(Node::kill);
    cluster.getNode(0).suspend(ofMillis(durationMillis));

    cluster
        .nodes
        .subList(1, 1 + nodeCount / 2)
        .forEach(rebooted ? Node::start : Node::startProcess);

    cluster.assertSafeFor(ofSeconds(3));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS + 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {-20, 20})
  void rebootedPeerWithSkewedWallClockEndsLagOfSuspendedSurvivor(long skewMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.subList(1, 3).forEach(Node::kill);
    cluster.getNode(0).suspend(ofMillis(700));

    cluster.getNode(1).stepWallClock(ofMillis(skewMillis));
    cluster.getNode(1).start();

    cluster.assertSafeFor(ofSeconds(3));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS + Math.abs(skewMillis));
  }

  @Test
  void slowWallClockInsideWideAgreementDoesNotHideSuspensions() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).kill();
    cluster.getNode(0).stepWallClock(ofMillis(-300));
    cluster.advance(ofSeconds(4));
    cluster.getNode(1).suspend(ofMillis(900));
    cluster.advance(ofSeconds(2));

    cluster.getNode(0).isolated = true;
    cluster.getNode(0).suspend(ofSeconds(2));
    cluster.getNode(0).isolated = false;

    cluster.assertLagCoveredFor(ofSeconds(5));
  }

  /** The nodes observe the same in both cases, so the one that must not fire early decides. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longSuspensionBesideRebootedPeerIsQuarantinedLikeStepOfMajority(boolean suspended) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.subList(1, 3).forEach(Node::kill);
    if (suspended) {
      cluster.getNode(0).suspend(ofMillis(1_501));
    } else {
      cluster.nodes.forEach(node -> node.stepWallClock(ofMillis(1_501)));
    }

    cluster.getNode(1).start();

    cluster.assertLagCoveredFor(ofMinutes(14));
    assertThat(getPossibleLagMillis(cluster.getNode(0))).isBetween(1_490L, 1_510L);
  }

  @Test
  void restartedProcessDoesNotConfirmStepOfMajority() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.subList(1, 3).forEach(Node::kill);
    cluster.advance(ofMinutes(1));
    cluster.nodes.forEach(node -> node.stepWallClock(ofMillis(1_501)));

    cluster.getNode(1).startProcess();

    cluster.assertSafeFor(ofSeconds(2));
    cluster.assertAccurateFor(ofMinutes(14), TIGHT_MILLIS + 3);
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

  @ParameterizedTest
  @MethodSource(SEEDS)
  // A node that was cut off for a minute takes the narrower agreement of the suspended one.
  @ValueSource(longs = 7_325)
  void suspensionsOfOneMachineBesideRestartsCauseNoLag(long seed) {
    var cluster = new ClockSimulation(seed % 2 == 0 ? 3 : 5, seed);
    cluster.maxLatencyNanos = cluster.random.nextLong(100_000, 20_000_000);
    cluster.nodes.forEach(node -> node.driftPartsPerMillion = cluster.random.nextInt(-400, 400));
    // A lag that is shorter than a round trip can remain.
    cluster.lagMarginMillis = 50;
    cluster.startAll();
    for (int step = 0; step < 40; step++) {
      Node node = cluster.getNode(cluster.random.nextInt(1, cluster.nodes.size()));
      switch (cluster.random.nextInt(4)) {
        case 0 -> node.isolated = !node.isolated;
        case 1 -> cluster.getNode(0).suspend(ofMillis(2 + (2L << cluster.random.nextInt(13))));
        default -> {
          if (node.clock == null) {
            node.startProcess();
          } else {
            node.kill();
          }
        }
      }
      cluster.assertSafeFor(ofMillis(cluster.random.nextLong(10, 5_000)));
    }
  }

  private static long getPossibleLagMillis(Node node) {
    return node.clock.getInterval().possibleLagMillis();
  }
}
