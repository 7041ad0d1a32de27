package dev.mailrun.cluster.placement;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.GroupReport;
import dev.mailrun.protocol.PartitionInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition or the controller group in a {@link Layout}. */
final class PlannedGroup {
  /** The group's share of the cluster's load. The weights of all partitions add up to 1. */
  final double weight;

  PartitionInfo info;

  /** The desired members, the preferred leader first. */
  List<PlannedNode> members;

  /** Whether the group is the parent or the child of an unfinished split. */
  boolean splitting;

  /** Whether its move has taken far longer than its size explains. */
  boolean stalled;

  private final @Nullable GroupReport report;

  PlannedGroup(
      PartitionInfo info, List<PlannedNode> members, double weight, @Nullable GroupReport report) {
    this.info = info;
    this.members = members;
    this.weight = weight;
    this.report = report;
  }

  boolean isController() {
    return info.getId() == Topology.CONTROLLER_GROUP_ID;
  }

  boolean isMoving() {
    return Topology.isMoving(info);
  }

  boolean hasLeader() {
    return report != null;
  }

  PlannedNode getLeader() {
    return members.getFirst();
  }

  long getSizeBytes() {
    return report == null ? 0 : report.getSizeBytes();
  }

  int getSlotCount() {
    return info.getEndSlot() - info.getFirstSlot();
  }

  boolean isInSync(PlannedNode node) {
    return report != null && report.getInSyncNodeIdsList().contains(node.id);
  }

  /** Returns whether an optional change may start: none is in progress, and no replica is down. */
  boolean isStable() {
    return !isMoving() && !splitting && members.stream().allMatch(m -> m.alive && isInSync(m));
  }

  /**
   * Returns whether {@code member} is serving, and no member that could lead is less impaired. The
   * controller group ignores impairments, since a new leader would forget the penalties.
   */
  boolean isSuitableLeader(PlannedNode member) {
    int impairment = isController() ? 0 : rankImpairment(member);
    return member.isServing()
        && (impairment == 0
            || members.stream()
                .noneMatch(m -> m.isServing() && isInSync(m) && rankImpairment(m) < impairment));
  }

  /** Without a majority that has space, any leader refuses new data, so disks do not count. */
  private int rankImpairment(PlannedNode member) {
    if (member.diskNearlyFull && hasMajorityWithSpace()) {
      return 2;
    }
    return member.leaderPenalty >= PlacementRules.MAX_LEADER_PENALTY ? 1 : 0;
  }

  private boolean hasMajorityWithSpace() {
    return 2 * members.stream().filter(m -> m.alive && !m.diskNearlyFull).count() > members.size();
  }

  boolean isNewMember(PlannedNode node) {
    return !info.getReplicaNodeIdsList().contains(node.id);
  }
}
