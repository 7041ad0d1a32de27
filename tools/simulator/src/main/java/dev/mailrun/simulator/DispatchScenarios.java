package dev.mailrun.simulator;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Runs that only certain tasks or workers can advance, while those workers have few credits. */
final class DispatchScenarios {
  private static final String WORKFLOW = "dispatched";
  private static final String BUSY_RUN_ID = "busy";
  private static final EventKey<Boolean> FLAG = EventKey.of("flag", Boolean.class);
  private static final Duration SLEEP = Duration.ofSeconds(3);
  private static final List<String> RUN_IDS =
      IntStream.range(0, 12).mapToObj(index -> "dispatched-" + index).toList();

  private final Simulation simulation;
  private final Operator operator;

  private DispatchScenarios(Simulation simulation) {
    this.simulation = simulation;
    this.operator =
        new Operator(simulation.scheduler, simulation.cluster, simulation.random.split());
  }

  /** A worker's credits follow its tasks, so the nodes of the parked runs lose most of theirs. */
  static void retryParkedRuns(Simulation simulation) {
    var scenario = new DispatchScenarios(simulation);
    var isDependencyUp = new AtomicBoolean();
    simulation.cluster.addWorker(
        createDefinitions(
            (context, _) -> {
              if (context.runId().equals(BUSY_RUN_ID)) {
                context.sleep(Duration.ofMillis(50));
                return context.continueAsNew(null);
              }
              if (!isDependencyUp.get()) {
                throw createFailure();
              }
              return true;
            }));
    scenario.startRuns(RUN_IDS.subList(0, 1));
    simulation.scheduler.runFor(Duration.ofSeconds(1));
    scenario.startRuns(RUN_IDS.subList(1, RUN_IDS.size()));
    scenario.waitForStatus(RunStatus.RUN_STATUS_PARKED);
    scenario.startRuns(List.of(BUSY_RUN_ID));
    isDependencyUp.set(true);
    scenario.waitForStatus(RunStatus.RUN_STATUS_COMPLETED);
    simulation.clients.submit(
        Command.newBuilder()
            .setRunId(BUSY_RUN_ID)
            .setTerminate(TerminateRun.getDefaultInstance())
            .build());
  }

  /** Runs with a version marker wake while the only worker that knows it has no credit. */
  static void waitForBusyCanary(Simulation simulation) {
    var scenario = new DispatchScenarios(simulation);
    SimulatedWorker canary = scenario.addWorker();
    canary.setMaxConcurrentTasks(1);
    canary.deploy(
        "new",
        createDefinitions((context, _) -> context.getVersion("change", 1) >= 0 && sleep(context)));
    scenario.startRuns(RUN_IDS);
    simulation.scheduler.runFor(SLEEP.dividedBy(2));
    scenario.addWorker().deploy("old", createDefinitions((context, _) -> sleep(context)));
    Runnable unblock = canary.blockHandlers();
    simulation.scheduler.runFor(SLEEP);
    scenario.checkNoRunIsParked();
    unblock.run();
    scenario.waitForStatus(RunStatus.RUN_STATUS_COMPLETED);
  }

  /** Runs with and without a marker wake under two builds that depart from their histories. */
  static void parkAfterEveryBuild(Simulation simulation) {
    var scenario = new DispatchScenarios(simulation);
    SimulatedWorker worker = scenario.addWorker();
    List<WorkflowDefinition<?>> original =
        createDefinitions(
            (context, _) -> {
              boolean isMarked = RUN_IDS.indexOf(context.runId()) % 2 == 0;
              return (!isMarked || context.getVersion("change", 1) >= 0) && sleep(context);
            });
    List<WorkflowDefinition<?>> departing =
        createDefinitions((context, _) -> context.step("check", Boolean.class, _ -> true));
    worker.deploy("original", original);
    scenario.startRuns(RUN_IDS);
    simulation.scheduler.runFor(SLEEP.dividedBy(2));
    worker.deploy("first", departing);
    scenario.addWorker().deploy("second", departing);
    scenario.waitForStatus(RunStatus.RUN_STATUS_PARKED);
    worker.deploy("original", original);
    scenario.waitForStatus(RunStatus.RUN_STATUS_COMPLETED);
  }

  /** Malformed events park the runs, every leader changes, and the next build skips the events. */
  static void addCatchAfterRestart(Simulation simulation) {
    var scenario = new DispatchScenarios(simulation);
    SimulatedWorker worker = scenario.addWorker();
    worker.deploy("failing", createDefinitions((context, _) -> readFlag(context, false)));
    scenario.startRuns(RUN_IDS);
    var emptyEvent = SendEvent.newBuilder().setName(FLAG.name()).setReferenceId("empty");
    scenario.operator.executeCommands(
        RUN_IDS.stream()
            .map(runId -> Command.newBuilder().setRunId(runId).setSend(emptyEvent).build()));
    scenario.waitForStatus(RunStatus.RUN_STATUS_PARKED);
    simulation.cluster.getNodes().forEach(SimulatedNode::kill);
    simulation.faults.restartNodes();
    simulation.waitUntilReplicasConverge();
    worker.deploy("skipping", createDefinitions((context, _) -> readFlag(context, true)));
    scenario.waitForStatus(RunStatus.RUN_STATUS_COMPLETED);
  }

  private static boolean readFlag(WorkflowContext context, boolean skipsMalformedEvent) {
    try {
      return context.waitFor(FLAG).payload();
    } catch (PayloadDecodeException _) {
      if (skipsMalformedEvent) {
        return false;
      }
      throw createFailure();
    }
  }

  private static boolean sleep(WorkflowContext context) {
    context.sleep(SLEEP);
    return true;
  }

  /** The stack trace is stored in the run, and would differ with the caller of the simulator. */
  static RuntimeException createFailure() {
    var failure = new IllegalStateException("the dependency is down");
    failure.setStackTrace(new StackTraceElement[0]);
    return failure;
  }

  private static List<WorkflowDefinition<?>> createDefinitions(Workflow<Void, Boolean> handler) {
    return List.of(WorkflowDefinition.of(WORKFLOW, Void.class, handler));
  }

  private SimulatedWorker addWorker() {
    simulation.cluster.addWorker(createDefinitions((_, _) -> true));
    return simulation.cluster.getWorkers().getLast();
  }

  private void startRuns(List<String> runIds) {
    var start = StartRun.newBuilder().setWorkflow(WORKFLOW);
    operator.executeCommands(
        runIds.stream().map(runId -> Command.newBuilder().setRunId(runId).setStart(start).build()));
  }

  private void checkNoRunIsParked() {
    for (String runId : RUN_IDS) {
      if (operator.describeRun(runId).getStatus() == RunStatus.RUN_STATUS_PARKED) {
        throw new Violation("deploy", runId + " is parked although the canary is attached");
      }
    }
  }

  private void waitForStatus(RunStatus status) {
    for (String runId : RUN_IDS) {
      simulation.cluster.waitUntil(
          runId + " is " + status,
          () -> operator.describeRun(runId).getStatus() == status,
          Simulation.PROGRESS_TIMEOUT);
    }
  }
}
