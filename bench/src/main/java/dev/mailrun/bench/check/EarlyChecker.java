package dev.mailrun.bench.check;

import dev.mailrun.bench.model.ShipmentLedger;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Checks finished runs during the load, before a short retention period removes them. */
public final class EarlyChecker implements AutoCloseable {
  private static final int CONCURRENCY = 4_096;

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

  /** Waits for the scheduled checks. */
  @Override
  public void close() {
    threads.close();
  }
}
