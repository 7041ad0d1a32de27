package dev.mailrun.cluster.placement;

import java.util.Comparator;
import java.util.List;

/**
 * Halves the heaviest partitions until the cluster has its configured number per node, and halves
 * hot ones beyond that. Partitions are never merged, so hot splits stop at twice that number.
 */
final class SplitPlanner {
  private static final double HOT_WEIGHT_RATIO = 3;

  private SplitPlanner() {}

  /** Returns whether a split is in progress that can be expected to finish. */
  static boolean plan(Layout layout) {
    List<PlannedGroup> partitions = layout.listPartitions();
    int properCount = layout.getBaseMap().getPartitionsPerNode() * layout.getStayingNodeCount();
    int partitionCount = partitions.size();
    long splitCount = partitions.stream().filter(p -> p.splitting && p.hasLeader()).count();
    List<PlannedGroup> candidates =
        partitions.stream()
            .filter(partition -> partition.getSlotCount() > 1)
            .sorted(Comparator.comparingDouble(partition -> -partition.weight))
            .toList();
    // A partition that is busy keeps its turn, or lighter ones would be split in its place.
    for (PlannedGroup partition : candidates) {
      boolean hot = partition.weight * properCount > HOT_WEIGHT_RATIO;
      if (partitionCount >= (hot ? 2 : 1) * properCount
          || splitCount >= layout.getConcurrencyLimit()) {
        break;
      }
      partitionCount++;
      if (partition.isStable() && partition.members.stream().allMatch(SplitPlanner::canSplit)) {
        layout.splitPartition(partition);
        splitCount++;
      }
    }
    return splitCount > 0;
  }

  /** A split makes every replica execute the log and restart with an empty cache. */
  private static boolean canSplit(PlannedNode node) {
    return node.outgoingMoveCount == 0
        && node.partitions.stream().noneMatch(p -> p.splitting || p.isMoving());
  }
}
