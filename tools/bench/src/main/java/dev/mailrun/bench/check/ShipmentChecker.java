package dev.mailrun.bench.check;

import static dev.mailrun.bench.check.Mismatch.requireEqual;

import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.ShipmentLedger.Flag;
import dev.mailrun.bench.model.Storm;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.examples.Milestone;
import dev.mailrun.examples.ShipmentResult;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.HistoryItem;
import dev.mailrun.sdk.RunInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Compares one shipment run with its entry in the ledger. */
public final class ShipmentChecker {
  /**
   * What the handler of a correct run has done.
   *
   * @param timeout the wait that timed out, which belongs to the last milestone, or null
   */
  public record Outcome(List<Milestone> milestones, @Nullable Timeout timeout) {}

  /** The deadline of a wait, and the cluster time at which its timeout was recorded. */
  public record Timeout(long deadlineMillis, long recordedAtMillis) {}

  /** How far a worker's clock may be behind before its timeout counts as early. */
  private static final long CLOCK_TOLERANCE_MICROS = 100_000;

  private static final List<String> OUTCOMES_BY_EVENT_COUNT =
      List.of("unpaid", "customs_timeout", "delivery_timeout", "delivered");

  private final Workload workload;
  private final ShipmentLedger ledger;
  private final RunExpiry expiry;
  private final RunSource source;

  public ShipmentChecker(
      Workload workload, ShipmentLedger ledger, RunExpiry expiry, RunSource source) {
    this.workload = workload;
    this.ledger = ledger;
    this.expiry = expiry;
    this.source = source;
  }

  Outcome checkRun(int runIndex) throws Mismatch {
    String runId = workload.formatShipmentId(runIndex);
    RunInfo run = source.describe(runId).orElseThrow(() -> createMissingRunMismatch(runIndex));
    requireEqual("eventCount", run.eventCount(), (long) ledger.getEventCount(runIndex));
    return switch (run.state()) {
      case COMPLETED -> checkCompletedRun(runIndex, run);
      case RUNNING -> checkOpenRun(runIndex, run);
      default ->
          throw Mismatch.createWrongAnswer(
              "the run is " + run.state() + run.failure().map(f -> ": " + f.message()).orElse(""));
    };
  }

  private Mismatch createMissingRunMismatch(int runIndex) {
    return expiry.mayHaveExpired(ledger, runIndex)
        ? Mismatch.createExpired("the run does not exist, and --run-retention may have elapsed")
        : Mismatch.createWrongAnswer("the run does not exist");
  }

  private Outcome checkOpenRun(int runIndex, RunInfo run) throws Mismatch {
    int eventCount = ledger.getEventCount(runIndex);
    if (eventCount == ShipmentLedger.EVENTS_PER_RUN
        || ledger.findStorm(runIndex) != null
        || ledger.hasFlag(runIndex, Flag.REFUSED_AS_CLOSED)) {
      throw Mismatch.createPending("the run has not completed");
    }
    List<String> expectedNames = List.of(Workload.SHIPMENT_EVENTS.get(eventCount).name());
    if (!run.openWait().map(HistoryItem.Wait::names).equals(Optional.of(expectedNames))) {
      throw Mismatch.createPending("the run does not wait for " + expectedNames);
    }
    requireEqual("unreadCount", run.unreadCount(), 0L);
    List<Milestone> milestones = new ArrayList<>();
    if (eventCount > 0) {
      for (HistoryItem item : source.readHistory(run.runId())) {
        if (item.operation() instanceof HistoryItem.StepAttempt step) {
          milestones.add(decodeValue(step.result(), Milestone.class));
        }
      }
    }
    if (milestones.size() > eventCount && milestones.getLast().timedOut()) {
      throw Mismatch.createPending("the run timed out between two reads");
    }
    requireEqual("the number of steps", milestones.size(), eventCount);
    checkEvents(runIndex, milestones);
    return new Outcome(milestones, null);
  }

  private Outcome checkCompletedRun(int runIndex, RunInfo run) throws Mismatch {
    ShipmentResult result = decodeValue(run.result(), ShipmentResult.class);
    List<Milestone> milestones = result.milestones();
    boolean timedOut = !milestones.isEmpty() && milestones.getLast().timedOut();
    int readCount = milestones.size() - (timedOut ? 1 : 0);
    if (readCount > run.eventCount()) {
      throw Mismatch.createWrongAnswer("the handler read " + readCount + " of " + run.eventCount());
    }
    checkEvents(runIndex, milestones.subList(0, readCount));
    requireEqual("the outcome", result.outcome(), OUTCOMES_BY_EVENT_COUNT.get(readCount));
    requireEqual("timedOut", timedOut, readCount < ShipmentLedger.EVENTS_PER_RUN);
    requireEqual("deadLetterCount", run.deadLetterCount(), run.eventCount() - readCount);
    return new Outcome(milestones, timedOut ? checkTimeout(runIndex, run, milestones) : null);
  }

  private void checkEvents(int runIndex, List<Milestone> milestones) throws Mismatch {
    checkEvents(workload, milestones, index -> workload.computeShipmentEventSeed(runIndex, index));
  }

  static void checkEvents(
      Workload workload, List<Milestone> milestones, IntToLongFunction eventSeeds) throws Mismatch {
    for (int index = 0; index < milestones.size(); index++) {
      long eventSeed = eventSeeds.applyAsLong(index);
      var expected =
          new Milestone(
              Workload.SHIPMENT_EVENTS.get(index).name(),
              false,
              index + 1L,
              Workload.formatReferenceId(eventSeed),
              Workload.computeChecksum(workload.payloads().generatePayload(eventSeed)),
              milestones.get(index).handledAtMicros());
      requireEqual("a milestone", milestones.get(index), expected);
    }
  }

  private Timeout checkTimeout(int runIndex, RunInfo run, List<Milestone> milestones)
      throws Mismatch {
    Timeout timeout = findTimeout(runIndex, run);
    if (timeout.recordedAtMillis < timeout.deadlineMillis
        || milestones.getLast().handledAtMicros()
            < timeout.deadlineMillis * 1_000 - CLOCK_TOLERANCE_MICROS) {
      throw Mismatch.createWrongAnswer(milestones.getLast() + " is early for " + timeout);
    }
    int awaitedSequence = milestones.size();
    if (run.eventCount() >= awaitedSequence) {
      if (awaitedSequence == 1) {
        throw Mismatch.createWrongAnswer("the payment was accepted, and the run ended as unpaid");
      }
      Instant acceptedAt = source.readAcceptanceTime(run.runId(), awaitedSequence);
      if (acceptedAt.toEpochMilli() < timeout.deadlineMillis) {
        throw Mismatch.createWrongAnswer(
            "an event accepted at " + acceptedAt + " lost to " + timeout);
      }
    }
    return timeout;
  }

  private Timeout findTimeout(int runIndex, RunInfo run) throws Mismatch {
    Instant previousTime = run.startedAt();
    for (HistoryItem item : source.readHistory(run.runId())) {
      Instant recordedAt = item.recordedAt().orElse(Instant.EPOCH);
      if (item.operation() instanceof HistoryItem.Wait wait
          && wait.state() == HistoryItem.WaitState.TIMED_OUT) {
        long deadlineMillis = wait.deadline().orElse(Instant.EPOCH).toEpochMilli();
        Storm storm = ledger.findStorm(runIndex);
        if (storm != null) {
          requireEqual("the deadline", deadlineMillis, storm.getDeadlineMillis(runIndex));
        } else if (deadlineMillis < previousTime.toEpochMilli() + workload.waitTimeoutMillis()) {
          throw Mismatch.createWrongAnswer("the deadline " + deadlineMillis + " is too early");
        }
        return new Timeout(deadlineMillis, recordedAt.toEpochMilli());
      }
      previousTime = recordedAt;
    }
    throw Mismatch.createWrongAnswer("the result has a timeout, but the history has none");
  }

  static <T> T decodeValue(Optional<EncodedValue> encoded, Class<T> type) throws Mismatch {
    return encoded
        .map(value -> value.decode(type))
        .orElseThrow(() -> Mismatch.createWrongAnswer("a " + type.getSimpleName() + " is missing"));
  }
}
