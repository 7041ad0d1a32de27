package dev.mailrun.cluster.placement;

import dev.mailrun.cluster.map.FailureDomains;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A mutable model of the map for one planning round, with running totals for each node. */
final class Layout {
  /** Added to each load ratio, so that idle partitions still count for the disk they use. */
  private static final double ASSUMED_LOAD_RATIO = 0.1;

  private final Topology topology;
  private final Observations observations;
  private final Map<Integer, PlannedNode> nodesById = new LinkedHashMap<>();
  private final Map<Integer, PlannedGroup> groupsById = new LinkedHashMap<>();
  private final Map<Integer, PartitionInfo> childrenByParentId = new LinkedHashMap<>();
  private final List<PlannedNode> servingNodes;
  private final SpreadRule spreadRule;
  private final int controllerCount;
  private final int stayingNodeCount;
  private final double meanReplicaWeight;
  private int lastPartitionId;
  private int moveCount;

  Layout(Topology topology, Observations observations) {
    this.topology = topology;
    this.observations = observations;
    this.lastPartitionId = topology.getLastPartitionId();
    List<NodeInfo> nodes = topology.getMap().getNodesList();
    var domains = new FailureDomains(nodes);
    List<String> leaderRegions = topology.getMap().getLeaderRegionsList();
    nodes.forEach(
        node ->
            nodesById.put(
                node.getId(),
                new PlannedNode(node, domains.getPath(node), leaderRegions, observations)));
    this.servingNodes = nodesById.values().stream().filter(PlannedNode::isServing).toList();
    this.spreadRule =
        new SpreadRule(servingNodes.stream().map(node -> node.path).toList(), leaderRegions);
    this.stayingNodeCount = (int) nodesById.values().stream().filter(n -> !n.leaving).count();
    List<Integer> controllerIds = Topology.getDesiredNodeIds(topology.getControllerGroup());
    this.controllerCount = controllerIds.size();
    controllerIds.forEach(nodeId -> getNode(nodeId).controller = true);
    addGroups();
    this.meanReplicaWeight = computeMean(node -> node.replicaWeight);
  }

  List<PlannedNode> listServingNodes() {
    return servingNodes;
  }

  List<PlannedNode> listAwaitedNodes() {
    return nodesById.values().stream().filter(PlannedNode::isAwaited).toList();
  }

  /** Returns the controller group, followed by the partitions. */
  List<PlannedGroup> listGroups() {
    return List.copyOf(groupsById.values());
  }

  List<PlannedGroup> listPartitions() {
    return groupsById.values().stream().filter(group -> !group.isController()).toList();
  }

  /**
   * Returns the members among which {@link LeaderBalancer} chooses the group's preferred leader:
   * those of the best leader region that has one in sync, or a better region.
   */
  List<PlannedNode> listEligibleLeaders(PlannedGroup group) {
    List<PlannedNode> serving = group.members.stream().filter(PlannedNode::isServing).toList();
    int bestRank =
        serving.stream()
            .filter(group::isInSync)
            .mapToInt(member -> member.leaderRank)
            .min()
            .orElse(Integer.MAX_VALUE);
    return serving.stream().filter(member -> member.leaderRank <= bestRank).toList();
  }

  ClusterMap getBaseMap() {
    return topology.getMap();
  }

  /** Returns how many nodes are meant to stay, including those that are dead for now. */
  int getStayingNodeCount() {
    return stayingNodeCount;
  }

  int getConcurrencyLimit() {
    return PlacementRules.getConcurrencyLimit(nodesById.size());
  }

  boolean hasMoveBudget() {
    return moveCount < getConcurrencyLimit();
  }

  /** Returns whether the node that sends the group's snapshots can take on another. */
  boolean canSendSnapshot(PlannedGroup group) {
    PlannedNode sender = findSender(group);
    // A cluster grows because its nodes are busy, and each move first adds to their load.
    boolean isOverloaded = sender.replicaWeight > 2 * meanReplicaWeight;
    return sender.outgoingMoveCount < (isOverloaded ? 1 : PlacementRules.MAX_MOVES_PER_NODE);
  }

  double computeMean(ToDoubleFunction<PlannedNode> getWeight) {
    return servingNodes.stream().mapToDouble(getWeight).average().orElse(0);
  }

  /**
   * Returns 0 if {@code added} may take the place of {@code removed} in {@code group}, and
   * otherwise how badly it would break the limits. Failure domains outweigh the limit on controller
   * nodes.
   */
  int computeViolation(PlannedGroup group, @Nullable PlannedNode removed, PlannedNode added) {
    int controllers = 0;
    for (PlannedNode member : group.members) {
      controllers += member != removed && member.controller ? 1 : 0;
    }
    int size = countMembersAfterMove(group, removed);
    int overlapLimit =
        PlacementRules.getControllerOverlapLimit(size, controllerCount, stayingNodeCount);
    boolean overlaps = !group.isController() && added.controller && controllers >= overlapLimit;
    return 2 * computeSpreadPenalty(group, removed, added) + (overlaps ? 1 : 0);
  }

  /** Returns the part of {@link #computeViolation} that stems from the {@link SpreadRule}. */
  int computeSpreadPenalty(PlannedGroup group, @Nullable PlannedNode removed, PlannedNode added) {
    return spreadRule.computePenalty(
        countMembersAfterMove(group, removed), group.members, removed, added, node -> node.path);
  }

  /** Returns the penalty of {@code member} under the limits for a group of {@code size}. */
  int computePenaltyAtSize(PlannedGroup group, PlannedNode member, int size) {
    return spreadRule.computePenalty(size, group.members, member, member, node -> node.path);
  }

  boolean hasUnknownRegions() {
    return spreadRule.hasUnknownRegions();
  }

  private static int countMembersAfterMove(PlannedGroup group, @Nullable PlannedNode removed) {
    return group.members.size() + (removed == null ? 1 : 0);
  }

  /** Starts a move, or changes its target. Either node may be null, to grow or shrink the group. */
  void replaceMember(
      PlannedGroup group, @Nullable PlannedNode removed, @Nullable PlannedNode added) {
    List<PlannedNode> members = new ArrayList<>(group.members);
    int index = removed == null ? members.size() : members.indexOf(removed);
    members.remove(removed);
    if (added != null) {
      members.add(index, added);
      countSnapshot(group, added);
    }
    moveCount += group.isMoving() ? 0 : 1;
    setMembers(group, members, true);
  }

  void setPreferredLeader(PlannedGroup group, PlannedNode leader) {
    List<PlannedNode> members = new ArrayList<>(group.members);
    members.remove(leader);
    members.addFirst(leader);
    setMembers(group, members, group.isMoving());
  }

  /** Gives the upper half of the slots to a new partition. Neither changes again in this round. */
  void splitPartition(PlannedGroup parent) {
    int splitSlot = parent.info.getFirstSlot() + parent.getSlotCount() / 2;
    childrenByParentId.put(
        parent.info.getId(),
        parent.info.toBuilder()
            .setId(++lastPartitionId)
            .setFirstSlot(splitSlot)
            .setParentId(parent.info.getId())
            .build());
    parent.info = parent.info.toBuilder().setEndSlot(splitSlot).build();
    parent.splitting = true;
  }

  ClusterMap buildMap() {
    ClusterMap.Builder map = topology.getMap().toBuilder().clearPartitions();
    for (PlannedGroup group : groupsById.values()) {
      Topology.addGroup(map, group.info);
      PartitionInfo child = childrenByParentId.get(group.info.getId());
      if (child != null) {
        map.addPartitions(child);
      }
    }
    return map.build();
  }

  private void addGroups() {
    double totalLoad =
        topology.getMap().getPartitionsList().stream().mapToDouble(this::estimateLoad).sum();
    for (PartitionInfo info : topology.listGroups()) {
      addGroup(
          info, estimateLoad(info) / totalLoad, observations.reportsByGroupId().get(info.getId()));
    }
  }

  private double estimateLoad(PartitionInfo info) {
    double ratio = observations.loadRatiosByPartitionId().getOrDefault(info.getId(), 1.0);
    return (ratio + ASSUMED_LOAD_RATIO) * Topology.getSlots(info).size();
  }

  private void addGroup(PartitionInfo info, double weight, @Nullable GroupReport report) {
    List<PlannedNode> members =
        Topology.getDesiredNodeIds(info).stream().map(this::getNode).toList();
    var group = new PlannedGroup(info, members, weight, report);
    group.actualLeaderId = observations.leaderIdsByGroupId().getOrDefault(info.getId(), 0);
    group.stalled = observations.stalledGroupIds().contains(info.getId());
    groupsById.put(info.getId(), group);
    // A parent precedes its child in slot order.
    PlannedGroup parent = info.getParentId() == 0 ? null : groupsById.get(info.getParentId());
    if (parent != null) {
      parent.splitting = true;
      group.splitting = true;
    }
    if (!group.isController()) {
      members.forEach(member -> member.addPartition(group));
    }
    // A move that cannot progress must not use up the budget.
    if (group.isMoving()
        && group.hasLeader()
        && !group.stalled
        && members.stream().allMatch(m -> m.alive)) {
      moveCount++;
      members.stream().filter(group::isNewMember).forEach(member -> countSnapshot(group, member));
    }
  }

  private void countSnapshot(PlannedGroup group, PlannedNode receiver) {
    receiver.incomingMoveCount++;
    findSender(group).outgoingMoveCount++;
  }

  /** Assumes that the first live replica leads. */
  private PlannedNode findSender(PlannedGroup group) {
    for (int nodeId : group.info.getReplicaNodeIdsList()) {
      if (getNode(nodeId).alive) {
        return getNode(nodeId);
      }
    }
    return group.getLeader();
  }

  private void setMembers(PlannedGroup group, List<PlannedNode> members, boolean asTarget) {
    if (!group.isController()) {
      group.members.forEach(member -> member.removePartition(group));
    }
    group.members = members;
    if (!group.isController()) {
      members.forEach(member -> member.addPartition(group));
    }
    List<Integer> nodeIds = members.stream().map(member -> member.id).toList();
    PartitionInfo.Builder info = group.info.toBuilder();
    group.info =
        asTarget
            ? info.clearTargetNodeIds().addAllTargetNodeIds(nodeIds).build()
            : info.clearReplicaNodeIds().addAllReplicaNodeIds(nodeIds).build();
  }

  private PlannedNode getNode(int nodeId) {
    return Objects.requireNonNull(nodesById.get(nodeId), "A group names a node that is not listed");
  }
}
