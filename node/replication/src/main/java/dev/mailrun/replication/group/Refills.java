package dev.mailrun.replication.group;

import java.util.Map;
import java.util.TreeMap;

/**
 * The followers of one leader that receive a snapshot, or catch up after one. If the log lost the
 * entries that follow a snapshot, the follower would need another, which would take just as long.
 */
final class Refills {
  private static final class Refill {
    long nextIndex;
    int silentTicks;
  }

  /** Whether the last transfer's changes exceeded their limit, so that the next uses the log. */
  boolean changesOverflowed;

  /** The running transfers whose offer a follower has accepted. */
  int acceptedTransferCount;

  private final Map<Integer, Refill> refillsByNodeId = new TreeMap<>();

  /** Notes that a transfer is running, after which the follower needs {@code nextIndex}. */
  void recordTransfer(int nodeId, long nextIndex) {
    Refill refill = refillsByNodeId.computeIfAbsent(nodeId, _ -> new Refill());
    refill.nextIndex = nextIndex;
    refill.silentTicks = 0;
  }

  /** Returns the first entry that one of the followers needs, or {@link Long#MAX_VALUE}. */
  long getNextIndex() {
    return refillsByNodeId.values().stream()
        .mapToLong(refill -> refill.nextIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void tick(Group group) {
    refillsByNodeId.entrySet().removeIf(entry -> !advance(group, entry.getKey(), entry.getValue()));
  }

  /** Returns false once the follower has caught up, is gone, or can no longer use the log. */
  private static boolean advance(Group group, int nodeId, Refill refill) {
    if (group.getLeader() == null || ReplicaStatuses.isCaughtUp(group, nodeId)) {
      return false;
    }
    long appliedIndex = group.checkpointSender.getAppliedIndex(nodeId);
    refill.silentTicks = appliedIndex == 0 ? refill.silentTicks + 1 : 0;
    refill.nextIndex = Math.max(refill.nextIndex, appliedIndex + 1);
    return refill.silentTicks <= SnapshotSender.TIMEOUT_TICKS
        && refill.nextIndex > group.getBaseIndex();
  }
}
