package dev.mailrun.simulator;

import dev.mailrun.simulator.cluster.NodeStorage;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Workloads;
import dev.mailrun.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** A restarted node's files look intact, but are not what it has acknowledged. */
final class StaleDiskScenarios {
  private StaleDiskScenarios() {}

  /** Files are restored over a directory while no running peer knows of anything newer. */
  static void restoreFilesWithoutWitness(Simulation simulation) {
    MemoryDisk.RestoreTool[] tools = MemoryDisk.RestoreTool.values();
    MemoryDisk.RestoreTool tool = tools[simulation.random.nextInt(tools.length)];
    restoreWithoutWitness(
        simulation,
        NodeStorage::copyFiles,
        (storage, backup) -> storage.restoreFiles(backup, tool));
  }

  /** The same for a volume snapshot. */
  static void restoreVolumeWithoutWitness(Simulation simulation) {
    restoreWithoutWitness(simulation, NodeStorage::copyBlocks, (_, backup) -> backup);
  }

  private static void restoreWithoutWitness(
      Simulation simulation,
      UnaryOperator<NodeStorage> takeBackup,
      BinaryOperator<NodeStorage> restoreBackup) {
    planWorkloads(simulation);
    simulation.faults.drawWitnessDirectories();
    List<SimulatedNode> nodes = new ArrayList<>(simulation.cluster.getNodes());
    Collections.shuffle(nodes, simulation.random);
    SimulatedNode restoredNode = nodes.getLast();
    List<SimulatedNode> laggingNodes = nodes.subList(0, nodes.size() / 2);

    laggingNodes.forEach(SimulatedNode::kill);
    runFor(simulation, 0, 1_000);
    NodeStorage backup = takeBackup.apply(restoredNode.getStorage());
    runFor(simulation, 1_100, 2_500);
    nodes.forEach(SimulatedNode::kill);
    restoredNode.replaceStorage(restoreBackup.apply(restoredNode.getStorage(), backup));
    if (simulation.random.nextBoolean()) {
      restoredNode.replaceStateDisk(new MemoryDisk());
    }

    restoredNode.start();
    laggingNodes.forEach(SimulatedNode::start);
    runFor(simulation, 2_000, 3_000);
    restartAndHeal(simulation);
  }

  /** Shared storage fails every node's syncs. The nodes restart, and later lose power. */
  static void losePowerAfterFailedSyncs(Simulation simulation) {
    planWorkloads(simulation);
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    // Only a batch of more than one sector leaves a gap that the next append does not cover.
    for (int count = 0; count < 5; count++) {
      runFor(simulation, 250, 700);
      nodes.forEach(
          node -> simulation.faults.inject(FaultKind.FAILED_SYNC, node, Duration.ofMillis(200)));
    }
    runFor(simulation, 500, 2_500);
    nodes.forEach(SimulatedNode::losePower);
    restartAndHeal(simulation);
  }

  private static void planWorkloads(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(8);
    workloads.planRace(5, 8);
  }

  /** Starts all nodes first, because healing may leave one down, and a suspect node needs it. */
  private static void restartAndHeal(Simulation simulation) {
    simulation.faults.restartNodes();
    simulation.scheduler.runFor(Duration.ofMillis(Workloads.DURATION_MILLIS));
    simulation.heal();
  }

  private static void runFor(Simulation simulation, int minMillis, int maxMillis) {
    simulation.scheduler.runFor(Latency.ofMillis(minMillis, maxMillis).draw(simulation.random));
  }
}
