package dev.mailrun.cluster.placement;

import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Builds the first map of a cluster. The nodes form a ring that alternates between zones. Each node
 * leads an equal share of the partitions, all on one copyset: itself and its nearest suitable
 * successors. With equal zones, a node thus has 2 × (replication factor − 1) peers at any size.
 */
public final class InitialPlacement {
  private final List<NodeInfo> ring;
  private final int zoneCount;

  private InitialPlacement(List<NodeInfo> nodes) {
    Map<String, Queue<NodeInfo>> nodesByZone = new TreeMap<>();
    nodes.stream()
        .sorted(Comparator.comparing(NodeInfo::getName))
        .forEach(n -> nodesByZone.computeIfAbsent(n.getZone(), _ -> new ArrayDeque<>()).add(n));
    zoneCount = nodesByZone.size();
    ring = new ArrayList<>();
    while (ring.size() < nodes.size()) {
      for (Queue<NodeInfo> zoneNodes : nodesByZone.values()) {
        if (!zoneNodes.isEmpty()) {
          NodeInfo.Builder node = zoneNodes.remove().toBuilder();
          ring.add(node.setId(ring.size() + 1).setState(NodeState.NODE_STATE_ACTIVE).build());
        }
      }
    }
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
    int zoneLimit = PlacementRules.getZoneLimit(replicaCount, zoneCount);
    int[] followerCounts = new int[ring.size()];
    for (int round = 1; round < replicaCount; round++) {
      for (List<Integer> copyset : copysets) {
        int index = chooseFollowerIndex(copyset, followerCounts, zoneLimit);
        followerCounts[index]++;
        copyset.add(index + 1);
      }
    }
    return copysets;
  }

  /** Takes the first nodes that keep the zone limit and, if possible, the overlap limit. */
  private List<Integer> chooseControllers(int count, List<List<Integer>> copysets) {
    int zoneLimit = PlacementRules.getZoneLimit(count, zoneCount);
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
                  Comparator.<NodeInfo, Boolean>comparing(
                          node -> countInZone(nodeIds, node.getZone()) >= zoneLimit)
                      .thenComparing(node -> overlappingIds.contains(node.getId()))
                      .thenComparingInt(NodeInfo::getId))
              .orElseThrow();
      nodeIds.add(best.getId());
    }
    return nodeIds;
  }

  /** Prefers a zone below its limit, then the fewest copysets, then the nearest successor. */
  private int chooseFollowerIndex(List<Integer> copyset, int[] followerCounts, int zoneLimit) {
    int bestIndex = -1;
    long bestCost = Long.MAX_VALUE;
    for (int distance = 1; distance < ring.size(); distance++) {
      int index = (copyset.getFirst() - 1 + distance) % ring.size();
      long excess = Math.max(0, countInZone(copyset, ring.get(index).getZone()) + 1 - zoneLimit);
      long cost = (excess << Integer.SIZE) + followerCounts[index];
      if (cost < bestCost && !copyset.contains(index + 1)) {
        bestIndex = index;
        bestCost = cost;
      }
    }
    return bestIndex;
  }

  private int countInZone(List<Integer> nodeIds, String zone) {
    int count = 0;
    for (int nodeId : nodeIds) {
      count += ring.get(nodeId - 1).getZone().equals(zone) ? 1 : 0;
    }
    return count;
  }
}
