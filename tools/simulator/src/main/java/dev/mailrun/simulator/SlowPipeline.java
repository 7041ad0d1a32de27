package dev.mailrun.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.history.SendAttempt;
import dev.mailrun.simulator.workload.Workloads;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Pipelines sends with long pauses, looks at the results only at the end of a pass, and repeats
 * from the first failed send. No send of a pass may be accepted behind a failed one.
 */
final class SlowPipeline {
  private static final int SENDS_PER_PASS = 4;
  private static final int MAX_PAUSE_MILLIS = 400;
  private static final int TIMEOUT_MILLIS = 200;

  private final Simulation simulation;
  private final RunHistory run;
  private final long lastPassNanos;
  private final SortedMap<Integer, CommandResult> resultsByIndex = new TreeMap<>();

  SlowPipeline(Simulation simulation, RunHistory run) {
    this.simulation = simulation;
    this.run = run;
    this.lastPassNanos =
        simulation.scheduler.getNowNanos()
            + MILLISECONDS.toNanos(Workloads.DURATION_MILLIS - SENDS_PER_PASS * MAX_PAUSE_MILLIS);
  }

  void planPass(int firstIndex) {
    resultsByIndex.clear();
    long sendNanos = simulation.scheduler.getNowNanos();
    for (int offset = 0; offset < SENDS_PER_PASS; offset++) {
      int index = firstIndex + offset;
      sendNanos += MILLISECONDS.toNanos(simulation.random.nextInt(1, MAX_PAUSE_MILLIS));
      simulation.clients.planAt(sendNanos, () -> sendEvent(index));
    }
  }

  private void sendEvent(int index) {
    String referenceId = Workloads.REFERENCE_PREFIX + index;
    Command send = PipeliningScenario.createSend(run, referenceId);
    SendAttempt attempt = run.recordSendInvoked(PipeliningScenario.EVENT_NAME, referenceId);
    simulation
        .cluster
        .getClients()
        .getFirst()
        .execute(
            client ->
                client.submitInOrder(
                    send,
                    client
                        .getSendOrder()
                        .registerSend(send, true, simulation.scheduler.getNowNanos()),
                    MILLISECONDS.toNanos(TIMEOUT_MILLIS),
                    result -> {
                      run.recordSendAnswered(attempt, result);
                      resultsByIndex.put(index, result);
                      if (resultsByIndex.size() == SENDS_PER_PASS) {
                        finishPass();
                      }
                    }));
  }

  private void finishPass() {
    int nextIndex = resultsByIndex.firstKey();
    while (resultsByIndex.containsKey(nextIndex)
        && !Results.isRetryable(resultsByIndex.get(nextIndex))) {
      nextIndex++;
    }
    for (var entry : resultsByIndex.tailMap(nextIndex).entrySet()) {
      run.check(
          entry.getValue().getCode() != ResultCode.RESULT_CODE_ACCEPTED,
          "order",
          "send %d was accepted behind the failed send %d",
          entry.getKey(),
          nextIndex);
    }
    if (simulation.scheduler.getNowNanos() < lastPassNanos) {
      planPass(nextIndex);
    }
  }
}
