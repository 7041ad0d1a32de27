package dev.mailrun.bench.model;

import dev.mailrun.examples.ShipmentOrder;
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
 * @param preloadedRunCount the live runs that exist before the benchmark
 * @param templateCount the distinct runs among those, a multiple of the events of a shipment
 */
public record Workload(
    String prefix,
    long seed,
    PayloadSpec payloads,
    long waitTimeoutMillis,
    int preloadedRunCount,
    int templateCount) {
  /** The events of a shipment, in the order in which they are sent and read. */
  public static final List<EventKey<byte[]>> SHIPMENT_EVENTS =
      List.of(ShipmentWorkflow.PAYMENT, ShipmentWorkflow.CUSTOMS, ShipmentWorkflow.DELIVERED);

  /** Keeps the IDs of closed runs in the order of their indexes. */
  private static final long CLOSED_ID_OFFSET = 1_000_000_000;

  public Workload(String prefix, long seed, PayloadSpec payloads, long waitTimeoutMillis) {
    this(prefix, seed, payloads, waitTimeoutMillis, 0, 0);
  }

  public Workload withPreloadedRuns(int runCount, int newTemplateCount) {
    return new Workload(prefix, seed, payloads, waitTimeoutMillis, runCount, newTemplateCount);
  }

  public ShipmentOrder createOrder() {
    return new ShipmentOrder(waitTimeoutMillis, null, waitTimeoutMillis, waitTimeoutMillis);
  }

  /** Returns the events that a shipment had before the benchmark. */
  public int countPreloadedEvents(int runIndex) {
    return runIndex < preloadedRunCount ? runIndex % SHIPMENT_EVENTS.size() : 0;
  }

  /** Does the same as {@link #computeEventSeed}, but a preloaded event is that of a template. */
  public long computeShipmentEventSeed(int runIndex, int eventIndex) {
    boolean preloaded = eventIndex < countPreloadedEvents(runIndex);
    return computeEventSeed(
        formatShipmentId(preloaded ? runIndex % templateCount : runIndex), eventIndex);
  }

  public String formatJourneyId(long runIndex) {
    return prefix + "-journey-" + runIndex;
  }

  public String formatClosedId(int runIndex) {
    return prefix + "-closed-" + (CLOSED_ID_OFFSET + runIndex);
  }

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
