package dev.mailrun.bench.load;

import dev.mailrun.bench.model.Findings;
import dev.mailrun.bench.model.TrackingLedger;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.examples.TrackingWorkflow;
import dev.mailrun.sdk.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The runs that take many events: busy runs, which share the skewed traffic, and one hot run. */
public final class TrackingPopulation {
  private final Workload workload;
  private final Dispatcher dispatcher;
  private final Findings findings;
  private final int busyRunCount;

  /** The busy runs, followed by the hot run if there is one. */
  private final List<TrackingLedger> ledgers = new ArrayList<>();

  public TrackingPopulation(
      Workload workload,
      int busyRunCount,
      boolean hasHotRun,
      Dispatcher dispatcher,
      Findings findings) {
    this.workload = workload;
    this.dispatcher = dispatcher;
    this.findings = findings;
    this.busyRunCount = busyRunCount;
    for (int index = 0; index < busyRunCount + (hasHotRun ? 1 : 0); index++) {
      ledgers.add(new TrackingLedger(workload.formatTrackingId(index), index == busyRunCount));
    }
  }

  public List<TrackingLedger> getLedgers() {
    return ledgers;
  }

  public void startRuns(Duration timeout) {
    for (TrackingLedger ledger : ledgers) {
      dispatcher.start(ledger.getRunId(), TrackingWorkflow.NAME, null, () -> {});
    }
    dispatcher.requireOpenCount(0, timeout);
  }

  /** Returns an index below {@code count}. Rank n has a share of about 1/n, as in Zipf's law. */
  static int drawZipfIndex(RandomGenerator random, int count) {
    return Math.min((int) Math.pow(count + 1, random.nextDouble()), count) - 1;
  }

  Event createBusyEvent(RandomGenerator random, int sendTick) {
    return createEvent(ledgers.get(drawZipfIndex(random, busyRunCount)), sendTick);
  }

  Event createHotEvent(int sendTick) {
    return createEvent(ledgers.getLast(), sendTick);
  }

  private Event createEvent(TrackingLedger ledger, int sendTick) {
    var content =
        Event.Content.generate(
            workload, ledger.getRunId(), TrackingWorkflow.SCAN, ledger.issueScan());
    return new Event(content, sendTick, new ScanOwner(ledger), findings);
  }

  private record ScanOwner(TrackingLedger ledger) implements Event.Owner {
    @Override
    public void onStored(Event event, long sequence) {
      long checksum = Workload.computeChecksum(event.content.payload());
      if (!ledger.addScan(sequence, checksum, event.sendTick)) {
        event.reportWrongAnswer("has sequence " + sequence + ", which is taken or too high");
      }
    }

    @Override
    public void onRefused(Event event, ErrorCode code) {
      ledger.recordRefusal();
      if (!code.isRetryable() && code != ErrorCode.QUOTA_EXCEEDED) {
        event.reportWrongAnswer("was refused with " + code);
      }
    }
  }
}
