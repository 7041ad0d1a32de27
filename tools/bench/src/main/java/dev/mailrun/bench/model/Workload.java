package dev.mailrun.bench.model;

import dev.mailrun.examples.ShipmentWorkflow;
import dev.mailrun.sdk.EventKey;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Derives the IDs and payloads of one generator process from indexes.
 *
 * @param prefix starts every run ID, and is unique to the process
 * @param waitTimeoutMillis the timeout of each wait of a shipment
 */
public record Workload(String prefix, long seed, PayloadSpec payloads, long waitTimeoutMillis) {
  /** The events of a shipment, in the order in which they are sent and read. */
  public static final List<EventKey<byte[]>> SHIPMENT_EVENTS =
      List.of(ShipmentWorkflow.PAYMENT, ShipmentWorkflow.CUSTOMS, ShipmentWorkflow.DELIVERED);

  public String formatShipmentId(int runIndex) {
    return prefix + "-" + runIndex;
  }

  public String formatTrackingId(int runIndex) {
    return prefix + "-tracking-" + runIndex;
  }

  /** Returns the value from which the reference ID and the payload of an event derive. */
  public long computeEventSeed(String runId, int eventIndex) {
    long runSeed = new SplittableRandom(seed + runId.hashCode()).nextLong();
    return new SplittableRandom(runSeed + eventIndex).nextLong();
  }

  public static String formatReferenceId(long eventSeed) {
    return "evt_" + HexFormat.of().toHexDigits(eventSeed);
  }

  public static long computeChecksum(byte[] payload) {
    var checksum = new CRC32C();
    checksum.update(payload);
    return checksum.getValue();
  }
}
