package dev.mailrun.bench.check;

import dev.mailrun.bench.model.Findings;
import dev.mailrun.bench.model.JourneyTotals;
import dev.mailrun.bench.model.SavedState;
import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.ShipmentLedger.Flag;
import dev.mailrun.bench.model.TrackingLedger;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.examples.Journey;
import dev.mailrun.examples.TrackingWorkflow;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.OutcomeUnknownException;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.SendResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Checks runs concurrently. A run whose handler is behind is read again, until no check at all has
 * passed for the timeout; it then counts as a wrong answer, and an unreadable run as unchecked.
 */
public final class Verifier {
  /** Receives what correct runs did. It must be thread-safe. */
  public interface Listener {
    void onShipment(int runIndex, ShipmentChecker.Outcome outcome);

    void onBatch(TrackingLedger ledger, TrackingWorkflow.Batch batch);

    void onTrackingRun(TrackingLedger.Totals totals);

    void onJourney(Journey journey);
  }

  interface Check {
    void run() throws Mismatch;
  }

  private static final int CONCURRENCY = 4_096;
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final ReferenceId LAST_EVENT_ID = ReferenceId.of("end-of-benchmark");

  private final MailrunClient client;
  private final Workload workload;
  private final ShipmentLedger ledger;
  private final ShipmentChecker shipmentChecker;
  private final TrackingChecker trackingChecker;
  private final Findings findings;
  private final Listener listener;
  private final Duration timeout;
  private final LongSupplier nanoClock;
  private volatile long lastProgressNanos;
  private volatile boolean unreachable;

  /** What the runs are compared with. */
  public record Expectations(Workload workload, ShipmentLedger ledger, RunExpiry expiry) {
    public static Expectations of(SavedState state) {
      return new Expectations(
          state.workload(),
          ShipmentLedger.importStates(state.shipmentStates(), state.storms()),
          RunExpiry.NEVER);
    }
  }

  public Verifier(
      MailrunClient client,
      Expectations expectations,
      Findings findings,
      Listener listener,
      Duration timeout) {
    this(client, expectations, findings, listener, timeout, System::nanoTime);
  }

  Verifier(
      MailrunClient client,
      Expectations expectations,
      Findings findings,
      Listener listener,
      Duration timeout,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastProgressNanos = nanoClock.getAsLong();
    this.client = client;
    this.workload = expectations.workload;
    this.ledger = expectations.ledger;
    this.findings = findings;
    this.listener = listener;
    this.timeout = timeout;
    RunSource source = RunSource.of(client);
    shipmentChecker = new ShipmentChecker(workload, ledger, expectations.expiry, source);
    trackingChecker = new TrackingChecker(source);
  }

  /** Checks every shipment run that was not checked during the load. */
  public void checkShipments(IntConsumer progress) {
    runConcurrently(
        ledger.getRunCount(),
        runIndex -> {
          if (!ledger.hasFlag(runIndex, Flag.CHECKED)) {
            checkShipment(runIndex);
          }
          progress.accept(runIndex);
        });
  }

  void checkShipment(int runIndex) {
    String runId = workload.formatShipmentId(runIndex);
    if (!ledger.hasFlag(runIndex, Flag.STARTED) || ledger.hasFlag(runIndex, Flag.IN_FLIGHT)) {
      findings.addIncompleteCheck(runId, "a request never got a definite answer");
      return;
    }
    repeatUntilSettled(
        runId, () -> listener.onShipment(runIndex, shipmentChecker.checkRun(runIndex)));
  }

  /** Waits until the handlers of long runs have read every event. */
  public void awaitIdleJourneys(List<String> runIds) {
    runConcurrently(
        runIds.size(),
        index ->
            repeatUntilSettled(
                runIds.get(index),
                () -> JourneyChecker.checkIdle(client.describe(runIds.get(index)))));
  }

  public void checkJourneys(List<JourneyTotals> runs) {
    runConcurrently(runs.size(), index -> checkJourney(runs.get(index), lastProgressNanos));
  }

  /** Checks a long run whose last event was just stored, usually with one read. */
  public void checkJourneyAfterDelay(JourneyTotals totals) {
    long startNanos = nanoClock.getAsLong();
    LockSupport.parkNanos(RETRY_DELAY.toNanos());
    checkJourney(totals, startNanos);
  }

  private void checkJourney(JourneyTotals totals, long startNanos) {
    repeatUntilSettled(
        totals.runId(),
        startNanos,
        () ->
            listener.onJourney(
                JourneyChecker.checkResult(client.describe(totals.runId()), totals)));
  }

  /** Completes the tracking runs with their last event, and checks their results and batches. */
  public void finishTrackingRuns(List<TrackingLedger> ledgers) {
    runConcurrently(
        ledgers.size(),
        index -> {
          TrackingLedger run = ledgers.get(index);
          checkTrackingRun(
              run.getTotals(),
              () ->
                  trackingChecker.checkBatches(run).forEach(batch -> listener.onBatch(run, batch)));
        });
  }

  /** Checks the results of tracking runs again, and that their last event is still a duplicate. */
  public void recheckTrackingRuns(List<TrackingLedger.Totals> runs) {
    runConcurrently(runs.size(), index -> checkTrackingRun(runs.get(index), () -> {}));
  }

  private void checkTrackingRun(TrackingLedger.Totals totals, Check historyCheck) {
    if (totals.unresolvedCount() > 0) {
      findings.addIncompleteCheck(totals.runId(), "a send never got a definite answer");
      return;
    }
    repeatUntilSettled(
        totals.runId(),
        () -> {
          sendLastEvent(totals.runId());
          trackingChecker.checkResult(totals);
          historyCheck.run();
          listener.onTrackingRun(totals);
        });
  }

  private void sendLastEvent(String runId) throws Mismatch {
    if (client.send(runId, TrackingWorkflow.DELIVERED, new byte[0], LAST_EVENT_ID)
        instanceof SendResult.Refused refused) {
      String message = "the last event was refused with " + refused.code();
      throw refused.code().isRetryable()
          ? Mismatch.createPending(message)
          : Mismatch.createWrongAnswer(message);
    }
  }

  void repeatUntilSettled(String runId, Check check) {
    repeatUntilSettled(runId, lastProgressNanos, check);
  }

  /** The timeout counts from {@code startNanos}, or from the last progress if that is later. */
  private void repeatUntilSettled(String runId, long startNanos, Check check) {
    while (!attemptCheck(runId, startNanos, check)) {
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  private boolean attemptCheck(String runId, long startNanos, Check check) {
    try {
      check.run();
      lastProgressNanos = nanoClock.getAsLong();
    } catch (Mismatch mismatch) {
      if (mismatch.isTemporary() && !hasTimedOut(startNanos)) {
        return false;
      }
      String message = String.valueOf(mismatch.getMessage());
      if (mismatch.isExpired()) {
        findings.addIncompleteCheck(runId, message);
      } else {
        findings.addWrongAnswer(runId, message);
      }
    } catch (RequestRefusedException | OutcomeUnknownException failure) {
      if (!hasTimedOut(startNanos)) {
        return false;
      }
      findings.addIncompleteCheck(runId, String.valueOf(failure.getMessage()));
      unreachable = true;
    } catch (RuntimeException malformed) {
      findings.addWrongAnswer(runId, malformed.toString());
    }
    return true;
  }

  private boolean hasTimedOut(long startNanos) {
    long nowNanos = nanoClock.getAsLong();
    return Math.min(nowNanos - startNanos, nowNanos - lastProgressNanos) > timeout.toNanos();
  }

  /** Restarts the timeout, at the beginning of a phase. */
  void resetTimeout() {
    lastProgressNanos = nanoClock.getAsLong();
  }

  void runConcurrently(int count, IntConsumer action) {
    resetTimeout();
    var nextIndex = new AtomicInteger();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int thread = 0; thread < Math.min(count, CONCURRENCY); thread++) {
        threads.execute(
            () -> {
              int index;
              while (!unreachable && (index = nextIndex.getAndIncrement()) < count) {
                action.accept(index);
              }
            });
      }
    }
    if (nextIndex.get() < count) {
      findings.addIncompleteCheck(
          workload.prefix(), (count - nextIndex.get()) + " further runs were not read");
    }
  }
}
