package dev.mailrun.cluster.time;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.mailrun.cluster.time.ClockSimulation.Node;
import dev.mailrun.cluster.time.ClusterClock.WallComparison;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Time goes back only in a new epoch, which no restart begins. */
class CorrectionTest {
  private static final long TIGHT_MILLIS = 12;
  private static final Duration ERROR = ofHours(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9, 25})
  void newEpochSetsTheTimeOfRunningNodesBack(int nodeCount) {
    ClockSimulation cluster = startAheadOfWallClocks(nodeCount, 1);
    cluster.nodes.forEach(node -> assertTimeAhead(node, /* awaitsCorrection= */ false));

    cluster.nodes.getLast().beginNextEpoch();

    cluster.advance(ofSeconds(3));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
    assertThat(cluster.nodes)
        .allMatch(node -> node.clock.getEpoch() == 1)
        .allMatch(node -> new WallComparison(0, false).equals(node.clock.compareToWallClocks()))
        .allMatch(node -> node.clock.getInterval().possibleLagMillis() == 0);
  }

  @Test
  void newEpochEndsALag() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.suspend(cluster.nodes, ofSeconds(20));
    cluster.advance(ofSeconds(3));

    cluster.nodes.forEach(Node::beginNextEpoch);

    cluster.assertSafeFor(ofMillis(150));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
  }

  /** Only the last node has a log, and the others start first. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9, 25})
  void restartedClusterThatWasAheadWaitsForANewEpoch(int nodeCount) {
    ClockSimulation cluster = startAheadOfWallClocks(nodeCount, 1);
    long logTime = cluster.getNode(0).clock.getInterval().earliest();
    cluster.nodes.forEach(Node::kill);
    cluster.startAll().nodes.getLast().clock.recordLogTime(0, logTime);
    cluster.advance(ofSeconds(5));

    cluster.nodes.forEach(node -> assertTimeAhead(node, /* awaitsCorrection= */ true));
    cluster.repeatFor(
        ofMinutes(1),
        () -> assertThat(cluster.nodes).allMatch(node -> node.clock.getInterval() == null));
    assertThat(cluster.nodes)
        .noneMatch(node -> node.clock.isAvailable() || node.clock.getEpoch() != 0);

    cluster.getNode(0).beginNextEpoch();
    cluster.assertSafeFor(ofSeconds(3));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9})
  void clusterThatRestartsWithSlowWallClocksHasTimeOnceTheyAreSet(int nodeCount) {
    var cluster = new ClockSimulation(nodeCount, 1).startAll();
    long logTime = cluster.getNode(0).clock.getInterval().earliest();
    cluster.nodes.forEach(Node::kill);
    cluster.nodes.forEach(node -> node.stepWallClock(ERROR.negated()));
    cluster.startAll().nodes.forEach(node -> node.clock.recordLogTime(0, logTime));
    cluster.assertSafeFor(ofSeconds(30));

    cluster.nodes.forEach(node -> node.stepWallClock(ERROR));

    cluster.assertSafeFor(ofSeconds(3));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
  }

  @Test
  void logTimeOfAnEarlierEpochIsIgnored() {
    ClockSimulation cluster = startAheadOfWallClocks(3, 1);
    long logTime = cluster.getNode(0).clock.getInterval().earliest();
    cluster.nodes.forEach(Node::beginNextEpoch);
    cluster.advance(ofSeconds(2));

    cluster.getNode(0).clock.recordLogTime(0, logTime);

    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({
    "3, false, 0",
    "3, true, 0",
    "5, false, 0",
    "5, true, 0",
    "9, true, 0",
    "3, false, 1",
    "3, true, 1",
    "5, false, 1",
    "9, true, 1"
  })
  void nodeThatMissedACorrectionDoesNotRestoreItsTime(
      int nodeCount, boolean restartsPeer, long remainingErrorHours) {
    for (long seed = 1; seed <= 10; seed++) {
      ClockSimulation cluster =
          correctTimeWithoutFirstNode(nodeCount, seed, ofHours(remainingErrorHours));
      if (restartsPeer) {
        cluster.getNode(1).startProcess();
      }

      cluster.assertSafeFor(ofSeconds(10));
      cluster.assertAccurateFor(ofSeconds(5), 50);
      assertThat(cluster.getNode(0).clock.getEpoch()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 9})
  void workerTimeOfAnEarlierEpochIsNoPossibleLagAndConfirmsNoStep(int nodeCount) {
    for (long seed = 1; seed <= 10; seed++) {
      ClockSimulation cluster = correctTimeWithoutFirstNode(nodeCount, seed, ZERO);
      cluster.getNode(1).startProcess();
      cluster.advance(ofSeconds(10));
      cluster.nodes.forEach(node -> node.receiveWorkerTime(ERROR, 0));
      assertThat(cluster.nodes).allMatch(node -> node.clock.getInterval().possibleLagMillis() == 0);

      cluster.nodes.forEach(node -> node.stepWallClock(ERROR));
      cluster.nodes.forEach(node -> node.receiveWorkerTime(ERROR, 0));

      cluster.assertSafeFor(ofSeconds(5));
    }
  }

  @Test
  void wallClocksWithoutAMajorityHaveNoComparison() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).kill();
    cluster.getNode(1).stepWallClock(ERROR);
    cluster.advance(ofSeconds(5));

    assertThat(cluster.getNode(0).clock.compareToWallClocks()).isNull();
  }

  private static void assertTimeAhead(Node node, boolean awaitsCorrection) {
    WallComparison comparison = node.clock.compareToWallClocks();
    assertThat(comparison.aheadMillis()).isCloseTo(ERROR.toMillis(), within(10_000L));
    assertThat(comparison.awaitsCorrection()).isEqualTo(awaitsCorrection);
  }

  private static ClockSimulation startAheadOfWallClocks(int nodeCount, long seed) {
    var cluster = new ClockSimulation(nodeCount, seed);
    cluster.nodes.forEach(node -> node.stepWallClock(ERROR));
    cluster.startAll().nodes.forEach(node -> node.stepWallClock(ERROR.negated()));
    cluster.advance(ofSeconds(5));
    return cluster;
  }

  /** Node 0 is isolated during a correction, and rejoins while node 1 is down. */
  private static ClockSimulation correctTimeWithoutFirstNode(
      int nodeCount, long seed, Duration remainingWallError) {
    ClockSimulation cluster = startAheadOfWallClocks(nodeCount, seed);
    cluster.getNode(0).stepWallClock(remainingWallError);
    cluster.getNode(0).isolated = true;
    List<Node> others = cluster.nodes.subList(1, nodeCount);
    others.forEach(Node::beginNextEpoch);
    cluster.advance(ofSeconds(10));
    cluster.getNode(1).kill();
    cluster.advance(ofSeconds(5));
    cluster.getNode(0).isolated = false;
    return cluster;
  }
}
