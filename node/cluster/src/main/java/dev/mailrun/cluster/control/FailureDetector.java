package dev.mailrun.cluster.control;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.map.FailureDomains;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.NodeState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the nodes that have stopped reporting, during one controller leadership. It counts the
 * controller's own ticks, so that a pause of the controller does not make other nodes look dead.
 */
final class FailureDetector {
  /**
   * When this many nodes, and this fraction of all, are dead at once, the likely cause is a network
   * or power fault that will end. Copying their data would only load the remaining nodes. The nodes
   * of one host among several are a single failure.
   */
  private static final int MASS_FAILURE_NODE_COUNT = 3;

  private static final double MASS_FAILURE_FRACTION = 0.05;
  private static final int MASS_FAILURE_DELAY_FACTOR = 10;

  private final long timeoutTicks;
  private final long repairDelayTicks;
  private final Map<Integer, Long> deathTicksByNodeId = new HashMap<>();
  private long tickCount;
  private long massFailureEndTick;

  FailureDetector(ClusterTimeouts timeouts, ClusterMap map) {
    this.timeoutTicks = timeouts.countIntervals(timeouts.nodeTimeout());
    this.repairDelayTicks = timeouts.countIntervals(timeouts.repairDelay());
    // Live nodes get a second timeout to find the new leader.
    for (NodeInfo node : map.getNodesList()) {
      boolean dead = node.getState() == NodeState.NODE_STATE_DEAD;
      deathTicksByNodeId.put(node.getId(), dead ? 0 : 2 * timeoutTicks);
    }
  }

  void tick(ClusterMap map) {
    tickCount++;
    Set<Integer> nodeIds =
        map.getNodesList().stream().map(NodeInfo::getId).collect(Collectors.toSet());
    deathTicksByNodeId.keySet().retainAll(nodeIds);
    nodeIds.forEach(nodeId -> deathTicksByNodeId.putIfAbsent(nodeId, tickCount + timeoutTicks));
  }

  void recordReport(int nodeId) {
    deathTicksByNodeId.put(nodeId, tickCount + timeoutTicks);
  }

  boolean isDead(int nodeId) {
    return deathTicksByNodeId.getOrDefault(nodeId, Long.MAX_VALUE) <= tickCount;
  }

  /** Returns the dead nodes that are given up, and whose replicas are due to be rebuilt. */
  Set<Integer> findLostNodeIds(ClusterMap map) {
    Set<Integer> holderIds = new HashSet<>(map.getControllerNodeIdsList());
    map.getPartitionsList().forEach(p -> holderIds.addAll(p.getReplicaNodeIdsList()));
    List<NodeInfo> deadNodes = map.getNodesList().stream().filter(n -> isDead(n.getId())).toList();
    if (isMassFailure(
        map, deadNodes.stream().filter(n -> holderIds.contains(n.getId())).toList())) {
      // When the fault ends, the last nodes report some seconds after the first.
      massFailureEndTick = tickCount + 2 * timeoutTicks;
    }
    long delayTicks =
        repairDelayTicks * (tickCount < massFailureEndTick ? MASS_FAILURE_DELAY_FACTOR : 1);
    return deadNodes.stream()
        .map(NodeInfo::getId)
        .filter(id -> tickCount - deathTicksByNodeId.getOrDefault(id, 0L) >= delayTicks)
        .collect(Collectors.toSet());
  }

  private static boolean isMassFailure(ClusterMap map, List<NodeInfo> deadHolders) {
    if (deadHolders.size()
        < Math.max(MASS_FAILURE_NODE_COUNT, MASS_FAILURE_FRACTION * map.getNodesCount())) {
      return false;
    }
    var domains = new FailureDomains(map.getNodesList());
    return domains.countHosts(deadHolders) > 1 || domains.countHosts(map.getNodesList()) == 1;
  }
}
