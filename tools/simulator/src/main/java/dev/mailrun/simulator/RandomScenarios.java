package dev.mailrun.simulator;

import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;

/** Random workloads under random faults. One seed in eight has no fault and strict time limits. */
final class RandomScenarios {
  private static final Duration DURATION = Duration.ofMillis(Workloads.DURATION_MILLIS);
  private static final int STORM_DEADLINE_MILLIS = 2_500;

  /** A start, two commits, an expiry and some sends, with the retries of each. */
  private static final int MAX_COMMANDS_PER_STORM_RUN = 10;

  private RandomScenarios() {}

  static void runRace(Simulation simulation) {
    simulation.createWorkloads().planRace(15, 8);
    runWithRandomFaults(simulation);
  }

  /** 5,000 waits a second, for a whole second. */
  static void runSustainedRace(Simulation simulation) {
    simulation.createWorkloads().planRace(5_000, 1);
    runWithRandomFaults(simulation);
  }

  static void runDuplicates(Simulation simulation) {
    simulation.createWorkloads().planDuplicates(15);
    runWithRandomFaults(simulation);
  }

  static void runMixed(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(10);
    workloads.planFamilies(3);
    runWithRandomFaults(simulation);
  }

  /** Nodes join, drain and leave, so partitions split and move while other faults strike. */
  static void runReconfiguration(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(6);
    workloads.planFamilies(2);
    workloads.planDuplicates(4);
    simulation.cluster.addNode();
    simulation.faults.drawWitnessDirectories();
    simulation.faults.planRandomFaults(
        DURATION, FaultKind.ADD_NODE, FaultKind.DRAIN_NODE, FaultKind.REMOVE_NODE);
    simulation.faults.planCrashAtRandomStage();
    simulation.faults.planCrashAtRandomStage();
    simulation.scheduler.runFor(DURATION);
    simulation.heal();
  }

  /** Each workflow has its own workers, and a zone may fail. */
  static void runLargeCluster(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(12);
    workloads.planFamilies(3);
    workloads.planRace(10, 4);
    simulation.faults.drawWitnessDirectories();
    simulation.faults.planRandomFaults(DURATION, FaultKind.ZONE_POWER_LOSS);
    simulation.scheduler.runFor(DURATION);
    simulation.heal();
  }

  /** A leader dies in the middle of the storm, while commits lag by up to seconds. */
  static void runStorm(Simulation simulation) {
    int runCount = 80;
    simulation.createWorkloads().planStorm(runCount, STORM_DEADLINE_MILLIS);
    if (drawFaultFree(simulation)) {
      simulation.scheduler.runFor(DURATION);
    } else {
      simulation.faults.planRandomFaults(DURATION);
      simulation.scheduler.runFor(Duration.ofMillis(STORM_DEADLINE_MILLIS - 100));
      Latency diskLatency = Latency.ofMillis(5, simulation.random.nextBoolean() ? 50 : 2_000);
      simulation.cluster.getNodes().forEach(node -> node.setSlowDiskLatency(diskLatency));
      simulation.scheduler.runFor(Duration.ofMillis(100).plus(diskLatency.draw(simulation.random)));
      simulation
          .cluster
          .findLeader("run-0")
          .ifPresent(leader -> simulation.faults.inject(FaultKind.POWER_LOSS, leader, DURATION));
      simulation.scheduler.runFor(Duration.ofSeconds(4));
      simulation.cluster.getNodes().forEach(node -> node.setSlowDiskLatency(null));
      simulation.heal();
    }
    simulation.addFinalCheck(() -> checkLogLength(simulation, runCount));
  }

  private static void checkLogLength(Simulation simulation, int runCount) {
    long commandCount =
        simulation.cluster.getNodes().stream()
            .mapToLong(SimulatedNode::getProposedCommandCount)
            .sum();
    if (commandCount < runCount || commandCount > (long) MAX_COMMANDS_PER_STORM_RUN * runCount) {
      throw new Violation("storm", runCount + " runs took " + commandCount + " commands");
    }
  }

  private static void runWithRandomFaults(Simulation simulation) {
    if (drawFaultFree(simulation)) {
      simulation.scheduler.runFor(DURATION);
      return;
    }
    simulation.faults.drawWitnessDirectories();
    simulation.faults.planRandomFaults(DURATION);
    simulation.scheduler.runFor(DURATION);
    simulation.heal();
  }

  private static boolean drawFaultFree(Simulation simulation) {
    return simulation.random.nextInt(8) == 0;
  }
}
