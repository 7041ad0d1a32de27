package dev.mailrun.server.partition;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Divides the node's heap for unanswered deliveries that were read from the store among their
 * destination partitions. A destination may hold as many bytes as all together leave unused, and at
 * least one delivery. The capacity equals the read budget's share for deliveries, and is separate
 * from it, so that no read waits for an unavailable destination.
 *
 * <p>Beyond the capacity, a large delivery leaves only for a destination that has answered since
 * the capacity was reached. Any other gets a probe, which holds no payload.
 */
final class DestinationBudget {
  private static final int MAX_OVERCOMMIT_FACTOR = 4;

  /** One smaller delivery for each of 4,096 partitions fits into the overcommitted capacity. */
  private static final int LARGE_DELIVERY_DIVISOR = 4_096 / MAX_OVERCOMMIT_FACTOR;

  private final long capacityBytes;
  private final Map<Integer, Long> heldBytesByGroup = new HashMap<>();
  private final Set<Integer> probedGroups = new HashSet<>();
  private final Set<Integer> responsiveGroups = new HashSet<>();
  private long heldBytes;

  DestinationBudget(ReadBudget.Share share) {
    this.capacityBytes = share.getCapacityBytes();
  }

  boolean hasRoom(int group) {
    return !probedGroups.contains(group)
        && heldBytesByGroup.getOrDefault(group, 0L) < Math.max(1, capacityBytes - heldBytes);
  }

  /** Returns whether a delivery of {@code sizeBytes} must wait for the answer to a probe. */
  boolean needsProbe(int group, int sizeBytes) {
    return heldBytes > capacityBytes
        && sizeBytes > capacityBytes / LARGE_DELIVERY_DIVISOR
        && !responsiveGroups.contains(group);
  }

  void beginProbe(int group) {
    probedGroups.add(group);
  }

  void endProbe(int group, boolean isAnswered) {
    probedGroups.remove(group);
    recordAttempt(group, isAnswered);
  }

  /** Records the end of a delivery or a probe. */
  void recordAttempt(int group, boolean isAnswered) {
    if (isAnswered && heldBytes > capacityBytes) {
      responsiveGroups.add(group);
    } else {
      responsiveGroups.remove(group);
    }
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
    if (heldBytes <= capacityBytes) {
      responsiveGroups.clear();
    }
  }
}
