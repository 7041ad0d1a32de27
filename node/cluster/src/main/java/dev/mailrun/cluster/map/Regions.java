package dev.mailrun.cluster.map;

import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.PartitionInfo;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Assesses what the loss of each named region would mean for a cluster. */
public final class Regions {
  /**
   * The effect of losing one region. A node without a region may be in any, so it counts as lost
   * too, as does a dead one.
   *
   * @param criticalGroupCount the groups without a majority, before or after their moves
   * @param keepsNodeMajority whether a majority of all nodes remains, which can establish cluster
   *     time after a restart
   */
  public record Loss(
      String region, int nodeCount, int criticalGroupCount, boolean keepsNodeMajority) {}

  private Regions() {}

  /** Returns the losses in the order of the regions' names. */
  public static List<Loss> assessLosses(
      Collection<NodeInfo> nodes, Collection<PartitionInfo> groups) {
    return nodes.stream()
        .map(NodeInfo::getRegion)
        .filter(region -> !region.isEmpty())
        .distinct()
        .sorted()
        .map(region -> assessLoss(region, nodes, groups))
        .toList();
  }

  public static Loss assessLoss(
      String region, Collection<NodeInfo> nodes, Collection<PartitionInfo> groups) {
    Set<Integer> survivorIds = new HashSet<>();
    int nodeCount = 0;
    for (NodeInfo node : nodes) {
      if (node.getRegion().equals(region)) {
        nodeCount++;
      } else if (!node.getRegion().isEmpty() && node.getState() != NodeState.NODE_STATE_DEAD) {
        survivorIds.add(node.getId());
      }
    }
    long criticalGroupCount =
        groups.stream()
            .filter(
                group ->
                    !hasMajority(group.getReplicaNodeIdsList(), survivorIds)
                        || !hasMajority(Topology.getDesiredNodeIds(group), survivorIds))
            .count();
    return new Loss(
        region, nodeCount, (int) criticalGroupCount, 2 * survivorIds.size() > nodes.size());
  }

  private static boolean hasMajority(List<Integer> voterIds, Set<Integer> survivorIds) {
    return 2 * voterIds.stream().filter(survivorIds::contains).count() > voterIds.size();
  }
}
