package dev.mailrun.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A cluster that carries out each plan before the next round, and checks the plan's limits. */
final class ClusterModel {
  private static final int MAX_ROUNDS = 3000;

  final double[] slotLoads = new double[Slots.COUNT + 1];
  final Map<Integer, Integer> capacityPercentsByNodeId = new HashMap<>();
  final Map<Integer, Integer> leaderIdsByGroupId = new HashMap<>();
  final Set<Integer> lostNodeIds = new HashSet<>();
  final Set<Integer> fullNodeIds = new HashSet<>();
  final Set<Integer> leadershipAcceptorIds = new HashSet<>();
  final Set<Integer> impairedNodeIds = new HashSet<>();
  final Set<Integer> laggingNodeIds = new HashSet<>();
  final Set<Integer> silentNodeIds = new HashSet<>();
  final Set<Integer> stalledGroupIds = new HashSet<>();

  Consumer<ClusterMap> planCheck = _ -> {};
  ClusterMap map;
  int moveCount;
  int roundCount;

  private int zoneCount = 1;

  ClusterModel(int nodeCount, int zoneCount, int replicationFactor) {
    this(
        IntStream.range(0, nodeCount).mapToObj(index -> createNode(index, zoneCount)).toList(),
        replicationFactor);
    this.zoneCount = zoneCount;
  }

  ClusterModel(List<NodeInfo> nodes, int replicationFactor) {
    map = InitialPlacement.createMap("test", nodes, replicationFactor, 4 * nodes.size());
    Arrays.fill(slotLoads, 0, Slots.COUNT, 100);
  }

  void addNodes(int count) {
    IntStream.range(0, count).forEach(_ -> addNode(createNode(map.getLastNodeId(), zoneCount)));
  }

  void addNode(NodeInfo node) {
    int id = map.getLastNodeId() + 1;
    map = map.toBuilder().setLastNodeId(id).addNodes(node.toBuilder().setId(id)).build();
  }

  /** Gives each partition a load within 5% of the initial one. */
  void drawLoadNoise(RandomGenerator random) {
    for (PartitionInfo partition : map.getPartitionsList()) {
      Arrays.fill(
          slotLoads, partition.getFirstSlot(), partition.getEndSlot(), random.nextDouble(95, 105));
    }
  }

  void setDead(int nodeId, boolean dead) {
    NodeState state = dead ? NodeState.NODE_STATE_DEAD : NodeState.NODE_STATE_ACTIVE;
    editNode(nodeId, node -> node.setState(state));
  }

  void drain(int nodeId) {
    editNode(nodeId, node -> node.setIntent(NodeIntent.NODE_INTENT_DRAIN));
  }

  /** Runs rounds until a whole rotation of the bounded searches changes nothing. */
  void runUntilIdle() {
    for (int idleRounds = 0; idleRounds <= map.getNodesCount() / 32; ) {
      assertThat(roundCount).as("rounds until settled").isLessThan(MAX_ROUNDS);
      ClusterMap planned = planRound();
      checkPlan(planned);
      planCheck.accept(planned);
      idleRounds = planned.equals(map) ? idleRounds + 1 : 0;
      map = completeChanges(planned);
    }
  }

  ClusterMap planRound() {
    var topology = new Topology(map);
    Map<Integer, GroupReport> reports = new HashMap<>();
    for (PartitionInfo group : topology.listGroups()) {
      if (topology.hasLiveMajority(group)) {
        reports.put(
            group.getId(),
            GroupReport.newBuilder()
                .addAllInSyncNodeIds(
                    group.getReplicaNodeIdsList().stream()
                        .filter(id -> topology.isAlive(id) && !laggingNodeIds.contains(id))
                        .toList())
                .setSizeBytes(1 << 20)
                .build());
      }
    }
    double meanSlotLoad = Arrays.stream(slotLoads).sum() / Slots.COUNT;
    Map<Integer, Double> ratios = new HashMap<>();
    map.getPartitionsList()
        .forEach(
            p ->
                ratios.put(p.getId(), computeLoad(p) / Topology.getSlots(p).size() / meanSlotLoad));
    Map<Integer, Long> freeBytes = new HashMap<>();
    map.getNodesList()
        .forEach(n -> freeBytes.put(n.getId(), fullNodeIds.contains(n.getId()) ? 0 : 1L << 40));
    freeBytes.keySet().removeAll(silentNodeIds);
    Set<Integer> unfitNodeIds = new HashSet<>(fullNodeIds);
    unfitNodeIds.addAll(impairedNodeIds);
    return Planner.plan(
        topology,
        new Observations(
            reports,
            leaderIdsByGroupId,
            ratios,
            freeBytes,
            capacityPercentsByNodeId,
            unfitNodeIds,
            leadershipAcceptorIds,
            lostNodeIds,
            stalledGroupIds,
            true,
            roundCount++));
  }

  List<Integer> listServingNodeIds() {
    return map.getNodesList().stream()
        .filter(node -> node.getState() != NodeState.NODE_STATE_DEAD)
        .filter(node -> node.getIntent() == NodeIntent.NODE_INTENT_SERVE)
        .map(NodeInfo::getId)
        .toList();
  }

  /** Returns the largest relative distance of a serving node's replica load from the mean. */
  double computeReplicaImbalance() {
    return computeImbalance(PartitionInfo::getReplicaNodeIdsList);
  }

  double computeLeaderImbalance() {
    return computeImbalance(partition -> List.of(partition.getReplicaNodeIds(0)));
  }

  long countLeaderships(int nodeId) {
    return map.getPartitionsList().stream().filter(p -> p.getReplicaNodeIds(0) == nodeId).count();
  }

  int computeMaxPeerCount() {
    Map<Integer, Set<Integer>> peers = new HashMap<>();
    for (PartitionInfo partition : map.getPartitionsList()) {
      List<Integer> nodeIds = partition.getReplicaNodeIdsList();
      nodeIds.forEach(id -> peers.computeIfAbsent(id, _ -> new HashSet<>()).addAll(nodeIds));
    }
    return peers.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
  }

  /** Returns the most replicas that any group has in one zone. */
  int computeMaxReplicasPerZone() {
    var topology = new Topology(map);
    int maxCount = 0;
    for (PartitionInfo partition : map.getPartitionsList()) {
      Map<String, Integer> counts = new HashMap<>();
      for (int nodeId : partition.getReplicaNodeIdsList()) {
        int count = counts.merge(topology.findNode(nodeId).getZone(), 1, Integer::sum);
        maxCount = Math.max(maxCount, count);
      }
    }
    return maxCount;
  }

  /** Returns the most replicas that any partition has on controller nodes. */
  long computeMaxControllerOverlap() {
    List<Integer> controllerIds = map.getControllerNodeIdsList();
    return map.getPartitionsList().stream()
        .mapToLong(p -> p.getReplicaNodeIdsList().stream().filter(controllerIds::contains).count())
        .max()
        .orElseThrow();
  }

  Set<Integer> listHolderIds() {
    Set<Integer> nodeIds = new HashSet<>();
    new Topology(map).listGroups().forEach(group -> nodeIds.addAll(group.getReplicaNodeIdsList()));
    return nodeIds;
  }

  private double computeImbalance(Function<PartitionInfo, List<Integer>> listNodeIds) {
    double[] loads = new double[map.getLastNodeId() + 1];
    map.getPartitionsList()
        .forEach(p -> listNodeIds.apply(p).forEach(nodeId -> loads[nodeId] += computeLoad(p)));
    var statistics = listServingNodeIds().stream().mapToDouble(id -> loads[id]).summaryStatistics();
    double mean = statistics.getAverage();
    return Math.max(statistics.getMax() - mean, mean - statistics.getMin()) / mean;
  }

  private double computeLoad(PartitionInfo group) {
    return Arrays.stream(slotLoads, group.getFirstSlot(), group.getEndSlot()).sum();
  }

  private void checkPlan(ClusterMap planned) {
    int nextSlot = 0;
    for (PartitionInfo partition : planned.getPartitionsList()) {
      if (partition.getFirstSlot() != nextSlot || partition.getEndSlot() <= nextSlot) {
        throw new AssertionError("Slot " + nextSlot + " is not followed by " + partition);
      }
      nextSlot = partition.getEndSlot();
    }
    assertThat(nextSlot).isEqualTo(Slots.COUNT);
    List<PartitionInfo> moving =
        new Topology(planned).listGroups().stream().filter(Topology::isMoving).toList();
    assertThat(moving.size()).isLessThanOrEqualTo(Math.max(6, planned.getNodesCount() / 8));
    Map<Integer, Integer> incomingCounts = new HashMap<>();
    for (PartitionInfo group : moving) {
      assertThat(group.getTargetNodeIdsList()).doesNotHaveDuplicates();
      List<Integer> added = new ArrayList<>(group.getTargetNodeIdsList());
      added.removeAll(group.getReplicaNodeIdsList());
      added.forEach(id -> assertThat(incomingCounts.merge(id, 1, Integer::sum)).isLessThan(3));
    }
  }

  private ClusterMap completeChanges(ClusterMap planned) {
    ClusterMap.Builder next = planned.toBuilder().clearPartitions();
    for (PartitionInfo group : new Topology(planned).listGroups()) {
      moveCount += Topology.isMoving(group) ? 1 : 0;
      Topology.addGroup(
          next,
          group.toBuilder()
              .clearParentId()
              .clearTargetNodeIds()
              .clearReplicaNodeIds()
              .addAllReplicaNodeIds(Topology.getDesiredNodeIds(group))
              .build());
    }
    return next.build();
  }

  void editNode(int nodeId, UnaryOperator<NodeInfo.Builder> edit) {
    NodeInfo.Builder node = edit.apply(map.getNodes(nodeId - 1).toBuilder());
    map = map.toBuilder().setNodes(nodeId - 1, node).build();
  }

  private static NodeInfo createNode(int index, int zoneCount) {
    return NodeInfo.newBuilder()
        .setName("node-%04d".formatted(index))
        .setPeerAddress("node-%04d:7422".formatted(index))
        .setZone("zone-" + index % zoneCount)
        .build();
  }
}
