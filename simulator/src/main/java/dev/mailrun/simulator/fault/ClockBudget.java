package dev.mailrun.simulator.fault;

import dev.mailrun.cluster.ClusterMember;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Allows one wrong wall clock at a time, and any number of suspensions. It also bounds the lag of
 * cluster time, which is zero unless a suspension overlaps another suspension or a wrong wall
 * clock: the nodes then cannot tell it from a step of their wall clocks.
 */
final class ClockBudget {
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, SimulatedProcess> unconfirmedProcesses = new HashMap<>();
  private boolean faultsOverlapped;
  private int suspensionCount;
  private long suspensionStartNanos;
  private long suspendedNanos;

  ClockBudget(Scheduler scheduler, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
  }

  /** Returns whether the wall clock of {@code node} may become wrong, and if so records that. */
  boolean tryBreakWallClock(SimulatedNode node) {
    if (!cluster.getNodes().stream()
        .allMatch(other -> other.equals(node) || isWallCorrect(other))) {
      return false;
    }
    faultsOverlapped |= !cluster.getNodes().stream().allMatch(this::hasConfirmedTime);
    return true;
  }

  void recordSuspension(SimulatedNode node, SimulatedProcess process) {
    for (SimulatedNode other : cluster.getNodes()) {
      faultsOverlapped |= !isWallCorrect(other) || !(other.equals(node) || hasConfirmedTime(other));
    }
    unconfirmedProcesses.put(node, process);
    if (suspensionCount++ == 0) {
      suspensionStartNanos = scheduler.getNowNanos();
    }
  }

  void recordResumption() {
    if (--suspensionCount == 0) {
      suspendedNanos += scheduler.getNowNanos() - suspensionStartNanos;
    }
  }

  /** Returns zero, or after an overlap the time during which some machine was suspended. */
  Duration getMaxLag() {
    long currentNanos = suspensionCount == 0 ? 0 : scheduler.getNowNanos() - suspensionStartNanos;
    return Duration.ofNanos(faultsOverlapped ? suspendedNanos + currentNanos : 0);
  }

  private static boolean isWallCorrect(SimulatedNode node) {
    return node.getMachine().getClock().isWallCorrect();
  }

  /** A suspension counts until the node has confirmed the time with its peers. */
  private boolean hasConfirmedTime(SimulatedNode node) {
    SimulatedProcess process = unconfirmedProcesses.get(node);
    if (process != null && process.isAlive()) {
      ClusterMember member = node.getMember();
      if (process.isPaused() || member == null || member.getClock().getInterval() == null) {
        return false;
      }
    }
    unconfirmedProcesses.remove(node);
    return true;
  }
}
