package example.shipments;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.spring.MailrunWorkflow;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Books a parcel, and follows the carrier's scans until it is delivered or overdue. */
@MailrunWorkflow(name = ShipmentWorkflow.NAME)
class ShipmentWorkflow implements Workflow<ShipmentWorkflow.Order, ShipmentWorkflow.Shipment> {
  enum Status {
    BOOKED,
    IN_TRANSIT,
    OUT_FOR_DELIVERY,
    DELIVERED,
    OVERDUE
  }

  record Order(String customer, String address) {}

  record Shipment(String trackingNumber, String address, Status status) {
    Shipment withStatus(Status newStatus) {
      return new Shipment(trackingNumber, address, newStatus);
    }
  }

  record Scan(Status status) {
    Scan {
      Objects.requireNonNull(status, "status");
    }
  }

  record AddressChange(String address) {}

  /** {@code address} is the one to which the parcel now goes. */
  record AddressReply(boolean changed, String address) {}

  static final String NAME = "parcel-shipment";
  static final EventKey<Scan> SCAN = EventKey.of("scan", Scan.class);
  static final EventKey<AddressChange> CHANGE_ADDRESS =
      EventKey.of("change-address", AddressChange.class);
  static final Duration DELIVERY_TIMEOUT = Duration.ofDays(14);

  private final Carrier carrier;

  ShipmentWorkflow(Carrier carrier) {
    this.carrier = carrier;
  }

  @Override
  public Shipment run(WorkflowContext context, Order order) {
    String trackingNumber =
        context.step(
            "book",
            String.class,
            step -> carrier.bookParcel(step.runId(), order.address(), step.idempotencyKey()));
    // A scan has only the tracking number. The key routes it to this run, even if it came first.
    context.claimKey("parcel/" + trackingNumber);
    var booked = new Shipment(trackingNumber, order.address(), Status.BOOKED);
    context.setLabel("status", booked.status().name());
    return context.loop(
        "track",
        Shipment.class,
        booked,
        shipment -> {
          Shipment next = handleNextEvent(context, shipment);
          context.setLabel("status", next.status().name());
          return switch (next.status()) {
            case DELIVERED, OVERDUE -> Loop.exit(next);
            case BOOKED, IN_TRANSIT, OUT_FOR_DELIVERY -> Loop.next(next);
          };
        });
  }

  private Shipment handleNextEvent(WorkflowContext context, Shipment shipment) {
    var options = WaitOptions.deadline(context.startedAt().plus(DELIVERY_TIMEOUT));
    if (!(context.waitForAny(List.of(SCAN, CHANGE_ADDRESS), options)
        instanceof Received<?> event)) {
      return shipment.withStatus(Status.OVERDUE);
    }
    try {
      return event.matches(SCAN)
          ? shipment.withStatus(event.payloadAs(Scan.class).status())
          : changeAddress(context, shipment, event);
    } catch (PayloadDecodeException e) {
      context
          .logger()
          .warn("Event {} becomes a dead letter: {}", event.referenceId(), e.getMessage());
      return shipment;
    }
  }

  private Shipment changeAddress(WorkflowContext context, Shipment shipment, Received<?> request) {
    String address = request.payloadAs(AddressChange.class).address();
    if (shipment.status() == Status.OUT_FOR_DELIVERY) {
      request.reply(new AddressReply(false, shipment.address()));
      return shipment;
    }
    context.step(
        "redirect",
        step -> carrier.redirectParcel(shipment.trackingNumber(), address, step.idempotencyKey()));
    request.reply(new AddressReply(true, address));
    return new Shipment(shipment.trackingNumber(), address, shipment.status());
  }
}
