package dev.mailrun.verification.check;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.Continuation;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Observation;
import dev.mailrun.verification.trace.Operation;
import dev.mailrun.verification.trace.Outcome;
import dev.mailrun.verification.trace.Status;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceRecord.KindCase;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares what each execution of a handler saw with the final history.
 *
 * <p>A handler may see a step's result before it is durable. It must be durable once the same
 * execution gets an outcome or starts another step, so those records carry a digest of the results.
 */
final class HandlerCheck extends RunCheck {
  private final Set<String> usedIdempotencyKeys;
  private final Map<Integer, String> idempotencyKeysByIndex = new HashMap<>();
  private final Set<Integer> indexesOfExplainedSteps = new HashSet<>();
  private final List<Outcome> history;

  /** Element i is the digest of the step results before history entry i. */
  private final long[] digests;

  /** Element i is the running total of the events that were read before history entry i. */
  private final long[] eventTotals;

  /** {@code usedIdempotencyKeys} is shared with the checks of other runs. */
  HandlerCheck(RunTrace run, Findings findings, Set<String> usedIdempotencyKeys) {
    super(run, findings);
    this.usedIdempotencyKeys = usedIdempotencyKeys;
    history = run.getHistory();
    digests = new long[history.size() + 1];
    eventTotals = new long[history.size() + 1];
    for (int index = 0; index < history.size(); index++) {
      Outcome entry = history.get(index);
      digests[index + 1] =
          entry.getKind() == Outcome.Kind.KIND_STEP
              ? Conventions.extendDigest(digests[index], entry.getStepResult())
              : digests[index];
      boolean readsEvents = !run.getOperation(index).hasAwaitChild();
      eventTotals[index + 1] =
          eventTotals[index] + (readsEvents ? Conventions.sumChecksums(entry.getEventsList()) : 0);
    }
  }

  @Override
  void checkRun() {
    for (TraceRecord record : run.getRecords(KindCase.OBSERVATION)) {
      Observation observation = record.getObservation();
      switch (observation.getKindCase()) {
        case ENTERED -> findings.countCase("handler executions");
        case OUTCOME -> checkOutcome(observation);
        case STEP_ATTEMPT -> checkStepAttempt(observation);
        case CHILD_RESULT -> checkResult(observation.getChildResult(), "the parent saw");
        case FINISHED, KIND_NOT_SET -> {}
      }
    }
    for (int index = 0; index < history.size(); index++) {
      checkEntry(index);
    }
    if (run.getFinalView().getStatus() == Status.STATUS_COMPLETED) {
      checkResult(run.getFinalView().getResult(), "the run has");
    }
    run.getRecords(KindCase.CONTINUATION).forEach(r -> checkContinuation(r.getContinuation()));
  }

  /** The histories of earlier generations are deleted, so the mailbox is the only reference. */
  private void checkContinuation(Continuation continuation) {
    Event seen = continuation.getEvent();
    long precedingCount =
        run.getEvents().stream()
            .filter(e -> e.getName().equals(seen.getName()) && e.getSequence() < seen.getSequence())
            .count();
    Event stored = run.findEvent(seen.getReferenceId());
    expect(
        Promise.CONTINUE_AS_NEW,
        stored != null
            && stored.getSequence() == seen.getSequence()
            && precedingCount
                == run.getScript().getContinuationCount() - continuation.getRemainingCount(),
        "generation did not read the oldest unread event",
        continuation);
  }

  private void checkOutcome(Observation observation) {
    int index = observation.getIndex();
    if (!expect(Promise.P4, index < history.size(), "outcome is not recorded", observation)) {
      return;
    }
    Outcome seen = observation.getOutcome();
    Outcome recorded = history.get(index);
    expect(
        Promise.P4,
        seen.getKind() == recorded.getKind()
            && seen.getEventsList().equals(recorded.getEventsList())
            && (seen.getDeadlineMillis() == 0
                || seen.getDeadlineMillis() == recorded.getDeadlineMillis()),
        "handler saw another outcome than the history has",
        observation,
        recorded);
    checkDigest(observation);
  }

  private void checkStepAttempt(Observation attempt) {
    int index = attempt.getIndex();
    String key = attempt.getStepAttempt().getIdempotencyKey();
    String firstKey = idempotencyKeysByIndex.putIfAbsent(index, key);
    findings.countCase(firstKey == null ? "steps: first attempts" : "steps: repeated attempts");
    expect(
        Promise.STEPS,
        firstKey == null ? usedIdempotencyKeys.add(key) : firstKey.equals(key),
        "idempotency key changed, or belongs to another step",
        attempt);
    if (expect(Promise.STEPS, index <= history.size(), "history before step is lost", attempt)) {
      checkDigest(attempt);
    }
    if (index < history.size()
        && history.get(index).getStepResult() == attempt.getStepAttempt().getResult()) {
      indexesOfExplainedSteps.add(index);
    }
  }

  private void checkDigest(Observation observation) {
    expect(
        Promise.STEPS,
        observation.getStepDigest() == digests[observation.getIndex()],
        "handler went on with a step result that is not the recorded one",
        observation);
    if (observation.hasEventTotal()) {
      expect(
          Promise.P4,
          observation.getEventTotal() == eventTotals[observation.getIndex()],
          "running total is not that of the recorded events",
          observation);
    }
  }

  private void checkEntry(int index) {
    Outcome entry = history.get(index);
    Operation operation = run.getOperation(index);
    boolean isStep = entry.getKind() == Outcome.Kind.KIND_STEP;
    expect(
        Promise.P4,
        operation.getKindCase() != Operation.KindCase.KIND_NOT_SET && operation.hasStep() == isStep,
        "history entry does not belong to the script",
        index,
        entry);
    if (isStep) {
      expect(Promise.STEPS, indexesOfExplainedSteps.contains(index), "no attempt gave", entry);
    } else if (Conventions.isClosed(run.getFinalView().getStatus())
        && !operation.hasAwaitChild()
        && !run.wasStopRequested(true)) {
      boolean observed = run.getFirstObservationMicros(index) != RunTrace.NEVER;
      expect(Promise.P4, observed, "outcome never reached a handler", index, entry);
    }
    for (Event event : entry.getEventsList()) {
      Event stored = run.findEvent(event.getReferenceId());
      expect(
          Promise.P4,
          stored != null
              && stored.getSequence() == event.getSequence()
              && stored.getAcceptedMillis() == event.getAcceptedMillis(),
          "outcome has an event that the mailbox lacks",
          event);
    }
  }

  private void checkResult(long result, String owner) {
    expect(
        Promise.STEPS,
        run.getFinalView().getStatus() == Status.STATUS_COMPLETED
            && result == digests[history.size()],
        owner + " a result that does not follow from the recorded steps",
        result);
  }
}
