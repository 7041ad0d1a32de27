package dev.mailrun.simulator;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_MOVED;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.key.KeyAudit;
import dev.mailrun.simulator.key.KeyLedger;
import dev.mailrun.simulator.key.KeyWorkflows;
import dev.mailrun.simulator.key.KeyWorkload;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Clients;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Scenarios of a {@link KeyWorkload}. In each, the messages of outboxes are also repeated late. */
final class KeyScenarios {
  /** The audit reads every run, and nodes that admit 4 commands need over 20 s for the load. */
  private static final Duration SHORT_RETENTION = Duration.ofSeconds(40);

  private final Simulation simulation;
  private final SplittableRandom random;
  private final KeyLedger ledger;
  private final KeyWorkload workload;
  private final KeyAudit audit;

  private KeyScenarios(Simulation simulation) {
    this.simulation = simulation;
    random = simulation.random.split();
    ledger = new KeyLedger(simulation.scheduler);
    workload = new KeyWorkload(simulation.scheduler, random.split());
    audit =
        new KeyAudit(
            simulation.cluster,
            new Operator(simulation.scheduler, simulation.cluster, random),
            workload);
    AccountingScenarios.delayDeliveries(simulation);
    simulation.cluster.addWorker(KeyWorkflows.createDefinitions(ledger));
    workload.planRequests(simulation.cluster, simulation.clients, ledger);
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return ClusterShape.draw(random, drawPolicy(random).build());
  }

  static ClusterShape drawExpiryShape(RandomGenerator random) {
    return ClusterShape.draw(
        random,
        drawPolicy(random)
            .setRunRetentionMs(SHORT_RETENTION.toMillis())
            .setHistoryRetentionMs(1_000)
            .build());
  }

  private static PartitionPolicy.Builder drawPolicy(RandomGenerator random) {
    return PartitionEngine.DEFAULT_POLICY.toBuilder()
        .setKeyBufferTimeoutMs(random.nextInt(100, 3_000));
  }

  static void runWithFaults(Simulation simulation) {
    var scenario = new KeyScenarios(simulation);
    switch (scenario.random.nextInt(4)) {
      case 0 -> {
        // A new node makes partitions split and move.
        simulation.cluster.addNode();
        simulation.faults.planRandomFaults(
            KeyWorkload.DURATION, FaultKind.ADD_NODE, FaultKind.DRAIN_NODE);
        simulation.faults.planCrashAtRandomStage();
      }
      case 1 -> scenario.loseAnswers();
      default -> simulation.faults.planRandomFaults(KeyWorkload.DURATION);
    }
    simulation.scheduler.runFor(KeyWorkload.DURATION);
    simulation.heal();
    scenario.repeatSendsAndCheck();
  }

  /** Replaces a fifth of the answers to commands by UNKNOWN, until the end of the load. */
  private void loseAnswers() {
    long endNanos = simulation.scheduler.getNowNanos() + KeyWorkload.DURATION.toNanos();
    for (SimulatedNode node : simulation.cluster.getNodes()) {
      node.getMachine()
          .setFrameTransformer(
              message ->
                  simulation.scheduler.getNowNanos() < endNanos
                      ? RunSendScenario.loseAnswers(
                          message, result -> isAnswerOfKey(result) && random.nextInt(5) == 0)
                      : message);
    }
  }

  private static boolean isAnswerOfKey(CommandResult result) {
    return result.getLogPosition() != 0
        || result.hasKey()
        || result.getSequence() != 0
        || result.getCode() == RESULT_CODE_KEY_MOVED;
  }

  private void repeatSendsAndCheck() {
    audit.waitUntilRunsClose();
    workload.repeatSends(simulation.clients, ledger);
    audit.checkEvents(ledger);
  }

  /** Once their reference IDs have expired, the keys leave no row. */
  static void runUntilExpiry(Simulation simulation) {
    var scenario = new KeyScenarios(simulation);
    scenario.repeatSendsAndCheck();
    scenario.audit.acknowledgeDeadLettersOfRuns();

    // A late repetition can leave a last holder, which the key asks and then keeps for a retention.
    simulation.cluster.waitUntil(
        "no key has a row",
        () -> {
          simulation.scheduler.runFor(Duration.ofSeconds(5));
          return !scenario.audit.hasKeyRows();
        },
        SHORT_RETENTION.multipliedBy(3));
    scenario.audit.checkAbsentRecords();
    scenario.audit.checkLowerBufferTimeout();
  }

  /** Restores a backup from the middle of the load, and repeats all requests there. */
  static void runWithRestore(Simulation simulation) {
    var scenario = new KeyScenarios(simulation);
    Scheduler scheduler = simulation.scheduler;
    simulation.faults.planFaults(
        KeyWorkload.DURATION, RestoreScenario.FAULT_KINDS, KeyWorkload.DURATION);
    scheduler.runFor(new Latency(0, KeyWorkload.DURATION.toNanos()).draw(scenario.random));
    long windowStartNanos = scheduler.getNowNanos();
    List<RunRow> rows = new ArrayList<>();

    simulation.cluster.waitUntil(
        "a backup is complete",
        () ->
            rows.addAll(
                new SimulatedBackup(scheduler, scenario.random).readRows(simulation.cluster)),
        Operator.TIMEOUT);
    KeyLedger restoredLedger = scenario.ledger.createRestored(windowStartNanos);
    scheduler.runFor(KeyWorkload.DURATION);
    simulation.heal();
    scenario.audit.checkEvents(scenario.ledger);
    scenario.restoreAndRepeat(rows, restoredLedger);
  }

  private void restoreAndRepeat(List<RunRow> rows, KeyLedger restoredLedger) {
    Scheduler scheduler = simulation.scheduler;
    var target =
        new SimulatedCluster(
            scheduler,
            drawShape(random),
            KeyWorkflows.createDefinitions(restoredLedger),
            random.split());
    var operator = new Operator(scheduler, target, random);
    var targetAudit = new KeyAudit(target, operator, workload);
    target.initializeForRestore();
    target.startWorkers();
    operator.restoreRows(rows, PartitionEngine.STATE_MACHINE_VERSION);
    workload.planRequests(target, new Clients(scheduler, target, random.split()), restoredLedger);
    scheduler.runFor(new Latency(0, KeyWorkload.DURATION.toNanos()).draw(random));
    operator.setClusterHold(false);
    targetAudit.checkEvents(restoredLedger);
    target.getNodes().forEach(SimulatedNode::kill);
    target.getWorkers().forEach(SimulatedWorker::kill);
  }
}
