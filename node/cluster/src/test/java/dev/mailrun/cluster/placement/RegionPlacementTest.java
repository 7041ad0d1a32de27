package dev.mailrun.cluster.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.map.Regions;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class RegionPlacementTest {
  @Property(tries = 100, seed = "1")
  void initialPlacementSurvivesEachRegion(
      @ForAll @Size(min = 3, max = 5) List<@IntRange(min = 2, max = 12) Integer> nodeCounts,
      @ForAll boolean fiveReplicas) {
    assertSurvivesEachRegion(new ClusterModel(createNodes(nodeCounts), fiveReplicas ? 5 : 3).map);
  }

  @Property(tries = 40, seed = "1")
  void clusterOfOneRegionSpreadsOutAndChangesItsFactor(
      @ForAll @IntRange(min = 3, max = 12) int firstCount,
      @ForAll @IntRange(min = 2, max = 6) int secondCount,
      @ForAll @IntRange(min = 1, max = 6) int thirdCount) {
    List<NodeInfo> nodes = createNodes(List.of(firstCount, secondCount, thirdCount));
    var cluster = new ClusterModel(nodes.subList(0, firstCount), 3);
    nodes.subList(firstCount, nodes.size()).forEach(cluster::addNode);
    cluster.runUntilIdle();
    cluster.planCheck = RegionPlacementTest::assertSurvivesEachRegion;

    for (int factor : List.of(5, 3)) {
      cluster.map = cluster.map.toBuilder().setReplicationFactor(factor).build();
      cluster.runUntilIdle();

      assertThat(cluster.map.getPartitionsList())
          .allMatch(partition -> partition.getReplicaNodeIdsCount() == factor);
    }
  }

  @Test
  void factorIsRaisedBesideADeadNodeWithoutFourVoters() {
    var cluster = new ClusterModel(createNodes(List.of(2, 2, 1)), 3);
    cluster.setDead(1, true);
    cluster.map = cluster.map.toBuilder().setReplicationFactor(5).build();

    cluster.runUntilIdle();

    assertThat(cluster.map.getPartitionsList().stream().map(PartitionInfo::getReplicaNodeIdsCount))
        .as("replica counts")
        .doesNotContain(4);
  }

  @Test
  void growthByTwoIsCancelledIfOneDestinationDies() {
    var cluster = new ClusterModel(createNodes(List.of(2, 2, 1)), 3);
    cluster.map = cluster.map.toBuilder().setReplicationFactor(5).build();
    ClusterMap growing = cluster.planRound();
    PartitionInfo group =
        growing.getPartitionsList().stream().filter(Topology::isMoving).findFirst().orElseThrow();
    cluster.map = growing;
    cluster.setDead(Topology.getDesiredNodeIds(group).getLast(), true);

    assertThat(cluster.planRound().getPartitionsList())
        .extracting(partition -> Topology.getDesiredNodeIds(partition).size())
        .doesNotContain(4);
  }

  @Test
  void twoReplicasOfARegionAreInTwoZones() {
    var cluster = new ClusterModel(createNodes(List.of(6, 6, 6)), 3);
    cluster.map = cluster.map.toBuilder().setReplicationFactor(5).build();

    cluster.runUntilIdle();

    for (PartitionInfo group : new Topology(cluster.map).listGroups()) {
      assertThat(countReplicas(cluster, group, NodeInfo::getRegion).values())
          .containsExactlyInAnyOrder(2L, 2L, 1L);
      assertThat(countReplicas(cluster, group, node -> node.getRegion() + node.getZone()))
          .hasSize(5);
    }
    assertThat(cluster.computeReplicaImbalance()).isLessThan(0.1);
  }

  @Test
  void everyGroupGetsAReplicaInTheFirstTwoLeaderRegions() {
    var cluster = new ClusterModel(createNodes(List.of(3, 3, 3, 3, 3)), 3);
    cluster.map = cluster.map.toBuilder().addAllLeaderRegions(List.of("r3", "r1", "r0")).build();
    cluster.planCheck = RegionPlacementTest::assertSurvivesEachRegion;

    cluster.runUntilIdle();

    for (PartitionInfo group : new Topology(cluster.map).listGroups()) {
      assertThat(countReplicas(cluster, group, NodeInfo::getRegion)).containsKeys("r3", "r1");
    }
  }

  @Property(tries = 10, seed = "1")
  void namingTheRegionsOfASpreadClusterMovesNothing(@ForAll boolean hasOneRegion) {
    var cluster = new ClusterModel(9, 3, 3);

    for (int nodeId = 1; nodeId <= 9; nodeId++) {
      cluster.editNode(nodeId, node -> node.setRegion(hasOneRegion ? "r" : node.getZone()));
      cluster.runUntilIdle();
    }

    assertThat(cluster.moveCount).isZero();
  }

  @Test
  void lossCountsDeadNodesAndThoseWithoutARegion() {
    var cluster = new ClusterModel(createNodes(List.of(3, 1, 1)), 3);
    assertThat(assessLosses(cluster.map))
        .containsExactly(
            new Regions.Loss("r0", 3, 0, false),
            new Regions.Loss("r1", 1, 0, true),
            new Regions.Loss("r2", 1, 0, true));

    cluster.setDead(2, true);
    assertThat(assessLosses(cluster.map))
        .extracting(Regions.Loss::criticalGroupCount)
        .containsExactly(21, 0, 21);

    cluster.setDead(2, false);
    cluster.editNode(2, NodeInfo.Builder::clearRegion);
    assertThat(assessLosses(cluster.map))
        .extracting(Regions.Loss::criticalGroupCount)
        .containsExactly(21, 21);
  }

  private static List<Regions.Loss> assessLosses(ClusterMap map) {
    return Regions.assessLosses(map.getNodesList(), new Topology(map).listGroups());
  }

  private static void assertSurvivesEachRegion(ClusterMap map) {
    assertThat(assessLosses(map)).isNotEmpty().allMatch(loss -> loss.criticalGroupCount() == 0);
  }

  private static Map<String, Long> countReplicas(
      ClusterModel cluster, PartitionInfo group, Function<NodeInfo, String> getDomain) {
    return group.getReplicaNodeIdsList().stream()
        .collect(groupingBy(id -> getDomain.apply(cluster.map.getNodes(id - 1)), counting()));
  }

  /** Every region uses the same three names for its zones. */
  private static List<NodeInfo> createNodes(List<Integer> nodeCounts) {
    List<NodeInfo> nodes = new ArrayList<>();
    for (int regionIndex = 0; regionIndex < nodeCounts.size(); regionIndex++) {
      for (int index = 0; index < nodeCounts.get(regionIndex); index++) {
        String name = "node" + nodes.size();
        nodes.add(
            NodeInfo.newBuilder()
                .setName(name)
                .setPeerAddress(name + ":7422")
                .setRegion("r" + regionIndex)
                .setZone("z" + index % 3)
                .build());
      }
    }
    return nodes;
  }
}
