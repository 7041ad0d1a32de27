package dev.mailrun.simulator.accounting;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Handlers that report to a {@link Ledger} what they do with payments and children. */
public final class AccountingWorkflows {
  static final String ORDER = "order";
  static final String FORWARDING_ORDER = "forwarding-order";
  static final String COLLECTING_ORDER = "collecting-order";
  static final String PARENT = "parent";
  static final EventKey<Payment> PAYMENT = EventKey.of("payment", Payment.class);
  static final String BOOKING_STEP = "book";

  private static final String CHILD = "child";
  private static final WaitOptions BATCH_OPTIONS = WaitOptions.timeout(Duration.ofMillis(400));

  record Payment(long id) {}

  /**
   * An order reads {@code batchCount} batches, and then optionally the rest of its mailbox.
   *
   * @param fails whether it fails between the two steps of its last read
   */
  record OrderPlan(
      int batchCount, int batchSize, boolean continuesAsNew, boolean drains, boolean fails) {
    /** The plan of a run that a re-send starts. */
    static final OrderPlan DEFAULT = new OrderPlan(3, 2, false, false, false);

    OrderPlan skipBatch() {
      return new OrderPlan(batchCount - 1, batchSize, continuesAsNew, drains, fails);
    }
  }

  /** A parent starts two children with one run ID, and awaits only the second. */
  record ParentPlan(boolean firstChildStarted, boolean continuesAsNew) {}

  private final Ledger ledger;

  private AccountingWorkflows(Ledger ledger) {
    this.ledger = ledger;
  }

  public static List<WorkflowDefinition<?>> createDefinitions(Ledger ledger) {
    var workflows = new AccountingWorkflows(ledger);
    return List.of(
        WorkflowDefinition.of(ORDER, OrderPlan.class, workflows::runOrder),
        WorkflowDefinition.of(FORWARDING_ORDER, OrderPlan.class, workflows::runOrder)
            .forwardUnreadTo(ORDER),
        WorkflowDefinition.of(COLLECTING_ORDER, OrderPlan.class, workflows::runCollectingOrder),
        WorkflowDefinition.of(PARENT, ParentPlan.class, AccountingWorkflows::runParent),
        WorkflowDefinition.of(CHILD, String.class, workflows::runChild));
  }

  private boolean runOrder(WorkflowContext context, @Nullable OrderPlan input) {
    OrderPlan plan = input == null ? OrderPlan.DEFAULT : input;
    while (plan.batchCount() > 0) {
      plan = plan.skipBatch();
      processPayments(
          context,
          context.waitForBatch(List.of(PAYMENT), plan.batchSize(), BATCH_OPTIONS),
          plan.fails() && plan.batchCount() == 0 && !plan.drains());
      if (plan.continuesAsNew()) {
        return context.continueAsNew(plan);
      }
    }
    if (plan.drains()) {
      processPayments(context, context.closeMailbox(), plan.fails());
    }
    ledger.closeListener.accept(context.runId());
    return true;
  }

  /** Decodes its payments only after its last wait, when the first ones may be sealed. */
  private boolean runCollectingOrder(WorkflowContext context, OrderPlan plan) {
    List<Received<?>> events = new ArrayList<>();
    for (int count = 0; count < 2 + plan.batchCount(); count++) {
      events.addAll(context.waitForBatch(List.of(PAYMENT), plan.batchSize(), BATCH_OPTIONS));
    }
    processPayments(context, events, false);
    return true;
  }

  private void processPayments(
      WorkflowContext context, List<? extends Received<?>> events, boolean fails) {
    Map<Ledger.Location, Long> paymentIds = new HashMap<>();
    for (Received<?> event : events) {
      var location = new Ledger.Location(context.runId(), event.sequence());
      ledger.receivedEvents.add(location);
      try {
        paymentIds.put(location, event.payloadAs(Payment.class).id());
      } catch (PayloadDecodeException e) {
        ledger.undecodableEvents.add(location);
      }
    }
    context.step(BOOKING_STEP, _ -> {});
    context.sleep(Duration.ofMillis(300));
    ledger.bookedEvents.addAll(paymentIds.keySet());
    if (fails) {
      var failure = new TerminalException("the plan fails before the shipment");
      // The stack trace is stored in the run, and would differ with the caller of the simulator.
      failure.setStackTrace(new StackTraceElement[0]);
      throw failure;
    }
    context.step("ship", _ -> ledger.shippedPayments.putAll(paymentIds));
  }

  /** Returns whether the second child's result was its own. */
  private static boolean runParent(WorkflowContext context, ParentPlan plan) {
    String childRunId = context.runId() + "/reused";
    if (!plan.firstChildStarted()) {
      context.startChildren(
          List.of(
              new ChildRequest(childRunId, CHILD, childRunId + " 1"),
              new ChildRequest(context.runId() + "/ignored", CHILD, context.runId())),
          String.class);
      context.sleep(Duration.ofMillis(context.newRandom().nextInt(400)));
      if (plan.continuesAsNew()) {
        return context.continueAsNew(new ParentPlan(true, true));
      }
    }
    ChildRun<String> child = null;
    while (child == null) {
      context.sleep(Duration.ofSeconds(2));
      try {
        child = context.startChild(childRunId, CHILD, childRunId + " 2", String.class);
      } catch (TerminalException e) {
        // The first child is within its retention.
      }
    }
    String result = context.awaitResults(List.of(child)).getFirst();
    context.waitFor(PAYMENT);
    return result.equals(childRunId + " 2");
  }

  private String runChild(WorkflowContext context, String input) {
    context.step("pay-out", step -> ledger.childInputsByKey.put(step.idempotencyKey(), input));
    ledger.closeListener.accept(context.runId());
    context.sleep(Duration.ofMillis(100));
    return input;
  }
}
