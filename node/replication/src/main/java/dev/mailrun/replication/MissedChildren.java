package dev.mailrun.replication;

import dev.mailrun.protocol.SlotRange;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups that have split off since the state of a local replica. A result maps their IDs
 * to their slots, which are adjacent and end with those of the replica.
 */
public interface MissedChildren {
  /** Returns the groups to keep when the replica of {@code groupId} is destroyed. */
  Map<Integer, SlotRange> findBeforeRemoval(int groupId);

  /**
   * Returns the groups to keep when a snapshot with {@code endSlot} replaces the replica, or null
   * if they are not known yet. The snapshot is then declined.
   */
  @Nullable Map<Integer, SlotRange> findBeforeSnapshot(int groupId, int endSlot);
}
