package dev.mailrun.simulator;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * What happens to a cluster while the scenario of one feature runs its load: nothing, random
 * faults, splits and moves with crashes, or a backup that is later restored into another cluster.
 */
final class Disruption {
  static final Duration PERIOD = Duration.ofSeconds(4);

  private enum Kind {
    NONE,
    FAULTS,
    RECONFIGURATION,
    BACKUP
  }

  private final Simulation simulation;
  private final SplittableRandom random;
  private final List<WorkflowDefinition<?>> workflows;
  private final Kind kind;
  private final List<RunRow> backupRows = new ArrayList<>();

  /** Adds a worker for {@code workflows}. */
  Disruption(Simulation simulation, List<WorkflowDefinition<?>> workflows) {
    this.simulation = simulation;
    this.workflows = workflows;
    random = simulation.random.split();
    kind = Kind.values()[random.nextInt(Kind.values().length)];
    simulation.cluster.addWorker(workflows);
  }

  /** Runs the simulation for at least {@link #PERIOD}, and ends all faults. */
  void runAndHeal(Runnable beforeBackup) {
    switch (kind) {
      case NONE -> {}
      case FAULTS -> simulation.faults.planRandomFaults(PERIOD);
      case RECONFIGURATION -> {
        simulation.cluster.addNode();
        simulation.faults.planRandomFaults(PERIOD, FaultKind.ADD_NODE, FaultKind.DRAIN_NODE);
        simulation.faults.planCrashAtRandomStage();
      }
      case BACKUP -> {
        simulation.faults.planFaults(PERIOD, RestoreScenario.FAULT_KINDS, Duration.ofSeconds(1));
        simulation.scheduler.runFor(drawDelay());
        beforeBackup.run();
        simulation.cluster.waitUntil(
            "a backup is complete",
            () ->
                backupRows.addAll(
                    new SimulatedBackup(simulation.scheduler, random).readRows(simulation.cluster)),
            Operator.TIMEOUT);
      }
    }
    simulation.scheduler.runFor(PERIOD);
    simulation.heal();
  }

  /** Returns a time within {@link #PERIOD}. */
  Duration drawDelay() {
    return new Latency(0, PERIOD.toNanos()).draw(random);
  }

  /**
   * If there was a backup, restores it and passes its cluster, which holds its timeouts, to {@code
   * check}.
   */
  void checkRestoredCluster(Consumer<SimulatedCluster> check) {
    if (kind != Kind.BACKUP) {
      return;
    }
    var target =
        new SimulatedCluster(
            simulation.scheduler, ClusterShape.draw(random), workflows, random.split());
    target.initializeForRestore();
    target.startWorkers();
    new Operator(simulation.scheduler, target, random)
        .restoreRows(backupRows, PartitionEngine.STATE_MACHINE_VERSION);
    check.accept(target);
    target.getNodes().forEach(SimulatedNode::kill);
    target.getWorkers().forEach(SimulatedWorker::kill);
  }
}
