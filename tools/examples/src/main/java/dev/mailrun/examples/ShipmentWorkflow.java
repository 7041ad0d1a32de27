package dev.mailrun.examples;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Waits for a payment, a customs approval and a delivery, and runs one step after each. An order
 * that is not paid in time is cancelled, and a later payment is refused to its sender.
 *
 * <p>The events are read as bytes, so a sender may post any content type. In place of calling a
 * carrier, each step returns a {@link Milestone} that a load generator checks against its sends.
 */
public final class ShipmentWorkflow implements Workflow<ShipmentOrder, ShipmentResult> {
  public static final String NAME = "shipment";
  public static final EventKey<byte[]> PAYMENT = EventKey.of("payment", byte[].class);
  public static final EventKey<byte[]> CUSTOMS = EventKey.of("customs", byte[].class);
  public static final EventKey<byte[]> DELIVERED = EventKey.of("delivered", byte[].class);

  @Override
  public ShipmentResult run(WorkflowContext context, @Nullable ShipmentOrder input) {
    ShipmentOrder order = input == null ? ShipmentOrder.DEFAULT : input;
    if (order.key() != null) {
      context.claimKey(order.key());
    }
    List<Milestone> milestones = new ArrayList<>();

    milestones.add(
        awaitMilestone(
            context,
            PAYMENT,
            order.paymentWait().closeOnTimeout(),
            "book-carrier",
            "cancel-order"));
    if (milestones.getLast().timedOut()) {
      return new ShipmentResult("unpaid", milestones);
    }
    milestones.add(
        awaitMilestone(context, CUSTOMS, order.customsWait(), "release-freight", "return-freight"));
    if (milestones.getLast().timedOut()) {
      return new ShipmentResult("customs_timeout", milestones);
    }
    milestones.add(
        awaitMilestone(context, DELIVERED, order.deliveryWait(), "send-invoice", "open-claim"));
    return new ShipmentResult(
        milestones.getLast().timedOut() ? "delivery_timeout" : "delivered", milestones);
  }

  private static Milestone awaitMilestone(
      WorkflowContext context,
      EventKey<byte[]> key,
      WaitOptions options,
      String eventStepName,
      String timeoutStepName) {
    return switch (context.waitFor(key, options)) {
      case Received<byte[]> event ->
          context.step(eventStepName, Milestone.class, step -> Milestone.ofEvent(event));
      case TimedOut<byte[]> timeout ->
          context.step(timeoutStepName, Milestone.class, step -> Milestone.ofTimeout(key.name()));
    };
  }
}
