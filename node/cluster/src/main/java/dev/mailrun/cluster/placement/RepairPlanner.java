package dev.mailrun.cluster.placement;

import dev.mailrun.cluster.map.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans the moves that a group needs: off lost and leaving nodes, to its proper size, and back
 * within the limits per failure domain and on controller nodes. Groups with the fewest live members
 * come first.
 */
final class RepairPlanner {
  /**
   * Keeps the first node of a new zone from receiving a replica of every partition. It does not
   * limit a move that improves the spread over regions or hosts.
   */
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
      if (blocked
          && group.members.contains(member)
          && (member.lost || member.leaving || group.isNewMember(member))) {
        Move move = findBestMove(group, member);
        if (move == null && canGrowWithout(group, member)) {
          dropNewMember(group, member);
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

  /** Also drops the other new member, if the group must not get one alone. */
  private void dropNewMember(PlannedGroup group, PlannedNode member) {
    layout.replaceMember(group, member, null);
    int size = group.info.getReplicaNodeIdsCount();
    if (group.members.size() == size + 1 && !Topology.canGrowByOne(size)) {
      group.members.stream()
          .filter(group::isNewMember)
          .findFirst()
          .ifPresent(other -> layout.replaceMember(group, other, null));
    }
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
    int size = group.members.size();
    if (size > properSize && (unwanted != null || group.isStable())) {
      shrinkGroup(group, properSize);
    } else if (unwanted == null
        && size % 2 == 1
        && size + 2 <= properSize
        && layout.listServingNodes().stream().filter(node -> node.hasRoomFor(group)).count() >= 2) {
      addTwoMembers(group);
    } else if (unwanted != null || (size < properSize && Topology.canGrowByOne(size))) {
      startMove(findBestMove(group, unwanted));
    } else {
      fixViolation(group);
    }
  }

  /**
   * Removes the members that are lost or leaving, and then those that share the most domains. Among
   * equal ones, those of the leader regions and the preferred leader stay.
   */
  private void shrinkGroup(PlannedGroup group, int properSize) {
    while (group.members.size() > properSize) {
      PlannedNode worst =
          Collections.max(
              group.members.reversed(),
              Comparator.<PlannedNode, Boolean>comparing(member -> member.lost || member.leaving)
                  .thenComparing(member -> !member.alive)
                  .thenComparingInt(
                      member -> layout.computePenaltyAtSize(group, member, properSize))
                  .thenComparingInt(member -> layout.computeViolation(group, member, member))
                  .thenComparingInt(member -> member.leaderRank));
      layout.replaceMember(group, worst, null);
    }
  }

  /** Waits until no destination is busy, so that both moves start together. */
  private void addTwoMembers(PlannedGroup group) {
    if (layout.listServingNodes().stream().allMatch(n -> n.hasReported() && !n.isBusyReceiving())) {
      startMove(findBestMove(group, null));
      startMove(findBestMove(group, null));
    }
  }

  private void fixViolation(PlannedGroup group) {
    if (group.isStable()) {
      group.members.stream()
          .filter(member -> layout.computeViolation(group, member, member) > 0)
          .sorted(
              Comparator.<PlannedNode>comparingInt(
                      member -> layout.computeViolation(group, member, member))
                  .thenComparingDouble(member -> member.replicaWeight)
                  .reversed())
          .map(source -> findFix(group, source))
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(this::startFix);
    }
  }

  private void startFix(Move move) {
    if (move.destination().impaired || move.destination().isBusyReceiving()) {
      move.group().awaitsFix = true;
    } else {
      startMove(move);
    }
  }

  private @Nullable Move findFix(PlannedGroup group, PlannedNode source) {
    int violation = layout.computeViolation(group, source, source);
    int penalty = layout.computeSpreadPenalty(group, source, source);
    return findPreferredMove(
        group,
        source,
        node ->
            layout.computeViolation(group, source, node) < violation
                && isFixAllowed(node, penalty, layout.computeSpreadPenalty(group, source, node)));
  }

  /** While nodes get their regions one by one, a move for regions alone could join two zones. */
  private boolean isFixAllowed(PlannedNode destination, int oldPenalty, int newPenalty) {
    int regionGain =
        SpreadRule.getRegionPenalty(oldPenalty) - SpreadRule.getRegionPenalty(newPenalty);
    if (regionGain > 0 && !layout.hasUnknownRegions()) {
      return true;
    }
    return (regionGain == 0 || oldPenalty - newPenalty > regionGain)
        && (destination.replicaWeight <= MAX_FIX_WEIGHT_RATIO * meanWeight
            || SpreadRule.getHostPenalty(newPenalty) < SpreadRule.getHostPenalty(oldPenalty));
  }

  /**
   * Returns the best destination, or null if it is busy: waiting for a node in the right domain
   * costs less than moving the replica twice.
   */
  private @Nullable Move findBestMove(PlannedGroup group, @Nullable PlannedNode source) {
    Move best = findPreferredMove(group, source, _ -> true);
    return best == null || best.destination().isBusyReceiving() || isPremature(best) ? null : best;
  }

  /**
   * Returns whether {@code move} would give up a live replica for one that shares more domains,
   * although a better destination is only restarting.
   */
  private boolean isPremature(Move move) {
    PlannedGroup group = move.group();
    PlannedNode source = move.source();
    if (source == null || !source.alive || group.isNewMember(source)) {
      return false;
    }
    int penalty = layout.computeSpreadPenalty(group, source, move.destination());
    return penalty > layout.computeSpreadPenalty(group, source, source)
        && layout.listAwaitedNodes().stream()
            .filter(node -> !group.members.contains(node))
            .anyMatch(node -> layout.computeSpreadPenalty(group, source, node) < penalty);
  }

  private @Nullable Move findPreferredMove(
      PlannedGroup group, @Nullable PlannedNode source, Predicate<PlannedNode> isDestination) {
    int peerLimit = PlacementRules.getPeerLimit(replicationFactor);
    return layout.listServingNodes().stream()
        .filter(node -> node.hasRoomFor(group) && isDestination.test(node))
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
