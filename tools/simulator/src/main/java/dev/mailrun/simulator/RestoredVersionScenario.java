package dev.mailrun.simulator;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.fault.FaultSchedule;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Clients;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.OrderWorkflows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backup captures runs that are runnable, wait, sleep or have yet to start a child. Each then
 * passes a change in the source, and again in the restored cluster, which may have another build.
 * No run may execute two branches, and one parks only if the backup does not tell its version.
 */
final class RestoredVersionScenario {
  private static final String CHANGE_ID = "carrier";
  private static final String WORKFLOW = "versioned";
  private static final String SOURCE_BUILD_ID = "source";
  private static final EventKey<byte[]> RELEASE = EventKey.of("release", byte[].class);
  private static final List<String> RUN_IDS = RunSendScenario.createRunIds("order-", 20);
  private static final Duration LOAD_PERIOD = Duration.ofMillis(300);
  private static final Duration SLEEP_DURATION = Duration.ofSeconds(1);
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(2);

  /** Exceeds the time in which a build without workers becomes inactive. */
  private static final Duration DEACTIVATION_DELAY = Duration.ofSeconds(12);

  /** What a run does before it reaches the change. */
  private enum Prelude {
    NOTHING,
    WAIT,
    WAIT_AND_STEP,
    SLEEP,
    WAIT_AND_CHILD
  }

  private static final List<Prelude> PRELUDES = List.of(Prelude.values());

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<String, Integer> branchesByRunId = new HashMap<>();

  /** The latest version of the source's build, or 0 if it has no call for the change. */
  private final int sourceVersion;

  private List<SourceBuild> lastBuilds = List.of();

  /** Whether the backup's build is killed in the restored cluster while it has a task. */
  private final boolean losesTask;

  private @Nullable SimulatedWorker workerToKill;

  private RestoredVersionScenario(Simulation simulation, boolean losesTask) {
    this.simulation = simulation;
    this.losesTask = losesTask;
    scheduler = simulation.scheduler;
    random = simulation.random.split();
    sourceVersion = random.nextInt(losesTask ? 1 : 0, 3);
  }

  static void run(Simulation simulation) {
    var scenario = new RestoredVersionScenario(simulation, false);
    scenario.restoreAndFinishRuns(scenario.backUpAndFinishRuns());
  }

  static void runWithBuildLoss(Simulation simulation) {
    var scenario = new RestoredVersionScenario(simulation, true);
    scenario.restoreAndFinishRuns(scenario.backUpAndFinishRuns());
  }

  private List<RunRow> backUpAndFinishRuns() {
    SimulatedCluster source = simulation.cluster;
    var operator = new Operator(scheduler, source, random);
    SimulatedWorker worker = addWorker(source, SOURCE_BUILD_ID, sourceVersion);
    operator.executeCommands(Stream.of(RunSendScenario.createStart("first", WORKFLOW, 0)));
    waitUntilClosed(source, operator, List.of("first"));
    if (random.nextInt(3) == 0) {
      worker.kill();
    }
    operator.executeCommands(
        RUN_IDS.stream()
            .map(runId -> RunSendScenario.createStart(runId, WORKFLOW, RUN_IDS.indexOf(runId))));
    var delay = new Latency(0, LOAD_PERIOD.toNanos());
    for (String runId : RUN_IDS) {
      scheduler.schedule(delay.draw(random), () -> releaseRun(operator, runId));
    }
    scheduler.runFor(delay.draw(random));
    if (random.nextInt(4) == 0) {
      worker.kill();
      scheduler.runFor(DEACTIVATION_DELAY);
    }
    List<RunRow> rows = new ArrayList<>();
    source.waitUntil(
        "a backup is complete",
        () -> {
          var backup = new SimulatedBackup(scheduler, random);
          rows.addAll(backup.readRows(source));
          lastBuilds = backup.listLastBuilds();
          return !rows.isEmpty();
        },
        Operator.TIMEOUT);
    worker.start();
    waitUntilClosed(source, operator, RUN_IDS);
    return rows;
  }

  private void restoreAndFinishRuns(List<RunRow> rows) {
    boolean namesBuilds = random.nextInt(4) > 0 || losesTask;
    boolean keepsBuild = random.nextInt(3) == 0 || losesTask;
    int version = keepsBuild ? sourceVersion : random.nextInt(Math.max(1, sourceVersion), 4);
    var target =
        new SimulatedCluster(
            scheduler, ClusterShape.draw(random), createIdleWorkflow(), random.split());
    var operator = new Operator(scheduler, target, random);
    var faults =
        new FaultSchedule(
            scheduler, target, new Clients(scheduler, target, random.split()), random.split());
    target.initializeForRestore();
    SimulatedWorker worker = addWorker(target, keepsBuild ? SOURCE_BUILD_ID : "target", version);
    workerToKill = losesTask ? worker : null;
    operator.restoreRows(
        rows, PartitionEngine.STATE_MACHINE_VERSION, namesBuilds ? lastBuilds : List.of());
    RUN_IDS.forEach(runId -> releaseRun(operator, runId));
    if (namesBuilds && keepsBuild && version > 0) {
      // The tasks that the backup's build loses here must not give version 0 on its successor.
      if (losesTask) {
        target.waitUntil("the worker has got a task", () -> workerToKill == null, Operator.TIMEOUT);
      } else {
        scheduler.runFor(new Latency(0, LOAD_PERIOD.toNanos() / 10).draw(random));
        worker.kill();
      }
      addWorker(target, "successor", version);
    }
    faults.planFaults(FAULT_PERIOD, RestoreScenario.FAULT_KINDS, FAULT_PERIOD);
    scheduler.runFor(FAULT_PERIOD);
    faults.heal(false);

    if (!namesBuilds || version != sourceVersion) {
      // The release of the timeouts must not release the versions.
      operator.setClusterHold(false);
      for (String runId : RUN_IDS) {
        target.waitUntil(
            runId + " closes or parks", () -> isSettled(operator, runId), Operator.TIMEOUT);
      }
      operator.changeSettings(
          ClusterSettings.newBuilder().putChosenVersions(CHANGE_ID, sourceVersion));
    }
    waitUntilClosed(target, operator, RUN_IDS);

    operator.executeCommands(Stream.of(RunSendScenario.createStart("new", WORKFLOW, 0)));
    waitUntilClosed(target, operator, List.of("new"));
    if (branchesByRunId.getOrDefault("new", -1) != version) {
      throw new Violation("DEPLOY-2", "a new run did not take version " + version);
    }
    target.getNodes().forEach(SimulatedNode::kill);
    target.getWorkers().forEach(SimulatedWorker::kill);
  }

  private static List<WorkflowDefinition<?>> createIdleWorkflow() {
    return List.of(WorkflowDefinition.of("idle", Void.class, (_, _) -> true));
  }

  private static boolean isSettled(Operator operator, String runId) {
    RunDescription run = operator.describeRun(runId);
    if (run.getOpenWait().getNamesList().stream().anyMatch(name -> name.endsWith("/child"))) {
      return isSettled(operator, runId + "/child");
    }
    return run.hasResult()
        || (run.getStatus() == RunStatus.RUN_STATUS_PARKED
            && run.getFailure().getMessage().contains("mailrun versions set"));
  }

  private static void waitUntilClosed(
      SimulatedCluster cluster, Operator operator, List<String> runIds) {
    for (String runId : runIds) {
      cluster.waitUntil(
          runId + " completes", () -> operator.describeRun(runId).hasResult(), Operator.TIMEOUT);
    }
  }

  private static void releaseRun(Operator operator, String runId) {
    operator.submitCommand(OrderWorkflows.createSend(runId, RELEASE.name()), _ -> {});
  }

  private SimulatedWorker addWorker(SimulatedCluster cluster, String buildId, int latestVersion) {
    cluster.addWorker(createIdleWorkflow());
    SimulatedWorker worker = cluster.getWorkers().getLast();
    WorkflowDefinition<Integer> definition =
        WorkflowDefinition.of(
            WORKFLOW,
            Integer.class,
            (context, index) ->
                ship(context, PRELUDES.get(index % PRELUDES.size()), latestVersion));
    worker.deploy(buildId, List.of(definition.discardUnread(RELEASE)));
    return worker;
  }

  private int ship(WorkflowContext context, Prelude prelude, int latestVersion) {
    if (workerToKill != null) {
      scheduler.schedule(Duration.ZERO, workerToKill::kill);
      workerToKill = null;
    }
    if (prelude == Prelude.SLEEP) {
      context.sleep(SLEEP_DURATION);
    } else if (prelude != Prelude.NOTHING) {
      context.waitFor(RELEASE);
    }
    if (prelude == Prelude.WAIT_AND_STEP) {
      context.step("pack", _ -> {});
    } else if (prelude == Prelude.WAIT_AND_CHILD) {
      return context
          .startChild(context.runId() + "/child", WORKFLOW, 0, Integer.class)
          .awaitResult();
    }
    int version = latestVersion == 0 ? 0 : context.getVersion(CHANGE_ID, latestVersion);
    String runId = context.runId();
    context.step("ship-" + version, _ -> recordBranch(runId, version));
    return version;
  }

  /** Throws from the scheduler, since the worker would take a step's exception for its failure. */
  private void recordBranch(String runId, int version) {
    int firstVersion = branchesByRunId.computeIfAbsent(runId, _ -> version);
    if (firstVersion != version) {
      scheduler.schedule(
          Duration.ZERO,
          () -> {
            throw new Violation(
                "DEPLOY-3", runId + " executed versions " + firstVersion + " and " + version);
          });
    }
  }
}
