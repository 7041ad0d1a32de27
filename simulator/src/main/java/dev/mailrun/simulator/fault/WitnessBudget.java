package dev.mailrun.simulator.fault;

import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a witness available for a loss of data that only peers can notice. Without a peer that
 * remembers the data and answers after the restart, that loss is undetectable.
 */
final class WitnessBudget {
  /** Enough for a restarted node to hear from every peer. */
  static final Duration WITNESS_TIME = Duration.ofMillis(700);

  record ActiveFault(FaultKind kind, SimulatedNode node) {
    boolean canAffect(List<SimulatedNode> nodes) {
      return switch (kind.getScope()) {
        case NO_WITNESS -> false;
        case TARGET_NODE -> nodes.contains(node);
        case ANY_NODE -> true;
      };
    }
  }

  private final Scheduler scheduler;
  private final List<ActiveFault> activeFaults = new ArrayList<>();
  private List<SimulatedNode> reservedNodes = List.of();
  private long reservationEndNanos;

  WitnessBudget(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void recordStart(ActiveFault fault) {
    activeFaults.add(fault);
  }

  void recordEnd(ActiveFault fault) {
    activeFaults.remove(fault);
  }

  boolean mustPostpone(ActiveFault fault) {
    return scheduler.getNowNanos() < reservationEndNanos && fault.canAffect(reservedNodes);
  }

  /** Returns whether {@code nodes} have been running for a while, and no fault affects them. */
  boolean canReserve(List<SimulatedNode> nodes) {
    return scheduler.getNowNanos() >= reservationEndNanos
        && activeFaults.stream().noneMatch(fault -> fault.canAffect(nodes))
        && nodes.stream()
            .allMatch(node -> node.getUptime().compareTo(WITNESS_TIME) > 0 && !node.hasSlowDisk());
  }

  /**
   * Postpones faults that affect {@code nodes} until one of them has restarted and heard the rest.
   */
  void reserve(List<SimulatedNode> nodes, Duration timeUntilRestart) {
    reservedNodes = nodes;
    reservationEndNanos = scheduler.getNowNanos() + timeUntilRestart.plus(WITNESS_TIME).toNanos();
  }
}
