package dev.mailrun.examples;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drains the scans of a busy shipment in batches, with one step for each batch, until it is
 * delivered. It continues as new before its history grows long; the totals are the next input.
 */
public final class TrackingWorkflow implements Workflow<TrackingResult, TrackingResult> {
  public static final String NAME = "tracking";
  public static final EventKey<byte[]> SCAN = EventKey.of("scan", byte[].class);
  public static final EventKey<byte[]> DELIVERED = ShipmentWorkflow.DELIVERED;

  private static final List<EventKey<byte[]>> KEYS = List.of(SCAN, DELIVERED);
  private static final int MAX_BATCH_EVENTS = 1000;
  private static final int MAX_BATCHES_PER_GENERATION = 30_000;
  private static final int MAX_SCANS_PER_GENERATION = 100_000;

  /**
   * The result of the step for one batch. The sequence numbers include the delivery event.
   *
   * @param checksum the sum of the CRC-32C values of the scans' payloads
   * @param handledAtMicros the worker's wall-clock time when the step began
   */
  public record Batch(
      int scanCount, long firstSequence, long lastSequence, long checksum, long handledAtMicros) {}

  private record Progress(TrackingResult totals, boolean delivered) {}

  @Override
  public TrackingResult run(WorkflowContext context, @Nullable TrackingResult input) {
    TrackingResult initial = input == null ? new TrackingResult(0, 0, 0, 0) : input;
    Progress end =
        context.loop(
            "scans",
            Progress.class,
            new Progress(initial, false),
            previous -> {
              Progress next = readBatch(context, previous.totals());
              return next.delivered() || isGenerationFull(initial, next.totals())
                  ? Loop.exit(next)
                  : Loop.next(next);
            });
    return end.delivered() ? end.totals() : context.continueAsNew(end.totals());
  }

  private static Progress readBatch(WorkflowContext context, TrackingResult totals) {
    List<Received<byte[]>> events =
        context.waitForBatch(KEYS, MAX_BATCH_EVENTS, WaitOptions.NO_TIMEOUT);
    Batch batch = context.step("store-scans", Batch.class, step -> summarizeBatch(events));
    return new Progress(totals.add(batch), batch.scanCount() < events.size());
  }

  private static boolean isGenerationFull(TrackingResult initial, TrackingResult totals) {
    return totals.batchCount() - initial.batchCount() >= MAX_BATCHES_PER_GENERATION
        || totals.scanCount() - initial.scanCount() >= MAX_SCANS_PER_GENERATION;
  }

  private static Batch summarizeBatch(List<Received<byte[]>> events) {
    long nowMicros = Measurements.getWallClockMicros();
    int scanCount = 0;
    long checksum = 0;
    for (Received<byte[]> event : events) {
      if (event.matches(SCAN)) {
        scanCount++;
        checksum += Measurements.computeChecksum(event.payload());
      }
    }
    return new Batch(
        scanCount, events.getFirst().sequence(), events.getLast().sequence(), checksum, nowMicros);
  }
}
