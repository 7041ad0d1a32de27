package dev.mailrun.simulator;

import static dev.mailrun.simulator.workload.SearchChecker.PASSED_PREFIX;
import static dev.mailrun.simulator.workload.SearchChecker.STAGE;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.SearchChecker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Runs change their labels and close while nodes fail and partitions split and move, and {@link
 * SearchChecker} compares searches with reads. A backup from that time is then restored into a
 * cluster of another shape, whose index must match its runs.
 */
final class LabelScenario {
  private static final List<String> RUN_IDS = RestoreScenario.createRunIds("labelled-");
  private static final String STAGED = "staged";
  private static final String RETRYING = "retrying";
  private static final String OVERLABELLED = "overlabelled";
  private static final EventKey<byte[]> ADVANCE = EventKey.of("advance", byte[].class);
  private static final int LAST_STAGE = 3;
  private static final Duration LOAD_PERIOD = Duration.ofSeconds(3);

  /** Most reads follow a send by less than the time until a checkpoint. */
  private static final Latency READ_DELAY = new Latency(0, Duration.ofMillis(40).toNanos());

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Operator operator;
  private final SearchChecker checker;

  private LabelScenario(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    random = simulation.random.split();
    operator = new Operator(scheduler, simulation.cluster, random);
    checker = new SearchChecker(scheduler, simulation.cluster, random);
  }

  static void run(Simulation simulation) {
    var scenario = new LabelScenario(simulation);
    scenario.startRuns();
    List<RunRow> backup = scenario.searchDuringFaults();
    scenario.checkFinalRuns();
    scenario.checkRestoredRuns(backup);
  }

  private static String passStages(WorkflowContext context) {
    for (int stage = 1; stage <= LAST_STAGE; stage++) {
      context.waitFor(ADVANCE);
      context.step("record", String.class, _ -> "");
      context.setLabel(STAGE, Integer.toString(stage));
      context.setLabel(PASSED_PREFIX + stage, "");
      context.removeLabel("new");
    }
    return "";
  }

  private static String retryStep(WorkflowContext context) {
    return context.step(
        "book",
        String.class,
        _ -> {
          throw DispatchScenarios.createFailure();
        });
  }

  private static String exceedLabelLimit(WorkflowContext context) {
    for (int index = 0; index <= Limits.MAX_LABEL_COUNT; index++) {
      context.setLabel("name-" + index, "");
    }
    return "";
  }

  private void startRuns() {
    simulation.cluster.addWorker(
        List.of(
            WorkflowDefinition.of(STAGED, Void.class, (context, _) -> passStages(context)),
            WorkflowDefinition.of(RETRYING, Void.class, (context, _) -> retryStep(context)),
            WorkflowDefinition.of(
                OVERLABELLED, Void.class, (context, _) -> exceedLabelLimit(context))));
    operator.executeCommands(
        RUN_IDS.stream()
            .map(runId -> createStart(runId, STAGED, STAGE + ":0", PASSED_PREFIX + "0:", "new:")));
  }

  private static Command createStart(String runId, String workflow, String... labels) {
    var start = StartRun.newBuilder().setWorkflow(workflow).addAllLabels(List.of(labels));
    return Command.newBuilder().setRunId(runId).setStart(start).build();
  }

  private List<RunRow> searchDuringFaults() {
    var sendDelay = new Latency(0, LOAD_PERIOD.toNanos());
    for (String runId : RUN_IDS) {
      for (int index = 0; index < LAST_STAGE; index++) {
        var send = SendEvent.newBuilder().setName(ADVANCE.name()).setReferenceId("r" + index);
        Command command = Command.newBuilder().setRunId(runId).setSend(send).build();
        scheduler.schedule(
            sendDelay.draw(random),
            () ->
                operator.submitCommand(
                    command,
                    _ ->
                        scheduler.schedule(
                            READ_DELAY.draw(random), () -> checker.checkRun(runId))));
      }
    }
    simulation.cluster.addNode();
    simulation.faults.planRandomFaults(LOAD_PERIOD, FaultKind.ADD_NODE, FaultKind.DRAIN_NODE);
    scheduler.runFor(LOAD_PERIOD.dividedBy(2));
    List<RunRow> rows =
        new ArrayList<>(new SimulatedBackup(scheduler, random).readRows(simulation.cluster));
    scheduler.runFor(LOAD_PERIOD.dividedBy(2));
    simulation.heal();
    simulation.cluster.waitUntil(
        "a backup is complete",
        () ->
            !rows.isEmpty()
                || rows.addAll(new SimulatedBackup(scheduler, random).readRows(simulation.cluster)),
        Operator.TIMEOUT);
    return rows;
  }

  private void checkFinalRuns() {
    for (String runId : RUN_IDS) {
      simulation.cluster.waitUntil(
          runId + " closes",
          () -> operator.describeRun(runId).getClosedAt() != 0,
          Operator.TIMEOUT);
    }
    checker.checkIdleRuns(RUN_IDS.stream().map(operator::describeRun).toList());
    checker.checkExactCount(ListRuns.newBuilder().addLabels("new:"), 0);
    checker.checkExactCount(
        ListRuns.newBuilder().addLabels(STAGE + ":" + LAST_STAGE).setClosedAfter(0),
        RUN_IDS.size());

    operator.executeCommands(Stream.of(RETRYING, OVERLABELLED).map(id -> createStart(id, id)));
    simulation.cluster.waitUntil(
        "one run retries and the other parks",
        () ->
            operator.describeRun(RETRYING).hasOpenWait()
                && operator.describeRun(OVERLABELLED).getStatus() == RunStatus.RUN_STATUS_PARKED,
        Operator.TIMEOUT);
    checker.checkExactCount(ListRuns.newBuilder().setRetryingStep("book"), 1);
    checker.checkExactCount(ListRuns.newBuilder().setRetryingStep("record"), 0);
    checker.checkExactCount(ListRuns.newBuilder().setFailureType("TooManyLabels"), 1);
    operator.executeCommands(
        Stream.of(RETRYING, OVERLABELLED).map(RestoreScenario::createTermination));
  }

  private void checkRestoredRuns(List<RunRow> backup) {
    var target =
        new SimulatedCluster(scheduler, ClusterShape.draw(random), List.of(), random.split());
    var targetOperator = new Operator(scheduler, target, random);
    target.initializeForRestore();
    targetOperator.restoreRows(backup, PartitionEngine.STATE_MACHINE_VERSION);
    List<RunDescription> runs = RUN_IDS.stream().map(targetOperator::describeRun).toList();
    var targetChecker = new SearchChecker(scheduler, target, random);
    targetChecker.checkIdleRuns(runs);
    targetChecker.checkExactCount(
        ListRuns.newBuilder().addLabels(PASSED_PREFIX + "0:"), RUN_IDS.size());
    target.getNodes().forEach(SimulatedNode::kill);
  }
}
