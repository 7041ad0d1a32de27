package dev.mailrun.simulator;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An emptied node with a slow disk receives snapshots while their runs keep changing. The final
 * comparison of the replicas shows a change that a transfer has lost or repeated.
 */
final class RefillScenario {
  private static final Duration DURATION = Duration.ofMillis(Workloads.DURATION_MILLIS);

  /** By then, no node uses a report that the emptied one sent before it stopped. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

  private RefillScenario() {}

  /** Snapshots are divided into ranges only if their chunks are small and the partitions large. */
  static ClusterShape drawShape(RandomGenerator random) {
    return Stream.generate(() -> ClusterShape.drawForHighLoad(random))
        .filter(
            shape -> shape.smallBuffers() && shape.partitionCount() == 1 && shape.nodeCount() == 3)
        .findFirst()
        .orElseThrow();
  }

  static void run(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(400);
    workloads.planFamilies(10);
    simulation.scheduler.runFor(Latency.ofMillis(500, 2_500).draw(simulation.random));
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    SimulatedNode node = nodes.get(simulation.random.nextInt(nodes.size()));
    simulation.faults.inject(FaultKind.EMPTY_DISK, node, Duration.ofMillis(10));
    node.setSlowDiskLatency(Latency.ofMillis(1, simulation.random.nextInt(2, 200)));
    simulation.faults.planFaults(
        DURATION,
        List.of(FaultKind.KILL_NODE, FaultKind.PAUSE_NODE, FaultKind.DROP_AND_REPEAT_FRAMES),
        Duration.ofSeconds(1));
    simulation.scheduler.schedule(REPORT_TIMEOUT, () -> checkNoOtherNodeIsSpare(simulation, node));
    simulation.scheduler.runFor(DURATION);
    node.setSlowDiskLatency(null);
    simulation.heal();
  }

  /** A node with a damaged archive must not stop while another one awaits its state. */
  private static void checkNoOtherNodeIsSpare(Simulation simulation, SimulatedNode emptied) {
    for (SimulatedNode node : simulation.cluster.getNodes()) {
      ReplicaManager replicas = findReplicas(node);
      if (!node.equals(emptied)
          && replicas != null
          && replicas.canGroupsSpareNode()
          && node.isServing()
          && emptied.listReplicas().stream().anyMatch(replica -> replica.appliedIndex() == 0)) {
        throw new Violation("refill", node + " counts on the replicas of " + emptied);
      }
    }
  }

  private static @Nullable ReplicaManager findReplicas(SimulatedNode node) {
    ClusterMember member = node.getMember();
    return member == null ? null : member.findReplicas();
  }
}
