package dev.mailrun.bench.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.Storm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Checks finished runs during the load, before a short retention period removes them. Checks start
 * in batches, because a thread wake-up for each would cost the generator more than its sends.
 */
public final class EarlyChecker implements AutoCloseable {
  private static final int CONCURRENCY = 16_384;
  private static final long BATCH_PERIOD_NANOS = MILLISECONDS.toNanos(20);

  /** Storm runs are read after the storm and slowly, so that reads do not distort its figures. */
  private static final long STORM_CHECK_DELAY_MILLIS = 30_000;

  private static final int STORM_CHECKS_PER_MILLI = 12;

  private record ScheduledCheck(int runIndex, long dueNanos) {}

  private static final class StormCursor {
    final Storm storm;
    int startedCount;

    StormCursor(Storm storm) {
      this.storm = storm;
    }
  }

  private final Verifier verifier;
  private final ShipmentLedger ledger;
  private final Duration delay;
  private final Queue<ScheduledCheck> scheduledChecks = new ConcurrentLinkedQueue<>();
  private final List<StormCursor> stormCursors = new ArrayList<>();
  private final Semaphore permits = new Semaphore(CONCURRENCY);
  private final ExecutorService checkThreads = Executors.newVirtualThreadPerTaskExecutor();
  private final ExecutorService batchThread = Executors.newSingleThreadExecutor();
  private volatile boolean closing;

  /** Takes over the runs of the ledger's storms. */
  public EarlyChecker(Verifier verifier, ShipmentLedger ledger, Duration delay) {
    this.verifier = verifier;
    this.ledger = ledger;
    this.delay = delay;
    for (Storm storm : ledger.getStorms()) {
      stormCursors.add(new StormCursor(storm));
      for (int offset = 0; offset < storm.runCount(); offset++) {
        ledger.setFlag(storm.firstIndex() + offset, ShipmentLedger.Flag.CHECKED, true);
      }
    }
    batchThread.execute(this::startBatches);
  }

  /** Takes over a run that the generator will not touch again. */
  public void scheduleCheck(int runIndex) {
    ledger.setFlag(runIndex, ShipmentLedger.Flag.CHECKED, true);
    verifier.resetTimeout();
    scheduledChecks.add(new ScheduledCheck(runIndex, System.nanoTime() + delay.toNanos()));
  }

  private void startBatches() {
    while (!closing || !scheduledChecks.isEmpty() || !stormCursors.isEmpty()) {
      LockSupport.parkNanos(BATCH_PERIOD_NANOS);
      long nowNanos = System.nanoTime();
      while (!scheduledChecks.isEmpty() && nowNanos - scheduledChecks.element().dueNanos >= 0) {
        startCheck(scheduledChecks.remove().runIndex);
      }
      stormCursors.forEach(this::startStormChecks);
      stormCursors.removeIf(cursor -> cursor.startedCount == cursor.storm.runCount());
    }
  }

  private void startStormChecks(StormCursor cursor) {
    Storm storm = cursor.storm;
    long elapsedMillis =
        System.currentTimeMillis()
            - storm.deadlineMillis()
            - storm.spreadMillis()
            - STORM_CHECK_DELAY_MILLIS;
    int dueCount = Math.clamp(elapsedMillis * STORM_CHECKS_PER_MILLI, 0, storm.runCount());
    if (cursor.startedCount == 0 && dueCount > 0) {
      verifier.resetTimeout();
    }
    while (cursor.startedCount < dueCount) {
      startCheck(storm.firstIndex() + cursor.startedCount++);
    }
  }

  private void startCheck(int runIndex) {
    permits.acquireUninterruptibly();
    checkThreads.execute(
        () -> {
          try {
            verifier.checkShipment(runIndex);
          } finally {
            permits.release();
          }
        });
  }

  /** Waits for the scheduled checks. */
  @Override
  public void close() {
    closing = true;
    batchThread.close();
    checkThreads.close();
  }
}
