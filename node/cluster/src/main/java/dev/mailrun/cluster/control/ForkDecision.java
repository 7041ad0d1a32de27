package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.wire.ReplicaPosition;
import dev.mailrun.cluster.wire.Reply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The replicas of one forked directory that may campaign, and those that must be emptied.
 *
 * <p>The copies of a fork are prefixes of one history, and may span moves and splits. Raft compares
 * a candidate only with the voters of its own configuration, so two copies with different
 * configurations could both win. A suspect replica therefore campaigns only if no node has a longer
 * log of its group, or an unsplit parent. Equal logs have equal configurations, so Raft decides
 * among those that remain. Only a leader extends a log, so an outdated answer cannot admit another.
 * A learner's copy is kept only if it is longer than those of all voters, and then campaigns.
 *
 * <p>If one half of a split is in no copy, the other half is discarded and the parent splits again.
 * The parent waits until that is durable: afterwards, no node could tell the old half from the new.
 * A half that no map lists counts as missing. The controller waits for its removal too, because it
 * will allocate that group ID again. The same holds for such a split in the uncommitted end of a
 * log, which is truncated.
 */
record ForkDecision(
    List<Integer> electableGroupIds,
    List<Integer> discardedGroupIds,
    List<Integer> truncatedGroupIds) {
  private static final Comparator<ReplicaPosition> LOG_ORDER =
      Comparator.comparingLong(ReplicaPosition::getLastTerm)
          .thenComparingLong(ReplicaPosition::getLastIndex);

  /**
   * Judges the positions that {@code nodeId} reported in the same poll. Its current ones may follow
   * a split that no reply shows, and would then look like halves without a sibling.
   *
   * @param lastGroupId the highest group ID in the newest map of any copy
   * @param lastNodeId the highest node ID in that map
   */
  static ForkDecision decide(
      int nodeId, Map<Integer, Reply> repliesByNodeId, int lastGroupId, int lastNodeId) {
    List<ReplicaPosition> positions =
        repliesByNodeId.values().stream()
            .flatMap(reply -> reply.getPositions().getPositionsList().stream())
            .toList();
    List<ReplicaPosition> listed =
        positions.stream().filter(position -> position.getGroupId() <= lastGroupId).toList();
    boolean hasUnlistedHalf =
        positions.stream()
                .filter(position -> position.getGroupId() > lastGroupId)
                .anyMatch(half -> mustBeDiscarded(half, listed))
            || positions.stream().anyMatch(log -> log.getUncommittedChildId() > lastGroupId);
    Reply ownReply = Objects.requireNonNull(repliesByNodeId.get(nodeId));
    var decision = new ForkDecision(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (ReplicaPosition local : ownReply.getPositions().getPositionsList()) {
      if (mustBeDiscarded(local, listed)
          || mustYieldToOlderCopy(local, positions, lastNodeId)
          || isRedundantLearner(local, positions)) {
        decision.discardedGroupIds.add(local.getGroupId());
      } else if (local.getUncommittedChildId() > lastGroupId) {
        decision.truncatedGroupIds.add(local.getGroupId());
      } else if (positions.stream().noneMatch(other -> hasPrecedence(other, local))
          && !(hasUnlistedHalf && local.getGroupId() == Topology.CONTROLLER_GROUP_ID)) {
        decision.electableGroupIds.add(local.getGroupId());
      }
    }
    return decision;
  }

  private static boolean mustBeDiscarded(ReplicaPosition part, List<ReplicaPosition> listed) {
    return listed.stream().anyMatch(other -> isPartOf(part, other) && !hasAllParts(other, listed));
  }

  private static boolean isRedundantLearner(
      ReplicaPosition local, List<ReplicaPosition> positions) {
    return local.getLearner()
        && positions.stream()
            .filter(other -> other.getGroupId() == local.getGroupId() && !other.getLearner())
            .anyMatch(other -> LOG_ORDER.compare(other, local) >= 0);
  }

  /** A member that no map lists has no address in the fork, so it would block the election. */
  private static boolean mustYieldToOlderCopy(
      ReplicaPosition local, List<ReplicaPosition> positions, int lastNodeId) {
    return local.getLastMemberId() > lastNodeId
        && positions.stream()
            .filter(other -> other.getGroupId() == local.getGroupId())
            .filter(other -> other.getEndSlot() > other.getFirstSlot())
            .anyMatch(
                other -> other.getLastMemberId() > 0 && other.getLastMemberId() <= lastNodeId);
  }

  private static boolean hasPrecedence(ReplicaPosition other, ReplicaPosition local) {
    return other.getGroupId() == local.getGroupId()
        ? LOG_ORDER.compare(other, local) > 0
        : isPartOf(local, other) || isPartOf(other, local);
  }

  private static boolean isPartOf(ReplicaPosition part, ReplicaPosition parent) {
    int slotCount = part.getEndSlot() - part.getFirstSlot();
    return slotCount > 0
        && slotCount < parent.getEndSlot() - parent.getFirstSlot()
        && parent.getFirstSlot() <= part.getFirstSlot()
        && part.getEndSlot() <= parent.getEndSlot();
  }

  private static boolean hasAllParts(ReplicaPosition parent, List<ReplicaPosition> positions) {
    var slots = new BitSet();
    positions.stream()
        .filter(part -> isPartOf(part, parent))
        .forEach(part -> slots.set(part.getFirstSlot(), part.getEndSlot()));
    return slots.cardinality() == parent.getEndSlot() - parent.getFirstSlot();
  }
}
