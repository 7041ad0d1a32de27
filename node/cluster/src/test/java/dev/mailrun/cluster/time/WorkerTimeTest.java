package dev.mailrun.cluster.time;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.time.ClockSimulation.Node;
import dev.mailrun.protocol.MachineUptime;
import dev.mailrun.testing.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that kept running shows a node that it was suspended. */
class WorkerTimeTest {
  private static final long TIGHT_MILLIS = 12;

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "3, 3", "9, 1", "9, 9"})
  void witnessEndsLagBesideRebootedNodes(int nodeCount, int suspendedCount) {
    var cluster = new ClockSimulation(nodeCount, 1).startAll();
    List<Node> rebootedNodes = cluster.nodes.subList(suspendedCount, nodeCount);
    rebootedNodes.forEach(Node::kill);
    cluster.suspend(cluster.nodes.subList(0, suspendedCount), ofSeconds(20));
    rebootedNodes.forEach(Node::start);
    cluster.assertLagCoveredFor(ofSeconds(5));

    cluster.nodes.forEach(node -> node.receiveWorkerTime(ZERO));

    cluster.assertLagCoveredFor(ofSeconds(2));
    cluster.assertAccurateFor(ofSeconds(10), TIGHT_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void witnessDoesNotMakeAFastWallClockTheClustersTime(int witnessedCount) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(0).stepWallClock(ofMillis(200));
    cluster.advance(ofSeconds(2));
    cluster.getNode(2).kill();
    cluster.suspend(cluster.nodes.subList(0, 2), ofSeconds(20));

    cluster.nodes.subList(0, witnessedCount).forEach(node -> node.receiveWorkerTime(ZERO));

    cluster.assertLagCoveredFor(ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(longs = {1_501, 2_100, 3_600_000})
  void witnessDoesNotEndTheQuarantineOfAWrongStep(long stepMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.forEach(node -> node.stepWallClock(ofMillis(stepMillis)));

    cluster.repeatFor(ofMinutes(1), () -> checkWithWitness(cluster.nodes, ZERO));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wrongWitnessMovesNothingEvenBesideOneWrongWallClock(boolean wallClockSteps) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(0).stepWallClock(wallClockSteps ? ofHours(1) : ZERO);
    cluster.advance(ofSeconds(1));
    var availableCount = new AtomicInteger();

    cluster.repeatFor(
        ofSeconds(10),
        () -> {
          checkWithWitness(cluster.nodes, ofHours(1));
          availableCount.addAndGet(cluster.getNode(0).clock.getInterval() == null ? 0 : 1);
        });

    // Of about 200 checks, 20 coincide with the start of a round.
    assertThat(availableCount).hasValueGreaterThan(150);
  }

  @Test
  void nodeWhoseClocksBothStoppedHasNoStaleIntervalAfterAWorkersFrame() {
    var cluster = new ClockSimulation(3, 1).startAll();
    stopBothClocks(cluster.getNode(0), ofMillis(300));

    cluster.getNode(0).receiveWorkerTime(ZERO);

    cluster.assertSafeFor(ofSeconds(2));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 15, 300, 10_000})
  void nodeWhoseClocksBothStoppedHasNoStaleUpperBoundOnceAPeerHasAnswered(long stopMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    Node node = cluster.getNode(0);
    stopBothClocks(node, ofMillis(stopMillis));

    node.assertUpperBoundConfirmedBy(1);
  }

  @Test
  void upperBoundOfAPeerThatWasSuspendedTooIncludesItsPossibleLag() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).kill();
    cluster.suspend(cluster.nodes.subList(0, 2), ofMillis(300));
    cluster.getNode(0).stepWallClock(ofMillis(-300));

    cluster.getNode(0).assertUpperBoundConfirmedBy(1);
  }

  @Test
  void upperBoundOfAPeerWhoseClocksJumpedAheadMovesNoInterval() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(1).stepWallClock(ofHours(1));
    cluster.getNode(1).stepMonotonicClock(ofHours(1));

    cluster.getNode(0).assertUpperBoundConfirmedBy(1);

    cluster.assertSafeFor(ofMillis(150));
    cluster.assertAccurateFor(ofSeconds(7), TIGHT_MILLIS);
    assertThat(cluster.getNode(0).clock.getInterval().possibleLagMillis()).isZero();
  }

  @Test
  void workerTimeFromBeforeARestartWithSlowWallClocksIsAPossibleLag() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.forEach(Node::kill);
    cluster.nodes.forEach(node -> node.stepWallClock(ofSeconds(-20)));
    cluster.advance(ofSeconds(30));
    cluster.startAll().nodes.forEach(node -> node.receiveWorkerTime(ZERO));
    cluster.assertLagCoveredFor(ofSeconds(1));

    cluster.nodes.forEach(node -> node.stepWallClock(ofSeconds(20)));
    cluster.nodes.forEach(node -> node.receiveWorkerTime(ZERO));

    cluster.assertLagCoveredFor(ofSeconds(2));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
  }

  @Test
  void witnessThatMissedARestartEndsTheLag() {
    var cluster = new ClockSimulation(3, 1).startAll();
    long epoch = cluster.getNode(0).clock.getEpoch();
    cluster.nodes.forEach(Node::kill);
    cluster.advance(ofSeconds(5));
    cluster.startAll().suspend(cluster.nodes, ofSeconds(20));

    cluster.nodes.forEach(node -> node.receiveWorkerTime(ZERO, epoch));

    cluster.assertLagCoveredFor(ofSeconds(2));
    cluster.assertAccurateFor(ofSeconds(10), TIGHT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"20, 950", "100, 850", "100, 900", "300, 700", "450, 900"})
  void restartedNodesThatPauseFollowTheRunningNodeThatTheyReached(
      int startMillis, int pauseMillis) {
    for (long seed = 1; seed <= 10; seed++) {
      var cluster = new ClockSimulation(3, seed).startAll();
      cluster.nodes.forEach(node -> node.stepWallClock(Duration.ofMinutes(-1)));
      cluster.advance(ofSeconds(5));
      List<Node> restarted = cluster.nodes.subList(1, 3);
      restarted.forEach(Node::kill);
      restarted.forEach(Node::startProcess);
      cluster.advance(Duration.ofMillis(startMillis));
      cluster.pauseNodes(restarted, Duration.ofMillis(pauseMillis));
      cluster.advance(ofSeconds(5));

      cluster.assertAccurateFor(ofSeconds(5), 50);
    }
  }

  /** During a possible lag, a new leader measures an outage only with such a machine. */
  @Test
  void anyTwoOfManyNodesReportTheUptimeOfACommonMachine() {
    var cluster = new ClockSimulation(25, 1).startAll();

    assertThat(listMachineIds(cluster.getNode(0)))
        .containsAnyElementsOf(listMachineIds(cluster.getNode(12)));
  }

  private static List<Integer> listMachineIds(Node node) {
    return node.clock.listUptimes(node.getNanoTime(), node.getNanoTime()).stream()
        .map(MachineUptime::getNodeId)
        .toList();
  }

  @Test
  void witnessEndsTheLagThatItProves() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.suspend(cluster.nodes, ofMillis(1_500));
    cluster.advance(ofSeconds(70));
    cluster.suspend(cluster.nodes, ofSeconds(20));

    cluster.nodes.forEach(node -> node.receiveWorkerTime(ofMillis(-1_500)));

    cluster.assertLagCoveredFor(ofSeconds(3));
    assertThat(cluster.nodes).allMatch(node -> node.clock.getWallClockErrorMillis() < 1_520);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 1_800})
  void witnessEndsAShortLag(long suspensionMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.suspend(cluster.nodes, ofMillis(suspensionMillis));

    cluster.nodes.forEach(node -> node.receiveWorkerTime(ZERO));

    cluster.assertLagCoveredFor(ofSeconds(2));
    cluster.assertAccurateFor(ofSeconds(10), TIGHT_MILLIS);
  }

  @Test
  void possibleLagCoversAWitnessWhileAllClocksAreSlow() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.suspend(cluster.nodes, ofSeconds(20));
    cluster.nodes.forEach(node -> node.stepWallClock(ofSeconds(-20)));
    cluster.advance(ofSeconds(3));

    for (int frameCount = 0; frameCount < 5; frameCount++) {
      cluster.nodes.forEach(node -> node.receiveWorkerTime(ZERO));
      cluster.assertLagCoveredFor(ofSeconds(1));
    }
  }

  @Test
  void witnessThatIsSlightlyAheadCausesOnlyASmallPossibleLag() {
    var cluster = new ClockSimulation(3, 1).startAll();
    Node node = cluster.getNode(0);

    node.receiveWorkerTime(ofMillis(50));
    cluster.advance(ofMillis(200));

    assertThat(node.clock.getInterval())
        .isNotNull()
        .satisfies(interval -> assertThat(interval.possibleLagMillis()).isBetween(50L, 100L));
  }

  @Test
  void witnessOutweighsAPeerWhoseClocksBothStopped() {
    ClockSimulation cluster = suspendBesidePeerWithSlowWallClock();

    cluster.nodes.subList(0, 2).forEach(node -> node.receiveWorkerTime(ZERO));

    cluster.advance(ofSeconds(3));
    cluster.assertAccurateFor(ofSeconds(10), 30);
  }

  @Test
  void possibleLagCoversAPeerWhoseClocksBothStoppedWithoutAWitness() {
    suspendBesidePeerWithSlowWallClock().assertLagCoveredFor(ofSeconds(5));
  }

  @Test
  @ExpectedToFail(
      reason = "No clock tells a suspension of all machines from a step of their wall clocks",
      messagePattern = "possibleLagMillis=20000,")
  void lagEndsWithinFiveSecondsWithoutAWitness() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.suspend(cluster.nodes, ofSeconds(20));
    cluster.advance(ofSeconds(5));

    cluster.assertAccurateFor(ofSeconds(1), TIGHT_MILLIS);
  }

  private static ClockSimulation suspendBesidePeerWithSlowWallClock() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).kill();
    cluster.advance(ofSeconds(4));
    cluster.suspend(cluster.nodes.subList(0, 2), ofSeconds(10));
    cluster.getNode(1).stepWallClock(ofSeconds(-10));
    cluster.advance(ofSeconds(1));
    return cluster;
  }

  private static void stopBothClocks(Node node, Duration duration) {
    node.isolated = true;
    node.suspend(duration);
    node.stepWallClock(duration.negated());
    node.isolated = false;
  }

  private static void checkWithWitness(List<Node> nodes, Duration error) {
    for (Node node : nodes) {
      node.receiveWorkerTime(error);
      node.assertSafe();
    }
  }
}
