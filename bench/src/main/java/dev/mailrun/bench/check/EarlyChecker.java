package dev.mailrun.bench.check;

import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.Storm;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Checks finished runs during the load, before a short retention period removes them. */
public final class EarlyChecker implements AutoCloseable {
  private static final int CONCURRENCY = 4_096;

  /** Storm runs are read after the storm and slowly, so that reads do not distort its figures. */
  private static final long STORM_CHECK_DELAY_MILLIS = 30_000;

  private static final int STORM_CHECKS_PER_BATCH = 125;
  private static final long STORM_BATCH_PERIOD_MILLIS = 10;

  private final Verifier verifier;
  private final ShipmentLedger ledger;
  private final Duration delay;
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(CONCURRENCY, Thread.ofVirtual().factory());

  public EarlyChecker(Verifier verifier, ShipmentLedger ledger, Duration delay) {
    this.verifier = verifier;
    this.ledger = ledger;
    this.delay = delay;
  }

  /** Takes over a run that the generator will not touch again. */
  @SuppressWarnings("FutureReturnValueIgnored") // The verifier records every failure.
  public void scheduleCheck(int runIndex) {
    ledger.setFlag(runIndex, ShipmentLedger.Flag.CHECKED, true);
    verifier.resetTimeout();
    threads.schedule(() -> verifier.checkShipment(runIndex), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Takes over the runs of a storm. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void scheduleStormChecks(Storm storm) {
    long delayMillis =
        storm.deadlineMillis() - System.currentTimeMillis() + STORM_CHECK_DELAY_MILLIS;
    for (int offset = 0; offset < storm.runCount(); offset++) {
      int runIndex = storm.firstIndex() + offset;
      ledger.setFlag(runIndex, ShipmentLedger.Flag.CHECKED, true);
      threads.schedule(
          () -> verifier.checkShipment(runIndex),
          delayMillis + offset / STORM_CHECKS_PER_BATCH * STORM_BATCH_PERIOD_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  /** Waits for the scheduled checks. */
  @Override
  public void close() {
    threads.close();
  }
}
