package dev.mailrun.simulator;

import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DeadLetterCause;
import dev.mailrun.protocol.GetEvent;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.OrderWorkflows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A leader pauses just after it has forwarded an unread payment. The follow-up run is purged before
 * the next leader repeats the forward, and must not start again.
 */
final class PurgedReceiverScenario {
  private static final int ORDER_COUNT = 4;
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(3);

  private final Simulation simulation;
  private final Operator operator;
  private Runnable onForward = () -> {};
  private int refundCount;

  private PurgedReceiverScenario(Simulation simulation) {
    this.simulation = simulation;
    operator = new Operator(simulation.scheduler, simulation.cluster, simulation.random.split());
  }

  static void run(Simulation simulation) {
    var scenario = new PurgedReceiverScenario(simulation);
    scenario.addWorker();
    simulation
        .cluster
        .getNetwork()
        .addFrameListener(
            message -> {
              if (message instanceof ClientFrame frame && hasForward(frame)) {
                scenario.onForward.run();
              }
            });
    for (int index = 0; index < ORDER_COUNT; index++) {
      scenario.forwardPayment("closing-" + index);
    }
    simulation.heal();
  }

  private static boolean hasForward(ClientFrame frame) {
    return frame.getRequestsList().stream()
        .anyMatch(request -> request.getCommand().getSend().getRemainingForwardCount() > 0);
  }

  /** A step that runs at most once counts the instances of the follow-up run. */
  private void addWorker() {
    simulation.cluster.addWorker(
        List.of(
            WorkflowDefinition.of("closing", Void.class, (_, _) -> true).forwardUnreadTo("refund"),
            WorkflowDefinition.of(
                "refund",
                Void.class,
                (context, _) -> {
                  context.closeMailbox();
                  return context.step(
                      "refund",
                      Integer.class,
                      StepOptions.DEFAULT.atMostOnce(),
                      _ -> ++refundCount);
                })));
  }

  private void forwardPayment(String runId) {
    refundCount = 0;
    onForward = () -> pauseLeader(runId);
    Command.Builder send = OrderWorkflows.createSend(runId, OrderWorkflows.PAYMENT).toBuilder();
    send.getSendBuilder().getStartBuilder().setWorkflow("closing");
    operator.executeCommands(Stream.of(send.build()));
    simulation.scheduler.runFor(PAUSE_DURATION.multipliedBy(3));

    List<DeadLetterCause> causes =
        queryPayment(runId).getEventsList().stream()
            .filter(MailboxEvent::hasDeadLetter)
            .map(event -> event.getDeadLetter().getCause())
            .toList();
    boolean mayResendFreely = causes.contains(DeadLetterCause.DEAD_LETTER_CAUSE_UNREAD);
    if (refundCount + (mayResendFreely ? 1 : 0) > 1 || refundCount + causes.size() == 0) {
      throw new Violation(
          "accounting",
          "%s has %d refunds and the dead letters %s".formatted(runId, refundCount, causes));
    }
  }

  /** The result has no event if the run has been purged. */
  private QueryResult queryPayment(String runId) {
    Query query =
        Query.newBuilder()
            .setRunId(runId)
            .setGetEvent(GetEvent.newBuilder().setSequence(1))
            .build();
    List<QueryResult> results = new ArrayList<>();
    simulation
        .clients
        .drawGateway()
        .execute(client -> client.query(query, Operator.TIMEOUT.toNanos(), results::add));
    simulation.cluster.waitUntil(
        "the query is answered", () -> !results.isEmpty(), Operator.TIMEOUT);
    return results.getFirst();
  }

  private void pauseLeader(String runId) {
    onForward = () -> {};
    simulation
        .cluster
        .findLeader(runId)
        .map(SimulatedNode::getProcess)
        .ifPresent(
            process -> {
              process.pause(false);
              simulation.scheduler.schedule(PAUSE_DURATION, process::resume);
            });
  }
}
