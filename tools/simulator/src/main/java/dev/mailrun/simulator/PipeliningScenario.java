package dev.mailrun.simulator;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.history.FinalState;
import dev.mailrun.simulator.history.Operation;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.history.SendAttempt;
import dev.mailrun.simulator.workload.ScriptedWorkflow;
import dev.mailrun.simulator.workload.Workloads;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * An SDK client sends bursts of events to each run without waiting for answers, and repeats none.
 * Whichever of them are stored must be in the order of the calls, also those that ended unknown. A
 * {@link SlowPipeline} sends to one more run.
 */
final class PipeliningScenario {
  private static final Duration DURATION = Duration.ofMillis(Workloads.DURATION_MILLIS);
  private static final int RUN_COUNT = 3;
  private static final int SENDS_PER_RUN = 120;
  static final String EVENT_NAME = "scan";

  private PipeliningScenario() {}

  static void run(Simulation simulation) {
    for (int index = 0; index < RUN_COUNT; index++) {
      planRun(simulation);
    }
    new SlowPipeline(simulation, startIdleRun(simulation)).planPass(0);
    simulation.faults.planRandomFaults(DURATION);
    simulation.scheduler.runFor(DURATION);
    simulation.heal();
    simulation.auditRuns().forEach((id, state) -> checkOrder(simulation.history.getRun(id), state));
  }

  /** Starts a run that reads no event, and stays open for the whole scenario. */
  static RunHistory startIdleRun(Simulation simulation) {
    Instant end = Instant.ofEpochMilli(simulation.scheduler.getNowMillis()).plus(DURATION);
    RunHistory run =
        simulation.history.addRun(List.of(Operation.Wait.of("never", WaitOptions.deadline(end))));
    simulation.clients.start(run, ScriptedWorkflow.NAME);
    return run;
  }

  private static void planRun(Simulation simulation) {
    RunHistory run = startIdleRun(simulation);
    Gateway client = simulation.cluster.getClients().getFirst();
    Duration timeout = Duration.ofMillis(simulation.random.nextInt(200, 3_000));
    long sendNanos = simulation.scheduler.getNowNanos();
    for (int index = 0; index < SENDS_PER_RUN; index++) {
      boolean beginsBurst = simulation.random.nextInt(6) == 0;
      sendNanos += simulation.random.nextLong(1_000_000, beginsBurst ? 600_000_000 : 3_000_000);
      String referenceId = Workloads.REFERENCE_PREFIX + index;
      simulation.clients.planAt(sendNanos, () -> sendOnce(client, run, referenceId, timeout));
    }
  }

  static Command createSend(RunHistory run, String referenceId) {
    ByteString data = ByteString.copyFromUtf8(SendAttempt.createPayload(EVENT_NAME, referenceId));
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(EVENT_NAME)
            .setReferenceId(referenceId)
            .setPayload(Payload.newBuilder().setData(data).setContentType("text/plain"));
    return Command.newBuilder().setRunId(run.getRunId()).setSend(send).build();
  }

  private static void sendOnce(
      Gateway gateway, RunHistory run, String referenceId, Duration timeout) {
    Command command = createSend(run, referenceId);
    SendAttempt attempt = run.recordSendInvoked(EVENT_NAME, referenceId);
    gateway.execute(
        client ->
            client.submit(
                command, timeout.toNanos(), result -> run.recordSendAnswered(attempt, result)));
  }

  private static void checkOrder(RunHistory run, FinalState state) {
    int previousIndex = -1;
    for (MailboxEvent event : state.events()) {
      int index =
          Integer.parseInt(event.getReferenceId().substring(Workloads.REFERENCE_PREFIX.length()));
      run.check(
          index > previousIndex,
          "order",
          "send %d was accepted after send %d",
          index,
          previousIndex);
      previousIndex = index;
    }
  }
}
