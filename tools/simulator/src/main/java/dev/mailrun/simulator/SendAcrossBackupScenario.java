package dev.mailrun.simulator;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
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
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Receivers start between the snapshots of a backup, while their senders retry. In the restored
 * cluster, no send is bound to a receiver that the backup lacks, and each is stored once.
 */
final class SendAcrossBackupScenario {
  private static final List<String> SENDER_IDS = RunSendScenario.createRunIds("sender-", 24);
  private static final Latency START_DELAY = Latency.ofMillis(0, 50);
  private static final List<WorkflowDefinition<?>> WORKFLOWS =
      List.of(
          WorkflowDefinition.of(
              "retrying-sender", Integer.class, SendAcrossBackupScenario::sendUntilAccepted));

  private SendAcrossBackupScenario() {}

  static void run(Simulation simulation) {
    SplittableRandom random = simulation.random.split();
    var operator = new Operator(simulation.scheduler, simulation.cluster, random);
    simulation.cluster.addWorker(WORKFLOWS);
    operator.executeCommands(
        SENDER_IDS.stream().map(runId -> RunSendScenario.createStart(runId, "retrying-sender", 0)));
    for (String runId : SENDER_IDS) {
      simulation.cluster.waitUntil(
          runId + " retries",
          () -> operator.describeRun(runId).getHistoryLength() > 1,
          Operator.TIMEOUT);
    }
    for (String runId : SENDER_IDS) {
      simulation.scheduler.schedule(
          START_DELAY.draw(random),
          () -> operator.submitCommand(createReceiverStart(runId), _ -> {}));
    }
    List<RunRow> rows = new ArrayList<>();
    simulation.cluster.waitUntil(
        "a backup is complete",
        () ->
            rows.addAll(
                new SimulatedBackup(simulation.scheduler, random).readRows(simulation.cluster)),
        Operator.TIMEOUT);
    checkSends(simulation.cluster, operator);

    var target =
        new SimulatedCluster(
            simulation.scheduler, ClusterShape.draw(random), WORKFLOWS, random.split());
    var targetOperator = new Operator(simulation.scheduler, target, random);
    target.initializeForRestore();
    target.startWorkers();
    targetOperator.restoreRows(rows, PartitionEngine.STATE_MACHINE_VERSION);
    targetOperator.executeCommands(
        SENDER_IDS.stream().map(SendAcrossBackupScenario::createReceiverStart));
    checkSends(target, targetOperator);
    target.getNodes().forEach(SimulatedNode::kill);
    target.getWorkers().forEach(SimulatedWorker::kill);
  }

  private static void checkSends(SimulatedCluster cluster, Operator operator) {
    for (String runId : SENDER_IDS) {
      cluster.waitUntil(
          runId + " closes",
          () -> operator.describeRun(runId).getClosedAt() != 0,
          Operator.TIMEOUT);
      RunDescription sender = operator.describeRun(runId);
      long eventCount = operator.describeRun(runId + "-target").getEventCount();
      if (!sender.hasResult() || eventCount != 1) {
        throw new Violation(
            "CHILD-1", "the receiver has %d events of %s".formatted(eventCount, sender));
      }
    }
    operator.executeCommands(
        SENDER_IDS.stream().map(runId -> RestoreScenario.createTermination(runId + "-target")));
  }

  private static Command createReceiverStart(String senderId) {
    return RunSendScenario.createStart(senderId + "-target", "without-worker", 0);
  }

  private static long sendUntilAccepted(WorkflowContext context, int number) {
    while (true) {
      try {
        return context.send(context.runId() + "-target", EventKey.of("n", Integer.class), number);
      } catch (SendRefusedException _) {
        // The receiver has not started yet.
      }
    }
  }
}
