"""Takes one order from its start to its delivery. Usage: python3 shop.py ORDER_ID"""

import sys

from shipment import PAYMENT, SCAN, Order, Payment, Scan, Shipment, ship_order

import mailrun


def deliver_order(client: mailrun.Client, order_id: str) -> Shipment:
    """Each event has a reference ID, so calling this again after a crash repeats nothing."""
    client.start(order_id, ship_order.name, Order("acme", "1 Quay Street"))
    reply = client.request(
        order_id, PAYMENT, Payment(950), str, reference_id="payment-1", timeout=60
    )
    if reply.value is None:
        raise TimeoutError(f"The reply to the payment is {reply.state}; is worker.py running?")
    for index, scan in enumerate([Scan("Hamburg"), Scan("Rotterdam"), Scan("Leith", True)]):
        client.send_to_key(reply.value, SCAN, scan, reference_id=f"scan-{index}")
    return client.await_result(order_id, Shipment, timeout=60)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with mailrun.Client() as client:
        print(deliver_order(client, sys.argv[1]))
        print(client.count_runs(labels={"customer": "acme"}), "shipments of acme")
