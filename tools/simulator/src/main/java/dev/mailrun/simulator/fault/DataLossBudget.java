package dev.mailrun.simulator.fault;

import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Limits the nodes that have lost synced data, and have not yet been refilled or replaced, to a
 * minority of the replication factor. More would make a group wait for a forced recovery.
 */
final class DataLossBudget {
  /** After this long, no leader still reports a previous process of the node as in sync. */
  private static final Duration MIN_UPTIME = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, Integer> nodeIdsByDamagedNode = new LinkedHashMap<>();

  DataLossBudget(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns whether {@code node} may lose its data now, and if so charges for it. */
  boolean tryCharge(SimulatedNode node) {
    if (node.getLastNodeId() == 0) {
      return false;
    }
    releaseRecoveredNodes();
    if (!isCharged(node)
        && nodeIdsByDamagedNode.size() >= cluster.getShape().replicationFactor() / 2) {
      return false;
    }
    nodeIdsByDamagedNode.put(node, node.getLastNodeId());
    return true;
  }

  private boolean isCharged(SimulatedNode node) {
    return nodeIdsByDamagedNode.containsKey(node);
  }

  boolean isUnused() {
    releaseRecoveredNodes();
    return nodeIdsByDamagedNode.isEmpty();
  }

  private void releaseRecoveredNodes() {
    nodeIdsByDamagedNode
        .entrySet()
        .removeIf(
            damaged ->
                damaged.getKey().getUptime().compareTo(MIN_UPTIME) >= 0
                    && damaged.getKey().listReplicas().stream().noneMatch(ReplicaStatus::suspect)
                    && cluster.isInSyncOrRemoved(damaged.getKey(), damaged.getValue()));
  }
}
