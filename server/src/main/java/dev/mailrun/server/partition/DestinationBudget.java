package dev.mailrun.server.partition;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides the node's read budget for deliveries among their destination partitions. A destination
 * may hold as many bytes as all together leave unused, and at least one delivery. So unanswered
 * deliveries leave room for the reads of others, however many partitions the node leads.
 */
final class DestinationBudget {
  private final Map<Integer, Long> heldBytesByGroup = new HashMap<>();
  private long unusedBytes;

  DestinationBudget(ReadBudget.Share share) {
    this.unusedBytes = share.getCapacityBytes();
  }

  boolean hasRoom(int group) {
    return heldBytesByGroup.getOrDefault(group, 0L) < Math.max(1, unusedBytes);
  }

  void addHeldBytes(int group, long byteDelta) {
    if (heldBytesByGroup.merge(group, byteDelta, Long::sum) == 0) {
      heldBytesByGroup.remove(group);
    }
    unusedBytes -= byteDelta;
  }
}
