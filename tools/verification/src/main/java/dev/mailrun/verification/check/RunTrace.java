package dev.mailrun.verification.check;

import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Observation;
import dev.mailrun.verification.trace.Operation;
import dev.mailrun.verification.trace.Outcome;
import dev.mailrun.verification.trace.ReadBack;
import dev.mailrun.verification.trace.RunView;
import dev.mailrun.verification.trace.Script;
import dev.mailrun.verification.trace.Step;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceRecord.KindCase;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The records of one run, indexed for the checks. Times are true time in microseconds. */
final class RunTrace {
  /** The time of something that did not happen. It leaves room for arithmetic. */
  static final long NEVER = Long.MAX_VALUE / 2;

  private final String runId;
  private final Map<KindCase, List<TraceRecord>> recordsByKind = new EnumMap<>(KindCase.class);
  private final Map<String, List<TraceRecord>> sendsByReferenceId = new HashMap<>();
  private final Map<String, Event> eventsByReferenceId = new HashMap<>();
  private final Map<Long, Event> observedEvents = new HashMap<>();
  private final Map<Integer, Long> firstObservationTimes = new HashMap<>();
  private final ReadBack readBack;
  private final Script script;

  RunTrace(String runId, List<TraceRecord> records) {
    this.runId = runId;
    records.forEach(this::indexRecord);
    List<TraceRecord> readBacks = getRecords(KindCase.READ_BACK);
    readBack =
        readBacks.isEmpty() ? ReadBack.getDefaultInstance() : readBacks.getLast().getReadBack();
    readBack.getEventsList().forEach(e -> eventsByReferenceId.putIfAbsent(e.getReferenceId(), e));
    List<TraceRecord> starts = getRecords(KindCase.START);
    script = starts.isEmpty() ? Script.getDefaultInstance() : starts.getFirst().getStart();
  }

  static boolean isAcknowledged(TraceRecord request) {
    return request.getAnswer() == Answer.ANSWER_ACCEPTED
        || request.getAnswer() == Answer.ANSWER_DUPLICATE;
  }

  /** Returns false if the answer was a refusal. An SDK duplicate may follow its own retry. */
  static boolean mayHaveTakenEffect(TraceRecord request) {
    return isAcknowledged(request) || request.getAnswer() == Answer.ANSWER_UNKNOWN;
  }

  static long findFirstInvocation(List<TraceRecord> requests) {
    long micros = NEVER;
    for (TraceRecord request : requests) {
      micros = mayHaveTakenEffect(request) ? Math.min(micros, request.getInvokedMicros()) : micros;
    }
    return micros;
  }

  static long findFirstTime(List<TraceRecord> records, Predicate<TraceRecord> condition) {
    long micros = NEVER;
    for (TraceRecord record : records) {
      micros = condition.test(record) ? Math.min(micros, record.getTimeMicros()) : micros;
    }
    return micros;
  }

  String getRunId() {
    return runId;
  }

  Script getScript() {
    return script;
  }

  List<TraceRecord> getRecords(KindCase kind) {
    return recordsByKind.getOrDefault(kind, List.of());
  }

  boolean existsAtReadBack() {
    return readBack.hasRun();
  }

  RunView getFinalView() {
    return readBack.getRun();
  }

  /** Returns the mailbox at the read-back. */
  List<Event> getEvents() {
    return readBack.getEventsList();
  }

  List<Outcome> getHistory() {
    return readBack.getHistoryList();
  }

  /** Returns the operation that produced history entry {@code index}, or one without a kind. */
  Operation getOperation(int index) {
    boolean followsCancellation =
        index > 0 && getHistory().get(index - 1).getKind() == Outcome.Kind.KIND_CANCELLED;
    if (followsCancellation) {
      return Operation.newBuilder().setStep(Step.getDefaultInstance()).build();
    }
    return index < script.getOperationsCount()
        ? script.getOperations(index)
        : Operation.getDefaultInstance();
  }

  @Nullable Event findEvent(String referenceId) {
    return eventsByReferenceId.get(referenceId);
  }

  /** Returns the event as a handler saw it, if one did. */
  @Nullable Event findObservedEvent(long sequence) {
    return observedEvents.get(sequence);
  }

  List<TraceRecord> getSends(Event event) {
    return sendsByReferenceId.getOrDefault(event.getReferenceId(), List.of());
  }

  long getFirstAcknowledgementMicros(Event event) {
    return findFirstTime(getSends(event), RunTrace::isAcknowledged);
  }

  /** Returns when a handler first passed operation {@code index}; -1 is the handler's entry. */
  long getFirstObservationMicros(int index) {
    return firstObservationTimes.getOrDefault(index, NEVER);
  }

  boolean wasStopRequested(boolean terminate) {
    return getRecords(KindCase.STOP).stream()
        .anyMatch(stop -> mayHaveTakenEffect(stop) && stop.getStop().getTerminate() == terminate);
  }

  private void indexRecord(TraceRecord record) {
    recordsByKind.computeIfAbsent(record.getKindCase(), _ -> new ArrayList<>()).add(record);
    if (record.hasSend()) {
      String referenceId = record.getSend().getEvent().getReferenceId();
      sendsByReferenceId.computeIfAbsent(referenceId, _ -> new ArrayList<>()).add(record);
    } else if (record.hasObservation() && !record.getObservation().hasChildResult()) {
      Observation observation = record.getObservation();
      firstObservationTimes.merge(observation.getIndex(), record.getTimeMicros(), Math::min);
      observation.getOutcome().getEventsList().forEach(e -> observedEvents.put(e.getSequence(), e));
    } else if (record.hasContinuation()) {
      Event event = record.getContinuation().getEvent();
      observedEvents.put(event.getSequence(), event);
    }
  }
}
