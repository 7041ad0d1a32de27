package dev.mailrun.simulator.fault;

import dev.mailrun.cluster.ClusterMember;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import java.util.HashMap;
import java.util.Map;

/**
 * Allows one node at a time to have a wrong clock, which is what P6 assumes. A suspension stops the
 * monotonic clock, so it counts until the node has confirmed the time with its peers: two nodes
 * that wake together cannot tell their suspension from a step of both wall clocks.
 */
final class ClockBudget {
  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, SimulatedProcess> suspendedProcesses = new HashMap<>();

  ClockBudget(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  boolean canBreakClock(SimulatedNode node) {
    return cluster.getNodes().stream().allMatch(other -> other.equals(node) || isCorrect(other));
  }

  void recordSuspension(SimulatedNode node, SimulatedProcess process) {
    suspendedProcesses.put(node, process);
  }

  private boolean isCorrect(SimulatedNode node) {
    SimulatedProcess suspended = suspendedProcesses.get(node);
    if (suspended != null && suspended.isAlive()) {
      ClusterMember member = node.getMember();
      ClusterClock.Interval interval =
          suspended.isPaused() || member == null ? null : member.getClock().getInterval();
      if (interval == null) {
        return false;
      }
    }
    suspendedProcesses.remove(node);
    return node.getMachine().getClock().isWallCorrect();
  }
}
