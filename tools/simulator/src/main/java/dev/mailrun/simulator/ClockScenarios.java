package dev.mailrun.simulator;

import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.ClusterStatus;
import dev.mailrun.cluster.wire.StatusRequest;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Operation;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.ScriptedWorkflow;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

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

  /** Above five nodes, one of them polls the clocks. Those clusters are slow to simulate. */
  static ClusterShape drawCorrectionShape(RandomGenerator random) {
    return random.nextInt(4) == 0 ? ClusterShape.drawAnySize(random) : ClusterShape.draw(random);
  }

  /** Log time runs a day ahead, and then an operator corrects the clocks and cluster time. */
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
    correctClocksAndTime(simulation);
    simulation.cluster.getWorkers().forEach(SimulatedWorker::start);
    if (simulation.random.nextBoolean()) {
      // No uptime measures this outage, which must delay no timeout.
      simulation.scheduler.schedule(
          Duration.ofMillis(simulation.random.nextInt(1_000, 4_000)),
          () -> simulation.cluster.getNodes().forEach(SimulatedNode::losePower));
    }
    runWorkload(simulation);
  }

  /** All nodes restart with slow wall clocks while timeouts start, and the clocks are then set. */
  static void runSlowRestart(Simulation simulation) {
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(10);
    simulation.cluster.waitUntil(
        "the nodes have stored log time",
        () -> simulation.history.countSends() >= 10,
        Simulation.PROGRESS_TIMEOUT);
    simulation.scheduler.runFor(Duration.ofMillis(simulation.random.nextInt(1_000, 2_000)));
    restartWithWallError(simulation, Duration.ofHours(-1));
    waitUntilNodesAwaitCorrection(simulation);
    setWallError(simulation.cluster.getNodes(), Duration.ZERO);
    simulation.scheduler.runFor(Duration.ofMillis(Workloads.DURATION_MILLIS));
    simulation.heal();
  }

  /**
   * Corrects time that is ahead, in a running cluster or in one that a restart has left waiting.
   */
  static void correctClocksAndTime(Simulation simulation) {
    if (simulation.random.nextBoolean()) {
      restartWithWallError(simulation, Duration.ZERO);
      waitUntilNodesAwaitCorrection(simulation);
    } else {
      setWallError(simulation.cluster.getNodes(), Duration.ZERO);
    }
    new Operator(simulation.scheduler, simulation.cluster, simulation.random).correctTime();
  }

  private static void waitUntilNodesAwaitCorrection(Simulation simulation) {
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    simulation.cluster.waitUntil(
        "every node is unready and names the command",
        () ->
            nodes.stream()
                .map(SimulatedNode::getMember)
                .map(member -> member == null ? null : member.findUnreadyCause())
                .allMatch(cause -> cause != null && cause.contains("correct-time")),
        Simulation.PROGRESS_TIMEOUT);
    List<ClusterStatus> statuses = new ArrayList<>();
    simulation.cluster.executeAdminRequest(
        nodes.getFirst(),
        AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build(),
        response -> statuses.add(response.getStatus()));
    simulation.cluster.waitUntil(
        "the status shows that the cluster awaits a correction",
        () ->
            statuses.stream()
                .anyMatch(status -> status.getAwaitingTimeCorrection() && !status.getSettled()),
        Simulation.PROGRESS_TIMEOUT);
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

  /**
   * Both clocks of one node and of all workers stop at times, as on one virtual machine, while runs
   * open one short timeout after another. No packet of a peer reveals a stop at once.
   */
  static void runStoppedClocks(Simulation simulation) {
    for (int runCount = 0; runCount < 20; runCount++) {
      List<Operation> script = new ArrayList<>();
      for (int waitCount = 0; waitCount < 20; waitCount++) {
        Duration timeout = Duration.ofMillis(simulation.random.nextInt(1, 400));
        script.add(Operation.Wait.of("never", WaitOptions.timeout(timeout)));
      }
      simulation.clients.start(simulation.history.addRun(script), ScriptedWorkflow.NAME);
    }
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    SimulatedNode node = nodes.get(simulation.random.nextInt(nodes.size()));
    Duration wallError = Duration.ZERO;
    for (int stopCount = 0; stopCount < 4; stopCount++) {
      simulation.scheduler.runFor(Duration.ofMillis(simulation.random.nextInt(300, 900)));
      Duration duration = Duration.ofMillis(1L << simulation.random.nextInt(2, 9));
      wallError = wallError.minus(duration);
      setWallErrorDuringSuspension(simulation, node, duration, wallError);
    }
    simulation.heal();
  }

  /** All nodes are suspended without a worker. Waits open during the lag, which a restart ends. */
  static void runEndedLag(Simulation simulation) {
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    simulation.cluster.getWorkers().forEach(SimulatedWorker::kill);
    Duration suspension = Duration.ofMillis(simulation.random.nextInt(2_000, 5_000));
    nodes.forEach(node -> simulation.faults.inject(FaultKind.SUSPEND_MACHINE, node, suspension));
    simulation.scheduler.runFor(suspension);
    simulation.cluster.getWorkers().forEach(SimulatedWorker::start);
    for (int runCount = 0; runCount < 10; runCount++) {
      Duration timeout = Duration.ofMillis(simulation.random.nextInt(1_000, 10_000));
      List<Operation> script = List.of(Operation.Wait.of("never", WaitOptions.timeout(timeout)));
      simulation.clients.start(simulation.history.addRun(script), ScriptedWorkflow.NAME);
    }
    simulation.scheduler.runFor(Duration.ofSeconds(3));
    restartWithWallError(simulation, Duration.ZERO);
    simulation.heal();
  }

  private static void setWallErrorDuringSuspension(
      Simulation simulation, SimulatedNode node, Duration duration, Duration wallError) {
    List<SimulatedProcess> processes = new ArrayList<>();
    List<Machine> machines = new ArrayList<>(List.of(node.getMachine()));
    processes.add(Objects.requireNonNull(node.getProcess()));
    for (SimulatedWorker worker : simulation.cluster.getWorkers()) {
      processes.add(Objects.requireNonNull(worker.getProcess()));
      machines.add(worker.getMachine());
    }
    List<Machine> peers = new ArrayList<>();
    simulation.cluster.getNodes().forEach(peer -> peers.add(peer.getMachine()));
    peers.remove(node.getMachine());
    Runnable reconnect = simulation.cluster.getNetwork().partition(machines, peers);
    processes.forEach(process -> process.pause(/* stopMonotonicClock= */ true));
    simulation.scheduler.runFor(duration);
    setWallError(List.of(node), wallError);
    processes.forEach(SimulatedProcess::resume);
    simulation.scheduler.runFor(Duration.ofMillis(simulation.random.nextInt(100)));
    reconnect.run();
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
