package dev.mailrun.simulator.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.cluster.peer.FencedException;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns on a volume from the time when it was alone, mostly without a state directory. */
class RestoredFounderTest {
  private final MemberCluster cluster = MemberCluster.form(1, 1, 1);
  private final MemberNode founder = cluster.getNode(0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void founderCatchesUpIfItsPeersReachIt(int peerCount) {
    growAndRestore(peerCount);
    founder.start();

    verifyConvergence();
  }

  @Test
  void isolatedFounderWaitsForItsSeeds() {
    growAndRestore(2);
    founder.seedAddresses = cluster.nodes.stream().map(MemberNode::getPeerAddress).toList();

    verifyIsolatedFounderWaits();
  }

  @Test
  void isolatedFounderWaitsForTheNodesOfItsMap() {
    cluster.addNodes(2);
    cluster.waitUntil("the nodes are listed", () -> cluster.getMap().getNodesCount() == 3);
    Runnable endPartition = cluster.isolate(List.of(founder));
    cluster.runSeconds(5);
    assertThat(founder.member.listReplicas()).allMatch(replica -> replica.voters().size() == 1);
    endPartition.run();
    growAndRestore(0);

    verifyIsolatedFounderWaits();
  }

  @Test
  void isolatedFounderWaitsWithoutATraceOfItsPeers() {
    growAndRestore(2);
    founder.hasStateDirectory = true;
    founder.deleteStateFile();

    verifyIsolatedFounderWaits();
  }

  @Test
  void founderThatNoGroupContactsLearnsOfTheGrowthFromASeed() {
    growAndRestore(3);
    cluster.runSeconds(15);
    assertThat(cluster.setIntent(founder.name, NodeIntent.NODE_INTENT_REMOVE).hasStatus()).isTrue();
    cluster.waitUntil("the founder is removed", () -> cluster.getMap().getNodesCount() == 3);
    cluster.waitUntilSettled();
    founder.seedAddresses = List.of(cluster.getNode(1).getPeerAddress());
    founder.start();

    assertThat(cluster.scheduler.runUntil(this::isFounderLeading, Duration.ofSeconds(20)))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "2, true", "4, false"})
  void founderThatElectedItselfStopsUntilItsDirectoryIsEmptied(int peerCount, boolean restarts) {
    Runnable endPartition = electIsolatedFounder(peerCount);
    if (restarts) {
      founder.shutDown();
      founder.start();
    }
    endPartition.run();
    cluster.runSeconds(5);

    assertThat(founder.isUp()).isFalse();
    assertThatThrownBy(founder::start).isInstanceOf(FencedException.class);
    founder.losePower();
    forgetKeysOfFounder();
    founder.emptyDisk();
    founder.start();
    verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void founderThatElectedItselfAndRebootsDiscardsItsLogs(int peerCount) {
    Runnable endPartition = electIsolatedFounder(peerCount);
    founder.losePower();
    endPartition.run();
    founder.start();
    cluster.waitUntil("the log is replayed", () -> !founder.member.isReplaying());
    forgetKeysOfFounder();

    verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void founderThatChangedItsMapAndRebootsStopsUntilItsDirectoryIsEmptied(int changeCount) {
    Runnable endPartition = electIsolatedFounder(2);
    for (int count = 0; count < changeCount; count++) {
      founder.shutDown();
      founder.zone = "changed" + count;
      founder.start();
      cluster.waitUntil(
          "the map has the zone",
          () -> founder.member.getMap().getNodes(0).getZone().equals(founder.zone));
    }
    cluster.runSeconds(2);
    founder.losePower();
    endPartition.run();
    founder.start();
    cluster.runSeconds(10);

    assertThat(cluster.listUpNodes()).allMatch(node -> node.member.getMap().getNodesCount() == 3);
    assertThat(founder.isUp()).isFalse();
    forgetKeysOfFounder();
    founder.emptyDisk();
    founder.start();
    verifyConvergence();
  }

  @Test
  void drainedFounderWaitsForTheNewerMapOfItsPeers() {
    cluster.addNodes(3);
    cluster.waitUntil("the nodes are listed", () -> cluster.getMap().getNodesCount() == 4);
    Runnable endPartition = cluster.isolate(List.of(founder));
    cluster.runSeconds(5);
    MemoryDisk disk = founder.disk.copyBlocks();
    MemoryStateStore store = founder.store.copyFlushed();
    endPartition.run();
    cluster.waitUntilSettled();
    assertThat(cluster.setIntent(founder.name, NodeIntent.NODE_INTENT_DRAIN).hasStatus()).isTrue();
    cluster.waitUntil("the founder is drained", () -> founder.member.listReplicas().isEmpty());

    // The destinations of the first reports are random.
    for (int restoreCount = 0; restoreCount < 30; restoreCount++) {
      restoreFounder(disk.copyBlocks(), store.copyFlushed());
      founder.start();
      assertThat(cluster.scheduler.runUntil(this::isFounderLeading, Duration.ofSeconds(6)))
          .isFalse();
    }
    verifyConvergence();
  }

  @Test
  void founderThatAdmittedANodeDoesNotFenceTheMemberWithItsId() {
    admitNodeToIsolatedFounder();

    assertThat(cluster.nodes.subList(1, 3)).allMatch(MemberNode::isUp);
  }

  @Test
  void founderThatAdmittedANodeStops() {
    admitNodeToIsolatedFounder();

    assertThat(founder.isUp()).isFalse();
  }

  @Test
  void obsoleteNodeWithoutAMajorityDoesNotStopTheFounder() {
    growAndRestore(2);
    cluster.getNode(2).losePower();
    admitNodeToRestoredFounder();

    assertThat(founder.isUp()).isTrue();
    assertThat(cluster.getNode(1).isUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptiedFounderPrefersItsSeedsAndThenAMapWithAController(boolean hasObsoleteMajority) {
    emptyFounderBetweenTwoSides(hasObsoleteMajority, hasObsoleteMajority);

    verifyFounderIsOnTheSideOf(cluster.nodes.subList(3, 5));
  }

  /** Only the seeds tell which of two sides with a controller the operator intends. */
  @Test
  void emptiedFounderWithoutSeedsJoinsTheFirstSideWithAControllerThatReachesIt() {
    emptyFounderBetweenTwoSides(true, false);

    verifyFounderIsOnTheSideOf(cluster.nodes.subList(1, 3));
  }

  /** The obsolete nodes reach the emptied founder first. */
  private void emptyFounderBetweenTwoSides(boolean hasObsoleteMajority, boolean hasSeeds) {
    growAndRestore(2);
    cluster.listUpNodes().forEach(MemberNode::losePower);
    founder.start();
    cluster.runSeconds(10);
    cluster.addNodes(2);
    cluster.waitUntilSettled();
    List<MemberNode> newNodes = cluster.nodes.subList(3, 5);
    founder.losePower();
    founder.emptyDisk();
    if (hasSeeds) {
      founder.seedAddresses = newNodes.stream().map(MemberNode::getPeerAddress).toList();
    }
    List<MemberNode> obsoleteNodes = cluster.nodes.subList(1, hasObsoleteMajority ? 3 : 2);
    obsoleteNodes.forEach(MemberNode::start);
    cluster.runSeconds(5);
    // Two rebooted nodes elect a controller only on the operator's word.
    obsoleteNodes.forEach(node -> node.host.confirmRemount());
    cluster.runSeconds(5);

    Runnable endPartition = cluster.isolate(newNodes);
    founder.start();
    cluster.runSeconds(3);
    endPartition.run();
    cluster.runSeconds(20);
  }

  private void verifyFounderIsOnTheSideOf(List<MemberNode> side) {
    assertThat(side).allMatch(MemberNode::isUp);
    assertThat(founder.member.getMap().getGrowthTokensMap())
        .isEqualTo(side.getFirst().member.getMap().getGrowthTokensMap());
  }

  @Test
  void emptiedFounderJoinsAMemberWithoutAControllerIfNoOtherReachesIt() {
    growAndRestore(2);
    cluster.getNode(2).losePower();
    cluster.runSeconds(10);
    founder.emptyDisk();
    founder.start();
    cluster.runSeconds(15);

    assertThat(founder.member.getNodeId()).isEqualTo(1);
  }

  @Test
  void emptiedFounderFencesTheNodeThatItAdmitted() {
    admitNodeToIsolatedFounder();
    founder.losePower();
    founder.emptyDisk();
    founder.seedAddresses = List.of(cluster.getNode(1).getPeerAddress());
    founder.start();
    cluster.runSeconds(20);

    assertThat(cluster.listUpNodes()).isEqualTo(cluster.nodes.subList(0, 3));
    assertThat(founder.member.getMap()).isEqualTo(cluster.getNode(1).member.getMap());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void founderDoesNotLeadIfItsPeersReachOnlyIt(boolean isDrained) {
    cluster.addNodes(3);
    cluster.waitUntil("the nodes are listed", () -> cluster.getMap().getNodesCount() == 4);
    Runnable endIsolation = cluster.isolate(List.of(founder));
    cluster.runSeconds(5);
    MemoryDisk disk = founder.disk.copyBlocks();
    MemoryStateStore store = founder.store.copyFlushed();
    endIsolation.run();
    cluster.waitUntilSettled();
    if (isDrained) {
      cluster.setIntent(founder.name, NodeIntent.NODE_INTENT_DRAIN);
      cluster.waitUntil("the founder is drained", () -> founder.member.listReplicas().isEmpty());
      cluster.runSeconds(5);
    }
    founder.losePower();
    List<Runnable> endPartitions = new ArrayList<>();
    for (int index = 1; index <= 3; index++) {
      endPartitions.add(
          cluster.network.partition(
              List.of(cluster.getNode(index).machine),
              List.of(cluster.getNode(index % 3 + 1).machine)));
    }
    cluster.runSeconds(5);

    // The destinations of the first reports are random.
    for (int restoreCount = 0; restoreCount < 10; restoreCount++) {
      founder.seedAddresses = cluster.nodes.stream().map(MemberNode::getPeerAddress).toList();
      restoreFounder(disk.copyBlocks(), store.copyFlushed());
      founder.start();
      assertThat(cluster.scheduler.runUntil(this::isFounderLeading, Duration.ofSeconds(60)))
          .isFalse();
    }
    endPartitions.forEach(Runnable::run);
    verifyConvergence();
  }

  @Test
  void founderThatReusedTheIdOfARemovedNodeStops() {
    MemoryDisk disk = founder.disk.copyBlocks();
    MemoryStateStore store = founder.store.copyFlushed();
    cluster.addNodes(3);
    cluster.waitUntilSettled();
    MemberNode removedNode = cluster.getNodeById(2);
    cluster.setIntent(removedNode.name, NodeIntent.NODE_INTENT_REMOVE);
    cluster.waitUntilSettled();
    removedNode.shutDown();
    restoreFounder(disk, store);
    admitNodeToRestoredFounder();

    assertThat(founder.isUp()).isFalse();
  }

  @Test
  void admittedNodeWithAnUnassignedIdDoesNotReplaceTheMap() {
    growAndRestore(2);
    List<MemberNode> peers = List.copyOf(cluster.nodes.subList(1, 3));
    peers.forEach(MemberNode::shutDown);
    founder.start();
    cluster.runSeconds(10);
    cluster.addNodes(4);
    cluster.runSeconds(60);
    MemberNode admittedNode = cluster.getNodeById(5);
    long admittedMapVersion = admittedNode.member.getMap().getVersion();
    cluster.listUpNodes().forEach(MemberNode::losePower);
    founder.emptyDisk();
    founder.start();
    peers.forEach(MemberNode::start);
    cluster.runSeconds(20);
    assertThat(admittedMapVersion).isGreaterThan(founder.member.getMap().getVersion());

    Runnable endPartition = cluster.isolate(List.of(founder, admittedNode));
    admittedNode.start();
    cluster.runSeconds(30);
    endPartition.run();
    cluster.runSeconds(20);

    assertThat(cluster.nodes.subList(0, 3))
        .allMatch(node -> node.isUp() && node.member.getMap().getLastNodeId() == 3);
  }

  private void admitNodeToIsolatedFounder() {
    growAndRestore(2);
    admitNodeToRestoredFounder();
  }

  private void admitNodeToRestoredFounder() {
    MemberNode joiner = cluster.createNode();
    Runnable endPartition = cluster.isolate(List.of(founder, joiner));
    founder.start();
    joiner.start();
    cluster.runSeconds(25);
    assertThat(joiner.member.getNodeId()).isEqualTo(2);
    endPartition.run();
    cluster.runSeconds(10);
  }

  @Test
  void unknownMemberWithoutReplicasDoesNotStopTheFounder() {
    MemoryDisk disk = founder.disk.copyBlocks();
    MemoryStateStore store = founder.store.copyFlushed();
    cluster.addNodes(1);
    MemberNode peer = cluster.getNode(1);
    assertThat(
            cluster.scheduler.runUntil(() -> peer.member.getNodeId() != 0, Duration.ofMinutes(1)))
        .isTrue();
    restoreFounder(disk, store);
    founder.start();
    Runnable endPartition = cluster.isolate(List.of(founder));
    cluster.runSeconds(10);
    endPartition.run();
    cluster.runSeconds(10);

    assertThat(founder.isUp()).isTrue();
    assertThat(isFounderLeading()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedOnlyNodeLeadsOnceItsSeedStartsOrItsDiskIsConfirmed(boolean isConfirmed) {
    MemberNode seed = cluster.createNode();
    founder.losePower();
    founder.hasStateDirectory = false;
    founder.seedAddresses = List.of(founder.getPeerAddress(), seed.getPeerAddress());
    founder.start();
    cluster.runSeconds(20);
    assertThat(isFounderLeading()).isFalse();

    if (isConfirmed) {
      founder.shutDown();
      try (DataDirectory directory = DataDirectory.open(founder.disk)) {
        directory.confirmIntact();
      }
      founder.start();
    } else {
      seed.start();
    }
    cluster.runSeconds(10);

    assertThat(isFounderLeading()).isTrue();
  }

  private void growAndRestore(int peerCount) {
    MemoryDisk disk = founder.disk.copyBlocks();
    MemoryStateStore store = founder.store.copyFlushed();
    cluster.addNodes(peerCount);
    cluster.waitUntilSettled();
    restoreFounder(disk, store);
  }

  private void restoreFounder(MemoryDisk disk, MemoryStateStore store) {
    founder.losePower();
    founder.hasStateDirectory = false;
    founder.disk = disk;
    founder.store = store;
  }

  private Runnable electIsolatedFounder(int peerCount) {
    growAndRestore(peerCount);
    founder.proposedKeys.clear();
    Runnable endPartition = cluster.isolate(List.of(founder));
    founder.start();
    cluster.runSeconds(25);
    assertThat(isFounderLeading()).isTrue();
    return endPartition;
  }

  /** A founder that no evidence reaches equals a rebooted one-node cluster, and so serves. */
  private void forgetKeysOfFounder() {
    cluster.committedKeys.removeAll(founder.proposedKeys);
  }

  private void verifyIsolatedFounderWaits() {
    Runnable endPartition = cluster.isolate(List.of(founder));
    founder.start();
    cluster.runSeconds(20);
    assertThat(isFounderLeading()).isFalse();
    endPartition.run();
    verifyConvergence();
  }

  private void verifyConvergence() {
    cluster.runSeconds(10);
    cluster.waitUntilSettled();
    cluster.verifyKeys();
    assertThat(cluster.getMap().getNodesCount()).isEqualTo(cluster.nodes.size());
    assertThat(cluster.nodes).allMatch(node -> node.member.getMap().equals(cluster.getMap()));
  }

  private boolean isFounderLeading() {
    return founder.member.listReplicas().stream()
        .anyMatch(replica -> replica.role() == ReplicaStatus.Role.LEADER);
  }
}
