package dev.mailrun.cluster.time;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import dev.mailrun.cluster.time.ClockSimulation.Node;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several clocks with the same error, on nodes that sample each other. */
class WrongClocksTest {
  private static final long MAX_WIDTH_MILLIS = 15;

  static Stream<Arguments> provideSizesAndErrors() {
    return Stream.of(5, 9, 25)
        .flatMap(
            nodeCount ->
                LongStream.of(300, 86_400_000, -86_400_000)
                    .mapToObj(errorMillis -> Arguments.of(nodeCount, ofMillis(errorMillis))));
  }

  @ParameterizedTest
  @MethodSource("provideSizesAndErrors")
  void minorityThatStepsIsNeverFollowed(int nodeCount, Duration error) {
    var cluster = new ClockSimulation(nodeCount, 1).startAll();
    listMinority(cluster).forEach(node -> node.stepWallClock(error));

    cluster.assertSafeFor(ofMillis(150));
    cluster.assertAccurateFor(ofMinutes(17), MAX_WIDTH_MILLIS);
  }

  @ParameterizedTest
  @MethodSource("provideSizesAndErrors")
  void minorityThatStartsFirstEstablishesNoTime(int nodeCount, Duration error) {
    var cluster = new ClockSimulation(nodeCount, 1);
    listMinority(cluster).forEach(node -> node.stepWallClock(error));
    listMinority(cluster).forEach(Node::start);
    cluster.assertSafeFor(ofSeconds(10));

    startStoppedNodes(cluster);

    cluster.assertSafeFor(ofSeconds(2));
    cluster.assertAccurateFor(ofSeconds(10), MAX_WIDTH_MILLIS);
  }

  @ParameterizedTest
  @MethodSource("provideSizesAndErrors")
  void restartedMinorityGetsTimeFromOneSurvivor(int nodeCount, Duration error) {
    var cluster = new ClockSimulation(nodeCount, 1).startAll();
    cluster.nodes.subList(1, nodeCount).forEach(Node::kill);
    cluster.advance(ofSeconds(10));

    listMinority(cluster).forEach(node -> node.stepWallClock(error));
    listMinority(cluster).forEach(Node::start);

    cluster.assertSafeFor(ofSeconds(4));
    cluster.assertAccurateFor(ofSeconds(30), 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 9, 25})
  void minorityThatDriftsWithoutStepsIsNeverFollowed(int nodeCount) {
    var cluster = new ClockSimulation(nodeCount, 1).startAll();

    for (int step = 0; step < 500; step++) {
      listMinority(cluster).forEach(node -> node.stepWallClock(Duration.ofNanos(80_000)));
      cluster.advance(ofMillis(100));
      cluster.nodes.forEach(Node::assertSafe);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 9, 25})
  void minorityWhoseMonotonicClocksAlsoJumpIsOutvoted(int nodeCount) {
    var cluster = new ClockSimulation(nodeCount, 1).startAll();
    for (Node node : listMinority(cluster)) {
      node.stepWallClock(ofDays(1));
      node.stepMonotonicClock(ofDays(1));
    }

    cluster.assertSafeFor(ofSeconds(2));
    cluster.assertAccurateFor(ofSeconds(30), MAX_WIDTH_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 9, 25})
  void oneRunningNodeKeepsStepOfRestartedMajorityInQuarantine(int nodeCount) {
    var cluster = new ClockSimulation(nodeCount, 1).startAll();
    cluster.nodes.subList(0, nodeCount - 1).forEach(Node::kill);
    cluster.nodes.forEach(node -> node.stepWallClock(ofDays(1)));
    cluster.advance(ofSeconds(5));

    cluster.nodes.getLast().sendDelayNanos = ofMillis(100).toNanos();
    startStoppedNodes(cluster);

    cluster.assertLagCoveredFor(ofSeconds(4));
    cluster.nodes.forEach(Node::assertAvailable);
    cluster.assertLagCoveredFor(ofMinutes(1));
  }

  @Test
  void uptimeOfAnotherMachineDoesNotConfirmStepOfOneWallClock() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.subList(1, 3).forEach(Node::kill);
    cluster.getNode(0).stepWallClock(ofDays(1));

    cluster.getNode(1).startOnOtherMachine(ofHours(5));

    cluster.assertSafeFor(ofSeconds(3));
    cluster.assertAccurateFor(ofSeconds(5), MAX_WIDTH_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, -10, 400, -400})
  void errorOfACorrectedWallClockDoesNotJoinALaterErrorOfAnother(long errorMillis) {
    var cluster = new ClockSimulation(3, 1);
    cluster.getNode(0).stepWallClock(ofMillis(errorMillis));
    cluster.nodes.subList(0, 2).forEach(Node::start);
    cluster.assertSafeFor(ofSeconds(3));

    assertSafeAfterErrorMovesToStoppedNode(cluster, ofMillis(errorMillis));
  }

  @ParameterizedTest
  @ValueSource(longs = {80_000, -80_000})
  void slowDriftOfACorrectedWallClockDoesNotJoinALaterErrorOfAnother(long stepNanos) {
    var cluster = new ClockSimulation(3, 1);
    cluster.getNode(0).driftPartsPerMillion = 150;
    cluster.startAll().getNode(2).kill();
    for (int step = 0; step < 1_000; step++) {
      cluster.getNode(0).stepWallClock(Duration.ofNanos(stepNanos));
      cluster.advance(ofMillis(100));
    }

    assertSafeAfterErrorMovesToStoppedNode(cluster, Duration.ofNanos(1_000 * stepNanos));
  }

  private static void assertSafeAfterErrorMovesToStoppedNode(
      ClockSimulation cluster, Duration error) {
    cluster.getNode(0).stepWallClock(error.negated());
    cluster.assertSafeFor(ofSeconds(1));
    cluster.getNode(2).stepWallClock(error);
    cluster.getNode(2).start();

    cluster.assertSafeFor(ofSeconds(2));
    cluster.assertAccurateFor(ofSeconds(10), MAX_WIDTH_MILLIS);
  }

  @Test
  void slowRepliesDoNotEndTheQuarantineOfAStep() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.forEach(node -> node.sendDelayNanos = ofMillis(400).toNanos());
    cluster.nodes.forEach(node -> node.stepWallClock(ofMillis(200)));
    cluster.assertSafeFor(ofSeconds(5));

    cluster.nodes.forEach(node -> node.sendDelayNanos = 0);

    cluster.assertSafeFor(ofSeconds(5));
  }

  @Test
  void secondStepOfMajorityStartsNewQuarantine() {
    var cluster = new ClockSimulation(3, 1).startAll();

    for (Duration step : List.of(ofSeconds(2), ofHours(1))) {
      cluster.nodes.forEach(node -> node.stepWallClock(step));
      cluster.assertSafeFor(ofMinutes(14));
    }
  }

  @ParameterizedTest
  @MethodSource("dev.mailrun.cluster.time.MajorityClockTest#provideSeeds")
  // Rare cases: a peer steps into the agreement, or its wide range overlaps a wrong wall clock.
  @ValueSource(longs = {707, 1_091, 1_874, 2_818, 2_966})
  void randomFaultsWithWrongMinorityNeverGiveWrongTime(long seed) {
    var cluster = new ClockSimulation(3 + (int) (seed % 23), seed);
    cluster.lossProbability = 0.05;
    cluster.maxLatencyNanos = cluster.random.nextLong(100_000, 20_000_000);
    cluster.nodes.forEach(node -> node.driftPartsPerMillion = cluster.random.nextInt(-400, 400));
    cluster.startAll();
    for (int step = 0; step < 20; step++) {
      injectRandomFault(cluster);
      cluster.assertSafeFor(ofMillis(cluster.random.nextLong(10, 5_000)));
    }

    cluster.lossProbability = 0;
    cluster.nodes.forEach(node -> node.isolated = false);
    startStoppedNodes(cluster);
    cluster.assertSafeFor(ofSeconds(4));
    cluster.assertAccurateFor(ofSeconds(2), 100);
  }

  private static void injectRandomFault(ClockSimulation cluster) {
    List<Node> targets = cluster.nodes.stream().filter(_ -> cluster.random.nextBoolean()).toList();
    Duration duration = ofMillis(1L << cluster.random.nextInt(1, 13));
    switch (cluster.random.nextInt(6)) {
      case 0, 1 -> {
        Duration error = duration.multipliedBy(cluster.random.nextInt(-3, 4));
        listMinority(cluster).forEach(node -> node.stepWallClock(error));
      }
      case 2 ->
          cluster.nodes.forEach(node -> node.isolated = !node.isolated && targets.contains(node));
      case 3 -> cluster.getNode(cluster.random.nextInt(cluster.nodes.size())).pause(duration);
      case 4 -> targets.stream().filter(node -> node.clock != null).forEach(Node::kill);
      default -> startStoppedNodes(cluster);
    }
  }

  private static List<Node> listMinority(ClockSimulation cluster) {
    return cluster.nodes.subList(1, 1 + (cluster.nodes.size() - 1) / 2);
  }

  private static void startStoppedNodes(ClockSimulation cluster) {
    cluster.nodes.stream().filter(node -> node.clock == null).forEach(Node::start);
  }
}
