package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
  /** A transfer of leadership takes a few round trips, and an election after a failure a second. */
  private static final long MIN_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private static final long MAX_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

  final SequencedSet<Operation> waitingOperations = new LinkedHashSet<>();
  int targetNodeId;
  boolean suspended;
  boolean probeScheduled;
  private List<Integer> replicaNodeIds;
  private long probeIntervalNanos = MIN_PROBE_INTERVAL_NANOS;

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

  /** Returns the mean delay of the next probe, which grows until a leader has answered. */
  long takeProbeIntervalNanos() {
    long intervalNanos = probeIntervalNanos;
    probeIntervalNanos = Math.min(intervalNanos * 5 / 4, MAX_PROBE_INTERVAL_NANOS);
    return intervalNanos;
  }

  /** Records that a leader has answered, and returns whether the route was suspended. */
  boolean resume() {
    boolean wasSuspended = suspended;
    suspended = false;
    probeIntervalNanos = MIN_PROBE_INTERVAL_NANOS;
    return wasSuspended;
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
