package dev.mailrun.simulator;

import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Operation;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.workload.ScriptedWorkflow;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Clock faults that random schedules rarely combine. */
final class ClockScenarios {
  private ClockScenarios() {}

  /** The wrong nodes are adjacent, so they sample each other. They may restart first. */
  static void runWrongMinority(Simulation simulation) {
    List<SimulatedNode> nodes = new ArrayList<>(simulation.cluster.getNodes());
    Collections.rotate(nodes, simulation.random.nextInt(nodes.size()));
    List<SimulatedNode> minority =
        nodes.subList(0, 1 + simulation.random.nextInt((nodes.size() - 1) / 2));
    setWallError(minority, Duration.ofDays(simulation.random.nextBoolean() ? 1 : -1));
    if (simulation.random.nextBoolean()) {
      nodes.forEach(SimulatedNode::kill);
      minority.forEach(SimulatedNode::start);
      simulation.scheduler.runFor(Duration.ofSeconds(3));
      simulation.faults.restartNodes();
    } else if (simulation.random.nextInt(nodes.size()) == 0) {
      simulation.scheduler.runFor(Duration.ofMinutes(16));
    }
    runWorkload(simulation);
  }

  /** Log time runs a day ahead, and then the cluster restarts with corrected clocks. */
  static void runCorrectedClocks(Simulation simulation) {
    restartWithWallError(simulation, Duration.ofDays(1));
    if (simulation.random.nextBoolean()) {
      // The runs are then still runnable at the rewind.
      simulation.cluster.getWorkers().forEach(SimulatedWorker::kill);
    }
    List<RunHistory> runs = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      runs.add(simulation.history.addRun(List.of(new Operation.Step())));
      simulation.clients.start(runs.getLast(), ScriptedWorkflow.NAME);
    }
    simulation.cluster.waitUntil(
        "the runs have started", simulation.clients::isIdle, Simulation.PROGRESS_TIMEOUT);
    restartWithWallError(simulation, Duration.ZERO);
    simulation.cluster.getWorkers().forEach(SimulatedWorker::start);
    runWorkload(simulation);
  }

  /** One machine is suspended, and the other nodes restart or are cut off at about that time. */
  static void runSuspendedSurvivor(Simulation simulation) {
    List<FaultKind> peerFaults =
        List.of(FaultKind.KILL_NODE, FaultKind.ISOLATE_NODE, FaultKind.POWER_LOSS)
            .subList(0, simulation.random.nextInt(1, 4));
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    SimulatedNode survivor = nodes.get(simulation.random.nextInt(nodes.size()));
    for (SimulatedNode node : nodes) {
      FaultKind kind =
          node.equals(survivor)
              ? FaultKind.SUSPEND_MACHINE
              : peerFaults.get(simulation.random.nextInt(peerFaults.size()));
      Duration duration = Duration.ofMillis(simulation.random.nextLong(4_000));
      simulation.scheduler.schedule(
          Duration.ofMillis(simulation.random.nextLong(500, 1_500)),
          () -> simulation.faults.inject(kind, node, duration));
    }
    runWorkload(simulation);
  }

  static void restartWithWallError(Simulation simulation, Duration error) {
    simulation.cluster.getNodes().forEach(SimulatedNode::kill);
    setWallError(simulation.cluster.getNodes(), error);
    simulation.faults.restartNodes();
  }

  static void setWallError(List<SimulatedNode> nodes, Duration error) {
    nodes.forEach(node -> node.getMachine().getClock().setWallError(error, 0));
  }

  private static void runWorkload(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(10);
    workloads.planFamilies(2);
    simulation.scheduler.runFor(Duration.ofMillis(Workloads.DURATION_MILLIS));
    simulation.heal();
  }
}
