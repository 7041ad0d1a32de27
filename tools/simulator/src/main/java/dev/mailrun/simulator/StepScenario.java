package dev.mailrun.simulator;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.ThreadedWorker;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.simulator.workload.SteppingWorkflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Runs of {@link SteppingWorkflow} while nodes restart, fail and move, and workers are replaced. In
 * half of the seeds no worker has a fault, so no step may repeat. In some, one run kills its
 * workers, and must be the only one that is parked.
 */
final class StepScenario {
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(6);
  private static final Duration MAX_NODE_FAULT = Duration.ofSeconds(4);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Latency RESTART_DELAY = Latency.ofMillis(100, 1_000);
  private static final Latency PAUSE_DURATION = Latency.ofMillis(0, 6_000);
  private static final Duration SECOND_PARKED_INTERVAL = Duration.ofSeconds(20);
  private static final int RUN_COUNT = 12;

  /** So many that each leaves some nodes of a small cluster. */
  private static final int MANY_WORKERS = 100;

  private static final int MAX_NODES_WITH_MANY_WORKERS = 8;

  /** These cut no worker off from a leader. */
  static final List<FaultKind> NODE_FAULTS =
      List.of(
          FaultKind.GRACEFUL_RESTART,
          FaultKind.KILL_NODE,
          FaultKind.POWER_LOSS,
          FaultKind.PAUSE_NODE,
          FaultKind.SLOW_DISK,
          FaultKind.ADD_NODE,
          FaultKind.DRAIN_NODE);

  private final Simulation simulation;
  private final SteppingWorkflow workflow;
  private final List<ThreadedWorker> workers = new ArrayList<>();
  private final Map<String, RunStatus> statusByRunId = new HashMap<>();
  private String buildId = "build-1";
  private boolean finished;

  private StepScenario(Simulation simulation) {
    this.simulation = simulation;
    this.workflow = new SteppingWorkflow(simulation.scheduler, simulation.random.split());
  }

  static void run(Simulation simulation) {
    runScript(simulation, StepScenario::runSteps);
  }

  /** Every worker stays healthy and reaches every running node, so no step may repeat. */
  static void runWithConnectivityFaults(Simulation simulation) {
    runScript(simulation, StepScenario::injectConnectivityFault);
  }

  private static void runScript(Simulation simulation, Consumer<StepScenario> script) {
    var scenario = new StepScenario(simulation);
    try {
      script.accept(scenario);
    } finally {
      scenario.finished = true;
      scenario.workers.forEach(ThreadedWorker::kill);
    }
  }

  private void runSteps() {
    SplittableRandom random = simulation.random;
    for (int index = 0, count = random.nextInt(1, 4); index < count; index++) {
      workers.add(startWorker(simulation.cluster.getNetwork().addMachine("threaded" + index)));
      superviseWorker(index);
    }
    for (int index = 0; index < RUN_COUNT; index++) {
      pollRun("stepping-" + index, random.nextBoolean());
    }
    boolean hasWorkerFaults = random.nextBoolean();
    for (int count = random.nextInt(4); count > 0; count--) {
      simulation.scheduler.schedule(
          new Latency(0, FAULT_PERIOD.toNanos()).draw(random), () -> stopWorker(hasWorkerFaults));
    }
    boolean hasLethalRun = hasWorkerFaults && random.nextInt(3) == 0;
    if (hasLethalRun) {
      pollRun(SteppingWorkflow.LETHAL_RUN_ID, false);
    }
    simulation.faults.planFaults(FAULT_PERIOD, NODE_FAULTS, MAX_NODE_FAULT);
    simulation.faults.planFaults(FAULT_PERIOD, NODE_FAULTS, MAX_NODE_FAULT);
    simulation.scheduler.runFor(FAULT_PERIOD);
    simulation.heal();
    if (hasLethalRun) {
      repairLethalRun();
    }
    waitForCompletions();
  }

  private void injectConnectivityFault() {
    SplittableRandom random = simulation.random;
    List<SimulatedNode> nodes =
        simulation.cluster.getNodes().stream().filter(SimulatedNode::isReady).toList();
    int workerCount = nodes.size() <= MAX_NODES_WITH_MANY_WORKERS ? MANY_WORKERS : 3;
    while (workers.size() < workerCount) {
      String name = "threaded" + workers.size();
      workers.add(startWorker(simulation.cluster.getNetwork().addMachine(name)));
    }
    simulation.scheduler.runFor(Duration.ofSeconds(3));
    for (int index = 0; index < 3 * RUN_COUNT; index++) {
      pollRun("stepping-" + index, random.nextBoolean());
    }
    simulation.scheduler.runFor(Latency.ofMillis(500, 3_000).draw(random));
    switch (random.nextInt(3)) {
      case 0 -> {
        simulation.scheduler.trace("FAULT", "reset the workers' connections");
        workers.forEach(ThreadedWorker::resetConnections);
      }
      case 1 -> pauseNodes(nodes, Latency.ofMillis(4_000, 12_000).draw(random));
      default -> isolateFromPeers(simulation.cluster.findLeader("stepping-0").orElseThrow(), nodes);
    }
    waitForCompletions();
  }

  private void pauseNodes(List<SimulatedNode> nodes, Duration duration) {
    simulation.scheduler.trace("FAULT", "pause all nodes", duration);
    List<SimulatedProcess> processes =
        nodes.stream().map(node -> requireNonNull(node.getProcess())).toList();
    processes.forEach(process -> process.pause(false));
    simulation.scheduler.runFor(duration);
    processes.forEach(SimulatedProcess::resume);
  }

  private void isolateFromPeers(SimulatedNode node, List<SimulatedNode> nodes) {
    simulation.scheduler.trace("FAULT", "isolate from peers", node);
    List<Machine> machines = nodes.stream().map(SimulatedNode::getMachine).toList();
    Runnable heal = simulation.cluster.getNetwork().partition(List.of(node.getMachine()), machines);
    simulation.scheduler.runFor(MAX_NODE_FAULT);
    heal.run();
  }

  private void waitForCompletions() {
    simulation.cluster.waitUntil(
        "every run completes",
        () -> statusByRunId.values().stream().allMatch(RunStatus.RUN_STATUS_COMPLETED::equals),
        TIMEOUT);
  }

  private void repairLethalRun() {
    simulation.cluster.waitUntil(
        "the run that kills workers is parked",
        () -> statusByRunId.get(SteppingWorkflow.LETHAL_RUN_ID) == RunStatus.RUN_STATUS_PARKED,
        TIMEOUT);
    List<Boolean> kills = workflow.getLethalAttemptKills();
    int startIndex = kills.size();
    simulation.scheduler.runFor(SECOND_PARKED_INTERVAL);
    // An attempt that fails instead is recorded, which unparks the run.
    if (kills.stream().skip(startIndex).takeWhile(killed -> killed).count() > 1) {
      throw new Violation(
          "steps", "the parked run killed two workers within " + SECOND_PARKED_INTERVAL);
    }
    workflow.fixLethalRun();
    // Without a deploy, the next retry must complete the run.
    if (simulation.random.nextBoolean()) {
      buildId = "build-2";
      workers.forEach(worker -> worker.shutDown(TIMEOUT));
    }
  }

  private ThreadedWorker startWorker(Machine machine) {
    return new ThreadedWorker(
        machine, simulation.cluster.getShape(), buildId, workflow::createDefinition);
  }

  private void superviseWorker(int index) {
    if (finished) {
      return;
    }
    if (!workers.get(index).isAlive()) {
      workers.set(index, startWorker(workers.get(index).getMachine()));
    }
    simulation.scheduler.schedule(
        RESTART_DELAY.draw(simulation.random), () -> superviseWorker(index));
  }

  private void stopWorker(boolean mayBeFault) {
    ThreadedWorker worker = workers.get(simulation.random.nextInt(workers.size()));
    int kind = mayBeFault ? simulation.random.nextInt(3) : 0;
    simulation.scheduler.trace(
        "FAULT", List.of("shut down", "kill", "pause").get(kind), worker.getMachine());
    if (kind == 0) {
      worker.shutDown(TIMEOUT);
    } else if (kind == 1) {
      workflow.recordWorkerFault(worker, Duration.ZERO);
      worker.kill();
    } else {
      Duration duration = PAUSE_DURATION.draw(simulation.random);
      workflow.recordWorkerFault(worker, duration);
      simulation.scheduler.schedule(duration, worker.pause());
    }
  }

  /** Repeats the start of a run, whose answer has the run's status, until the run completes. */
  private void pollRun(String runId, boolean isLong) {
    RunStatus status = statusByRunId.computeIfAbsent(runId, _ -> RunStatus.RUN_STATUS_UNSPECIFIED);
    if (status == RunStatus.RUN_STATUS_COMPLETED) {
      return;
    }
    if (status == RunStatus.RUN_STATUS_PARKED && !runId.equals(SteppingWorkflow.LETHAL_RUN_ID)) {
      throw new Violation("steps", runId + " is parked, but does not kill workers");
    }
    var start =
        StartRun.newBuilder().setWorkflow(SteppingWorkflow.NAME).setInput(Payloads.encode(isLong));
    Command command = Command.newBuilder().setRunId(runId).setStart(start).build();
    Duration interval = Duration.ofMillis(500);
    Consumer<CommandResult> onResult =
        result -> {
          statusByRunId.put(runId, result.getRunStatus());
          simulation.scheduler.schedule(interval, () -> pollRun(runId, isLong));
        };
    simulation
        .cluster
        .getClients()
        .getFirst()
        .execute(client -> client.submit(command, interval.toNanos(), onResult));
  }
}
