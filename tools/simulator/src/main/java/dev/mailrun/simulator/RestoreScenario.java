package dev.mailrun.simulator;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.fault.FaultSchedule;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Clients;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.OrderWorkflows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Backs up a cluster while orders are paid, children and follow-ups start, and dead letters are
 * re-sent. After every deadline has passed, the backup is restored into a cluster of another shape,
 * whose nodes crash meanwhile, and the senders repeat their requests. No paid order is cancelled,
 * each transferred event arrives once, and each step keeps its idempotency key.
 */
final class RestoreScenario {
  private static final List<String> ORDER_IDS = createRunIds("order-");
  private static final List<String> DEAD_LETTER_RUN_IDS = createRunIds("terminated-");
  private static final String LEDGER_ID = "ledger";
  private static final String UNREAD_EVENT = "installment";
  private static final int TIMEOUT_MILLIS = 4_000;
  private static final Duration LOAD_PERIOD = Duration.ofMillis(400);
  private static final Duration RESTORE_PERIOD = Duration.ofSeconds(2);
  static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.KILL_NODE,
          FaultKind.POWER_LOSS,
          FaultKind.CLUSTER_POWER_LOSS,
          FaultKind.ISOLATE_NODE,
          FaultKind.PAUSE_NODE,
          FaultKind.SLOW_NETWORK,
          FaultKind.SLOW_DISK,
          FaultKind.ADD_NODE);

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final OrderWorkflows orders = new OrderWorkflows();

  private RestoreScenario(Simulation simulation) {
    scheduler = simulation.scheduler;
    random = simulation.random.split();
  }

  static void run(Simulation simulation) {
    var scenario = new RestoreScenario(simulation);
    scenario.restoreAndRepeat(scenario.backUpUnderLoad(simulation));
  }

  private List<RunRow> backUpUnderLoad(Simulation simulation) {
    SimulatedCluster source = simulation.cluster;
    var operator = new Operator(scheduler, source, random);
    source.addWorker(orders.createDefinitions());
    createRuns(operator);

    var delay = new Latency(0, LOAD_PERIOD.toNanos());
    createLoad(ORDER_IDS)
        .forEach(
            command ->
                scheduler.schedule(
                    delay.draw(random), () -> operator.submitCommand(command, _ -> {})));
    simulation.faults.planFaults(LOAD_PERIOD, FAULT_KINDS, LOAD_PERIOD);
    scheduler.runFor(delay.draw(random));
    List<RunRow> rows = new ArrayList<>();
    source.waitUntil(
        "a backup is complete",
        () -> rows.addAll(new SimulatedBackup(scheduler, random).readRows(source)),
        Operator.TIMEOUT);

    scheduler.runFor(Duration.ofMillis(TIMEOUT_MILLIS));
    simulation.heal();
    source.waitUntil(
        "every order is paid or cancelled",
        () ->
            orders.getPaidRunIds().size() + orders.getCancelledRunIds().size() == ORDER_IDS.size(),
        Operator.TIMEOUT);
    operator.executeCommands(Stream.of(createTermination(LEDGER_ID)));
    return rows;
  }

  /** Every run but the ledger gets an unread event with the same reference ID. */
  private static void createRuns(Operator operator) {
    operator.executeCommands(
        Stream.concat(DEAD_LETTER_RUN_IDS.stream(), Stream.of(LEDGER_ID))
            .map(RestoreScenario::createStartWithoutWorker));
    operator.executeCommands(
        ORDER_IDS.stream().map(runId -> OrderWorkflows.createStart(runId, TIMEOUT_MILLIS)));
    operator.executeCommands(
        Stream.concat(DEAD_LETTER_RUN_IDS.stream(), ORDER_IDS.stream())
            .map(runId -> OrderWorkflows.createSend(runId, UNREAD_EVENT)));
    operator.executeCommands(DEAD_LETTER_RUN_IDS.stream().map(RestoreScenario::createTermination));
  }

  private static Command createStartWithoutWorker(String runId) {
    return Command.newBuilder()
        .setRunId(runId)
        .setStart(StartRun.newBuilder().setWorkflow("without-worker"))
        .build();
  }

  static Command createTermination(String runId) {
    return Command.newBuilder()
        .setRunId(runId)
        .setTerminate(TerminateRun.getDefaultInstance())
        .build();
  }

  private static Stream<Command> createLoad(List<String> orderIds) {
    var resend =
        ResendDeadLetter.newBuilder().setSequence(1).setTargetRunId(LEDGER_ID).setRequestToken(1);
    return Stream.concat(
        orderIds.stream().map(runId -> OrderWorkflows.createSend(runId, OrderWorkflows.PAYMENT)),
        DEAD_LETTER_RUN_IDS.stream()
            .map(
                runId -> Command.newBuilder().setRunId(runId).setResendDeadLetter(resend).build()));
  }

  private void restoreAndRepeat(List<RunRow> rows) {
    List<String> paidIds = List.copyOf(orders.getPaidRunIds());
    var target =
        new SimulatedCluster(
            scheduler, ClusterShape.draw(random), orders.createDefinitions(), random.split());
    var faults =
        new FaultSchedule(
            scheduler, target, new Clients(scheduler, target, random.split()), random.split());
    var operator = new Operator(scheduler, target, random);
    target.initializeForRestore();
    target.startWorkers();
    // A sender that nobody stopped must find the restored run, and not start another.
    List<ResultCode> earlyStartCodes = new ArrayList<>();
    operator.submitCommand(
        createStartWithoutWorker(LEDGER_ID), result -> earlyStartCodes.add(result.getCode()));

    faults.planFaults(RESTORE_PERIOD, FAULT_KINDS, RESTORE_PERIOD);
    operator.restoreRows(rows, PartitionEngine.STATE_MACHINE_VERSION);
    scheduler.runFor(RESTORE_PERIOD);
    faults.heal(false);

    operator.executeCommands(createLoad(paidIds));
    target.waitUntil(
        "the start from before the restore finds its run",
        () -> earlyStartCodes.contains(ResultCode.RESULT_CODE_ALREADY_EXISTS),
        Operator.TIMEOUT);
    operator.setClusterHold(false);
    for (String runId : paidIds) {
      target.waitUntil(runId + " is refunded", () -> isRefunded(operator, runId), Operator.TIMEOUT);
      orders.checkIdempotencyKeys(runId);
    }
    long ledgerEventCount = operator.describeRun(LEDGER_ID).getEventCount();
    if (ledgerEventCount != DEAD_LETTER_RUN_IDS.size()) {
      throw new Violation(
          "restore",
          DEAD_LETTER_RUN_IDS.size()
              + " dead letters were re-sent, and "
              + ledgerEventCount
              + " arrived");
    }
    if (!Collections.disjoint(paidIds, orders.getCancelledRunIds())) {
      throw new Violation(
          "restore", "paid orders are among the cancelled " + orders.getCancelledRunIds());
    }
    target.getNodes().forEach(SimulatedNode::kill);
    target.getWorkers().forEach(SimulatedWorker::kill);
  }

  private static boolean isRefunded(Operator operator, String runId) {
    String followUpRunId = operator.describeRun(runId).getFollowUpRunId();
    RunDescription followUp =
        followUpRunId.isEmpty()
            ? RunDescription.getDefaultInstance()
            : operator.describeRun(followUpRunId);
    return followUp.getClosedAt() != 0 && followUp.getEventCount() == 1;
  }

  static List<String> createRunIds(String prefix) {
    return IntStream.range(0, 10).mapToObj(index -> prefix + index).toList();
  }
}
