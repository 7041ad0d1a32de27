package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.PartitionInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a client believes about the leader of one partition. While the leader is unknown the route
 * is suspended: operations wait here and only one probes the replicas at a time, so an election
 * does not multiply the load on the surviving nodes.
 */
final class Route {
  /** A transfer of leadership takes a few round trips, and an election after a failure a second. */
  private static final long MIN_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private static final long MAX_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

  /** A deposed leader behind a congested link answers too late to name its successor. */
  private static final long ANSWER_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  final SequencedSet<Operation> waitingOperations = new LinkedHashSet<>();
  final CommandWindow window = new CommandWindow();
  final RetryBudget retries = new RetryBudget();
  int targetNodeId;

  /** The node that last answered as the leader, or 0. */
  int confirmedNodeId;

  /** A leader to which this client has no connection, so that the target relays to it, or 0. */
  int unreachableNodeId;

  boolean suspended;
  boolean probeScheduled;
  private List<Integer> replicaNodeIds;
  private long probeIntervalNanos = MIN_PROBE_INTERVAL_NANOS;

  /** One command in flight, whose age stands for that of all. */
  private @Nullable Operation sample;

  private int sampleAttemptNumber;
  private boolean sampleOverdue;
  private long sampleDeadlineNanos;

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

  void changeLeader(int nodeId, long nowNanos) {
    if (confirmedNodeId != 0) {
      // The window counts no queries, which only the queue of a suspended route shows.
      int pendingCount = Math.max(window.getPendingCount(), waitingOperations.size());
      retries.recordLeaderChange(pendingCount, nowNanos);
      window.removeLimit();
    }
    confirmedNodeId = nodeId;
  }

  /** Records that a leader has answered, and returns whether the route was suspended. */
  boolean resume() {
    boolean wasSuspended = suspended;
    suspended = false;
    probeIntervalNanos = MIN_PROBE_INTERVAL_NANOS;
    return wasSuspended;
  }

  void recordAttempt(Operation operation, long nowNanos) {
    if (findSampleConnection() == null && !(operation.call instanceof Call.OfQuery)) {
      sample = operation;
      sampleAttemptNumber = operation.attemptCount;
      sampleDeadlineNanos = nowNanos + ANSWER_TIMEOUT_NANOS;
    }
  }

  /** Returns true once in each {@link #ANSWER_TIMEOUT_NANOS} for which a command is unanswered. */
  boolean pollOverdue(long nowNanos) {
    if (findSampleConnection() == null || nowNanos - sampleDeadlineNanos <= 0) {
      return false;
    }
    sampleDeadlineNanos = nowNanos + ANSWER_TIMEOUT_NANOS;
    sampleOverdue = true;
    return true;
  }

  /** Returns the connection to a former leader that still owes an overdue answer, if any. */
  @Nullable NodeConnection findStalledConnection(int leaderNodeId) {
    NodeConnection connection = findSampleConnection();
    return sample != null
            && sampleOverdue
            && sample.lastNodeId != leaderNodeId
            && unreachableNodeId == 0
        ? connection
        : null;
  }

  private @Nullable NodeConnection findSampleConnection() {
    NodeConnection connection =
        sample == null ? null : sample.findConnectionOfAttempt(sampleAttemptNumber);
    if (connection == null) {
      sample = null;
      sampleOverdue = false;
    }
    return connection;
  }

  List<Integer> getReplicaNodeIds() {
    return replicaNodeIds;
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
