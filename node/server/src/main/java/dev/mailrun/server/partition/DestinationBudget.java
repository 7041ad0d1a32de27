package dev.mailrun.server.partition;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides the node's heap for unanswered deliveries that were read from the store among their
 * destination partitions. A destination may hold as many bytes as all together leave unused, and at
 * least one delivery. The capacity equals the read budget's share for deliveries, and is separate
 * from it, so that no read waits for an unavailable destination.
 */
final class DestinationBudget {
  private static final int MAX_OVERCOMMIT_FACTOR = 4;

  private final long capacityBytes;
  private final Map<Integer, Long> heldBytesByGroup = new HashMap<>();
  private long heldBytes;

  DestinationBudget(ReadBudget.Share share) {
    this.capacityBytes = share.getCapacityBytes();
  }

  boolean hasRoom(int group) {
    return heldBytesByGroup.getOrDefault(group, 0L) < Math.max(1, capacityBytes - heldBytes);
  }

  /**
   * Returns whether so many destinations hold a delivery that further ones must keep their
   * reservations of the read budget.
   */
  boolean isExhausted() {
    return heldBytes > MAX_OVERCOMMIT_FACTOR * capacityBytes;
  }

  void addHeldBytes(int group, long byteDelta) {
    if (heldBytesByGroup.merge(group, byteDelta, Long::sum) == 0) {
      heldBytesByGroup.remove(group);
    }
    heldBytes += byteDelta;
  }
}
