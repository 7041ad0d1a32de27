package dev.mailrun.cluster.placement;

import org.jspecify.annotations.Nullable;

/** A candidate for giving {@code destination} a replica, in place of {@code source} if not null. */
record Move(PlannedGroup group, @Nullable PlannedNode source, PlannedNode destination) {
  /** Counts the pairs of nodes that would start to replicate with each other. */
  int countNewPeerLinks() {
    int linkCount = 0;
    for (PlannedNode member : group.members) {
      linkCount += needsLink(member) ? 1 : 0;
    }
    return linkCount;
  }

  boolean exceedsPeerLimit(int peerLimit) {
    for (PlannedNode member : group.members) {
      if (needsLink(member) && member.getPeerCount() >= peerLimit) {
        return true;
      }
    }
    int linkCount = countNewPeerLinks();
    return linkCount > 0 && destination.getPeerCount() + linkCount > peerLimit;
  }

  /** Returns whether a new controller would share partitions with another, which must then move. */
  boolean pairsControllers() {
    return group.isController()
        && group.members.stream().anyMatch(m -> m != source && m.hasPeer(destination));
  }

  private boolean needsLink(PlannedNode member) {
    return !group.isController() && member != source && !member.hasPeer(destination);
  }
}
