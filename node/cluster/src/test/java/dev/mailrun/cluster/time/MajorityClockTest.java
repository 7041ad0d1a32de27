package dev.mailrun.cluster.time;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.mailrun.cluster.time.ClockSimulation.Node;
import dev.mailrun.testing.ExpectedToFail;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MajorityClockTest {
  private static final long TIGHT_MILLIS = 9;
  private static final Duration CONFIRMATION_TIME = ofMillis(150);

  /** Runs a test with small and large clock errors, in milliseconds, in both directions. */
  @Retention(RetentionPolicy.RUNTIME)
  @ParameterizedTest
  @ValueSource(longs = {3, -3, 40, -40, 700, -700, 1_500, -1_500, 3_600_000, -3_600_000})
  @interface ClockErrorTest {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 12})
  void healthyClocksAreConfirmedQuicklyAndTightly(int nodeCount) {
    var cluster = new ClockSimulation(nodeCount, 1);
    cluster.nodes.forEach(Node::start);
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofMinutes(1), TIGHT_MILLIS);
  }

  @ClockErrorTest
  void nodeThatStartsWithWrongClockIsOutvoted(long errorMillis) {
    var cluster = new ClockSimulation(3, 1);
    cluster.getNode(0).stepWallClock(ofMillis(errorMillis));
    cluster.nodes.forEach(Node::start);
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofMinutes(20), TIGHT_MILLIS);
    assertThat(cluster.getNode(0).clock.getWallClockErrorMillis())
        .isCloseTo(errorMillis, within(5L));

    cluster.getNode(1).kill();
    cluster.assertAccurateFor(ofSeconds(30), 50);
  }

  @ClockErrorTest
  void twoSurvivorsKeepTimeWhenOneWallClockSteps(long stepMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).kill();
    cluster.advance(ofSeconds(10));
    cluster.getNode(0).stepWallClock(ofMillis(stepMillis));
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofMinutes(14), TIGHT_MILLIS + 3);
    cluster.assertAccurateFor(ofHours(3), 520);
  }

  @ClockErrorTest
  void restartedNodeWithWrongClockGetsTimeFromOneSurvivor(long errorMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    cluster.advance(ofSeconds(30));
    cluster.getNode(1).stepWallClock(ofMillis(errorMillis));
    cluster.getNode(1).start();
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofMinutes(1), TIGHT_MILLIS + 3);
  }

  @ClockErrorTest
  void restartedNodeGetsTimeFromSurvivorWithWrongClock(long errorMillis) {
    var cluster = new ClockSimulation(3, 1);
    cluster.getNode(0).stepWallClock(ofMillis(errorMillis));
    cluster.startAll();
    cluster.getNode(1).kill();
    cluster.advance(ofMinutes(20));
    cluster.getNode(2).kill();
    cluster.advance(ofMinutes(1));
    cluster.getNode(1).start();
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofMinutes(1), 520);
  }

  @ParameterizedTest
  @ValueSource(longs = {40, -40, 3_600_000, -3_600_000})
  void stepOfAllWallClocksIsQuarantined(long stepMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.forEach(node -> node.stepWallClock(ofMillis(stepMillis)));
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofMinutes(14), TIGHT_MILLIS);

    cluster.nodes.forEach(node -> node.stepWallClock(ofMillis(-stepMillis)));
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofMinutes(20), TIGHT_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void clusterCatchesUpAfterAllNodesWereSuspended(int nodeCount) {
    var cluster = new ClockSimulation(nodeCount, 1);
    cluster.nodes.forEach(node -> node.stepWallClock(ofHours(-8)));
    cluster.startAll();
    cluster.nodes.forEach(node -> node.stepWallClock(ofHours(8)));
    cluster.advance(ofMinutes(14));
    assertThat(cluster.getNode(0).getErrorMillis()).isCloseTo(-ofHours(8).toMillis(), within(5L));
    cluster.advance(ofMinutes(2));
    cluster.assertAccurateFor(ofMinutes(1), TIGHT_MILLIS);
  }

  @Test
  void backwardCorrectionOfAllWallClocksIsSlewed() {
    var cluster = new ClockSimulation(3, 1);
    cluster.nodes.forEach(node -> node.stepWallClock(ofSeconds(3)));
    cluster.startAll();
    cluster.nodes.forEach(node -> node.stepWallClock(ofSeconds(-3)));
    cluster.advance(ofMinutes(15).plusSeconds(1_000));
    assertThat(cluster.getNode(0).getErrorMillis()).isBetween(1_990L, 2_510L);
    cluster.advance(ofMinutes(85));
    cluster.assertAccurateFor(ofMinutes(1), TIGHT_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 700, 10_000, 3_600_000})
  void pausedOrSuspendedNodeNeverUsesStaleInterval(long durationMillis) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(0).pause(ofMillis(durationMillis));
    cluster.assertSafeFor(ofSeconds(1));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);

    cluster.getNode(0).suspend(ofMillis(durationMillis));
    cluster.assertSafeFor(ofSeconds(1));
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);

    cluster.getNode(2).kill();
    cluster.getNode(0).suspend(ofMillis(durationMillis));
    cluster.assertSafeFor(ofSeconds(1));
    cluster.assertAccurateFor(ofSeconds(5), 710);
  }

  /** A silent third node would be awaited for 1 s, as in the next test. */
  @Test
  void suspendedSurvivorHasTimeAtOnceIfAllNodesHaveRestarted() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.nodes.subList(1, 3).forEach(Node::kill);
    cluster.getNode(0).suspend(ofMinutes(10));
    cluster.nodes.subList(1, 3).forEach(Node::startProcess);

    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofMinutes(1), TIGHT_MILLIS);
  }

  @Test
  void suspendedSurvivorTakesTheTimeOfRestartedNode() {
    verifySuspendedSurvivorTakesTheTime(Node::startProcess);
  }

  @Test
  @ExpectedToFail(
      reason = "A rebooted node cannot tell its peer's suspension from a step of both clocks",
      messagePattern = "node 0 has .*possibleLagMillis=600\\d{3},")
  void suspendedSurvivorTakesTheTimeOfRebootedNode() {
    verifySuspendedSurvivorTakesTheTime(Node::start);
  }

  private static void verifySuspendedSurvivorTakesTheTime(Consumer<Node> restart) {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();

    cluster.getNode(0).suspend(ofMinutes(10));
    restart.accept(cluster.getNode(1));

    cluster.assertSafeFor(ofMillis(1_200));
    cluster.assertAccurateFor(ofMinutes(1), TIGHT_MILLIS);
  }

  @Test
  void nodeWhoseClocksBothStoppedRecoversAtTheFirstPeerMessage() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).kill();
    cluster.getNode(0).suspend(ofSeconds(10));
    cluster.getNode(0).stepWallClock(ofSeconds(-10));
    cluster.advance(Duration.ZERO);
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofMinutes(1), TIGHT_MILLIS);
  }

  @Test
  void survivorWhoseClocksBothJumpAheadTakesThePeersTime() {
    var cluster = new ClockSimulation(3, 1).startAll();
    cluster.getNode(2).kill();
    cluster.getNode(0).stepWallClock(ofHours(1));
    cluster.getNode(0).stepMonotonicClock(ofHours(1));
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofMinutes(1), TIGHT_MILLIS);
  }

  @Test
  void isolatedNodeLosesItsIntervalUntilContactResumes() {
    var cluster = new ClockSimulation(3, 1).startAll();
    Node node = cluster.getNode(0);
    node.isolated = true;
    cluster.assertSafeFor(ofSeconds(4));
    assertThat(node.clock.getInterval()).isNull();
    node.isolated = false;
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
  }

  @Test
  void restartedClusterWaitsForMajorityThatAgrees() {
    var cluster = new ClockSimulation(3, 1);
    cluster.getNode(0).stepWallClock(ofHours(1));
    cluster.getNode(0).start();
    cluster.getNode(1).start();
    cluster.advance(ofMinutes(1));
    assertThat(cluster.getNode(0).clock.getInterval()).isNull();
    assertThat(cluster.getNode(1).clock.getInterval()).isNull();
    cluster.getNode(2).start();
    cluster.assertSafeFor(CONFIRMATION_TIME);
    cluster.assertAccurateFor(ofSeconds(5), TIGHT_MILLIS);
  }

  @Test
  void delayedReplyDoesNotConfirmWrongClockAtColdStart() {
    var cluster = new ClockSimulation(3, 1);
    cluster.getNode(0).stepWallClock(ofSeconds(3));
    cluster.getNode(0).sendDelayNanos = ofMillis(2_500).toNanos();
    cluster.getNode(0).start();
    cluster.getNode(1).start();
    cluster.advance(ofSeconds(4));
    assertThat(cluster.getNode(0).clock.getInterval()).isNull();

    cluster.getNode(0).sendDelayNanos = 0;
    cluster.assertSafeFor(ofSeconds(5));
  }

  @Test
  void nodeWhoseWallClockKeepsSteppingStaysAvailable() {
    var cluster = new ClockSimulation(3, 1).startAll();
    Node node = cluster.getNode(0);
    cluster.repeatFor(
        ofSeconds(20),
        () -> {
          node.stepWallClock(ofMillis(8));
          assertThat(node.clock.getInterval()).isNull();
          assertThat(node.clock.isAvailable()).isTrue();
        });
  }

  @Test
  void threeClocksThatAllDisagreeGiveNoTime() {
    var cluster = new ClockSimulation(3, 1);
    cluster.getNode(0).stepWallClock(ofHours(1));
    cluster.getNode(1).stepWallClock(ofHours(2));
    cluster.startAll();
    cluster.nodes.forEach(node -> assertThat(node.clock.getInterval()).isNull());
  }

  @Test
  void skewedClocksAgreeOnTheMedianAndKeepItWhenItsNodeDies() {
    var cluster = new ClockSimulation(3, 1);
    cluster.getNode(0).stepWallClock(ofMillis(-80));
    cluster.getNode(2).stepWallClock(ofMillis(400));
    cluster.startAll().assertAccurateFor(ofMinutes(1), TIGHT_MILLIS);
    cluster.getNode(1).kill();
    cluster.assertAccurateFor(ofMinutes(5), TIGHT_MILLIS + 3);
  }

  @Test
  void uptimeBoundsHoldWhilePeersDriftAndAreSuspended() {
    var cluster = new ClockSimulation(3, 1);
    Node node = cluster.getNode(0);
    node.driftPartsPerMillion = -450;
    cluster.getNode(1).driftPartsPerMillion = 450;
    cluster.startAll();
    node.isolated = true;
    cluster.getNode(2).suspend(ofSeconds(2));

    assertThat(node.clock.listUptimes(node.getNanoTime(), node.getNanoTime()))
        .hasSize(3)
        .allSatisfy(
            uptime ->
                assertThat(cluster.getNode(uptime.getNodeId()).getNanoTime())
                    .isBetween(uptime.getMinMs() * 1_000_000, uptime.getMaxMs() * 1_000_000));
  }

  @Test
  void uptimeOfARunningPeerPlusItsAgeIsItsPresentUptime() {
    var cluster = new ClockSimulation(3, 1).startAll();
    Node node = cluster.getNode(0);
    node.isolated = true;
    cluster.advance(ofSeconds(1));

    assertThat(node.clock.listUptimes(node.getNanoTime(), node.getNanoTime()))
        .hasSize(3)
        .allSatisfy(
            uptime ->
                assertThat(cluster.getNode(uptime.getNodeId()).getNanoTime() / 1_000_000)
                    .isBetween(
                        uptime.getMinMs() + uptime.getAgeMs(),
                        uptime.getMinMs() + uptime.getAgeMs() + TIGHT_MILLIS));
  }

  @Test
  void driftDoesNotAccumulate() {
    var cluster = new ClockSimulation(3, 1);
    cluster.nodes.forEach(node -> node.driftPartsPerMillion = 450);
    cluster.getNode(2).stepWallClock(ofHours(1));
    cluster.startAll().assertAccurateFor(ofDays(1), TIGHT_MILLIS);
  }

  @Test
  void lastTwoOfManyNodesFindEachOther() {
    var cluster = new ClockSimulation(40, 1).startAll();
    cluster.nodes.stream().filter(n -> cluster.nodes.indexOf(n) % 20 != 0).forEach(Node::kill);
    cluster.assertSafeFor(ofMillis(4_500));
    // Without a majority, the interval widens by 1 ms a second.
    cluster.assertAccurateFor(ofSeconds(10), TIGHT_MILLIS + 15);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 9})
  void intervalStaysBoundedWithoutMajority(int nodeCount) {
    var cluster = new ClockSimulation(nodeCount, 1);
    cluster.nodes.forEach(node -> node.driftPartsPerMillion = 400);
    cluster.startAll();
    cluster.nodes.subList(2, nodeCount).forEach(Node::kill);
    cluster.assertSafeFor(ofSeconds(10));

    cluster.assertAccurateFor(ofHours(3), 2_020);
  }

  @Test
  @ExpectedToFail(
      reason = "One wall clock alone does not bound an interval that is held without a majority",
      messagePattern = "less than or equal to:\\s+5000L")
  void intervalStaysBoundedWithoutMajorityBesideAWrongWallClock() {
    var cluster = new ClockSimulation(5, 1).startAll();
    cluster.nodes.subList(2, 5).forEach(Node::kill);
    cluster.getNode(0).stepWallClock(ofHours(1));
    cluster.advance(ofSeconds(10));

    cluster.assertAccurateFor(ofHours(2), 5_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_400, -1_400, 3_600_000})
  void stepOfAllSurvivorsWithoutMajorityIsNotFollowed(long stepMillis) {
    var cluster = new ClockSimulation(5, 1).startAll();
    cluster.nodes.subList(2, 5).forEach(Node::kill);
    cluster.advance(ofHours(1));

    cluster.nodes.forEach(node -> node.stepWallClock(ofMillis(stepMillis)));

    cluster.assertSafeFor(ofHours(2));
  }

  @Test
  void messageRatePerNodeIsIndependentOfClusterSize() {
    var cluster = new ClockSimulation(300, 1).startAll();
    cluster.messageCount = 0;
    cluster.advance(ofSeconds(5));
    assertThat(cluster.messageCount / 300 / 5).isBetween(17L, 19L);
    cluster.nodes.forEach(node -> node.assertAccurate(TIGHT_MILLIS));
  }

  @Test
  void slowNetworkWidensTheIntervalByAtMostTheRoundTrips() {
    var cluster = new ClockSimulation(3, 1);
    cluster.maxLatencyNanos = ofMillis(700).toNanos();
    cluster.startAll().assertAccurateFor(ofMinutes(1), 1_410);
  }

  @ParameterizedTest
  @MethodSource("provideSeeds")
  void randomFaultsWithOneWrongClockNeverGiveWrongTime(long seed) {
    runRandomFaults(seed, Node::startProcess);
    runRandomFaults(seed, Node::start);
  }

  private static void runRandomFaults(long seed, Consumer<Node> restart) {
    var cluster = new ClockSimulation(seed % 2 == 0 ? 3 : 5, seed);
    cluster.allowsLagAfterRestart = true;
    cluster.lossProbability = 0.05;
    cluster.maxLatencyNanos = cluster.random.nextLong(100_000, 20_000_000);
    cluster.nodes.forEach(node -> node.driftPartsPerMillion = cluster.random.nextInt(-400, 400));
    cluster.startAll();
    for (int step = 0; step < 60; step++) {
      injectRandomFault(cluster, restart);
      cluster.assertSafeFor(ofMillis(cluster.random.nextLong(10, 5_000)));
    }
    cluster.lossProbability = 0;
    cluster.nodes.forEach(node -> node.isolated = false);
    cluster.nodes.stream().filter(node -> node.clock == null).forEach(restart);
    cluster.assertSafeFor(ofSeconds(1));
    cluster.assertAccurateFor(ofSeconds(5), 50);
  }

  static LongStream provideSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 60));
  }

  /** Any node fails, but only the clocks of node 0 are wrong. */
  private static void injectRandomFault(ClockSimulation cluster, Consumer<Node> restart) {
    Node node = cluster.getNode(cluster.random.nextInt(cluster.nodes.size()));
    Node faultyNode = cluster.getNode(0);
    Duration duration = ofMillis(1L << cluster.random.nextInt(1, 14));
    switch (cluster.random.nextInt(6)) {
      case 0 -> faultyNode.stepWallClock(duration.multipliedBy(cluster.random.nextInt(-500, 500)));
      case 1 -> faultyNode.stepWallClock(duration.multipliedBy(cluster.random.nextInt(-1, 2)));
      case 2 -> node.isolated = !node.isolated;
      case 3 -> node.pause(duration);
      case 4 -> {
        // Not detectable locally: a suspension within the wall clock's resolution, or one that an
        // unobserved backward step cancels out (nodeWhoseClocksBothStopped...).
        cluster.assertSafeFor(ofSeconds(1));
        faultyNode.suspend(duration.plusMillis(2));
      }
      default -> {
        if (node.clock == null) {
          restart.accept(node);
        } else {
          node.kill();
        }
      }
    }
  }
}
