package dev.mailrun.simulator.fault;

import dev.mailrun.cluster.ClusterMember;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Limits the nodes that have lost synced data, and have not yet been refilled or replaced. A
 * minority of the replication factor is always allowed, and more if each committed entry keeps a
 * copy.
 */
final class DataLossBudget {
  /** After this long, no leader still reports a previous process of the node as in sync. */
  private static final Duration MIN_UPTIME = Duration.ofSeconds(1);

  private record Loss(int nodeId, boolean needsWitness, boolean permanent) {}

  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, Loss> losses = new LinkedHashMap<>();
  private long majorityLossCount;

  DataLossBudget(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns whether the running {@code node} may lose its data now, and if so charges for it. */
  boolean tryCharge(FaultKind kind, SimulatedNode node) {
    ClusterMember member = node.getMember();
    if (member == null || member.getNodeId() == 0) {
      return false;
    }
    releaseRecoveredNodes();
    Loss previous = losses.get(node);
    boolean needsWitness = kind.needsWitness() || (previous != null && previous.needsWitness);
    Loss loss = new Loss(member.getNodeId(), needsWitness, kind == FaultKind.DESTROY_NODE);
    List<Loss> allLosses =
        Stream.concat(losses.values().stream().filter(l -> !l.equals(previous)), Stream.of(loss))
            .toList();
    if (allLosses.size() > getMinorityCount()) {
      if (!isRecoverable(allLosses)) {
        return false;
      }
      majorityLossCount++;
    }
    losses.put(node, loss);
    return true;
  }

  /** Returns how many losses exceeded a minority of the replication factor. */
  long getMajorityLossCount() {
    return majorityLossCount;
  }

  boolean isUnused() {
    releaseRecoveredNodes();
    return losses.isEmpty();
  }

  private int getMinorityCount() {
    return cluster.getShape().replicationFactor() / 2;
  }

  /**
   * A group without an intact majority needs every voter to answer. A majority that was rolled back
   * together has no witness among itself, and all voters of an old configuration could revive it.
   */
  private boolean isRecoverable(List<Loss> allLosses) {
    return allLosses.stream().noneMatch(Loss::permanent)
        && allLosses.size() < cluster.getShape().replicationFactor()
        && allLosses.stream().filter(Loss::needsWitness).count() <= getMinorityCount()
        && SurvivingCopies.exist(cluster, allLosses.stream().map(Loss::nodeId).toList());
  }

  private void releaseRecoveredNodes() {
    losses
        .entrySet()
        .removeIf(
            damaged ->
                damaged.getKey().getUptime().compareTo(MIN_UPTIME) >= 0
                    && damaged.getKey().listReplicas().stream().noneMatch(ReplicaStatus::suspect)
                    && cluster.isInSyncOrRemoved(damaged.getKey(), damaged.getValue().nodeId));
  }
}
