package dev.mailrun.examples;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.time.InstantSource;

/** Reads a shipment's scans one by one, with a step for each, until it is delivered or inactive. */
public final class JourneyWorkflow {
  public static final String NAME = "journey";
  public static final String PLAIN_NAME = "journey-plain";
  public static final EventKey<Scan> SCAN = EventKey.of("scan", Scan.class);

  private static final WaitOptions INACTIVITY = WaitOptions.timeout(Duration.ofDays(7));

  private final InstantSource clock;

  /** Each step records the time of {@code clock}. */
  public JourneyWorkflow(InstantSource clock) {
    this.clock = clock;
  }

  public WorkflowDefinition<Void> defineRecordedLoop() {
    return WorkflowDefinition.of(NAME, Void.class, (context, input) -> runRecordedLoop(context));
  }

  public WorkflowDefinition<Void> definePlainLoop() {
    return WorkflowDefinition.of(PLAIN_NAME, Void.class, (context, input) -> runPlainLoop(context));
  }

  /** Records the totals after each scan, so a replay decodes no earlier scan. */
  private Journey runRecordedLoop(WorkflowContext context) {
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
  private Journey runPlainLoop(WorkflowContext context) {
    Journey journey = Journey.EMPTY;
    while (!journey.ended()) {
      journey = readScan(context, journey);
    }
    return journey;
  }

  private Journey readScan(WorkflowContext context, Journey journey) {
    return switch (context.waitFor(SCAN, INACTIVITY)) {
      case Received<Scan> event ->
          journey.addScan(
              event.sequence(),
              event.payload(),
              context.step(
                  "store-scan", Long.class, step -> Measurements.toMicros(clock.instant())));
      case TimedOut<Scan> timeout -> journey.markEnded();
    };
  }
}
