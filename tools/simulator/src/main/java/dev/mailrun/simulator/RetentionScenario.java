package dev.mailrun.simulator;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.ReplicaComparison;
import dev.mailrun.simulator.history.FinalState;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Closed runs pass their retention while faults strike and senders still retry. A run must answer
 * retries until its retention ends and for as long as it has dead letters, must never return once
 * it is gone, and must finally leave no key on any replica.
 */
final class RetentionScenario {
  private static final Duration HISTORY_RETENTION = Duration.ofSeconds(14);
  private static final Duration RUN_RETENTION = Duration.ofSeconds(16);
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(10);
  private static final int RESENDS_PER_RUN = 8;

  private final Simulation simulation;
  private final Set<String> expiredRunIds = new HashSet<>();
  private boolean deadLettersAcknowledged;

  private RetentionScenario(Simulation simulation) {
    this.simulation = simulation;
  }

  static ClusterShape drawShape(RandomGenerator random) {
    return ClusterShape.draw(
        random,
        PartitionEngine.DEFAULT_POLICY.toBuilder()
            .setHistoryRetentionMs(HISTORY_RETENTION.toMillis())
            .setRunRetentionMs(RUN_RETENTION.toMillis())
            .build());
  }

  static void run(Simulation simulation) {
    long firstPurgeMillis = simulation.scheduler.getNowMillis() + HISTORY_RETENTION.toMillis();
    AccountingScenarios.delayDeliveries(simulation);
    Workloads workloads = simulation.createWorkloads();
    workloads.planMixed(10);
    workloads.planFamilies(2);
    workloads.planDuplicates(6);
    Map<String, FinalState> finalStates = simulation.auditRuns();
    simulation.scheduler.runFor(
        Duration.ofMillis(firstPurgeMillis - simulation.scheduler.getNowMillis()));
    new RetentionScenario(simulation).purgeRuns(finalStates);
  }

  private void purgeRuns(Map<String, FinalState> finalStates) {
    finalStates.forEach(this::planResends);
    simulation.faults.planRandomFaults(FAULT_PERIOD);
    simulation.scheduler.runFor(FAULT_PERIOD);
    simulation.heal();
    simulation.faults.restartNodes();
    deadLettersAcknowledged = true;
    finalStates.forEach(this::acknowledgeDeadLetters);
    simulation.waitUntilReplicasConverge();
    simulation.cluster.waitUntil(
        "every key of the expired runs is deleted",
        () -> ReplicaComparison.hasNoRunKeys(simulation.faults.listMembers()),
        Simulation.PROGRESS_TIMEOUT);
  }

  private void planResends(String runId, FinalState state) {
    List<MailboxEvent> events = listSentEvents(state);
    Latency delay = new Latency(0, FAULT_PERIOD.toNanos());
    for (int count = 0; count < RESENDS_PER_RUN && !events.isEmpty(); count++) {
      MailboxEvent event = events.get(simulation.random.nextInt(events.size()));
      simulation.scheduler.schedule(
          delay.draw(simulation.random),
          () -> resend(simulation.history.getRun(runId), state, event));
    }
  }

  private void resend(RunHistory run, FinalState state, MailboxEvent event) {
    boolean wasExpired = expiredRunIds.contains(run.getRunId());
    simulation.clients.resend(
        run,
        event,
        result -> {
          if (result.getCode() == ResultCode.RESULT_CODE_RUN_NOT_FOUND) {
            checkExpiry(run, state);
          } else if (!Results.isRetryable(result)) {
            run.check(!wasExpired, "P8", "an expired run answered %s", result);
            run.check(isDuplicateOf(event, result), "P2", "%s was answered %s", event, result);
          }
        });
  }

  private static boolean isDuplicateOf(MailboxEvent event, CommandResult result) {
    return result.getCode() == ResultCode.RESULT_CODE_DUPLICATE
        && result.getSequence() == event.getSequence()
        && !result.getConflict();
  }

  private void checkExpiry(RunHistory run, FinalState state) {
    long ageMillis = simulation.scheduler.getNowMillis() - state.description().getClosedAt();
    run.check(
        ageMillis >= RUN_RETENTION.toMillis(), "P2", "the run expired after %d ms", ageMillis);
    run.check(
        deadLettersAcknowledged || state.description().getDeadLetterCount() == 0,
        "P3",
        "the run expired with dead letters");
    expiredRunIds.add(run.getRunId());
  }

  private void acknowledgeDeadLetters(String runId, FinalState state) {
    for (MailboxEvent event : state.events()) {
      if (event.getState() == EventState.EVENT_STATE_DEAD_LETTER) {
        simulation.clients.acknowledgeDeadLetter(
            simulation.history.getRun(runId), event.getSequence());
      }
    }
  }

  /** Returns the events whose senders were clients, and not other runs. */
  private static List<MailboxEvent> listSentEvents(FinalState state) {
    return state.events().stream()
        .filter(event -> event.getReferenceId().startsWith(Workloads.REFERENCE_PREFIX))
        .toList();
  }
}
