package dev.mailrun.simulator.workload;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.history.Violation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An order that is cancelled if it is not paid in time, with a child for its payout and a follow-up
 * that refunds its unread events. The handlers record what they observe, in every cluster.
 */
public final class OrderWorkflows {
  public static final String PAYMENT = "payment";

  private static final String ORDER = "prepaid-order";
  private static final String PAYOUT = "order-payout";
  private static final String REFUND = "order-refund";

  /** The input of all three workflows. */
  public record Order(String runId, int timeoutMillis) {}

  private final Set<String> paidRunIds = new TreeSet<>();
  private final Set<String> cancelledRunIds = new TreeSet<>();
  private final Map<String, Set<String>> idempotencyKeysByStep = new TreeMap<>();

  public List<WorkflowDefinition<?>> createDefinitions() {
    return List.of(
        WorkflowDefinition.of(ORDER, Order.class, this::runOrder).forwardUnreadTo(REFUND),
        WorkflowDefinition.of(
            PAYOUT, Order.class, (context, order) -> runStep(context, PAYOUT, order)),
        WorkflowDefinition.of(
            REFUND,
            Order.class,
            (context, order) ->
                !context.closeMailbox().isEmpty() && runStep(context, REFUND, order)));
  }

  public static Command createStart(String runId, int timeoutMillis) {
    Command.Builder command = Command.newBuilder().setRunId(runId);
    command
        .getStartBuilder()
        .setWorkflow(ORDER)
        .setInput(Payloads.encode(new Order(runId, timeoutMillis)));
    return command.build();
  }

  /** Returns a send whose reference ID is its event name. */
  public static Command createSend(String runId, String name) {
    return Command.newBuilder()
        .setRunId(runId)
        .setSend(SendEvent.newBuilder().setName(name).setReferenceId(name))
        .build();
  }

  public Set<String> getPaidRunIds() {
    return paidRunIds;
  }

  public Set<String> getCancelledRunIds() {
    return cancelledRunIds;
  }

  /** Checks that the payout and the refund of {@code runId} each ran, and always with one key. */
  public void checkIdempotencyKeys(String runId) {
    for (String step : List.of(PAYOUT, REFUND)) {
      Set<String> keys = idempotencyKeysByStep.getOrDefault(step + " " + runId, Set.of());
      if (keys.size() != 1) {
        throw new Violation(
            "idempotency", "the " + step + " of " + runId + " ran with the keys " + keys);
      }
    }
  }

  private boolean runOrder(WorkflowContext context, Order order) {
    WaitOptions options =
        WaitOptions.timeout(Duration.ofMillis(order.timeoutMillis())).closeOnTimeout();
    if (context.waitFor(EventKey.of(PAYMENT, byte[].class), options) instanceof TimedOut) {
      cancelledRunIds.add(order.runId());
      return false;
    }
    context.sleep(Duration.ofMillis(10));
    context.startChild("payout-" + order.runId(), PAYOUT, order, Boolean.class).awaitResult();
    paidRunIds.add(order.runId());
    return true;
  }

  private boolean runStep(WorkflowContext context, String name, Order order) {
    context.step(
        name,
        step ->
            idempotencyKeysByStep
                .computeIfAbsent(name + " " + order.runId(), _ -> new TreeSet<>())
                .add(step.idempotencyKey()));
    return true;
  }
}
