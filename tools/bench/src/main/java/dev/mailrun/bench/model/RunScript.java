package dev.mailrun.bench.model;

import dev.mailrun.examples.JourneyWorkflow;
import dev.mailrun.examples.Scan;
import dev.mailrun.examples.ShipmentWorkflow;
import dev.mailrun.sdk.EventKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The start and the events of a template run, of which the preloaded runs are copies. They derive
 * from the workload's seed, so the check does not depend on what the loader stored.
 *
 * @param scans the decoded events of a long run, and empty for a shipment
 */
public record RunScript(
    String runId, String workflow, @Nullable Object input, List<Send> sends, List<Scan> scans) {
  /** One event. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Send(EventKey<byte[]> key, String referenceId, byte[] payload) {}

  /** Its multiples modulo 1 are evenly spread, also those of any few consecutive numbers. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  /** Returns a run that has the events of an age in the steady state. */
  public static RunScript createLive(WorkloadKind kind, Workload workload, int templateIndex) {
    String runId = workload.formatShipmentId(templateIndex);
    return kind == WorkloadKind.SHORT
        ? createShipment(workload, runId, workload.countPreloadedEvents(templateIndex))
        : createJourney(kind.getWorkflow(), workload, runId, computeAge(templateIndex), false);
  }

  /** Returns a run of the workload whose last event completes it. */
  public static RunScript createClosed(WorkloadKind kind, Workload workload, int templateIndex) {
    String runId = workload.prefix() + "-template-" + templateIndex;
    return kind == WorkloadKind.SHORT
        ? createShipment(workload, runId, ShipmentLedger.EVENTS_PER_RUN)
        : createJourney(kind.getWorkflow(), workload, runId, 1 + computeAge(templateIndex), true);
  }

  /** Returns the smallest run that has an event, a step and a result. */
  public static RunScript createSmall() {
    var scan = new Scan(0, true, List.of());
    var send = new Send(ScanPayloads.ENCODED_SCAN, "evt_1", ScanPayloads.encodeScan(scan));
    return new RunScript("small", JourneyWorkflow.PLAIN_NAME, null, List.of(send), List.of(scan));
  }

  /** Returns what the handler of a long run {@code copyId} has computed from the events. */
  public JourneyTotals computeTotals(String copyId) {
    long weightGrams = 0;
    long digest = 0;
    for (int index = 0; index < scans.size(); index++) {
      weightGrams += scans.get(index).sumWeightGrams();
      digest += scans.get(index).computeDigest(index + 1L);
    }
    return new JourneyTotals(copyId, scans.size(), weightGrams, digest);
  }

  /** Returns a quantile of the geometric distribution of a long run's events before its last. */
  private static int computeAge(int templateIndex) {
    double quantile = (templateIndex + 0.5) * GOLDEN_RATIO % 1;
    return (int) (Math.log1p(-quantile) / Math.log1p(-1.0 / WorkloadKind.LONG.getMeanEventCount()));
  }

  private static RunScript createShipment(Workload workload, String runId, int eventCount) {
    List<Send> sends = new ArrayList<>();
    for (int index = 0; index < eventCount; index++) {
      long eventSeed = workload.computeEventSeed(runId, index);
      sends.add(
          new Send(
              Workload.SHIPMENT_EVENTS.get(index),
              Workload.formatReferenceId(eventSeed),
              workload.payloads().generatePayload(eventSeed)));
    }
    return new RunScript(runId, ShipmentWorkflow.NAME, workload.createOrder(), sends, List.of());
  }

  private static RunScript createJourney(
      String workflow, Workload workload, String runId, int eventCount, boolean closes) {
    var random = new SplittableRandom(workload.computeEventSeed(runId, 0));
    List<Send> sends = new ArrayList<>();
    List<Scan> scans = new ArrayList<>();
    for (int sequence = 1; sequence <= eventCount; sequence++) {
      boolean delivered = closes && sequence == eventCount;
      scans.add(ScanPayloads.generateScan(random, workload.payloads().meanSize(), 0, delivered));
      sends.add(
          new Send(
              ScanPayloads.ENCODED_SCAN,
              new UUID(random.nextLong(), random.nextLong()).toString(),
              ScanPayloads.encodeScan(scans.getLast())));
    }
    return new RunScript(runId, workflow, null, sends, scans);
  }
}
