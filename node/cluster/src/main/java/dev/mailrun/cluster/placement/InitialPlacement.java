package dev.mailrun.cluster.placement;

import dev.mailrun.cluster.map.FailureDomains;
import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Builds the first map of a cluster. The nodes form a ring that alternates between failure domains.
 * Each node leads an equal share of the partitions, all on one copyset: itself and its nearest
 * suitable successors. With equal domains, a node thus has 2 × (replication factor − 1) peers at
 * any size.
 */
public final class InitialPlacement {
  private final List<NodeInfo> ring = new ArrayList<>();
  private final List<List<String>> paths;
  private final SpreadRule spreadRule;

  private InitialPlacement(List<NodeInfo> nodes) {
    var domains = new FailureDomains(nodes);
    List<NodeInfo> sorted =
        nodes.stream()
            .sorted(
                Comparator.comparing(NodeInfo::getRegion)
                    .thenComparing(NodeInfo::getZone)
                    .thenComparing(NodeInfo::getName))
            .toList();
    for (NodeInfo node : interleaveDomains(sorted, domains, 0)) {
      ring.add(
          node.toBuilder().setId(ring.size() + 1).setState(NodeState.NODE_STATE_ACTIVE).build());
    }
    paths = ring.stream().map(domains::getPath).toList();
    spreadRule = new SpreadRule(paths, List.of());
  }

  /** Takes a node from each domain at {@code depth} in turn, and does the same within each. */
  private static List<NodeInfo> interleaveDomains(
      List<NodeInfo> nodes, FailureDomains domains, int depth) {
    if (depth == FailureDomains.Level.values().length) {
      return nodes;
    }
    Map<String, List<NodeInfo>> nodesByDomain = new LinkedHashMap<>();
    for (NodeInfo node : nodes) {
      nodesByDomain
          .computeIfAbsent(domains.getPath(node).get(depth), _ -> new ArrayList<>())
          .add(node);
    }
    nodesByDomain.replaceAll((_, members) -> interleaveDomains(members, domains, depth + 1));
    List<NodeInfo> interleaved = new ArrayList<>();
    for (int index = 0; interleaved.size() < nodes.size(); index++) {
      for (List<NodeInfo> members : nodesByDomain.values()) {
        if (index < members.size()) {
          interleaved.add(members.get(index));
        }
      }
    }
    return interleaved;
  }

  /** Assigns IDs to {@code nodes}, whose names must be distinct. */
  public static ClusterMap createMap(
      String clusterId, List<NodeInfo> nodes, int replicationFactor, int partitionCount) {
    var placement = new InitialPlacement(nodes);
    int nodeCount = nodes.size();
    int controllerCount = PlacementRules.getControllerCount(replicationFactor, nodeCount);
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setClusterId(clusterId)
            .setVersion(1)
            .setReplicationFactor(replicationFactor)
            .setStateMachineVersion(
                nodes.stream()
                    .mapToInt(NodeInfo::getSupportedStateMachineVersion)
                    .min()
                    .orElseThrow())
            .setLastNodeId(nodeCount)
            .setPartitionsPerNode(Math.max(1, partitionCount / nodeCount))
            .addAllNodes(placement.ring);
    List<List<Integer>> copysets = placement.createCopysets(Math.min(replicationFactor, nodeCount));
    map.addAllControllerNodeIds(placement.chooseControllers(controllerCount, copysets));
    for (int index = 0; index < partitionCount; index++) {
      map.addPartitions(
          PartitionInfo.newBuilder()
              .setId(index + 1)
              .setFirstSlot(index * Slots.COUNT / partitionCount)
              .setEndSlot((index + 1) * Slots.COUNT / partitionCount)
              .setLoadRatio(1)
              .addAllReplicaNodeIds(
                  copysets.get(findLeaderIndex(index, partitionCount, nodeCount))));
    }
    return SettingsEdits.initializeSettings(map.build());
  }

  /**
   * Gives each node a contiguous run of partitions. The runs then differ by at most one slot or one
   * partition, whereas round-robin assignment could give one node all the wider partitions.
   */
  private static int findLeaderIndex(int partitionIndex, int partitionCount, int nodeCount) {
    return partitionIndex * nodeCount / partitionCount;
  }

  private List<List<Integer>> createCopysets(int replicaCount) {
    List<List<Integer>> copysets = new ArrayList<>();
    for (int index = 0; index < ring.size(); index++) {
      copysets.add(new ArrayList<>(List.of(index + 1)));
    }
    int[] followerCounts = new int[ring.size()];
    for (int round = 1; round < replicaCount; round++) {
      for (List<Integer> copyset : copysets) {
        int index = chooseFollowerIndex(copyset, followerCounts, replicaCount);
        followerCounts[index]++;
        copyset.add(index + 1);
      }
    }
    return copysets;
  }

  /** Takes the first nodes that spread best and, if possible, keep the overlap limit. */
  private List<Integer> chooseControllers(int count, List<List<Integer>> copysets) {
    int overlapLimit =
        PlacementRules.getControllerOverlapLimit(copysets.getFirst().size(), count, ring.size());
    List<Integer> nodeIds = new ArrayList<>();
    while (nodeIds.size() < count) {
      Set<Integer> overlappingIds = new HashSet<>();
      copysets.stream()
          .filter(copyset -> copyset.stream().filter(nodeIds::contains).count() >= overlapLimit)
          .forEach(overlappingIds::addAll);
      NodeInfo best =
          ring.stream()
              .filter(node -> !nodeIds.contains(node.getId()))
              .min(
                  Comparator.<NodeInfo>comparingInt(
                          node -> computePenalty(count, nodeIds, node.getId()))
                      .thenComparing(node -> overlappingIds.contains(node.getId()))
                      .thenComparingInt(NodeInfo::getId))
              .orElseThrow();
      nodeIds.add(best.getId());
    }
    return nodeIds;
  }

  /** Prefers the best spread, then the fewest copysets, then the nearest successor. */
  private int chooseFollowerIndex(List<Integer> copyset, int[] followerCounts, int replicaCount) {
    int bestIndex = -1;
    long bestCost = Long.MAX_VALUE;
    for (int distance = 1; distance < ring.size(); distance++) {
      int index = (copyset.getFirst() - 1 + distance) % ring.size();
      long penalty = computePenalty(replicaCount, copyset, index + 1);
      long cost = (penalty << Integer.SIZE) + followerCounts[index];
      if (cost < bestCost && !copyset.contains(index + 1)) {
        bestIndex = index;
        bestCost = cost;
      }
    }
    return bestIndex;
  }

  private int computePenalty(int replicaCount, List<Integer> nodeIds, int addedId) {
    return spreadRule.computePenalty(replicaCount, nodeIds, null, addedId, id -> paths.get(id - 1));
  }
}
