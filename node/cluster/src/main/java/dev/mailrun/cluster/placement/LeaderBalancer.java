package dev.mailrun.cluster.placement;

import static dev.mailrun.cluster.placement.PlacementRules.BALANCE_TOLERANCE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses preferred leaders, in proportion to the nodes' capacities. That minimizes the sum of
 * their costs: a node's squared weight, divided by its capacity. A heavy node often shares no
 * partition with a light one, so the search is breadth-first for a chain of transfers that lowers
 * the sum. A chain may end where it began, which swaps a large partition for a small one. Transfers
 * to a node that already leads the partition are tried first.
 */
final class LeaderBalancer {
  private static final int MAX_VISITED_NODES = 48;

  /**
   * The last transfer of a chain.
   *
   * @param cost the change in the costs of the nodes before {@code receiver}
   */
  private record Transfer(
      @Nullable Transfer previous, PlannedGroup partition, PlannedNode receiver, double cost) {
    boolean needsElection() {
      return receiver.id != partition.actualLeaderId;
    }
  }

  private final Layout layout;
  private final List<PlannedNode> eligibleNodes;
  private final double lowUtilization;
  private final double highUtilization;

  private LeaderBalancer(Layout layout) {
    this.layout = layout;
    this.eligibleNodes =
        layout.listPartitions().stream()
            .flatMap(partition -> layout.listEligibleLeaders(partition).stream())
            .distinct()
            .toList();
    double meanUtilization =
        eligibleNodes.stream().mapToDouble(node -> node.leaderWeight).sum()
            / eligibleNodes.stream().mapToDouble(node -> node.capacity).sum();
    this.lowUtilization = meanUtilization * (1 - BALANCE_TOLERANCE);
    this.highUtilization = meanUtilization * (1 + BALANCE_TOLERANCE);
  }

  /** Unlike balancing, this needs no imbalance and waits for no move or split of another group. */
  static void replaceUnsuitableLeaders(Layout layout) {
    for (PlannedGroup group : layout.listGroups()) {
      List<PlannedNode> eligibleLeaders = layout.listEligibleLeaders(group);
      if (!eligibleLeaders.contains(group.getLeader()) && !group.splitting) {
        eligibleLeaders.stream()
            .filter(group::isInSync)
            .min(Comparator.comparingDouble(member -> computeCost(member, 0, group.weight)))
            .ifPresent(member -> layout.setPreferredLeader(group, member));
      }
    }
  }

  static void balanceLeaders(Layout layout) {
    new LeaderBalancer(layout).plan();
  }

  private void plan() {
    List<PlannedNode> nodes =
        eligibleNodes.stream()
            .sorted(
                Comparator.<PlannedNode>comparingDouble(node -> -node.getLeaderUtilization())
                    .thenComparingInt(node -> node.id))
            .toList();
    int budget = layout.getConcurrencyLimit();
    for (PlannedNode node : nodes) {
      boolean imbalanced = isOverloaded(node) || isUnderloaded(nodes.getLast());
      Transfer chain = imbalanced && budget > 0 ? findChain(node) : null;
      for (Transfer transfer = chain; transfer != null; transfer = transfer.previous()) {
        layout.setPreferredLeader(transfer.partition(), transfer.receiver());
        budget--;
      }
    }
  }

  private @Nullable Transfer findChain(PlannedNode source) {
    Queue<Transfer> queue = new ArrayDeque<>();
    Set<Integer> visitedNodeIds = new HashSet<>();
    addTransfers(source, null, queue, visitedNodeIds);
    while (!queue.isEmpty()) {
      Transfer transfer = queue.remove();
      if (isWorthwhile(source, transfer)) {
        return transfer;
      }
      if (transfer.receiver() != source
          && visitedNodeIds.size() < MAX_VISITED_NODES
          && visitedNodeIds.add(transfer.receiver().id)) {
        addTransfers(transfer.receiver(), transfer, queue, visitedNodeIds);
      }
    }
    return null;
  }

  private void addTransfers(
      PlannedNode sender,
      @Nullable Transfer incoming,
      Queue<Transfer> queue,
      Set<Integer> visitedNodeIds) {
    double incomingWeight = incoming == null ? 0 : incoming.partition().weight;
    double incomingCost = incoming == null ? 0 : incoming.cost();
    List<Transfer> transfers = new ArrayList<>();
    for (PlannedGroup partition : sender.partitions) {
      if (partition.getLeader() != sender
          || partition.isMoving()
          || partition.splitting
          || partition.hasLaggingMember()) {
        continue;
      }
      double cost = incomingCost + computeCost(sender, 0, incomingWeight - partition.weight);
      for (PlannedNode member : layout.listEligibleLeaders(partition)) {
        if (member != sender
            && member.acceptsLeadership
            && partition.isInSync(member)
            && !visitedNodeIds.contains(member.id)) {
          transfers.add(new Transfer(incoming, partition, member, cost));
        }
      }
    }
    transfers.sort(Comparator.comparing(Transfer::needsElection));
    queue.addAll(transfers);
  }

  private boolean isWorthwhile(PlannedNode source, Transfer last) {
    double weight = last.partition().weight;
    Transfer first = last;
    double minWeight = weight;
    boolean imbalanced = isOverloaded(source);
    for (Transfer transfer = last; transfer != null; transfer = transfer.previous()) {
      imbalanced |= isUnderloaded(transfer.receiver());
      first = transfer;
      minWeight = Math.min(minWeight, transfer.partition().weight);
    }
    double sentWeight = last.receiver() == source ? first.partition().weight : 0;
    double gain = -last.cost() - computeCost(last.receiver(), sentWeight, weight);
    // The gain of the lightest transfer alone, across a gap of MIN_GAP_RATIO times its weight.
    return imbalanced && gain > 2 * (PlacementRules.MIN_GAP_RATIO - 1) * minWeight * minWeight;
  }

  private boolean isOverloaded(PlannedNode node) {
    return node.getLeaderUtilization() > highUtilization;
  }

  private boolean isUnderloaded(PlannedNode node) {
    return node.getLeaderUtilization() < lowUtilization;
  }

  /** Returns the cost of {@code weightChange} to a node that has given up {@code sentWeight}. */
  private static double computeCost(PlannedNode node, double sentWeight, double weightChange) {
    return weightChange * (2 * (node.leaderWeight - sentWeight) + weightChange) / node.capacity;
  }
}
