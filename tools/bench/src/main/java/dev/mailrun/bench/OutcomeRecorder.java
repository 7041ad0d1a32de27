package dev.mailrun.bench;

import dev.mailrun.bench.check.ShipmentChecker;
import dev.mailrun.bench.check.Verifier;
import dev.mailrun.bench.model.PhaseClock;
import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.Storm;
import dev.mailrun.bench.model.TrackingLedger;
import dev.mailrun.bench.report.Summary;
import dev.mailrun.bench.report.Timeline;
import dev.mailrun.examples.Journey;
import dev.mailrun.examples.Milestone;
import dev.mailrun.examples.TrackingWorkflow;
import java.util.List;

/** Turns the times that handlers recorded into measurements. */
final class OutcomeRecorder implements Verifier.Listener {
  private final ShipmentLedger ledger;
  private final PhaseClock clock;
  private final int warmupSeconds;
  private final Timeline timeline;
  private final Summary summary;

  OutcomeRecorder(
      ShipmentLedger ledger,
      PhaseClock clock,
      int warmupSeconds,
      Timeline timeline,
      Summary summary) {
    this.ledger = ledger;
    this.clock = clock;
    this.warmupSeconds = warmupSeconds;
    this.timeline = timeline;
    this.summary = summary;
  }

  @Override
  public void onShipment(int runIndex, ShipmentChecker.Outcome outcome) {
    summary.addCount("check.runs", 1);
    summary.addCount("check.events", ledger.getEventCount(runIndex));
    List<Milestone> milestones = outcome.milestones();
    for (int index = 0; index < milestones.size(); index++) {
      int sendTick = ledger.getSendTick(runIndex, index);
      if (!milestones.get(index).timedOut() && sendTick != PhaseClock.UNTIMED) {
        long scheduledMicros = PhaseClock.toElapsedMicros(sendTick);
        long handledMicros = milestones.get(index).handledAtMicros() - clock.originEpochMicros();
        recordHandling(scheduledMicros, handledMicros);
      }
    }
    ShipmentChecker.Timeout timeout = outcome.timeout();
    if (timeout != null) {
      Storm storm = ledger.findStorm(runIndex);
      String group = storm == null ? "timeout" : storm.name();
      long deadlineMicros = timeout.deadlineMillis() * 1_000;
      summary.addCount("check.timeouts", 1);
      summary.addLatency(group + ".recorded", timeout.recordedAtMillis() * 1_000 - deadlineMicros);
      summary.addLatency(
          group + ".handled", milestones.getLast().handledAtMicros() - deadlineMicros);
    }
  }

  @Override
  public void onBatch(TrackingLedger run, TrackingWorkflow.Batch batch) {
    long handledMicros = batch.handledAtMicros() - clock.originEpochMicros();
    String name = run.isHot() ? "hot.sendToHandler" : "busy.sendToHandler";
    for (int offset = 0; offset < batch.scanCount(); offset++) {
      int sendTick = run.getSendTick((int) batch.firstSequence() + offset);
      long scheduledMicros = PhaseClock.toElapsedMicros(sendTick);
      if (scheduledMicros >= warmupSeconds * 1_000_000L) {
        summary.addLatency(name, handledMicros - scheduledMicros);
      }
    }
  }

  @Override
  public void onTrackingRun(TrackingLedger.Totals totals) {
    summary.addCount("check.runs", 1);
    summary.addCount("check.events", totals.scanCount());
  }

  @Override
  public void onJourney(Journey journey) {
    summary.addCount("check.runs", 1);
    summary.addCount("check.events", journey.scanCount());
    long originMicros = clock.originEpochMicros();
    if (originMicros != 0) {
      journey
          .timings()
          .forEach(
              timing ->
                  recordHandling(
                      timing.sentAtMicros() - originMicros,
                      timing.handledAtMicros() - originMicros));
    }
  }

  private void recordHandling(long scheduledMicros, long handledMicros) {
    timeline.recordHandling(scheduledMicros, handledMicros);
    if (handledMicros < scheduledMicros) {
      summary.addMaximum("clocks.workerBehindMicros", scheduledMicros - handledMicros);
    }
  }
}
