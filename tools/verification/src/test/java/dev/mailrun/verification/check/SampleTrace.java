package dev.mailrun.verification.check;

import static dev.mailrun.verification.trace.Answer.ANSWER_ACCEPTED;
import static dev.mailrun.verification.trace.Answer.ANSWER_DUPLICATE;
import static dev.mailrun.verification.trace.Answer.ANSWER_EVENT_CLOSED;
import static dev.mailrun.verification.trace.Answer.ANSWER_RUN_CLOSED;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Continuation;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Fault;
import dev.mailrun.verification.trace.Observation;
import dev.mailrun.verification.trace.Outcome;
import dev.mailrun.verification.trace.ReadBack;
import dev.mailrun.verification.trace.RunView;
import dev.mailrun.verification.trace.Script;
import dev.mailrun.verification.trace.Send;
import dev.mailrun.verification.trace.Status;
import dev.mailrun.verification.trace.StepAttempt;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The trace of a correct run, which tests damage. The run reads event "a", executes a step, times
 * out on "payment" at 1,500 ms and completes. Event "b" becomes a dead letter.
 */
final class SampleTrace {
  static final long STEP_RESULT = 7;
  static final long WORKER_PID = 100;

  final List<TraceRecord.Builder> records = new ArrayList<>();
  final List<TraceRecord> workerFaults = new ArrayList<>();
  boolean hasRegions;
  String checkedRunId = "run";
  final List<Fault> faults = new ArrayList<>();

  final TraceRecord.Builder start = addRequest(1_000, 1_010, ANSWER_ACCEPTED);
  final TraceRecord.Builder entry = addObservation(1_020, -1, 0);
  final TraceRecord.Builder sendA = addSend(1_030, 1_040, ANSWER_ACCEPTED, "a", 1);
  final TraceRecord.Builder receipt = addObservation(1_050, 0, 0);
  final TraceRecord.Builder stepAttempt = addObservation(1_060, 1, 0);
  final TraceRecord.Builder sendB = addSend(1_070, 1_080, ANSWER_ACCEPTED, "b", 2);
  final TraceRecord.Builder duplicate = addSend(1_090, 1_095, ANSWER_DUPLICATE, "a", 1);
  final TraceRecord.Builder read = addRequest(1_100, 1_110, ANSWER_ACCEPTED);
  final TraceRecord.Builder latePayment = addSend(1_502, 1_508, ANSWER_EVENT_CLOSED, "payment", 0);
  final TraceRecord.Builder timeout = addObservation(1_510, 2, STEP_RESULT);
  final TraceRecord.Builder finish = addObservation(1_511, 3, STEP_RESULT);
  final TraceRecord.Builder sendAfterClose = addSend(1_530, 1_535, ANSWER_RUN_CLOSED, "c", 0);
  final TraceRecord.Builder readBack = addRequest(60_000, 60_010, ANSWER_ACCEPTED);
  final TraceRecord.Builder deadLetter = addRequest(60_020, 60_030, ANSWER_ACCEPTED);

  SampleTrace() {
    Script.Builder script = start.getStartBuilder();
    script.addOperationsBuilder().getWaitBuilder().addNames("a").setTimeout("PT0.1S");
    script.addOperationsBuilder().getStepBuilder().setGuarded(true);
    script
        .addOperationsBuilder()
        .getWaitBuilder()
        .addNames("payment")
        .setDeadlineMillis(1_500)
        .setCloseOnTimeout(true);

    Event eventA = createEvent("a", 1).setAcceptedMillis(1_035).build();
    entry.getObservationBuilder().getEnteredBuilder();
    getOutcome(receipt).setKind(Outcome.Kind.KIND_EVENTS).addEvents(eventA);
    stepAttempt
        .getObservationBuilder()
        .getStepAttemptBuilder()
        .setWorkerPid(WORKER_PID)
        .setIdempotencyKey("key")
        .setResult(STEP_RESULT);
    getOutcome(timeout).setKind(Outcome.Kind.KIND_TIMEOUT).setDeadlineMillis(1_500);
    finish.getObservationBuilder().setFinished(Observation.Unit.getDefaultInstance());
    sendA.getSendBuilder().setCallNumber(1);
    sendB.getSendBuilder().setCallNumber(2);
    timeout.getObservationBuilder().setEventTotal(eventA.getPayloadChecksum());
    duplicate.getSendBuilder().setRunStatus(Status.STATUS_RUNNING);
    read.getReadBuilder()
        .setStatus(Status.STATUS_RUNNING)
        .setEventCount(2)
        .setHistoryLength(3)
        .setHasOpenWait(true)
        .setOpenDeadlineMillis(1_500);
    deadLetter.setListedDeadLetter(2);

    ReadBack.Builder state = getFinalState();
    state
        .getRunBuilder()
        .setStatus(Status.STATUS_COMPLETED)
        .setEventCount(2)
        .setHistoryLength(3)
        .setResult(STEP_RESULT)
        .setClosedMillis(1_515);
    state.addEvents(eventA.toBuilder().clearPayloadChecksum().setState(Event.State.STATE_READ));
    state.addEvents(
        createEvent("b", 2).setAcceptedMillis(1_075).setState(Event.State.STATE_DEAD_LETTER));
    state.addHistory(
        getOutcome(receipt)
            .clone()
            .setOpenedMillis(1_025)
            .setDeadlineMillis(1_125)
            .setRecordedMillis(1_035));
    state.addHistoryBuilder().setKind(Outcome.Kind.KIND_STEP).setStepResult(STEP_RESULT);
    state.addHistory(getOutcome(timeout).clone().setOpenedMillis(1_065).setRecordedMillis(1_501));
  }

  static Event.Builder createEvent(String name, long sequence) {
    return Event.newBuilder()
        .setName(name)
        .setReferenceId("id-" + name)
        .setSequence(sequence)
        .setPayloadChecksum(name.hashCode());
  }

  static Outcome.Builder getOutcome(TraceRecord.Builder observation) {
    return observation.getObservationBuilder().getOutcomeBuilder();
  }

  static Event.Builder getEvent(TraceRecord.Builder send) {
    return send.getSendBuilder().getEventBuilder();
  }

  static TraceRecord.Builder setTimes(TraceRecord.Builder record, long invokedMillis, long millis) {
    return record.setInvokedMicros(invokedMillis * 1_000).setTimeMicros(millis * 1_000);
  }

  ReadBack.Builder getFinalState() {
    return readBack.getReadBackBuilder();
  }

  Outcome.Builder getHistoryEntry(int index) {
    return getFinalState().getHistoryBuilder(index);
  }

  Event.Builder getStoredEvent(int sequence) {
    return getFinalState().getEventsBuilder(sequence - 1);
  }

  /** Adds an acknowledged third event, stamped at {@code acceptedMillis}. */
  TraceRecord.Builder addStoredEvent(String name, long acceptedMillis) {
    getFinalState().addEvents(createEvent(name, 3).setAcceptedMillis(acceptedMillis));
    return addSend(acceptedMillis - 1, acceptedMillis + 1, ANSWER_ACCEPTED, name, 3);
  }

  /** Makes the handler crash, and returns a read that shows the run parked. */
  RunView.Builder addParkedRead() {
    start.getStartBuilder().setCrashesUntilMicros(1_200_000);
    return addCopy(read).getReadBuilder().setStatus(Status.STATUS_PARKED).setHasFailure(true);
  }

  /** Adds the record of a first generation that saw event "a". */
  Continuation.Builder addContinuation() {
    start.getStartBuilder().setContinuationCount(1);
    return addRequest(0, 1_045, Answer.ANSWER_UNKNOWN)
        .getContinuationBuilder()
        .setRemainingCount(1)
        .setEvent(createEvent("a", 1));
  }

  /** Adds an attempt of the step on another worker, 2 ms after the first. */
  StepAttempt.Builder addRepeatedAttempt() {
    return setTimes(addCopy(stepAttempt), 0, 1_062)
        .getObservationBuilder()
        .getStepAttemptBuilder()
        .setWorkerPid(WORKER_PID + 1)
        .setResult(STEP_RESULT + 1);
  }

  /** Adds a re-send of event "b" under {@code name}. */
  SampleTrace addResend(String name, Answer answer) {
    addRequest(1_600, 1_610, answer).getResendBuilder().setSequence(2).setName(name);
    return this;
  }

  /** Makes another run read event "b" under {@code name}, and removes it from the listing. */
  SampleTrace addResentCopy(String name) {
    addRequest(0, 1_620, Answer.ANSWER_UNKNOWN).setForwarded(createEvent("b", 1).setName(name));
    removeRecord(deadLetter);
    return this;
  }

  SampleTrace addWorkerFault(long pid, long startMillis, long endMillis) {
    workerFaults.add(
        setTimes(TraceRecord.newBuilder(), startMillis, endMillis).setFaultyWorkerPid(pid).build());
    return this;
  }

  SampleTrace addFault(Fault.Scope scope, long startMillis, long endMillis) {
    faults.add(new Fault(startMillis, endMillis, scope, "fault"));
    return this;
  }

  SampleTrace addZoneCut(SlotRange ledSlots) {
    faults.add(
        new Fault(
            1_061, 2_000, Fault.Scope.ZONE, "cut-zone 0" + Fault.formatSlots(List.of(ledSlots))));
    return this;
  }

  Send.Builder addOversizedSend() {
    return addSend(1_200, 1_210, Answer.ANSWER_PAYLOAD_TOO_LARGE, "large", 0)
        .getSendBuilder()
        .setOversized(true);
  }

  void removeRecord(TraceRecord.Builder removed) {
    records.removeIf(record -> record.build().equals(removed.build()));
  }

  TraceRecord.Builder addCopy(TraceRecord.Builder record) {
    records.add(record.clone());
    return records.getLast();
  }

  TraceRecord.Builder addRequest(long invokedMillis, long answeredMillis, Answer answer) {
    return addCopy(
        setTimes(TraceRecord.newBuilder(), invokedMillis, answeredMillis)
            .setRunId("run")
            .setAnswer(answer));
  }

  /** Returns the counts and violations of each promise, as the checker prints them. */
  String checkRecords() {
    var checker = new HistoryChecker(getSettings(), new WorkerFaults(workerFaults, faults));
    checker.checkRuns(
        Map.of(checkedRunId, records.stream().map(TraceRecord.Builder::build).toList()));
    checker.checkTotals();
    var report = new StringWriter();
    checker.getFindings().printPromises(new PrintWriter(report));
    return report.toString();
  }

  Findings checkThroughFiles(Path directory) throws IOException {
    var writer = new TraceWriter(directory, "test");
    records.forEach(writer::append);
    workerFaults.forEach(fault -> writer.append(fault.toBuilder()));
    return HistoryChecker.checkTrace(directory, getSettings(), new PrintWriter(new StringWriter()));
  }

  private HistoryChecker.Settings getSettings() {
    return new HistoryChecker.Settings(Duration.ZERO, faults, true, hasRegions);
  }

  private TraceRecord.Builder addSend(
      long invokedMillis, long answeredMillis, Answer answer, String name, long sequence) {
    TraceRecord.Builder send = addRequest(invokedMillis, answeredMillis, answer);
    send.getSendBuilder()
        .setEvent(createEvent(name, sequence))
        .setDelayMicros((answeredMillis - invokedMillis) * 1_000);
    return send;
  }

  private TraceRecord.Builder addObservation(long millis, int index, long stepDigest) {
    return addRequest(0, millis, Answer.ANSWER_UNKNOWN)
        .setObservation(Observation.newBuilder().setIndex(index).setStepDigest(stepDigest));
  }
}
