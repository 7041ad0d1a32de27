package dev.mailrun.replication.group;

import dev.mailrun.protocol.SlotRange;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every group that this node has a record of, including destroyed ones. */
public final class GroupTable {
  private final Map<Integer, Group> groupsById = new TreeMap<>();

  void add(Group group) {
    groupsById.put(group.id, group);
  }

  public @Nullable Group get(int groupId) {
    return groupsById.get(groupId);
  }

  /** Returns the groups in the order of their IDs. */
  public Collection<Group> values() {
    return groupsById.values();
  }

  /** Returns whether a group other than {@code groupId} has keys in {@code slots}. */
  public boolean isOccupied(SlotRange slots, int groupId) {
    return values().stream()
        .anyMatch(
            group -> group.id != groupId && group.slots != null && group.slots.overlaps(slots));
  }
}
