package example.shipments;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.stereotype.Service;

/**
 * A simulated carrier that only logs. A step can execute more than once, so a real client would
 * pass {@code idempotencyKey} to the carrier's API.
 */
@Service
class Carrier {
  private static final Logger LOG = LoggerFactory.getLogger(Carrier.class);

  /** Returns the tracking number. */
  String bookParcel(String shipmentId, String address, String idempotencyKey) {
    LOG.info("Booked {} to {} (idempotency key {})", shipmentId, address, idempotencyKey);
    return "TRK-" + shipmentId;
  }

  void redirectParcel(String trackingNumber, String address, String idempotencyKey) {
    LOG.info("Redirected {} to {} (idempotency key {})", trackingNumber, address, idempotencyKey);
  }
}
