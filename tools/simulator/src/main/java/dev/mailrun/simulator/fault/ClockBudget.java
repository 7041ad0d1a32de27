package dev.mailrun.simulator.fault;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Allows wrong wall clocks on a minority of the nodes, and any number of suspensions. It also
 * bounds the lag of cluster time, which is zero unless nodes cannot tell a suspension from a step
 * of their wall clocks. That needs a clock fault on another node at the same time, or a wrong wall
 * clock on the suspended node and a peer that has restarted since. Beside a long suspension, a
 * reboot is such a clock fault, because it resets the monotonic clock.
 */
final class ClockBudget {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  /** The largest step of a majority that may be followed at once, less the clocks' resolution. */
  private static final Duration MAX_UNQUARANTINED_STEP = Duration.ofMillis(1_490);

  private record Suspension(SimulatedNode node, SimulatedProcess process, int peerStartCount) {}

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, Suspension> unconfirmedSuspensions = new HashMap<>();
  private final List<Suspension> suspensionsWithWrongWall = new ArrayList<>();
  private boolean faultsOverlapped;
  private int plannedRemovalCount;
  private int suspensionCount;
  private long suspensionStartNanos;
  private long suspendedNanos;

  ClockBudget(Scheduler scheduler, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
  }

  void recordPlannedRemoval() {
    plannedRemovalCount++;
  }

  /** Returns whether the wall clock of {@code node} may become wrong, and if so records that. */
  boolean tryBreakWallClock(SimulatedNode node) {
    long wrongCount =
        cluster.getNodes().stream()
            .filter(other -> other.equals(node) || !isWallCorrect(other))
            .count();
    int minNodeCount = cluster.getShape().nodeCount() - plannedRemovalCount;
    if (wrongCount > 1 && 2 * wrongCount >= minNodeCount) {
      return false;
    }
    detectOverlap(node);
    if (!hasConfirmedTime(node)) {
      suspensionsWithWrongWall.add(unconfirmedSuspensions.get(node));
    }
    return true;
  }

  void recordSuspension(SimulatedNode node, SimulatedProcess process) {
    detectOverlap(node);
    Suspension suspension = new Suspension(node, process, countPeerStarts(node));
    unconfirmedSuspensions.put(node, suspension);
    detectRebootedPeer(node, getSuspendedTime());
    if (!isWallCorrect(node)) {
      suspensionsWithWrongWall.add(suspension);
    }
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
    boolean canLag =
        faultsOverlapped
            || suspensionsWithWrongWall.stream()
                .anyMatch(
                    suspension -> countPeerStarts(suspension.node) > suspension.peerStartCount);
    return canLag ? getSuspendedTime() : Duration.ZERO;
  }

  private Duration getSuspendedTime() {
    long currentNanos = suspensionCount == 0 ? 0 : scheduler.getNowNanos() - suspensionStartNanos;
    return Duration.ofNanos(suspendedNanos + currentNanos);
  }

  private void detectOverlap(SimulatedNode node) {
    for (SimulatedNode other : cluster.getNodes()) {
      faultsOverlapped |= !other.equals(node) && !(isWallCorrect(other) && hasConfirmedTime(other));
    }
  }

  private void detectRebootedPeer(SimulatedNode node, Duration previouslySuspended) {
    scheduler.schedule(
        POLL_INTERVAL,
        () -> {
          if (!hasConfirmedTime(node)) {
            faultsOverlapped |=
                getSuspendedTime().minus(previouslySuspended).compareTo(MAX_UNQUARANTINED_STEP) > 0
                    && cluster.getNodes().stream()
                        .anyMatch(other -> !other.equals(node) && lacksTimeAfterReboot(other));
            detectRebootedPeer(node, previouslySuspended);
          }
        });
  }

  private static boolean lacksTimeAfterReboot(SimulatedNode node) {
    return node.getProcess() != null
        && node.getMachine().getClock().hasRebooted()
        && !node.isReady();
  }

  private int countPeerStarts(SimulatedNode node) {
    return cluster.getNodes().stream().mapToInt(SimulatedNode::getStartCount).sum()
        - node.getStartCount();
  }

  private static boolean isWallCorrect(SimulatedNode node) {
    return node.getMachine().getClock().isWallCorrect();
  }

  /** A suspension counts until the node has confirmed the time with its peers. */
  private boolean hasConfirmedTime(SimulatedNode node) {
    Suspension suspension = unconfirmedSuspensions.get(node);
    if (suspension != null && suspension.process.isAlive()) {
      ClusterMember member = node.getMember();
      if (suspension.process.isPaused()
          || member == null
          || member.getClock().getInterval() == null) {
        return false;
      }
    }
    unconfirmedSuspensions.remove(node);
    return true;
  }
}
