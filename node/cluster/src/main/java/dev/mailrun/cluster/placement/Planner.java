package dev.mailrun.cluster.placement;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.protocol.ClusterMap;

/** Plans one round of repairs, moves, splits and leader changes, in that order of priority. */
public final class Planner {
  private Planner() {}

  /** Returns the next map with an unchanged version, which equals the input if nothing is due. */
  public static ClusterMap plan(Topology topology, Observations observations) {
    var layout = new Layout(topology, observations);
    LeaderBalancer.replaceUnsuitableLeaders(layout);
    new RepairPlanner(layout).plan();
    // Each step changes the weights that the next would balance. Moves precede splits, which cost
    // CPU, so that the nodes of a growing cluster are relieved first. A node that has just joined
    // can receive no replica until it has reported.
    if (observations.loadKnown()
        && layout.listServingNodes().stream().allMatch(PlannedNode::hasReported)
        && !new ReplicaBalancer(layout).plan(observations.round())
        && (hasWarmingNode(layout) || !SplitPlanner.plan(layout))) {
      LeaderBalancer.balanceLeaders(layout);
    }
    return layout.buildMap();
  }

  private static boolean hasWarmingNode(Layout layout) {
    return layout.listServingNodes().stream()
        .anyMatch(node -> node.impaired && node.partitions.isEmpty());
  }
}
