package dev.mailrun.transport.client;

import dev.mailrun.protocol.PartitionInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * What a client believes about the leader of one partition. While the leader is unknown the route
 * is suspended: operations wait here and only one probes the replicas at a time, so an election
 * does not multiply the load on the surviving nodes.
 */
final class Route {
  final SequencedSet<Operation> waitingOperations = new LinkedHashSet<>();
  int targetNodeId;
  boolean suspended;
  boolean probeScheduled;
  private List<Integer> replicaNodeIds;

  Route(PartitionInfo partition) {
    replicaNodeIds = listCandidates(partition);
    targetNodeId = replicaNodeIds.getFirst();
  }

  void updateReplicas(PartitionInfo partition) {
    replicaNodeIds = listCandidates(partition);
    if (!replicaNodeIds.contains(targetNodeId)) {
      targetNodeId = replicaNodeIds.getFirst();
    }
  }

  int getReplicaCount() {
    return replicaNodeIds.size();
  }

  void selectNextReplica() {
    int nextIndex = (replicaNodeIds.indexOf(targetNodeId) + 1) % replicaNodeIds.size();
    targetNodeId = replicaNodeIds.get(nextIndex);
  }

  /** During a move, the new replica may lead before the map lists it as a replica. */
  private static List<Integer> listCandidates(PartitionInfo partition) {
    return Stream.concat(
            partition.getReplicaNodeIdsList().stream(), partition.getTargetNodeIdsList().stream())
        .distinct()
        .toList();
  }
}
