package dev.mailrun.server.backup;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.PartitionInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Divides {@code BackupStatus.trim_positions}, of which a node needs only a small part. */
final class TrimPositions {
  private TrimPositions() {}

  /** Returns, by node ID, positions that equal {@code all} in its replicas and are 0 elsewhere. */
  static Map<Integer, Map<Integer, Long>> divideByNode(Map<Integer, Long> all, ClusterMap map) {
    var positions = new TreeMap<>(all);
    positions.putIfAbsent(0, 0L);
    Map<Integer, Map<Integer, Long>> positionsByNodeId = new HashMap<>();
    for (PartitionInfo partition : map.getPartitionsList()) {
      int firstSlot = partition.getFirstSlot();
      for (int nodeId : Topology.listInvolvedNodeIds(partition)) {
        Map<Integer, Long> own = positionsByNodeId.computeIfAbsent(nodeId, _ -> new TreeMap<>());
        own.put(firstSlot, positions.floorEntry(firstSlot).getValue());
        own.putAll(positions.subMap(firstSlot, partition.getEndSlot()));
        own.putIfAbsent(partition.getEndSlot(), 0L);
      }
    }
    return positionsByNodeId;
  }
}
