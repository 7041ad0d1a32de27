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

  /** The node that leads now, or 0. It is not the preferred one after an unfit node's transfer. */
  int actualLeaderId;

  /** Whether the group is the parent or the child of an unfinished split. */
  boolean splitting;

  /** Whether its move has taken far longer than its size explains. */
  boolean stalled;

  /** A move that restores the spread waits for its destination. */
  boolean awaitsFix;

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

  /** Such a member may be receiving a snapshot, which a change of leader would restart. */
  boolean hasLaggingMember() {
    return members.stream().anyMatch(member -> member.alive && !isInSync(member));
  }

  boolean isNewMember(PlannedNode node) {
    return !info.getReplicaNodeIdsList().contains(node.id);
  }
}
