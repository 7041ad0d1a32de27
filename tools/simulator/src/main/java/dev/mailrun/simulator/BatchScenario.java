package dev.mailrun.simulator;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.simulator.history.FinalState;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.history.SendAttempt;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Nodes and clients get overlapping batches for several runs, and no batch is repeated. Whichever
 * events of a batch a run stores must be in the batch's order, also those that ended unknown.
 */
final class BatchScenario {
  private static final Duration DURATION = Duration.ofMillis(Workloads.DURATION_MILLIS);
  private static final int RUN_COUNT = 4;
  private static final int BATCH_COUNT = 40;
  private static final int MAX_BATCH_SIZE = 24;

  private BatchScenario() {}

  static void run(Simulation simulation) {
    List<RunHistory> runs =
        Stream.generate(() -> PipeliningScenario.startIdleRun(simulation))
            .limit(RUN_COUNT)
            .toList();
    for (int index = 0; index < BATCH_COUNT; index++) {
      int firstNumber = index * MAX_BATCH_SIZE;
      long sendNanos =
          simulation.scheduler.getNowNanos() + simulation.random.nextLong(DURATION.toNanos());
      simulation.clients.planAt(sendNanos, () -> sendBatch(simulation, runs, firstNumber));
    }
    simulation.faults.planRandomFaults(DURATION);
    simulation.scheduler.runFor(DURATION);
    simulation.heal();
    simulation.auditRuns().forEach((id, state) -> checkOrder(simulation.history.getRun(id), state));
  }

  private static void sendBatch(Simulation simulation, List<RunHistory> runs, int firstNumber) {
    List<RunHistory> receivers = new ArrayList<>();
    List<Command> sends = new ArrayList<>();
    List<SendAttempt> attempts = new ArrayList<>();
    int size = simulation.random.nextInt(MAX_BATCH_SIZE + 1);
    for (int index = 0; index < size; index++) {
      RunHistory run = runs.get(simulation.random.nextInt(RUN_COUNT));
      String referenceId = Workloads.REFERENCE_PREFIX + (firstNumber + index);
      receivers.add(run);
      sends.add(PipeliningScenario.createSend(run, referenceId));
      attempts.add(run.recordSendInvoked(PipeliningScenario.EVENT_NAME, referenceId));
    }
    long timeoutNanos = Duration.ofMillis(simulation.random.nextInt(200, 3_000)).toNanos();
    simulation
        .clients
        .drawGateway()
        .execute(
            client ->
                client.submitBatch(
                    sends,
                    timeoutNanos,
                    results -> {
                      for (int index = 0; index < size; index++) {
                        receivers
                            .get(index)
                            .recordSendAnswered(attempts.get(index), results.get(index));
                      }
                    }));
  }

  private static void checkOrder(RunHistory run, FinalState state) {
    Map<Integer, Integer> lastNumbersByBatch = new HashMap<>();
    for (MailboxEvent event : state.events()) {
      int number =
          Integer.parseInt(event.getReferenceId().substring(Workloads.REFERENCE_PREFIX.length()));
      int lastNumber = lastNumbersByBatch.getOrDefault(number / MAX_BATCH_SIZE, -1);
      run.check(
          number > lastNumber, "order", "send %d was accepted after send %d", number, lastNumber);
      lastNumbersByBatch.put(number / MAX_BATCH_SIZE, number);
    }
  }
}
