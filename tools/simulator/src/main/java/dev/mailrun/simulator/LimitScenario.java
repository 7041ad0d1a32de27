package dev.mailrun.simulator;

import static dev.mailrun.simulator.runtime.SimulatedNetwork.REGION_NAMES;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.workflow.RetryAfterException;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.cluster.ThreadedWorker;
import dev.mailrun.simulator.history.LimitChecker;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs wait for rate and concurrency limits while nodes fail, partitions split and move, all
 * workers stop at once, and runs are cancelled or terminated. {@link LimitChecker} sees the true
 * time of every attempt. A backup from that time must complete under the same limits.
 */
final class LimitScenario {
  private static final String WORKFLOW = "limited";

  /** Simulated threads cannot wait for parallel attempts, so a worker without threads hosts it. */
  private static final String PARALLEL_WORKFLOW = "limited-parallel";

  private static final Duration FAULT_PERIOD = Duration.ofSeconds(10);
  private static final Duration MAX_NODE_FAULT = Duration.ofSeconds(3);
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Latency OUTAGE = Latency.ofMillis(0, 4_000);
  private static final Latency STEP_DURATION = Latency.ofMillis(0, 300);

  /** It outlasts the lease of a former leader's permits, so only a reclaim keeps it counted. */
  private static final Duration LONG_STEP_DURATION = Duration.ofSeconds(9);

  /** It is shorter than a worker's lease, so only their expiry keeps the permits from a burst. */
  private static final Duration SHORT_PAUSE = Duration.ofSeconds(1);

  private static final int RUN_COUNT = 100;
  private static final StepOptions RATE = StepOptions.DEFAULT.withRateLimit("carrier", 20);
  private static final StepOptions CONCURRENCY =
      StepOptions.DEFAULT.withConcurrencyLimit("carrier", 4);

  private enum Kind {
    RATE,
    RETRIED,
    CONCURRENCY,
    BOTH_LIMITS,
    AT_MOST_ONCE,
    PARALLEL,
    OWN_LIMIT,
    CANCELLED,
    TERMINATED,
    LONG_HISTORY,

    /** Only {@link #loseMajorityOfRuns} starts it. */
    LONG_STEP
  }

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Operator operator;
  private final LimitChecker checker;
  private final List<ThreadedWorker> workers = new ArrayList<>();
  private final Map<ThreadedWorker, Integer> pauseCounts = new HashMap<>();
  private final Map<String, Kind> kindsByRunId = new LinkedHashMap<>();
  private final List<String> startedRunIds = new ArrayList<>();

  private LimitScenario(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    random = simulation.random.split();
    operator = new Operator(scheduler, simulation.cluster, random);
    checker = new LimitChecker(scheduler);
  }

  static void runWithFaults(Simulation simulation) {
    runScript(simulation, LimitScenario::injectFaults);
  }

  /** A queue uses its rate, and keeps its order through a pause and an outage of all workers. */
  static void runQueue(Simulation simulation) {
    runScript(simulation, LimitScenario::serveQueue);
  }

  /**
   * Attempts go on for longer than a lease of their permits while their partition has no leader,
   * and then while it is cut off from all other nodes.
   */
  static void runWithUnavailablePartition(Simulation simulation) {
    runScript(
        simulation,
        scenario -> {
          scenario.loseMajorityOfRuns("", LimitScenario::killNodes);
          scenario.loseMajorityOfRuns("cut-", scenario::cutOffNodes);
        });
  }

  /** The leaders and the workers are in any regions. */
  static void runAcrossRegions(Simulation simulation) {
    runScript(
        simulation,
        scenario -> {
          for (ThreadedWorker worker : scenario.workers) {
            worker.getMachine().setRegionIndex(scenario.random.nextInt(REGION_NAMES.size()));
          }
          scenario.serveDistantQueue(0.9);
        });
  }

  /** The round trip to the workers alone exceeds the default validity of a permit. */
  static void runOnSlowLink(Simulation simulation) {
    runScript(
        simulation,
        scenario -> {
          // A worker may take only 8 tasks at once, which such a link limits to 9 steps a second.
          while (scenario.workers.size() < 4) {
            scenario.addWorker("distant" + scenario.workers.size());
          }
          int millis = scenario.random.nextInt(200, 300);
          Latency latency = Latency.ofMillis(millis, millis);
          scenario.workers.forEach(worker -> worker.getMachine().setExtraNetworkLatency(latency));
          scenario.serveDistantQueue(0.6);
        });
  }

  /** A single run starts its step, and then a queue uses {@code minShare} of the rate. */
  private void serveDistantQueue(double minShare) {
    simulation.waitUntilReplicasConverge();
    Kind kind = random.nextBoolean() ? Kind.RATE : Kind.AT_MOST_ONCE;
    startRun("single", kind);
    simulation.cluster.waitUntil(
        "a single step has started", () -> !startedRunIds.isEmpty(), FAULT_PERIOD);
    for (int index = 0; index < 3 * RUN_COUNT; index++) {
      startRun("limited-" + index, kind);
    }
    scheduler.runFor(FAULT_PERIOD.dividedBy(2));
    int initialCount = startedRunIds.size();
    Duration duration = Duration.ofSeconds(8);
    scheduler.runFor(duration);
    double expectedCount = duration.toSeconds() * requireNonNull(RATE.rateLimit()).perSecond();
    long percent = Math.round(100 * (startedRunIds.size() - initialCount) / expectedCount);
    simulation.scenarioCounters.put("limits.used_percent", percent);
    if (percent < 100 * minShare) {
      throw new Violation("limits", kind + " steps used only " + percent + "% of the rate");
    }
    // New leaders then inherit the bounds of these permits.
    simulation.cluster.addNode();
    waitUntilRunsClose(simulation.cluster, operator);
  }

  private static void runScript(Simulation simulation, Consumer<LimitScenario> script) {
    var scenario = new LimitScenario(simulation);
    try {
      for (int index = scenario.random.nextInt(3); index >= 0; index--) {
        scenario.addWorker("limited" + index);
      }
      script.accept(scenario);
    } finally {
      scenario.workers.forEach(ThreadedWorker::kill);
    }
  }

  private void serveQueue() {
    // Partitions then split and change their leaders while the queue is served.
    if (random.nextBoolean()) {
      simulation.waitUntilReplicasConverge();
      simulation.cluster.addNode();
    }
    scheduler.runFor(Duration.ofSeconds(1));
    for (int index = 0; index < 2 * RUN_COUNT; index++) {
      startRun("limited-" + index, Kind.RATE);
      scheduler.runFor(Duration.ofMillis(10));
    }
    RunDescription last = operator.describeRun("limited-" + (2 * RUN_COUNT - 1));
    if (last.getClosedAt() != 0) {
      throw new Violation("limits", "the last run has not waited");
    }
    scheduler.runFor(Duration.ofSeconds(3));
    checker.checkUtilization(requireNonNull(RATE.rateLimit()));
    workers.forEach(worker -> scheduler.schedule(SHORT_PAUSE, worker.pause()));
    scheduler.runFor(SHORT_PAUSE.multipliedBy(2));
    workers.forEach(worker -> worker.shutDown(TIMEOUT));
    scheduler.runFor(Duration.ofSeconds(3));
    workers.replaceAll(worker -> startWorker(worker.getMachine()));
    waitUntilRunsClose(simulation.cluster, operator);
    List<String> runIds = List.copyOf(kindsByRunId.keySet());
    for (int index = 0; index < runIds.size(); index++) {
      int displacement = Math.abs(startedRunIds.indexOf(runIds.get(index)) - index);
      if (displacement > 2 * RATE.rateLimit().perSecond()) {
        throw new Violation(
            "limits", runIds.get(index) + " started " + displacement + " ranks from its own");
      }
    }
  }

  private static Runnable killNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::kill);
    return () -> nodes.forEach(SimulatedNode::start);
  }

  private Runnable cutOffNodes(List<SimulatedNode> nodes) {
    Map<Boolean, List<Machine>> sides =
        simulation.cluster.getNodes().stream()
            .collect(partitioningBy(nodes::contains, mapping(SimulatedNode::getMachine, toList())));
    return simulation
        .cluster
        .getNetwork()
        .partition(requireNonNull(sides.get(true)), requireNonNull(sides.get(false)));
  }

  /** {@code injectFault} returns the action that ends its fault. */
  private void loseMajorityOfRuns(
      String runIdPrefix, Function<List<SimulatedNode>, Runnable> injectFault) {
    simulation.waitUntilReplicasConverge();
    kindsByRunId.clear();
    startedRunIds.clear();
    StepOptions.ConcurrencyLimit limit = requireNonNull(CONCURRENCY.concurrencyLimit());
    List<SimulatedNode> limitNodes = listReplicaNodes(limit.name());
    int majorityCount = limitNodes.size() / 2 + 1;
    List<SimulatedNode> lostNodes = List.of();
    for (int index = 0; kindsByRunId.size() < limit.count() && index < 10 * RUN_COUNT; index++) {
      List<SimulatedNode> nodes = listReplicaNodes(runIdPrefix + "long-" + index);
      List<SimulatedNode> majority =
          nodes.stream()
              .sorted(Comparator.comparing(limitNodes::contains))
              .limit(majorityCount)
              .toList();
      if (lostNodes.isEmpty()
          && majority.stream().filter(limitNodes::contains).count() < majorityCount) {
        lostNodes = majority;
      }
      if (majority.equals(lostNodes)) {
        startRun(runIdPrefix + "long-" + index, Kind.LONG_STEP);
      }
    }
    simulation.cluster.waitUntil(
        "the long steps have started", () -> startedRunIds.size() == kindsByRunId.size(), TIMEOUT);
    for (int index = 0; index < 20; index++) {
      startRun(runIdPrefix + "limited-" + index, Kind.BOTH_LIMITS);
    }
    Runnable endFault = injectFault.apply(lostNodes);
    simulation.scenarioCounters.put("limits.outages", lostNodes.isEmpty() ? 0L : 1L);
    scheduler.runFor(LONG_STEP_DURATION);
    endFault.run();
    waitUntilRunsClose(simulation.cluster, operator);
  }

  private List<SimulatedNode> listReplicaNodes(String runId) {
    int slot = Slots.computeSlot(runId);
    return simulation.cluster.getNodes().stream()
        .filter(
            node ->
                node.listReplicas().stream().anyMatch(replica -> replica.slots().contains(slot)))
        .toList();
  }

  private void injectFaults() {
    simulation.cluster.addWorker(List.of(defineWorkflow(PARALLEL_WORKFLOW, checker, null)));
    List<Kind> kinds = List.copyOf(EnumSet.range(Kind.RATE, Kind.LONG_HISTORY));
    var delay = new Latency(0, FAULT_PERIOD.toNanos());
    for (int index = 0; index < RUN_COUNT; index++) {
      String runId = "limited-" + index;
      Kind kind = kinds.get(index % kinds.size());
      startRun(runId, kind);
      Command.Builder stop = Command.newBuilder().setRunId(runId);
      if (kind == Kind.CANCELLED) {
        stop.setCancel(CancelRun.getDefaultInstance());
      } else if (kind == Kind.TERMINATED) {
        stop.setTerminate(TerminateRun.getDefaultInstance());
      } else {
        continue;
      }
      scheduler.schedule(delay.draw(random), () -> operator.submitCommand(stop.build(), _ -> {}));
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      scheduler.schedule(delay.draw(random), this::interruptWorkers);
    }
    if (random.nextBoolean()) {
      simulation.cluster.addNode();
    }
    simulation.faults.planFaults(FAULT_PERIOD, StepScenario.NODE_FAULTS, MAX_NODE_FAULT);
    scheduler.runFor(FAULT_PERIOD.dividedBy(2));
    List<RunRow> backup =
        random.nextInt(3) == 0 && operator.isIdle()
            ? new SimulatedBackup(scheduler, random).readRows(simulation.cluster)
            : List.of();
    scheduler.runFor(FAULT_PERIOD.dividedBy(2));
    simulation.heal();
    scheduler.runFor(Duration.ofSeconds(4));
    waitUntilRunsClose(simulation.cluster, operator);
    if (!backup.isEmpty()) {
      completeRestoredRuns(backup);
    }
    // With a small queue capacity, these limits take turns.
    for (int index = 0; index < RUN_COUNT; index++) {
      startRun("own-" + index, Kind.OWN_LIMIT);
    }
    waitUntilRunsClose(simulation.cluster, operator);
  }

  /** Kills or freezes all workers. Frozen ones wake with the permits that they had. */
  private void interruptWorkers() {
    boolean kills = random.nextBoolean();
    Duration duration = OUTAGE.draw(random);
    scheduler.trace("FAULT", kills ? "kill" : "pause", "all workers for", duration);
    for (ThreadedWorker worker : workers) {
      if (!worker.isAlive()) {
        continue;
      }
      if (kills) {
        worker.kill();
        scheduler.schedule(
            duration, () -> workers.set(workers.indexOf(worker), startWorker(worker.getMachine())));
      } else {
        pauseCounts.merge(worker, 1, Integer::sum);
        scheduler.schedule(duration, worker.pause());
      }
    }
  }

  private void addWorker(String machineName) {
    workers.add(startWorker(simulation.cluster.getNetwork().addMachine(machineName)));
  }

  private ThreadedWorker startWorker(Machine machine) {
    return new ThreadedWorker(
        machine,
        simulation.cluster.getShape(),
        "build-1",
        worker -> defineWorkflow(WORKFLOW, checker, worker));
  }

  private void startRun(String runId, Kind kind) {
    kindsByRunId.put(runId, kind);
    var start =
        StartRun.newBuilder()
            .setWorkflow(kind == Kind.PARALLEL ? PARALLEL_WORKFLOW : WORKFLOW)
            .setInput(Payloads.encode(kind));
    operator.submitCommand(Command.newBuilder().setRunId(runId).setStart(start).build(), _ -> {});
  }

  private void waitUntilRunsClose(SimulatedCluster cluster, Operator reader) {
    cluster.waitUntil("every command is answered", reader::isIdle, TIMEOUT);
    kindsByRunId.forEach(
        (runId, kind) -> {
          long endNanos = scheduler.getNowNanos() + TIMEOUT.toNanos();
          RunDescription run = reader.describeRun(runId);
          for (; run.getClosedAt() == 0; run = reader.describeRun(runId)) {
            if (scheduler.getNowNanos() > endNanos) {
              throw new Violation("limits", runId + " does not close: " + run);
            }
            scheduler.runFor(Duration.ofMillis(500));
          }
          if (run.getStatus() != RunStatus.RUN_STATUS_COMPLETED
              && !run.getCancelRequested()
              && !run.getTerminated()) {
            throw new Violation("limits", runId + " has not completed: " + run);
          }
        });
  }

  private void completeRestoredRuns(List<RunRow> backup) {
    var attempts = new LimitChecker(scheduler);
    List<WorkflowDefinition<?>> workflows =
        List.of(
            defineWorkflow(WORKFLOW, attempts, null),
            defineWorkflow(PARALLEL_WORKFLOW, attempts, null));
    var target =
        new SimulatedCluster(scheduler, ClusterShape.draw(random), List.of(), random.split());
    var targetOperator = new Operator(scheduler, target, random);
    target.initializeForRestore();
    targetOperator.restoreRows(backup, PartitionEngine.STATE_MACHINE_VERSION);
    targetOperator.setClusterHold(false);
    target.addWorker(workflows);
    waitUntilRunsClose(target, targetOperator);
    target.getNodes().forEach(SimulatedNode::kill);
    target.getWorkers().forEach(SimulatedWorker::kill);
  }

  /** Without a {@code worker}, steps take no time. */
  private WorkflowDefinition<?> defineWorkflow(
      String name, LimitChecker attempts, @Nullable ThreadedWorker worker) {
    return WorkflowDefinition.of(
        name,
        Kind.class,
        (context, kind) -> {
          for (int index = 0; kind == Kind.LONG_HISTORY && index < 70; index++) {
            context.currentTime();
          }
          List<Step<Boolean>> steps =
              listOptions(kind, context.runId()).stream()
                  .map(options -> createStep(context.runId(), kind, options, attempts, worker))
                  .toList();
          try {
            context.parallel(steps);
          } catch (StepFailedException e) {
            return e.toString();
          }
          return "";
        });
  }

  private static List<StepOptions> listOptions(Kind kind, String runId) {
    return switch (kind) {
      case RATE, RETRIED, LONG_HISTORY -> List.of(RATE);
      case CONCURRENCY, TERMINATED, LONG_STEP -> List.of(CONCURRENCY);
      case BOTH_LIMITS -> List.of(RATE.withConcurrencyLimit("carrier", 4));
      case AT_MOST_ONCE -> List.of(RATE.atMostOnce());
      case PARALLEL ->
          List.of(
              CONCURRENCY,
              CONCURRENCY.atMostOnce(),
              StepOptions.DEFAULT.atMostOnce(),
              RATE,
              RATE.atMostOnce());
      case OWN_LIMIT -> Collections.nCopies(2, StepOptions.DEFAULT.withRateLimit(runId, 0.5));
      case CANCELLED -> List.of(CONCURRENCY.cancellable());
    };
  }

  private Step<Boolean> createStep(
      String runId,
      Kind kind,
      StepOptions options,
      LimitChecker attempts,
      @Nullable ThreadedWorker worker) {
    return new Step<>(
        "call",
        Boolean.class,
        options,
        step -> {
          var hasEnded = new AtomicBoolean();
          int pauseCount = pauseCounts.getOrDefault(worker, 0);
          attempts.recordStart(
              step.idempotencyKey(),
              options,
              () ->
                  worker != null
                      && !hasEnded.get()
                      && !step.isAborted()
                      && worker.isAlive()
                      && pauseCounts.getOrDefault(worker, 0) == pauseCount);
          startedRunIds.add(runId);
          try {
            if (worker != null && options.concurrencyLimit() != null) {
              boolean isLong =
                  kind == Kind.LONG_STEP || (kind == Kind.CONCURRENCY && random.nextInt(4) == 0);
              worker.sleep(isLong ? LONG_STEP_DURATION : STEP_DURATION.draw(random));
            }
          } finally {
            hasEnded.set(true);
          }
          if (kind == Kind.RETRIED && step.attempt() < 3) {
            var failure = new RetryAfterException(Duration.ofMillis(100));
            // The stack trace is stored in the run, and would differ between JDKs.
            failure.setStackTrace(new StackTraceElement[0]);
            throw failure;
          }
          return true;
        });
  }
}
