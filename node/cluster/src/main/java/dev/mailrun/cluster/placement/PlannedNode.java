package dev.mailrun.cluster.placement;

import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeIntent;
import dev.mailrun.protocol.NodeState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A node in a {@link Layout}. Its totals count every move as already finished. */
final class PlannedNode {
  /** Above 0, so that the replicas of a partition share it evenly if none has capacity. */
  private static final int MIN_CAPACITY_PERCENT = 5;

  final int id;

  /** The failure domains, from the outermost. */
  final List<String> path;

  /** The index of the region among the leader regions, or their number if it is none of them. */
  final int leaderRank;

  final boolean alive;
  final boolean leaving;
  final boolean lost;
  final boolean impaired;
  final boolean acceptsLeadership;

  /** How much the node should lead, where a normal node has 1. */
  final double capacity;

  final List<PlannedGroup> partitions = new ArrayList<>();
  boolean controller;
  double replicaWeight;
  double leaderWeight;
  int incomingMoveCount;
  int outgoingMoveCount;

  private final long freeBytes;
  private final Map<Integer, Integer> sharedPartitionCounts = new HashMap<>();
  private long dataBytes;

  PlannedNode(
      NodeInfo info, List<String> path, List<String> leaderRegions, Observations observations) {
    this.id = info.getId();
    this.path = path;
    int regionIndex = leaderRegions.indexOf(info.getRegion());
    this.leaderRank = regionIndex < 0 ? leaderRegions.size() : regionIndex;
    this.alive = info.getState() != NodeState.NODE_STATE_DEAD;
    this.leaving = info.getIntent() != NodeIntent.NODE_INTENT_SERVE;
    this.lost = observations.lostNodeIds().contains(id);
    this.impaired = observations.impairedNodeIds().contains(id);
    this.acceptsLeadership = !impaired || observations.leadershipAcceptorIds().contains(id);
    int capacityPercent = observations.capacityPercentsByNodeId().getOrDefault(id, 100);
    this.capacity = Math.max(capacityPercent, MIN_CAPACITY_PERCENT) / 100.0;
    this.freeBytes = observations.freeBytesByNodeId().getOrDefault(id, -1L);
  }

  boolean isServing() {
    return alive && !leaving;
  }

  /** Returns whether the node is to stay, and is down or silent but not yet given up. */
  boolean isAwaited() {
    return !leaving && !lost && !(alive && hasReported());
  }

  /** Returns the weight that the node leads for each unit of its capacity. */
  double getLeaderUtilization() {
    return leaderWeight / capacity;
  }

  boolean hasReported() {
    return freeBytes >= 0;
  }

  /** Requires room for the replica twice, for compaction, in the first 80% of the disk. */
  boolean hasRoomFor(PlannedGroup group) {
    return freeBytes - 2 * group.getSizeBytes() >= dataBytes / 4 && !group.members.contains(this);
  }

  boolean isBusyReceiving() {
    return incomingMoveCount >= PlacementRules.MAX_MOVES_PER_NODE;
  }

  int getPeerCount() {
    return sharedPartitionCounts.size();
  }

  boolean hasPeer(PlannedNode other) {
    return sharedPartitionCounts.containsKey(other.id);
  }

  void addPartition(PlannedGroup partition) {
    partitions.add(partition);
    updateTotals(partition, 1);
  }

  void removePartition(PlannedGroup partition) {
    partitions.remove(partition);
    updateTotals(partition, -1);
  }

  private void updateTotals(PlannedGroup partition, int sign) {
    replicaWeight += sign * partition.weight;
    dataBytes += sign * partition.getSizeBytes();
    if (partition.getLeader() == this) {
      leaderWeight += sign * partition.weight;
    }
    for (PlannedNode member : partition.members) {
      if (member != this) {
        sharedPartitionCounts.merge(member.id, sign, (a, b) -> a + b == 0 ? null : a + b);
      }
    }
  }
}
