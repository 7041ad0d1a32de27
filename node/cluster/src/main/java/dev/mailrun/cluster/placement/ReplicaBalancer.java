package dev.mailrun.cluster.placement;

import static dev.mailrun.cluster.placement.PlacementRules.BALANCE_TOLERANCE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves replicas from heavy nodes to light ones. Every move lowers the sum of squared weights, so
 * balancing ends. It never worsens a group's spread, and prefers nodes that are peers already. It
 * skips a group that awaits a repair, which could move the same replica again.
 */
final class ReplicaBalancer {
  /** Bounds a round: each search examines up to one candidate per replica in the cluster. */
  private static final int MAX_SEARCHES = 32;

  private final Layout layout;
  private final double lowWeight;
  private final double highWeight;
  private final int peerLimit;
  private final List<PlannedGroup> stablePartitions;
  private final Comparator<Move> preference;
  private @Nullable Move bestMove;

  ReplicaBalancer(Layout layout) {
    this.layout = layout;
    double meanWeight = layout.computeMean(node -> node.replicaWeight);
    this.lowWeight = meanWeight * (1 - BALANCE_TOLERANCE);
    this.highWeight = meanWeight * (1 + BALANCE_TOLERANCE);
    this.peerLimit = PlacementRules.getPeerLimit(layout.getBaseMap().getReplicationFactor());
    this.stablePartitions =
        layout.listPartitions().stream().filter(PlannedGroup::isStable).toList();
    this.preference =
        Comparator.comparing(this::overshoots)
            .thenComparingInt(Move::countNewPeerLinks)
            .thenComparingDouble(move -> -computeGap(move));
  }

  /** Returns whether it started a move. */
  boolean plan(long round) {
    boolean moved = false;
    for (PlannedNode node : listImbalancedNodes(round)) {
      if (!layout.hasMoveBudget()) {
        break;
      }
      Move move = findBestMove(node);
      if (move != null) {
        layout.replaceMember(move.group(), move.source(), move.destination());
        moved = true;
      }
    }
    return moved;
  }

  /** Returns the worst nodes first, but rotates a long list so that none blocks the others. */
  private List<PlannedNode> listImbalancedNodes(long round) {
    List<PlannedNode> nodes = new ArrayList<>(layout.listServingNodes());
    nodes.removeIf(node -> computeImbalance(node) <= 0);
    nodes.sort(Comparator.comparingDouble(node -> -computeImbalance(node)));
    if (nodes.size() <= MAX_SEARCHES) {
      return nodes;
    }
    Collections.rotate(nodes, -Math.floorMod(round * MAX_SEARCHES, nodes.size()));
    return nodes.subList(0, MAX_SEARCHES);
  }

  private double computeImbalance(PlannedNode node) {
    return Math.max(node.replicaWeight - highWeight, lowWeight - node.replicaWeight);
  }

  private @Nullable Move findBestMove(PlannedNode node) {
    bestMove = null;
    if (node.replicaWeight > highWeight) {
      for (PlannedGroup partition : node.partitions) {
        if (partition.isStable() && layout.canSendSnapshot(partition)) {
          layout.listServingNodes().forEach(other -> considerMove(partition, node, other));
        }
      }
    } else if (node.replicaWeight < lowWeight && !node.isBusyReceiving()) {
      for (PlannedGroup partition : stablePartitions) {
        if (!partition.isMoving() && layout.canSendSnapshot(partition)) {
          partition.members.forEach(member -> considerMove(partition, member, node));
        }
      }
    }
    return bestMove;
  }

  private void considerMove(PlannedGroup partition, PlannedNode source, PlannedNode destination) {
    var move = new Move(partition, source, destination);
    if (!partition.awaitsFix
        && computeGap(move) > PlacementRules.MIN_GAP_RATIO * partition.weight
        && !destination.isBusyReceiving()
        && !destination.impaired
        && destination.hasRoomFor(partition)
        && layout.computeViolation(partition, source, destination)
            <= layout.computeViolation(partition, source, source)
        && (bestMove == null || preference.compare(move, bestMove) < 0)
        && !move.exceedsPeerLimit(peerLimit)) {
      bestMove = move;
    }
  }

  /** Returns whether the move would cause another by unbalancing one of its nodes. */
  private boolean overshoots(Move move) {
    double weight = move.group().weight;
    return getSourceWeight(move) - weight < lowWeight
        || move.destination().replicaWeight + weight > highWeight;
  }

  private static double computeGap(Move move) {
    return getSourceWeight(move) - move.destination().replicaWeight;
  }

  private static double getSourceWeight(Move move) {
    PlannedNode source = move.source();
    return source == null ? 0 : source.replicaWeight;
  }
}
