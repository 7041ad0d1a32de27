package dev.mailrun.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.bench.model.Findings;
import dev.mailrun.bench.model.PayloadSpec;
import dev.mailrun.bench.model.RunScript;
import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.TrackingLedger;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.examples.ExampleWorkflows;
import dev.mailrun.examples.Journey;
import dev.mailrun.examples.TrackingWorkflow;
import dev.mailrun.testkit.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class VerifierTest implements Verifier.Listener {
  private final List<Journey> journeys = new ArrayList<>();

  @Test
  void timeBeforeTheLoadDoesNotCountTowardsAHandlersTimeout() {
    var environment = new TestEnvironment().register(ExampleWorkflows.PLAIN_JOURNEY);
    RunScript script = RunScript.createSmall();
    environment.pauseHandlers();
    environment.getClient().start(script.runId(), script.workflow(), script.input());
    RunScript.Send send = script.sends().getFirst();
    environment.getClient().send(script.runId(), send.key(), send.payload());
    var workload = new Workload("test", 1, new PayloadSpec(1, 0, 0, true), 1);
    var findings = new Findings();
    var clockReadCount = new AtomicInteger();
    var verifier =
        new Verifier(
            environment.getClient(),
            new Verifier.Expectations(workload, new ShipmentLedger(1), RunExpiry.NEVER),
            findings,
            this,
            Duration.ofMinutes(1),
            () -> {
              // The third read follows the first description of the run.
              if (clockReadCount.incrementAndGet() == 3) {
                environment.resumeHandlers();
              }
              return clockReadCount.get() == 1 ? 0 : Duration.ofHours(1).toNanos();
            });

    verifier.checkJourneyAfterDelay(script.computeTotals(script.runId()));

    assertThat(findings.getExamples()).isEmpty();
    assertThat(journeys).hasSize(1);
  }

  @Override
  public void onJourney(Journey journey) {
    journeys.add(journey);
  }

  @Override
  public void onShipment(int runIndex, ShipmentChecker.Outcome outcome) {}

  @Override
  public void onBatch(TrackingLedger ledger, TrackingWorkflow.Batch batch) {}

  @Override
  public void onTrackingRun(TrackingLedger.Totals totals) {}
}
