package dev.mailrun.simulator;

import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.accounting.AccountingWorkflows;
import dev.mailrun.simulator.accounting.Ledger;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.IdleCheck;
import dev.mailrun.simulator.cluster.ReplicaComparison;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.fault.FaultSchedule;
import dev.mailrun.simulator.history.FinalState;
import dev.mailrun.simulator.history.History;
import dev.mailrun.simulator.history.HistoryChecker;
import dev.mailrun.simulator.history.Outcome;
import dev.mailrun.simulator.history.Timeliness;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.simulator.workload.Auditor;
import dev.mailrun.simulator.workload.Clients;
import dev.mailrun.simulator.workload.ScriptedWorkflow;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link Scenario} on one thread: it forms a cluster, runs the scenario, ends
 * all faults, demands that every run closes, and checks the history. It is a function of its seed.
 */
final class Simulation {
  private static final Duration WARM_UP = Duration.ofMillis(400);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(250);
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  /** The trace hash identifies the execution, and the counters say what it exercised. */
  record Result(long traceHash, Map<String, Long> counters) {}

  final SplittableRandom random;
  final Scheduler scheduler;
  final History history;
  final Ledger ledger = new Ledger();
  final SimulatedCluster cluster;
  final Clients clients;
  final FaultSchedule faults;
  final Map<String, Long> scenarioCounters = new TreeMap<>();

  private final List<Runnable> finalChecks = new ArrayList<>();
  private boolean audited;
  private final List<SimulatedProcess> initialWorkerProcesses = new ArrayList<>();
  private Timeliness timeliness = Timeliness.withoutFaults();

  private Simulation(Scenario scenario, long seed, @Nullable Consumer<String> traceOutput) {
    random = new SplittableRandom(seed);
    scheduler = new Scheduler(traceOutput);
    history = new History(scheduler, this::getMaxClockLag);
    ClusterShape shape = scenario.drawShape(random);
    scheduler.trace(shape);
    cluster = new SimulatedCluster(scheduler, shape, createWorkflows(shape), random.split());

    clients = new Clients(scheduler, cluster, random.split());
    faults = new FaultSchedule(scheduler, cluster, clients, random.split());
  }

  /** Throws a {@link dev.mailrun.simulator.history.Violation} if the system breaks a promise. */
  static Result run(Scenario scenario, long seed, @Nullable Consumer<String> traceOutput) {
    Simulation simulation = start(scenario, seed, traceOutput);
    scenario.run(simulation);
    simulation.auditRunsOnce();
    simulation.waitUntilIdle();
    return new Result(simulation.scheduler.getTraceHash(), simulation.collectCounters());
  }

  /** Forms a cluster of the shape that {@code scenario} draws, and runs no script. */
  static Simulation start(Scenario scenario, long seed, @Nullable Consumer<String> traceOutput) {
    Simulation simulation = new Simulation(scenario, seed, traceOutput);
    simulation.cluster.initialize();
    simulation.faults.takeOldBackups();
    simulation.cluster.startWorkers();
    simulation.scheduler.runFor(WARM_UP);
    for (SimulatedWorker worker : simulation.cluster.getWorkers()) {
      simulation.initialWorkerProcesses.add(Objects.requireNonNull(worker.getProcess()));
    }
    return simulation;
  }

  private Duration getMaxClockLag() {
    return faults.getMaxClockLag();
  }

  /** A specialized worker hosts only one workflow, so further workflows would lack workers. */
  private List<WorkflowDefinition<?>> createWorkflows(ClusterShape shape) {
    List<WorkflowDefinition<?>> workflows =
        new ArrayList<>(ScriptedWorkflow.createDefinitions(history));
    if (!shape.specializedWorkers()) {
      workflows.addAll(AccountingWorkflows.createDefinitions(ledger));
    }
    return workflows;
  }

  Workloads createWorkloads() {
    return new Workloads(scheduler, history, cluster, clients, random.split());
  }

  /** Ends all faults. From now on, a timeout may be at most 5 s late. */
  void heal() {
    faults.heal(random.nextInt(3) == 0);
    allowFailoverDelay();
  }

  /** From now on, a timeout may be at most 5 s late, also while a minority stays impaired. */
  void allowFailoverDelay() {
    timeliness = Timeliness.afterFaults(scheduler.getNowNanos());
  }

  /** Adds a check that runs once every run has closed. */
  void addFinalCheck(Runnable check) {
    finalChecks.add(check);
  }

  void auditRunsOnce() {
    if (!audited) {
      auditRuns();
    }
  }

  /** Waits until every run has closed, and checks the history against their final states. */
  Map<String, FinalState> auditRuns() {
    audited = true;
    cluster.waitUntil("every command is answered", clients::isIdle, PROGRESS_TIMEOUT);
    Auditor auditor = new Auditor(cluster, history);
    auditor.waitUntilRunsClose();
    finalChecks.forEach(Runnable::run);
    waitUntilReplicasConverge();
    if (random.nextInt(4) == 0) {
      // The restart would hide a leak, or work that a leader has forgotten.
      waitUntilIdle();
      cluster.getNodes().forEach(SimulatedNode::losePower);
      faults.restartNodes();
      faults.correctClocksIfTimeCannotResume();
    }
    Map<String, FinalState> finalStates = auditor.readFinalStates();
    boolean hasWitness = initialWorkerProcesses.stream().anyMatch(SimulatedProcess::isAlive);
    new HistoryChecker(history, finalStates, hasWitness ? timeliness.withWitness() : timeliness)
        .check();
    return finalStates;
  }

  void waitUntilReplicasConverge() {
    faults.restartNodes();
    cluster.waitUntil("damaged nodes are refilled", faults::hasRecovered, PROGRESS_TIMEOUT);
    new Auditor(cluster, history).waitUntilPlacementSettles();
    cluster.waitUntil(
        "all replicas are equal",
        () -> ReplicaComparison.haveConverged(faults.listMembers()),
        PROGRESS_TIMEOUT);
  }

  /** Fails unless all due work gets done, and memory and disk return to their idle level. */
  private void waitUntilIdle() {
    long endNanos = scheduler.getNowNanos() + PROGRESS_TIMEOUT.toNanos();
    while (true) {
      List<String> findings =
          IdleCheck.listFindings(faults.listMembers(), scheduler.getNowMillis());
      if (findings.isEmpty()) {
        return;
      }
      if (scheduler.getNowNanos() >= endNanos) {
        cluster.traceReplicas();
        throw new Violation("liveness", String.join("; ", findings));
      }
      scheduler.runFor(IDLE_POLL_INTERVAL);
    }
  }

  private Map<String, Long> collectCounters() {
    Map<String, Long> counters = new TreeMap<>();
    counters.put("runs", (long) history.getRuns().size());
    counters.put("sends", history.countSends());
    counters.put("waits.received", history.countOutcomes(Outcome.Events.class));
    counters.put("waits.timed_out", history.countOutcomes(Outcome.Timeout.class));
    counters.put("waits.cancelled", history.countOutcomes(Outcome.Cancelled.class));
    counters.put("map_changes", cluster.getMapVersion() - 1);
    counters.put("scheduler.events", scheduler.getEventCount());
    counters.put("scheduler.millis", scheduler.getElapsedMillis());
    counters.putAll(scenarioCounters);
    counters.putAll(faults.collectCounters());
    counters.putAll(clients.getRefusalCounts());
    return counters;
  }
}
