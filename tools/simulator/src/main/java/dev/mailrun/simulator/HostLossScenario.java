package dev.mailrun.simulator;

import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * Hosts run unequal numbers of nodes, which have no zones and differ in their addresses. One host
 * is destroyed under load, while nodes join or drain. No group may need an operator.
 */
final class HostLossScenario {
  private static final Duration DURATION = Duration.ofMillis(Workloads.DURATION_MILLIS);

  private HostLossScenario() {}

  static void run(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(8);
    workloads.planFamilies(2);
    for (int count = simulation.random.nextInt(3); count > 0; count--) {
      simulation.cluster.addNode();
    }
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    List<SimulatedNode> drainedHost = drawHost(simulation, nodes);
    if (drainedHost.size() > 1 && drainedHost.getLast().isReady()) {
      simulation.faults.inject(FaultKind.DRAIN_NODE, drainedHost.getFirst(), DURATION);
    }
    simulation.scheduler.runFor(Latency.ofMillis(200, 5_000).draw(simulation.random));
    simulation.faults.destroyNodes(drawHost(simulation, nodes));
    simulation.scheduler.runFor(DURATION);
    simulation.heal();
    simulation.addFinalCheck(() -> checkSpread(simulation));
  }

  /** Draws a host, among those of the initial nodes. */
  private static List<SimulatedNode> drawHost(Simulation simulation, List<SimulatedNode> nodes) {
    int index = simulation.random.nextInt(simulation.cluster.getShape().nodeCount());
    long bootId = nodes.get(index).getHostBootId();
    return nodes.stream().filter(node -> node.getHostBootId() == bootId).toList();
  }

  private static void checkSpread(Simulation simulation) {
    simulation.waitUntilReplicasConverge();
    simulation.cluster.waitUntil(
        "every group has a leader",
        () -> simulation.cluster.findLeadersOfAllGroups() != null,
        Simulation.PROGRESS_TIMEOUT);
    List<SimulatedNode> servingNodes =
        simulation.cluster.getNodes().stream().filter(SimulatedNode::isServing).toList();
    long hostCount = countHosts(servingNodes);
    for (ReplicaStatus leader :
        Objects.requireNonNull(simulation.cluster.findLeadersOfAllGroups()).values()) {
      List<SimulatedNode> voters =
          servingNodes.stream().filter(n -> leader.voters().contains(n.getLastNodeId())).toList();
      if (countHosts(voters) < Math.min(voters.size(), hostCount)) {
        throw new Violation(
            "placement",
            "group %d has two of %s on one of %d hosts"
                .formatted(leader.groupId(), voters, hostCount));
      }
    }
  }

  private static long countHosts(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getHostBootId).distinct().count();
  }
}
