package dev.mailrun.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Fitness;
import dev.mailrun.protocol.Slots;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An emptied node receives snapshots while the log grows, or while its disk is small. */
class RefillTest {
  private static final int GROUP_ID = TestCluster.FIRST_GROUP_ID;
  private static final long MIN_FREE_BYTES = 1L << 30;

  private final TestCluster cluster = TestCluster.createWithGroup(1, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode emptied = cluster.getNode(3);
  private final SnapshotTraffic traffic = new SnapshotTraffic();

  @BeforeEach
  void observeSnapshots() {
    cluster.messageFilter = traffic::filterBatch;
  }

  @Test
  void snapshotThatIsSlowerThanTheTrafficNeedsNoLongLog() {
    restartWithSnapshotRate(32 << 10);
    cluster.write(6_000);
    emptyNode();
    for (int round = 0; round < 100 && !isRefilled(); round++) {
      cluster.write(200);
      assertThat(leader.host.getStatistics().walBytes())
          .isLessThan(cluster.settings.log().maxRetainedBytes());
    }

    verifyRefillByOneSnapshot();
    assertThat(traffic.changesChunkCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.02})
  void distantReceiverGetsSeveralChunksInEachRoundTrip(double messageFaultRate) {
    restartWithSnapshotRate(400 << 10);
    cluster.tryWrite(10_000, 60_000, () -> IntStream.range(0, 20).forEach(_ -> cluster.propose()));
    cluster.propagationNanos = MILLISECONDS.toNanos(70);
    cluster.messageFaultRate = messageFaultRate;
    emptyNode();
    cluster.waitUntil(() -> traffic.lastSequence > 0);
    long startNanos = cluster.loop.getNanoTime();

    cluster.waitUntil(this::isRefilled);

    long roundTripCount = (cluster.loop.getNanoTime() - startNanos) / cluster.propagationNanos;
    assertThat(traffic.lastSequence).isGreaterThan(roundTripCount);
    cluster.messageFaultRate = 0;
    verifyRefillByOneSnapshot();
  }

  @Test
  void leaderKeepsItsGroupUntilItsSnapshotHasArrived() {
    restartWithSnapshotRate(32 << 10);
    cluster.write(6_000);
    cluster.waitUntil(leader.host::canGroupsSpareNode);
    emptyNode();
    cluster.waitUntil(() -> traffic.lastSequence > 3);

    assertThat(leader.host.transferLeadership(GROUP_ID, 2)).isFalse();
    assertThat(leader.host.canGroupsSpareNode()).isFalse();
    cluster.waitUntil(this::isRefilled);
    cluster.waitUntil(() -> leader.host.transferLeadership(GROUP_ID, 2));
    verifyRefillByOneSnapshot();
  }

  @Test
  void rangeWithABusySlotIsCopiedAgainInSmallerRanges() {
    restartWithSnapshotRate(32 << 10);
    cluster.writeToSlot(0, 10_000);
    emptyNode();
    for (int round = 0; round < 100 && !isRefilled(); round++) {
      cluster.writeToSlot(0, 200);
    }

    verifyRefillByOneSnapshot();
    assertThat(traffic.abandonedRangeCount).isPositive();
  }

  @Test
  void busySlotsAreCopiedLastIfTheLogCannotOutlastTheWholeSnapshot() {
    ReplicationSettings tiny = cluster.settings;
    // The buffer for changes is a sixteenth of the log, as with the default settings.
    var apply =
        new ReplicationSettings.Apply(
            tiny.apply().maxBacklogBytes(),
            tiny.apply().announceBytes(),
            tiny.apply().checkpointInterval(),
            tiny.log().maxRetainedBytes() / 256);
    cluster.settings =
        new ReplicationSettings(
            tiny.tickInterval(),
            tiny.raft(),
            tiny.log(),
            apply,
            tiny.snapshots(),
            tiny.diskVerification());
    List<Integer> busySlots = List.of(0, Slots.COUNT / 2);
    for (int round = 0; round < 6; round++) {
      cluster.write(10_000);
    }
    busySlots.forEach(slot -> cluster.writeToSlot(slot, 4_000));
    restartWithSnapshotRate(32 << 10);
    limitSpaceOfPeers();
    emptyNode();
    for (int round = 0; round < 100 && !isRefilled(); round++) {
      assertThat(cluster.tryWrite(200, 10_000, () -> busySlots.forEach(cluster::propose))).isTrue();
    }

    verifyRefillByOneSnapshot();
  }

  @Test
  void voterWithoutSpaceForItsSnapshotIsNotFit() {
    restartWithSnapshotRate(32 << 10);
    cluster.write(6_000);
    emptyNode();
    cluster.runFor(50);
    emptied.limitFreeBytes(MIN_FREE_BYTES / 2);
    cluster.runFor(20_000);

    assertThat(emptied.host.getFitness()).isEqualTo(Fitness.FITNESS_CATCHING_UP);
    assertThat(emptied.host.lacksSpaceForRefill()).isTrue();
    assertThat(leader.host.canGroupsSpareNode()).isFalse();
    emptied.limitFreeBytes(2 * MIN_FREE_BYTES);
    cluster.waitUntil(leader.host::canGroupsSpareNode);
    assertThat(isRefilled()).isTrue();
  }

  @Test
  void nextTransferUsesTheLogIfTheChangesExceedTheirMemory() {
    restartWithSnapshotRate(32 << 10);
    cluster.write(6_000);
    emptyNode();
    while (traffic.changesChunkCount == 0) {
      cluster.writeToSlot(0, 20);
      assertThat(isRefilled()).isFalse();
    }

    cluster.block(emptied.id, leader.id);
    Runnable proposeTen = () -> IntStream.range(0, 10).forEach(_ -> cluster.propose(0));
    assertThat(cluster.tryWrite(4_000, 4_000, proposeTen)).isTrue();
    cluster.heal();
    traffic.changesChunkCount = 0;
    for (int round = 0; round < 100 && !isRefilled(); round++) {
      cluster.writeToSlot(0, 200);
    }

    verifyRefillByOneSnapshot();
    assertThat(traffic.changesChunkCount).isZero();
  }

  @Test
  void concurrentSnapshotsDoNotCountTheSameFreeSpace() {
    restartWithSnapshotRate(32 << 10);
    cluster.requestOnLeader(GROUP_ID, host -> host.splitGroup(GROUP_ID, Slots.COUNT / 2, 2));
    cluster.write(4_000);
    cluster.runFor(4_000);
    long sizeBytes = cluster.listLeaders().stream().mapToLong(ReplicaStatus::sizeBytes).sum();
    emptyNode();
    cluster.runFor(50);
    emptied.limitFreeBytes(MIN_FREE_BYTES + sizeBytes * 3 / 4);

    cluster.waitUntil(() -> !emptied.host.listReplicas().isEmpty());

    // The test's store takes no disk space, so the second snapshot fits once the first has ended.
    assertThat(emptied.countKeys()).isLessThan(leader.countKeys() * 2 / 3);
    cluster.waitForConvergence();
  }

  @Test
  void installationEndsWhenTheFreeSpaceRunsOut() {
    restartWithSnapshotRate(32 << 10);
    cluster.write(2_000);
    emptyNode();
    cluster.waitUntil(() -> emptied.countKeys() > 0);
    emptied.limitFreeBytes(MIN_FREE_BYTES / 2);
    cluster.runFor(20_000);
    assertThat(emptied.countKeys()).isZero();

    emptied.limitFreeBytes(2 * MIN_FREE_BYTES);
    cluster.waitForConvergence();
  }

  @Test
  void nodeIsRefilledUnderTrafficAlthoughItsLeaderHasLittleSpace() {
    verifyRefillWithLittleSpace();
  }

  @Test
  void nodeIsRefilledAlthoughAnUnthrottledSnapshotOutlastsTheLog() {
    for (int round = 0; round < 4; round++) {
      cluster.write(10_000);
    }
    verifyRefillWithLittleSpace();
  }

  private void verifyRefillByOneSnapshot() {
    assertThat(isRefilled()).isTrue();
    assertThat(emptied.host.getStatistics().installedSnapshotCount()).isEqualTo(1);
    cluster.waitForConvergence();
  }

  private void verifyRefillWithLittleSpace() {
    restartWithSnapshotRate(32 << 10);
    cluster.write(3_000);
    limitSpaceOfPeers();
    emptyNode();
    for (int round = 0; round < 100 && !isRefilled(); round++) {
      cluster.write(200);
    }

    assertThat(isRefilled()).isTrue();
  }

  private void limitSpaceOfPeers() {
    List.of(leader, cluster.getNode(2))
        .forEach(node -> node.disk.setCapacityBytes(cluster.settings.log().spareDiskBytes()));
  }

  private void restartWithSnapshotRate(long bytesPerSecond) {
    cluster.restartWithSnapshotLimits(bytesPerSecond, MIN_FREE_BYTES);
  }

  private void emptyNode() {
    emptied.kill();
    emptied.emptyDisk();
    emptied.start();
  }

  private boolean isRefilled() {
    List<ReplicaStatus> replicas = emptied.host.listReplicas();
    return !replicas.isEmpty() && !replicas.getFirst().suspect();
  }
}
