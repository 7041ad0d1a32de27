package dev.mailrun.examples;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.time.Duration;

/** Reads a shipment's scans one by one, with a step for each, until it is delivered or inactive. */
public final class JourneyWorkflow {
  public static final String NAME = "journey";
  public static final String PLAIN_NAME = "journey-plain";
  public static final EventKey<Scan> SCAN = EventKey.of("scan", Scan.class);

  private static final WaitOptions INACTIVITY = WaitOptions.timeout(Duration.ofDays(7));

  private JourneyWorkflow() {}

  /** Records the totals after each scan, so a replay decodes no earlier scan. */
  public static Journey runRecordedLoop(WorkflowContext context) {
    return context.loop(
        "scans",
        Journey.class,
        Journey.EMPTY,
        previous -> {
          Journey journey = readScan(context, previous);
          return journey.ended() ? Loop.exit(journey) : Loop.next(journey);
        });
  }

  /** Uses an ordinary loop, so a replay decodes every earlier scan again. */
  public static Journey runPlainLoop(WorkflowContext context) {
    Journey journey = Journey.EMPTY;
    while (!journey.ended()) {
      journey = readScan(context, journey);
    }
    return journey;
  }

  private static Journey readScan(WorkflowContext context, Journey journey) {
    return switch (context.waitFor(SCAN, INACTIVITY)) {
      case Received<Scan> event ->
          journey.addScan(
              event.sequence(),
              event.payload(),
              context.step("store-scan", Long.class, step -> Measurements.getWallClockMicros()));
      case TimedOut<Scan> timeout -> journey.markEnded();
    };
  }
}
