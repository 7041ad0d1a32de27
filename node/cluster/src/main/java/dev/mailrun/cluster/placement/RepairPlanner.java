package dev.mailrun.cluster.placement;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans the moves that a group needs: off lost and leaving nodes, to its proper size, and back
 * within the limits per zone and on controller nodes. Groups with the fewest live members come
 * first.
 */
final class RepairPlanner {
  /** Keeps the first node of a new zone from receiving a replica of every partition. */
  private static final double MAX_FIX_WEIGHT_RATIO = 2;

  private final Layout layout;
  private final int stayingNodeCount;
  private final int replicationFactor;
  private final double meanWeight;

  RepairPlanner(Layout layout) {
    this.layout = layout;
    this.stayingNodeCount = layout.getStayingNodeCount();
    this.replicationFactor = layout.getBaseMap().getReplicationFactor();
    this.meanWeight = layout.computeMean(node -> node.replicaWeight);
  }

  void plan() {
    List<PlannedGroup> groups =
        layout.listGroups().stream()
            .filter(group -> group.hasLeader() && !group.splitting)
            .sorted(Comparator.comparingInt(RepairPlanner::countLiveMembers))
            .toList();
    for (PlannedGroup group : groups) {
      if (group.isMoving()) {
        retargetMove(group);
      } else if (layout.hasMoveBudget() && layout.canSendSnapshot(group)) {
        repairGroup(group);
      }
    }
  }

  /** Replaces the members on which the move would wait forever. */
  private void retargetMove(PlannedGroup group) {
    for (PlannedNode member : group.members) {
      boolean blocked = !member.alive || (group.stalled && !group.isInSync(member));
      if (blocked && (member.lost || member.leaving || group.isNewMember(member))) {
        Move move = findBestMove(group, member);
        if (move == null && canGrowWithout(group, member)) {
          layout.replaceMember(group, member, null);
        } else {
          startMove(move);
        }
      }
    }
  }

  /** A live {@code member} keeps its transfer, unless another new member waits for it. */
  private static boolean canGrowWithout(PlannedGroup group, PlannedNode member) {
    int addedCount = group.members.size() - group.info.getReplicaNodeIdsCount();
    return group.isNewMember(member) && addedCount > (member.alive ? 1 : 0);
  }

  private void repairGroup(PlannedGroup group) {
    int properSize =
        group.isController()
            ? PlacementRules.getControllerCount(replicationFactor, stayingNodeCount)
            : Math.min(replicationFactor, stayingNodeCount);
    PlannedNode unwanted =
        group.members.stream()
            .filter(member -> member.lost || member.leaving)
            .min(Comparator.comparing(member -> member.alive))
            .orElse(null);
    if (group.members.size() > properSize && (unwanted != null || group.isStable())) {
      layout.replaceMember(group, unwanted != null ? unwanted : group.members.getLast(), null);
    } else if (unwanted == null
        && group.members.size() == 1
        && layout.listServingNodes().size() > 2) {
      addTwoMembers(group);
    } else if (unwanted != null || group.members.size() < properSize) {
      startMove(findBestMove(group, unwanted));
    } else {
      fixViolation(group);
    }
  }

  /** Waits until two destinations are available, so that the group never has just two voters. */
  private void addTwoMembers(PlannedGroup group) {
    if (layout.listServingNodes().stream().allMatch(n -> n.hasReported() && !n.isBusyReceiving())) {
      startMove(findBestMove(group, null));
      startMove(findBestMove(group, null));
    }
  }

  private void fixViolation(PlannedGroup group) {
    PlannedNode source =
        group.members.stream()
            .filter(member -> layout.computeViolation(group, member, member) > 0)
            .max(
                Comparator.<PlannedNode>comparingInt(
                        member -> layout.computeViolation(group, member, member))
                    .thenComparingDouble(member -> member.replicaWeight))
            .orElse(null);
    Move move = source == null || !group.isStable() ? null : findBestMove(group, source);
    if (move != null
        && source != null
        && !move.destination().impaired
        && computeViolation(move) < layout.computeViolation(group, source, source)
        && move.destination().replicaWeight <= MAX_FIX_WEIGHT_RATIO * meanWeight) {
      startMove(move);
    }
  }

  /**
   * Returns the best destination, or null if it is busy: waiting for a node in the right zone costs
   * less than moving the replica twice.
   */
  private @Nullable Move findBestMove(PlannedGroup group, @Nullable PlannedNode source) {
    int peerLimit = PlacementRules.getPeerLimit(replicationFactor);
    Move best =
        layout.listServingNodes().stream()
            .filter(node -> node.hasRoomFor(group))
            .map(node -> new Move(group, source, node))
            .min(
                Comparator.comparingInt(this::computeViolation)
                    .thenComparing(Move::pairsControllers)
                    .thenComparing(move -> move.destination().impaired)
                    .thenComparing(move -> move.destination().isBusyReceiving())
                    .thenComparing(move -> move.exceedsPeerLimit(peerLimit))
                    .thenComparing(move -> move.destination().replicaWeight > meanWeight)
                    .thenComparingInt(Move::countNewPeerLinks)
                    .thenComparingDouble(move -> move.destination().replicaWeight))
            .orElse(null);
    return best == null || best.destination().isBusyReceiving() ? null : best;
  }

  private int computeViolation(Move move) {
    return layout.computeViolation(move.group(), move.source(), move.destination());
  }

  private void startMove(@Nullable Move move) {
    if (move != null) {
      layout.replaceMember(move.group(), move.source(), move.destination());
    }
  }

  private static int countLiveMembers(PlannedGroup group) {
    return group.isController() ? 0 : (int) group.members.stream().filter(m -> m.alive).count();
  }
}
