package dev.mailrun.simulator;

import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.history.Operation;
import dev.mailrun.simulator.history.Outcome;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedNetwork;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.simulator.workload.ScriptedWorkflow;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Scripts of the faults that users of other workflow engines have reported. Each names the outcomes
 * that it expects, in addition to the checks that every simulation has.
 */
final class ReportedFaults {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Operation WAIT_FOREVER = Operation.Wait.of("a", WaitOptions.NO_TIMEOUT);

  private ReportedFaults() {}

  /** The old leader's event reaches its followers after a successor has accepted another one. */
  static void holdBackAppendOfDeposedLeader(Simulation simulation) {
    RunHistory run = startRun(simulation, WAIT_FOREVER, WAIT_FOREVER);
    SimulatedNode leader = getLeader(simulation, run);
    Gateway leaderGateway =
        simulation.cluster.getNodeGateways().get(simulation.cluster.getNodes().indexOf(leader));
    SimulatedNetwork network = simulation.cluster.getNetwork();
    List<Machine> machine = List.of(leader.getMachine());
    Runnable releaseAppend = network.block(machine, network.getMachines());
    Runnable releaseInbound = network.block(network.getMachines(), machine);
    simulation.clients.send(run, "a", "held-back", leaderGateway);
    simulation.scheduler.runFor(Duration.ofMillis(20));
    // The pause keeps the old leader from stepping down, and its sender from retrying elsewhere.
    SimulatedProcess process = Objects.requireNonNull(leader.getProcess());
    process.pause(false);
    simulation.clients.send(run, "a", "successor", simulation.cluster.getClients().getFirst());
    waitUntil(simulation, "the successor serves", () -> run.getOutcome(0) != null);
    simulation.clients.describe(run, leaderGateway);
    releaseAppend.run();
    process.resume();
    simulation.scheduler.runFor(Duration.ofMillis(300));
    releaseInbound.run();
    simulation.heal();
    expectOutcomes(simulation, run, Outcome.Events.class, Outcome.Events.class);
  }

  /** The leader proposes an expiry that cannot commit, steps down, and is the only one to win. */
  static void reelectLeaderWithUncommittedExpiry(Simulation simulation) {
    long deadlineMillis = simulation.scheduler.getNowMillis() + 3_000;
    RunHistory run = startRun(simulation, waitUntilDeadline(deadlineMillis), WAIT_FOREVER);
    runUntilMillis(simulation, deadlineMillis - 50);
    SimulatedNode leader = getLeader(simulation, run);
    List<SimulatedNode> others =
        simulation.cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    others.forEach(SimulatedNode::losePower);
    waitUntil(
        simulation,
        "the leader steps down",
        () -> simulation.cluster.findLeader(run.getRunId()).isEmpty());
    run.check(run.getOutcome(0) == null, "P4", "a handler saw an expiry that was not committed");
    simulation.heal();
    waitUntil(simulation, "the timeout arrives", () -> run.getOutcome(0) != null);
    simulation.clients.send(run, "a", "after-timeout");
    expectOutcomes(simulation, run, Outcome.Timeout.class, Outcome.Events.class);
  }

  static void sendAfterThreeTimeouts(Simulation simulation) {
    Operation wait = Operation.Wait.of("a", WaitOptions.timeout(Duration.ofMillis(100)));
    RunHistory run = startRun(simulation, wait, wait, wait, WAIT_FOREVER);
    waitUntil(simulation, "three waits time out", () -> run.wasReached(3));
    simulation.clients.send(run, "a", "fourth");
    Class<Outcome.Timeout> timeout = Outcome.Timeout.class;
    expectOutcomes(simulation, run, timeout, timeout, timeout, Outcome.Events.class);
  }

  /** The event is sent 200 ms before the deadline, and the workers return 30 s later. */
  static void sendWhileWorkersAreDown(Simulation simulation) {
    long deadlineMillis = simulation.scheduler.getNowMillis() + 2_000;
    RunHistory run = startRun(simulation, waitUntilDeadline(deadlineMillis));
    simulation.cluster.getWorkers().forEach(SimulatedWorker::kill);
    runUntilMillis(simulation, deadlineMillis - 200);
    simulation.clients.send(run, "a", "in-time");
    simulation.scheduler.runFor(Duration.ofSeconds(30));
    simulation.heal();
    expectOutcomes(simulation, run, Outcome.Events.class);
  }

  /** Every read must show the deadline that the first one showed. */
  static void killWorkersDuringWait(Simulation simulation) {
    long startMillis = simulation.scheduler.getNowMillis();
    RunHistory run =
        startRun(simulation, Operation.Wait.of("a", WaitOptions.timeout(Duration.ofSeconds(10))));
    for (int killCount = 0; killCount < 3; killCount++) {
      simulation.scheduler.runFor(Duration.ofSeconds(3));
      simulation.cluster.getWorkers().forEach(SimulatedWorker::kill);
      simulation.cluster.getWorkers().forEach(SimulatedWorker::start);
      simulation.clients.describe(run, simulation.clients.drawGateway());
    }
    expectOutcomes(simulation, run, Outcome.Timeout.class);
    long delayMillis = Objects.requireNonNull(run.getDeadlineMillis(0)) - startMillis;
    run.check(delayMillis < 10_500, "P4", "a 10 s wait had its deadline after %d ms", delayMillis);
  }

  /** The task with the recorded outcome is in flight when the workers' connections are reset. */
  static void dropConnectionBeforeDelivery(Simulation simulation) {
    RunHistory run = startRun(simulation, WAIT_FOREVER);
    List<SimulatedWorker> workers = simulation.cluster.getWorkers();
    SimulatedNetwork network = simulation.cluster.getNetwork();
    Runnable unblock =
        network.block(
            network.getMachines(), workers.stream().map(SimulatedWorker::getMachine).toList());
    simulation.clients.send(run, "a", "undelivered");
    waitUntil(simulation, "the send is accepted", simulation.clients::isIdle);
    run.check(run.getOutcome(0) == null, "scenario", "the outcome passed a blocked link");
    workers.forEach(worker -> Objects.requireNonNull(worker.getProcess()).resetConnections());
    unblock.run();
    expectOutcomes(simulation, run, Outcome.Events.class);
  }

  /** 1,000 sends a second must not delay the completion of their run. */
  static void floodCompletingRun(Simulation simulation) {
    long deadlineMillis = simulation.scheduler.getNowMillis() + 1_500;
    Operation wait =
        Operation.Wait.of("never", WaitOptions.deadline(Instant.ofEpochMilli(deadlineMillis)));
    RunHistory run = startRun(simulation, wait, new Operation.Step());
    for (int offsetMillis = -500; offsetMillis < 500; offsetMillis++) {
      String referenceId = "flood" + offsetMillis;
      simulation.clients.planAt(
          Scheduler.toEpochNanos(deadlineMillis + offsetMillis),
          () -> simulation.clients.send(run, "a", referenceId));
    }
    runUntilMillis(simulation, deadlineMillis + 250);
    simulation.clients.describe(run, simulation.clients.drawGateway());
    simulation.scheduler.runFor(Duration.ofMillis(100));
    run.check(run.getKnownProgress().closed(), "P3", "arriving events delayed the completion");
  }

  /** Zero and 1 ns expire; ten years and the largest duration stay open, also across a restart. */
  static void waitWithExtremeTimeouts(Simulation simulation) {
    RunHistory run =
        startRun(
            simulation,
            waitWithTimeout(Duration.ZERO),
            waitWithTimeout(Duration.ofNanos(1)),
            waitWithTimeout(Duration.ofDays(3_653)),
            waitWithTimeout(Duration.ofSeconds(Long.MAX_VALUE, 999_999_999)));
    for (int index = 2; index < 4; index++) {
      int openIndex = index;
      waitUntil(simulation, "wait " + index + " begins", () -> run.wasReached(openIndex));
      simulation.scheduler.runFor(Duration.ofMillis(500));
      simulation.cluster.getNodes().forEach(SimulatedNode::losePower);
      simulation.faults.restartNodes();
      simulation.scheduler.runFor(Duration.ofSeconds(4));
      simulation.clients.send(run, "a", "event-" + index);
    }
    Class<Outcome.Timeout> timeout = Outcome.Timeout.class;
    expectOutcomes(simulation, run, timeout, timeout, Outcome.Events.class, Outcome.Events.class);
  }

  private static Operation waitWithTimeout(Duration timeout) {
    return Operation.Wait.of("a", WaitOptions.timeout(timeout));
  }

  private static Operation waitUntilDeadline(long deadlineMillis) {
    return Operation.Wait.of("a", WaitOptions.deadline(Instant.ofEpochMilli(deadlineMillis)));
  }

  /** Returns once the run's first operation is recorded. */
  private static RunHistory startRun(Simulation simulation, Operation... script) {
    RunHistory run = simulation.history.addRun(List.of(script));
    simulation.clients.start(run, ScriptedWorkflow.NAME);
    waitUntil(simulation, "the handler starts", () -> run.wasReached(0));
    simulation.scheduler.runFor(Duration.ofMillis(50));
    return run;
  }

  private static SimulatedNode getLeader(Simulation simulation, RunHistory run) {
    return simulation.cluster.findLeader(run.getRunId()).orElseThrow();
  }

  private static void runUntilMillis(Simulation simulation, long epochMillis) {
    simulation.scheduler.runFor(
        Duration.ofMillis(epochMillis - simulation.scheduler.getNowMillis()));
  }

  private static void waitUntil(Simulation simulation, String event, BooleanSupplier condition) {
    simulation.cluster.waitUntil(event, condition, TIMEOUT);
  }

  private static void expectOutcomes(Simulation simulation, RunHistory run, Class<?>... types) {
    waitUntil(simulation, "the last wait ends", () -> run.getOutcome(types.length - 1) != null);
    for (int index = 0; index < types.length; index++) {
      Outcome outcome = run.getOutcome(index);
      run.check(types[index].isInstance(outcome), "scenario", "wait %d: %s", index, outcome);
    }
  }
}
