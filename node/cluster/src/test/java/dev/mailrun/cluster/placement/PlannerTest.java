package dev.mailrun.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** {@link ClusterModel} also checks slot coverage and the move limits in every round. */
class PlannerTest {
  @Property(tries = 30, seed = "1")
  void initialPlacementIsFinalAndHasFewPeers(
      @ForAll @IntRange(min = 2, max = 333) int nodesPerZone, @ForAll boolean fiveReplicas) {
    int replicationFactor = fiveReplicas ? 5 : 3;
    var cluster = new ClusterModel(3 * nodesPerZone, 3, replicationFactor);

    assertThat(cluster.computeMaxReplicasPerZone()).isEqualTo(replicationFactor / 2);
    assertThat(cluster.computeMaxPeerCount()).isLessThanOrEqualTo(2 * (replicationFactor - 1));
    assertThat(cluster.computeLeaderImbalance()).isLessThan(0.07);
    assertThat(cluster.planRound()).isEqualTo(cluster.map);
  }

  @Property(tries = 40, seed = "1")
  void growingAndShrinkingEndsWithEvenLoad(
      @ForAll @IntRange(min = 1, max = 4) int initialPerZone,
      @ForAll @IntRange(min = 1, max = 10) int addedPerZone,
      @ForAll boolean zoned) {
    var cluster = new ClusterModel(3 * initialPerZone, zoned ? 3 : 1, 3);

    cluster.addNodes(3 * addedPerZone);
    cluster.runUntilIdle();
    assertBalanced(cluster, zoned);
    assertThat(cluster.map.getPartitionsCount()).isEqualTo(4 * cluster.map.getNodesCount());

    IntStream.rangeClosed(1, 3 * initialPerZone).forEach(cluster::drain);
    cluster.runUntilIdle();
    assertBalanced(cluster, zoned);
    assertThat(cluster.listHolderIds()).hasSameElementsAs(cluster.listServingNodeIds());
  }

  @Property(tries = 20, seed = "1")
  void skewedLoadIsEvenedOut(@ForAll long seed) {
    var cluster = new ClusterModel(12, 1, 3);
    var random = new SplittableRandom(seed);
    for (int hotRun = 0; hotRun < 20; hotRun++) {
      cluster.slotLoads[random.nextInt(Slots.COUNT / 3)] += 50_000;
    }
    assertThat(cluster.computeReplicaImbalance()).isGreaterThan(0.4);

    cluster.runUntilIdle();

    assertThat(cluster.computeReplicaImbalance()).isLessThan(0.2);
  }

  @Example
  void noiseInTheLoadMovesNothing() {
    var cluster = new ClusterModel(3, 1, 3);
    cluster.addNodes(7);
    cluster.runUntilIdle();
    var random = new SplittableRandom(1);

    for (int round = 0; round < 200; round++) {
      cluster.drawLoadNoise(random);
      assertThat(cluster.planRound()).isEqualTo(cluster.map);
    }
  }

  @Property
  void leadershipFollowsCapacityAndReturns(@ForAll @IntRange(min = 1, max = 48) int nodeId) {
    var cluster = new ClusterModel(48, 3, 3);
    List<Long> leaderCounts = new ArrayList<>();

    for (int capacityPercent : List.of(50, 25, 0, 100)) {
      cluster.capacityPercentsByNodeId.put(nodeId, capacityPercent);
      cluster.runUntilIdle();
      leaderCounts.add(cluster.countLeaderships(nodeId));
      assertThat(cluster.listServingNodeIds()).allMatch(id -> cluster.countLeaderships(id) <= 5);
    }

    assertThat(leaderCounts).containsExactly(2L, 1L, 0L, 4L);
    assertThat(cluster.moveCount).isZero();
  }

  @Example
  void nodesWithoutCapacityShareTheirLeadershipsEvenly() {
    var cluster = new ClusterModel(3, 1, 3);
    cluster.listServingNodeIds().forEach(id -> cluster.capacityPercentsByNodeId.put(id, 0));

    assertThat(cluster.planRound()).isEqualTo(cluster.map);
  }

  @Example
  void balancingKeepsTheLeadersOfPartitionsThatRefillAReplica() {
    var cluster = new ClusterModel(3, 1, 3);
    cluster.capacityPercentsByNodeId.put(1, 25);
    cluster.laggingNodeIds.add(3);

    assertThat(cluster.planRound()).isEqualTo(cluster.map);

    cluster.laggingNodeIds.clear();
    cluster.runUntilIdle();
    assertThat(cluster.countLeaderships(1)).isLessThan(3);
  }

  @Example
  void partitionsOfANodeWithoutCapacityStayWithTheSuccessorsThatItChose() {
    var cluster = new ClusterModel(3, 1, 3);
    for (PartitionInfo partition : cluster.map.getPartitionsList()) {
      if (partition.getReplicaNodeIds(0) == 1) {
        int successorId = cluster.leaderIdsByGroupId.size() < 2 ? 3 : 2;
        cluster.leaderIdsByGroupId.put(partition.getId(), successorId);
      }
    }
    cluster.capacityPercentsByNodeId.put(1, 0);

    cluster.runUntilIdle();

    assertThat(cluster.map.getPartitionsList())
        .filteredOn(partition -> cluster.leaderIdsByGroupId.containsKey(partition.getId()))
        .hasSize(4)
        .allMatch(p -> p.getReplicaNodeIds(0) == cluster.leaderIdsByGroupId.get(p.getId()));
  }

  @Example
  void anUnfitNodeReceivesNoLeadership() {
    var cluster = new ClusterModel(3, 1, 3);
    cluster.capacityPercentsByNodeId.put(1, 0);
    cluster.impairedNodeIds.add(2);

    cluster.runUntilIdle();

    assertThat(cluster.listServingNodeIds())
        .map(cluster::countLeaderships)
        .containsExactly(0L, 4L, 8L);
  }

  @Example
  void aNodeThatCatchesUpReceivesLeadershipIfItAcceptsIt() {
    var cluster = new ClusterModel(3, 1, 3);
    cluster.capacityPercentsByNodeId.put(1, 0);
    cluster.impairedNodeIds.add(2);
    cluster.leadershipAcceptorIds.add(2);

    cluster.runUntilIdle();

    assertThat(cluster.listServingNodeIds())
        .map(cluster::countLeaderships)
        .containsExactly(0L, 6L, 6L);
  }

  @Example
  void nothingIsSplitBeforeANewNodeHasReported() {
    var cluster = new ClusterModel(3, 1, 3);
    cluster.addNodes(1);
    cluster.silentNodeIds.add(4);

    assertThat(cluster.planRound()).isEqualTo(cluster.map);

    cluster.silentNodeIds.clear();
    cluster.runUntilIdle();
    assertThat(cluster.map.getPartitionsCount()).isEqualTo(16);
  }

  @Example
  void drainAvoidsAnUnfitDestination() {
    var cluster = new ClusterModel(3, 1, 3);
    cluster.addNodes(2);
    cluster.impairedNodeIds.add(4);

    cluster.drain(1);
    cluster.runUntilIdle();

    assertThat(cluster.listHolderIds()).containsExactlyInAnyOrder(2, 3, 5);
  }

  @Example
  void oneHotRunCausesBoundedSplits() {
    var cluster = new ClusterModel(3, 1, 3);
    cluster.slotLoads[77] = 1e9;

    cluster.runUntilIdle();

    assertThat(cluster.map.getPartitionsCount()).isBetween(13, 24);
  }

  @Example
  void aThousandNodesRepairTheLossOfATenthWithoutExtraMoves() {
    var cluster = new ClusterModel(1000, 1, 3);
    List<Integer> deadNodeIds = IntStream.range(0, 100).mapToObj(i -> 10 * i + 1).toList();
    deadNodeIds.forEach(nodeId -> cluster.setDead(nodeId, true));

    cluster.runUntilIdle();
    assertThat(cluster.moveCount).as("moves before the repair delay").isZero();
    assertThat(cluster.map.getPartitionsList())
        .noneMatch(partition -> deadNodeIds.contains(partition.getReplicaNodeIds(0)));

    cluster.lostNodeIds.addAll(deadNodeIds);
    cluster.runUntilIdle();
    assertThat(cluster.listHolderIds()).doesNotContainAnyElementsOf(deadNodeIds);
    assertThat(cluster.moveCount).isBetween(1200, 1300);
    assertThat(cluster.computeReplicaImbalance()).isLessThan(0.2);
    assertThat(cluster.computeMaxPeerCount()).isLessThanOrEqualTo(16);
  }

  @Example
  void replicasReturnToAZoneThatComesBack() {
    var cluster = new ClusterModel(6, 3, 3);
    for (int nodeId : List.of(1, 4)) {
      cluster.setDead(nodeId, true);
      cluster.lostNodeIds.add(nodeId);
    }
    cluster.runUntilIdle();
    assertThat(cluster.computeMaxReplicasPerZone()).isEqualTo(2);

    List.of(1, 4).forEach(nodeId -> cluster.setDead(nodeId, false));
    cluster.lostNodeIds.clear();
    cluster.runUntilIdle();

    assertBalanced(cluster, true);
  }

  @Property
  void aRepairAmongTwelveNodesKeepsTheControllersApart(
      @ForAll @IntRange(min = 1, max = 12) int deadNodeId, @ForAll boolean zoned) {
    var cluster = new ClusterModel(12, zoned ? 3 : 1, 3);
    cluster.setDead(deadNodeId, true);
    cluster.lostNodeIds.add(deadNodeId);

    cluster.runUntilIdle();

    assertThat(cluster.listHolderIds()).doesNotContain(deadNodeId);
    assertThat(cluster.computeMaxControllerOverlap()).isOne();
    assertThat(cluster.computeMaxReplicasPerZone()).isEqualTo(zoned ? 1 : 3);
  }

  @Property
  void aMoveThatCannotFinishGetsAnotherTarget(@ForAll boolean receiverDies) {
    var cluster = new ClusterModel(6, 1, 3);
    cluster.drain(1);
    cluster.map = cluster.planRound();
    PartitionInfo moving =
        cluster.map.getPartitionsList().stream()
            .filter(Topology::isMoving)
            .findFirst()
            .orElseThrow();
    int receiverId =
        moving.getTargetNodeIdsList().stream()
            .filter(nodeId -> !moving.getReplicaNodeIdsList().contains(nodeId))
            .findFirst()
            .orElseThrow();

    if (receiverDies) {
      cluster.setDead(receiverId, true);
    } else {
      cluster.stalledGroupIds.add(moving.getId());
    }
    ClusterMap planned = cluster.planRound();

    assertThat(new Topology(planned).findGroup(moving.getId()).getTargetNodeIdsList())
        .hasSize(3)
        .doesNotContain(1, receiverId);
  }

  @Example
  void aFullNodeReceivesNoReplica() {
    var cluster = new ClusterModel(3, 1, 3);
    cluster.addNodes(2);
    cluster.fullNodeIds.add(5);

    cluster.runUntilIdle();

    assertThat(cluster.listHolderIds()).containsExactlyInAnyOrder(1, 2, 3, 4);
  }

  private static void assertBalanced(ClusterModel cluster, boolean zoned) {
    assertThat(cluster.computeReplicaImbalance()).isLessThan(0.2);
    // Leadership moves in steps of about a fifth of a node's share, and only within copysets.
    assertThat(cluster.computeLeaderImbalance()).isLessThan(0.3);
    assertThat(cluster.computeMaxReplicasPerZone()).isEqualTo(zoned ? 1 : 3);
    if (cluster.listServingNodeIds().size() >= 12) {
      assertThat(cluster.computeMaxControllerOverlap()).isOne();
    }
  }
}
