package dev.mailrun.cluster;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.time.ClockMembers;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Chooses the nodes whose clocks a node samples, mostly over connections that it has anyway. */
final class ClockPeers {
  private static final int MIN_PEERS = 4;

  private ClockPeers() {}

  /**
   * Chooses the nodes that share a partition with {@code nodeId}, plus successors if too few do. A
   * banned node stays in the map until its replicas are rebuilt, but never votes again.
   */
  static ClockMembers choosePeers(Topology topology, int nodeId) {
    SortedSet<Integer> peers = new TreeSet<>();
    for (PartitionInfo partition : topology.getMap().getPartitionsList()) {
      List<Integer> nodeIds = Topology.listInvolvedNodeIds(partition);
      if (nodeIds.contains(nodeId)) {
        peers.addAll(nodeIds);
      }
    }
    peers.remove(nodeId);
    List<Integer> bannedIds = topology.getMap().getBannedNodeIdsList();
    peers.removeAll(bannedIds);
    List<Integer> nodeIds =
        topology.getMap().getNodesList().stream()
            .map(NodeInfo::getId)
            .filter(id -> !bannedIds.contains(id))
            .toList();
    int ownIndex = nodeIds.indexOf(nodeId);
    for (int distance = 1; distance <= nodeIds.size() && peers.size() < MIN_PEERS; distance++) {
      int candidate = nodeIds.get((ownIndex + distance) % nodeIds.size());
      if (candidate != nodeId && (topology.isAlive(candidate) || nodeIds.size() <= MIN_PEERS + 1)) {
        peers.add(candidate);
      }
    }
    return new ClockMembers(
        nodeIds.stream().filter(id -> id != nodeId).toList(), List.copyOf(peers));
  }
}
