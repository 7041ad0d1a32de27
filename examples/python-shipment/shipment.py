"""The shipment workflow, and the events that its senders share."""

from dataclasses import dataclass, replace
from datetime import timedelta

import carrier

import mailrun
from mailrun import EventKey, Loop, PayloadDecodeError, Received, WorkflowContext


@dataclass(frozen=True)
class Order:
    customer: str
    address: str
    payment_timeout_seconds: float = 24 * 3600


@dataclass(frozen=True)
class Payment:
    cents: int


@dataclass(frozen=True)
class Scan:
    location: str
    delivered: bool = False


@dataclass(frozen=True)
class Shipment:
    state: str
    tracking_number: str | None = None
    location: str | None = None
    scan_count: int = 0


PAYMENT = EventKey("payment", Payment)
SCAN = EventKey("scan", Scan)


@mailrun.workflow("python-shipment")
def ship_order(context: WorkflowContext, order: Order) -> Shipment:
    context.set_label("customer", order.customer)
    payment = await_payment(context, timedelta(seconds=order.payment_timeout_seconds))
    if payment is None:
        return Shipment("unpaid")
    tracking_number = context.step(
        "book-carrier", str, lambda step: carrier.book_parcel(order.address, step.idempotency_key)
    )
    # The carrier knows only the tracking number, so its scans are addressed to that key.
    context.claim_key(tracking_number)
    payment.reply(tracking_number)
    try:
        shipment = Shipment("in transit", tracking_number)
        return context.loop("track", Shipment, shipment, lambda state: apply_scan(context, state))
    except mailrun.RunCancelledError:
        context.step("recall-parcel", None, lambda _: carrier.recall_parcel(tracking_number))
        raise


def await_payment(context: WorkflowContext, timeout: timedelta) -> Received[Payment] | None:
    """After the timeout, a payment is refused to its sender, who can refund it."""
    deadline = context.started_at + timeout
    while event := context.wait_for(PAYMENT, deadline=deadline, close_on_timeout=True):
        try:
            context.logger.info("%s is paid with %d cents", context.run_id, event.payload().cents)
            return event
        except PayloadDecodeError as error:
            context.logger.warning("Payment %r is a dead letter: %s", event.reference_id, error)
    return None


def apply_scan(context: WorkflowContext, shipment: Shipment) -> Loop[Shipment]:
    event = context.wait_for(SCAN, timeout=timedelta(days=14))
    if event is None:
        return Loop.exit(replace(shipment, state="lost"))
    try:
        scan = event.payload()
    except PayloadDecodeError:
        return Loop.next(shipment)
    shipment = replace(shipment, location=scan.location, scan_count=shipment.scan_count + 1)
    if scan.delivered:
        return Loop.exit(replace(shipment, state="delivered"))
    return Loop.next(shipment)
