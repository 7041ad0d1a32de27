package dev.mailrun.cluster.member;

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
   *
   * <p>The only voter of all groups does not count dead nodes, so that it can establish time
   * without them. The other nodes then count only it, so that they establish no time of their own.
   */
  static ClockMembers choosePeers(Topology topology, int nodeId) {
    List<Integer> voterIds =
        topology.listGroups().stream()
            .flatMap(group -> group.getReplicaNodeIdsList().stream())
            .distinct()
            .limit(2)
            .toList();
    boolean hasOneVoter = voterIds.size() == 1;
    if (hasOneVoter && !voterIds.contains(nodeId)) {
      return new ClockMembers(voterIds, voterIds, /* isOnlyVoter= */ false);
    }
    boolean isOnlyVoter = false;
    SortedSet<Integer> peers = new TreeSet<>();
    for (PartitionInfo partition : topology.getMap().getPartitionsList()) {
      List<Integer> nodeIds = Topology.listInvolvedNodeIds(partition);
      if (nodeIds.contains(nodeId)) {
        peers.addAll(nodeIds);
        isOnlyVoter |= partition.getReplicaNodeIdsList().equals(List.of(nodeId));
      }
    }
    peers.remove(nodeId);
    List<Integer> bannedIds = topology.getMap().getBannedNodeIdsList();
    peers.removeAll(bannedIds);
    List<Integer> nodeIds =
        topology.getMap().getNodesList().stream()
            .map(NodeInfo::getId)
            .filter(id -> !bannedIds.contains(id) && (!hasOneVoter || topology.isAlive(id)))
            .toList();
    int ownIndex = nodeIds.indexOf(nodeId);
    for (int distance = 1; distance <= nodeIds.size() && peers.size() < MIN_PEERS; distance++) {
      int candidate = nodeIds.get((ownIndex + distance) % nodeIds.size());
      if (candidate != nodeId && (topology.isAlive(candidate) || nodeIds.size() <= MIN_PEERS + 1)) {
        peers.add(candidate);
      }
    }
    return new ClockMembers(
        nodeIds.stream().filter(id -> id != nodeId).toList(), List.copyOf(peers), isOnlyVoter);
  }
}
