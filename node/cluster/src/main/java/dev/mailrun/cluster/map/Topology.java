package dev.mailrun.cluster.map;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, indexed cluster map. It presents the controller as one more group, with ID 0, so
 * that the code that moves and repairs replicas needs no second version for it.
 */
public final class Topology {
  public static final int CONTROLLER_GROUP_ID = 0;

  private final ClusterMap map;
  private final Map<Integer, NodeInfo> nodesById = new HashMap<>();
  private final Map<Integer, PartitionInfo> groupsById = new HashMap<>();
  private final List<PartitionInfo> groups = new ArrayList<>();
  private final long activeNodeCount;
  private int lastPartitionId;

  public Topology(ClusterMap map) {
    this.map = map;
    map.getNodesList().forEach(node -> nodesById.put(node.getId(), node));
    activeNodeCount =
        map.getNodesList().stream()
            .filter(node -> node.getState() == NodeState.NODE_STATE_ACTIVE)
            .count();
    groups.add(
        PartitionInfo.newBuilder()
            .setId(CONTROLLER_GROUP_ID)
            .setFirstSlot(Slots.COUNT)
            .setEndSlot(Slots.COUNT + 1)
            .addAllReplicaNodeIds(map.getControllerNodeIdsList())
            .addAllTargetNodeIds(map.getTargetControllerNodeIdsList())
            .build());
    groups.addAll(map.getPartitionsList());
    for (PartitionInfo group : groups) {
      groupsById.put(group.getId(), group);
      lastPartitionId = Math.max(lastPartitionId, group.getId());
    }
  }

  public ClusterMap getMap() {
    return map;
  }

  public long getVersion() {
    return map.getVersion();
  }

  public @Nullable NodeInfo findNode(int nodeId) {
    return nodesById.get(nodeId);
  }

  /** Returns the newest node named {@code name}. A dead node may share it with its replacement. */
  public @Nullable NodeInfo findNodeByName(String name) {
    for (NodeInfo node : map.getNodesList().reversed()) {
      if (node.getName().equals(name)) {
        return node;
      }
    }
    return null;
  }

  /** Finds a node as operators name it: by its name, or else by its ID in decimal. */
  public @Nullable NodeInfo findNodeByNameOrId(String nameOrId) {
    NodeInfo named = findNodeByName(nameOrId);
    return named == null && nameOrId.matches("[1-9][0-9]{0,8}")
        ? findNode(Integer.parseInt(nameOrId))
        : named;
  }

  /** Returns the names of the listed nodes among {@code nodeIds}, in the form of an option. */
  public String joinNames(Collection<Integer> nodeIds) {
    return map.getNodesList().stream()
        .filter(node -> nodeIds.contains(node.getId()))
        .map(NodeInfo::getName)
        .collect(Collectors.joining(","));
  }

  /** Returns whether a node that joined after {@code node} has its address. */
  public boolean isAddressReused(NodeInfo node) {
    return map.getNodesList().stream()
        .filter(other -> other.getId() > node.getId())
        .anyMatch(other -> other.getPeerAddress().equals(node.getPeerAddress()));
  }

  /** Returns the number of nodes that are neither dead nor draining. */
  public long getActiveNodeCount() {
    return activeNodeCount;
  }

  public boolean isAlive(int nodeId) {
    NodeInfo node = nodesById.get(nodeId);
    return node != null && node.getState() != NodeState.NODE_STATE_DEAD;
  }

  public boolean hasLiveMajority(PartitionInfo group) {
    long liveCount = group.getReplicaNodeIdsList().stream().filter(this::isAlive).count();
    return 2 * liveCount > group.getReplicaNodeIdsCount();
  }

  public @Nullable PartitionInfo findGroup(int groupId) {
    return groupsById.get(groupId);
  }

  public PartitionInfo getControllerGroup() {
    return groups.getFirst();
  }

  /** Returns the controller group, followed by the partitions in slot order. */
  public List<PartitionInfo> listGroups() {
    return groups;
  }

  public int getLastPartitionId() {
    return lastPartitionId;
  }

  /** Returns the end of the slots of {@code group}, including those of its pending splits. */
  public int findMaxEndSlot(PartitionInfo group) {
    return map.getPartitionsList().stream()
        .filter(child -> child.getParentId() != 0 && child.getParentId() == group.getId())
        .mapToInt(PartitionInfo::getEndSlot)
        .max()
        .orElse(group.getEndSlot());
  }

  /** Returns whether a replica of {@code groupId} with {@code endSlot} lacks a finished split. */
  public boolean hasMissedSplit(int groupId, int endSlot) {
    PartitionInfo group = findGroup(groupId);
    return group != null && endSlot > group.getEndSlot() && endSlot > findMaxEndSlot(group);
  }

  /** Appends a partition to {@code map}, or sets its controllers: the inverse of listGroups. */
  public static void addGroup(ClusterMap.Builder map, PartitionInfo group) {
    if (group.getId() == CONTROLLER_GROUP_ID) {
      map.clearControllerNodeIds()
          .addAllControllerNodeIds(group.getReplicaNodeIdsList())
          .clearTargetControllerNodeIds()
          .addAllTargetControllerNodeIds(group.getTargetNodeIdsList());
    } else {
      map.addPartitions(group);
    }
  }

  public static SlotRange getSlots(PartitionInfo group) {
    return new SlotRange(group.getFirstSlot(), group.getEndSlot());
  }

  /** Returns the members that {@code group} should end up with, the preferred leader first. */
  public static List<Integer> getDesiredNodeIds(PartitionInfo group) {
    return isMoving(group) ? group.getTargetNodeIdsList() : group.getReplicaNodeIdsList();
  }

  /** Returns every node that has a replica of {@code group} or is getting one. */
  public static List<Integer> listInvolvedNodeIds(PartitionInfo group) {
    if (!isMoving(group)) {
      return group.getReplicaNodeIdsList();
    }
    var nodeIds = new LinkedHashSet<>(group.getReplicaNodeIdsList());
    nodeIds.addAll(group.getTargetNodeIdsList());
    return List.copyOf(nodeIds);
  }

  public static boolean isMovingOrSplitting(PartitionInfo group) {
    return isMoving(group) || group.getParentId() != 0;
  }

  /**
   * Returns whether one more voter leaves a group of {@code voterCount} as available. An even
   * number needs a larger majority than one fewer. A single voter accepts that for a second copy.
   */
  public static boolean canGrowByOne(int voterCount) {
    return voterCount == 1 || voterCount % 2 == 0;
  }

  public static boolean isMoving(PartitionInfo group) {
    return group.getTargetNodeIdsCount() > 0;
  }
}
