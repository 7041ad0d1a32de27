package dev.mailrun.cluster.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

/** Each list of integers gives the number of nodes on each host. */
class HostPlacementTest {
  @Property(tries = 300, seed = "1")
  void initialPlacementSpreadsEvenly(
      @ForAll @Size(min = 1, max = 7) List<@IntRange(min = 1, max = 8) Integer> nodeCounts,
      @ForAll boolean fiveReplicas) {
    var cluster = new ClusterModel(createNodes(nodeCounts), fiveReplicas ? 5 : 3);

    assertEvenSpread(cluster);
  }

  @Property(tries = 300, seed = "1")
  void placementThatIgnoredHostsIsRepairedWithBoundedMoves(
      @ForAll @Size(min = 1, max = 7) List<@IntRange(min = 1, max = 8) Integer> nodeCounts,
      @ForAll boolean fiveReplicas) {
    int replicationFactor = fiveReplicas ? 5 : 3;
    ClusterModel cluster = createIgnoringHosts(createNodes(nodeCounts), replicationFactor);
    cluster.planCheck = planned -> assertNoSpreadWorsens(cluster, planned);

    cluster.runUntilIdle();

    assertEvenSpread(cluster);
    assertThat(cluster.moveCount)
        .isLessThanOrEqualTo(replicationFactor * (cluster.map.getPartitionsCount() + 1));
  }

  @Property(tries = 200, seed = "1")
  void growthDrainsAndLossesEndWithAnEvenSpread(
      @ForAll @Size(min = 3, max = 6) List<@IntRange(min = 2, max = 6) Integer> nodeCounts,
      @ForAll long seed) {
    var random = new Random(seed);
    List<NodeInfo> nodes = createNodes(nodeCounts);
    Collections.shuffle(nodes, random);
    int initialCount = random.nextInt(1, nodes.size());
    var cluster = new ClusterModel(nodes.subList(0, initialCount), 3);

    cluster.planCheck = planned -> assertNoSpreadWorsens(cluster, planned);
    nodes.subList(initialCount, nodes.size()).forEach(cluster::addNode);
    cluster.runUntilIdle();
    assertEvenSpread(cluster);

    cluster.drain(random.nextInt(nodes.size()) + 1);
    cluster.runUntilIdle();
    assertEvenSpread(cluster);

    cluster.planCheck = _ -> {};
    List<Integer> lostIds = listNodeIds(cluster, "host0");
    lostIds.forEach(nodeId -> cluster.setDead(nodeId, true));
    cluster.lostNodeIds.addAll(lostIds);
    cluster.runUntilIdle();
    if (cluster.listServingNodeIds().size() >= 5) {
      assertThat(cluster.listHolderIds()).doesNotContainAnyElementsOf(lostIds);
      assertEvenSpread(cluster);
    }
  }

  @Example
  void unevenHostsEachHoldAllDataAndIgnoreNoise() {
    ClusterModel cluster = createIgnoringHosts(createNodes(List.of(1, 2, 6)), 3);
    assertThat(computeMaxPerHost(cluster, cluster.map.getPartitions(20).getReplicaNodeIdsList()))
        .isEqualTo(3);
    cluster.runUntilIdle();
    assertThat(cluster.map.getNodesList().stream().map(node -> countReplicas(cluster, node)))
        .containsExactly(36L, 18L, 18L, 6L, 6L, 6L, 6L, 6L, 6L);
    assertThat(cluster.computeLeaderImbalance()).isLessThan(0.3);

    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      cluster.drawLoadNoise(random);
      assertThat(cluster.planRound()).isEqualTo(cluster.map);
    }
  }

  @Property(tries = 100, seed = "1")
  void hostsAreSeparatedWithinZones(
      @ForAll @Size(min = 6, max = 9) List<@IntRange(min = 2, max = 3) Integer> nodeCounts) {
    List<NodeInfo> nodes = createNodes(nodeCounts);
    nodes.replaceAll(n -> n.toBuilder().setZone("zone" + getHost(n).charAt(4) % 3).build());
    ClusterModel cluster = createIgnoringHosts(nodes, 5);

    cluster.runUntilIdle();

    assertThat(cluster.computeMaxReplicasPerZone()).isEqualTo(2);
    assertEvenSpread(cluster);
  }

  @Property
  void drainWaitsForTheOtherNodeOfItsHostUntilThatIsLost(@ForAll boolean isDead) {
    var cluster = new ClusterModel(createNodes(List.of(2, 2, 2)), 3);
    List<Integer> nodeIds = listNodeIds(cluster, "host0");
    cluster.setDead(nodeIds.getLast(), isDead);
    cluster.silentNodeIds.add(nodeIds.getLast());
    cluster.drain(nodeIds.getFirst());

    cluster.runUntilIdle();
    assertThat(cluster.moveCount).isZero();

    cluster.setDead(nodeIds.getLast(), true);
    cluster.lostNodeIds.add(nodeIds.getLast());
    cluster.runUntilIdle();
    assertThat(cluster.listHolderIds()).doesNotContainAnyElementsOf(nodeIds);
  }

  @Example
  void controllerGroupNeverSettlesOnFourMembers() {
    List<NodeInfo> nodes = createNodes(List.of(7, 7, 7));
    var cluster = new ClusterModel(nodes.subList(0, 19), 3);
    cluster.planCheck =
        planned -> assertThat(planned.getTargetControllerNodeIdsCount()).isIn(0, 3, 5);

    nodes.subList(19, 21).forEach(cluster::addNode);
    cluster.runUntilIdle();
    assertThat(cluster.map.getControllerNodeIdsCount()).isEqualTo(5);
    assertEvenSpread(cluster);

    List<Integer> controllerIds = cluster.map.getControllerNodeIdsList();
    cluster.drain(controllerIds.getFirst());
    cluster.listServingNodeIds().stream()
        .filter(nodeId -> !controllerIds.contains(nodeId))
        .findFirst()
        .ifPresent(cluster::drain);
    cluster.runUntilIdle();
    assertThat(cluster.map.getControllerNodeIdsCount()).isEqualTo(3);
    assertEvenSpread(cluster);
  }

  /** No host has two replicas of a group more than another host that has a node to spare. */
  private static void assertEvenSpread(ClusterModel cluster) {
    Map<String, Long> nodeCounts = countByHost(cluster, cluster.listServingNodeIds());
    for (PartitionInfo group : new Topology(cluster.map).listGroups()) {
      Map<String, Long> replicaCounts = countByHost(cluster, group.getReplicaNodeIdsList());
      long maxCount = Collections.max(replicaCounts.values());
      nodeCounts.forEach(
          (host, nodeCount) ->
              assertThat(replicaCounts.getOrDefault(host, 0L))
                  .as("replicas of group %d on %s, in %s", group.getId(), host, replicaCounts)
                  .isGreaterThanOrEqualTo(Math.min(nodeCount, maxCount - 1)));
    }
  }

  private static void assertNoSpreadWorsens(ClusterModel cluster, ClusterMap planned) {
    for (PartitionInfo group : new Topology(planned).listGroups()) {
      if (group.getTargetNodeIdsCount() == group.getReplicaNodeIdsCount()) {
        assertThat(computeMaxPerHost(cluster, group.getTargetNodeIdsList()))
            .isLessThanOrEqualTo(computeMaxPerHost(cluster, group.getReplicaNodeIdsList()));
      }
    }
  }

  private static long computeMaxPerHost(ClusterModel cluster, List<Integer> nodeIds) {
    return Collections.max(countByHost(cluster, nodeIds).values());
  }

  private static Map<String, Long> countByHost(ClusterModel cluster, List<Integer> nodeIds) {
    return nodeIds.stream()
        .collect(groupingBy(id -> getHost(cluster.map.getNodes(id - 1)), counting()));
  }

  private static long countReplicas(ClusterModel cluster, NodeInfo node) {
    return cluster.map.getPartitionsList().stream()
        .filter(partition -> partition.getReplicaNodeIdsList().contains(node.getId()))
        .count();
  }

  private static List<Integer> listNodeIds(ClusterModel cluster, String host) {
    return cluster.map.getNodesList().stream()
        .filter(node -> getHost(node).equals(host))
        .map(NodeInfo::getId)
        .toList();
  }

  /** Returns a cluster with the placement of 0.3.0, which took each node for a machine. */
  private static ClusterModel createIgnoringHosts(List<NodeInfo> nodes, int replicationFactor) {
    var cluster =
        new ClusterModel(
            nodes.stream()
                .map(node -> node.toBuilder().setPeerAddress(node.getName() + ":1").build())
                .toList(),
            replicationFactor);
    ClusterMap.Builder map = cluster.map.toBuilder();
    map.getNodesBuilderList().forEach(node -> node.setPeerAddress(node.getName()));
    cluster.map = map.build();
    return cluster;
  }

  private static List<NodeInfo> createNodes(List<Integer> nodeCounts) {
    List<NodeInfo> nodes = new ArrayList<>();
    for (int hostIndex = 0; hostIndex < nodeCounts.size(); hostIndex++) {
      for (int port = 1; port <= nodeCounts.get(hostIndex); port++) {
        String address = "host" + hostIndex + ":" + port;
        nodes.add(NodeInfo.newBuilder().setName(address).setPeerAddress(address).build());
      }
    }
    return nodes;
  }

  private static String getHost(NodeInfo node) {
    return node.getName().substring(0, node.getName().indexOf(':'));
  }
}
