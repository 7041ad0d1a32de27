package dev.mailrun.transport.client;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.Slots;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable index over a {@link ClusterMap}. */
public final class RoutingTable {
  private final ClusterMap map;
  private final short[] partitionIndexBySlot = new short[Slots.COUNT];
  private final Map<Integer, NodeInfo> nodesById = new HashMap<>();

  /**
   * Indexes {@code map}.
   *
   * @throws IllegalArgumentException if the map is not {@linkplain #isComplete complete}
   */
  public RoutingTable(ClusterMap map) {
    if (!isComplete(map)) {
      throw new IllegalArgumentException(
          "Cluster map version " + map.getVersion() + " does not assign every slot once");
    }
    this.map = map;
    for (int index = 0; index < map.getPartitionsCount(); index++) {
      PartitionInfo partition = map.getPartitions(index);
      Arrays.fill(
          partitionIndexBySlot, partition.getFirstSlot(), partition.getEndSlot(), (short) index);
    }
    map.getNodesList().forEach(node -> nodesById.put(node.getId(), node));
  }

  /** Returns whether the partitions are ordered, cover every slot once and all have a replica. */
  public static boolean isComplete(ClusterMap map) {
    int nextSlot = 0;
    for (PartitionInfo partition : map.getPartitionsList()) {
      if (partition.getFirstSlot() != nextSlot
          || partition.getEndSlot() <= nextSlot
          || partition.getReplicaNodeIdsCount() == 0) {
        return false;
      }
      nextSlot = partition.getEndSlot();
    }
    return nextSlot == Slots.COUNT;
  }

  public ClusterMap getMap() {
    return map;
  }

  /** Returns the index in the map's partition list of the partition that owns {@code slot}. */
  public int getPartitionIndex(int slot) {
    return partitionIndexBySlot[slot];
  }

  public @Nullable NodeInfo findNode(int nodeId) {
    return nodesById.get(nodeId);
  }
}
