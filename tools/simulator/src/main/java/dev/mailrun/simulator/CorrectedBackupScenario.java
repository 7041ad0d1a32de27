package dev.mailrun.simulator;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.OrderWorkflows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Waits open and run-to-run sends are pending while all wall clocks are a day ahead. The clocks are
 * corrected, and the cluster is backed up and restored. The window of the backup is not in the
 * future, and in both clusters each send is answered and each timeout keeps its duration.
 */
final class CorrectedBackupScenario {
  private static final List<String> ORDER_IDS = RestoreScenario.createRunIds("order-");
  private static final List<String> SENDER_IDS = RestoreScenario.createRunIds("sender-");
  private static final String SENDER = "repeating-sender";
  private static final int SEND_COUNT = 20;
  private static final int TIMEOUT_MILLIS = 600_000;
  private static final int TOLERANCE_MILLIS = 2_000;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final List<WorkflowDefinition<?>> workflows =
      new ArrayList<>(new OrderWorkflows().createDefinitions());
  private long minDeadline;
  private long maxDeadline;

  private CorrectedBackupScenario(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    random = simulation.random.split();
    workflows.add(WorkflowDefinition.of(SENDER, Void.class, (context, _) -> sendEvents(context)));
  }

  static void run(Simulation simulation) {
    var scenario = new CorrectedBackupScenario(simulation);
    scenario.startRunsAndCorrectClocks();
    List<RunRow> rows = scenario.backUpSource();
    scenario.checkRuns(simulation.cluster);
    scenario.restoreAndCheckRuns(rows);
  }

  private static int sendEvents(WorkflowContext context) {
    for (int index = 0; index < SEND_COUNT; index++) {
      try {
        context.send("absent", EventKey.of("scan", Integer.class), index);
        throw new Violation("CHILD-2", "a send to an absent run was accepted");
      } catch (SendRefusedException _) {
        // The expected answer.
      }
    }
    return SEND_COUNT;
  }

  private void startRunsAndCorrectClocks() {
    // After a restart, cluster time has followed the clocks. Otherwise it ignores their step.
    boolean restartsNodes = random.nextBoolean();
    SimulatedCluster source = simulation.cluster;
    var operator = new Operator(scheduler, source, random);
    source.addWorker(workflows);
    if (restartsNodes) {
      ClockScenarios.restartWithWallError(simulation, Duration.ofDays(1));
    } else {
      ClockScenarios.setWallError(source.getNodes(), Duration.ofDays(1));
    }
    scheduler.runFor(Duration.ofSeconds(1));
    minDeadline = scheduler.getNowMillis() + TIMEOUT_MILLIS;
    operator.executeCommands(
        ORDER_IDS.stream().map(runId -> OrderWorkflows.createStart(runId, TIMEOUT_MILLIS)));
    for (String runId : ORDER_IDS) {
      source.waitUntil(
          runId + " waits", () -> operator.describeRun(runId).hasOpenWait(), Operator.TIMEOUT);
    }
    operator.executeCommands(SENDER_IDS.stream().map(CorrectedBackupScenario::createSenderStart));
    scheduler.runFor(Duration.ofMillis(random.nextInt(50)));
    if (restartsNodes) {
      ClockScenarios.correctClocksAndTime(simulation);
    } else {
      ClockScenarios.setWallError(source.getNodes(), Duration.ZERO);
    }
    // After a step, the lag stays possible until the nodes have compared their clocks again.
    scheduler.runFor(Duration.ofSeconds(restartsNodes ? 0 : 3));
  }

  private static Command createSenderStart(String runId) {
    return Command.newBuilder()
        .setRunId(runId)
        .setStart(StartRun.newBuilder().setWorkflow(SENDER))
        .build();
  }

  private List<RunRow> backUpSource() {
    List<RunRow> rows = new ArrayList<>();
    simulation.cluster.waitUntil(
        "a backup is complete",
        () -> rows.addAll(new SimulatedBackup(scheduler, random).readRows(simulation.cluster)),
        Operator.TIMEOUT);
    maxDeadline = scheduler.getNowMillis() + TIMEOUT_MILLIS + TOLERANCE_MILLIS;
    return rows;
  }

  private void restoreAndCheckRuns(List<RunRow> rows) {
    var target =
        new SimulatedCluster(scheduler, ClusterShape.draw(random), workflows, random.split());
    target.initialize();
    target.startWorkers();
    new Operator(scheduler, target, random)
        .restoreRows(rows, PartitionEngine.STATE_MACHINE_VERSION);
    checkRuns(target);
    target.getNodes().forEach(SimulatedNode::kill);
    target.getWorkers().forEach(SimulatedWorker::kill);
  }

  private void checkRuns(SimulatedCluster cluster) {
    var operator = new Operator(scheduler, cluster, random);
    for (String runId : SENDER_IDS) {
      cluster.waitUntil(
          "the sends of " + runId + " are answered",
          () -> operator.describeRun(runId).hasResult(),
          Operator.TIMEOUT);
    }
    // A run shows its adjusted deadline after its next command.
    operator.executeCommands(
        ORDER_IDS.stream().map(runId -> OrderWorkflows.createSend(runId, "unrelated")));
    for (String runId : ORDER_IDS) {
      long deadline = PartitionClock.getExpiryTime(operator.describeRun(runId).getOpenWait());
      if (deadline < minDeadline || deadline > maxDeadline) {
        throw new Violation(
            "BACKUP-4",
            "the deadline of %s is %d, outside %d to %d"
                .formatted(runId, deadline, minDeadline, maxDeadline));
      }
    }
  }
}
