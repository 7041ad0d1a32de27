package dev.mailrun.verification.check;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Observation;
import dev.mailrun.verification.trace.Operation;
import dev.mailrun.verification.trace.RunView;
import dev.mailrun.verification.trace.Script;
import dev.mailrun.verification.trace.Status;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceRecord.KindCase;

/**
 * Checks answers against real time. The phase, event count and history of a run only advance, so no
 * search is needed: an answer must show at least what anyone knew before its request was issued,
 * and nothing whose cause was issued after the answer arrived.
 */
final class ConsistencyCheck extends RunCheck {
  private static final long EXISTS = 1;
  private static final long MAILBOX_CLOSED = 2;
  private static final long CLOSED = 3;

  private final Timeline phase = new Timeline();
  private final Timeline eventCount = new Timeline();

  /** Two units per history entry: one when it opens, and one when it has an outcome. */
  private final Timeline historyProgress = new Timeline();

  ConsistencyCheck(RunTrace run, Findings findings) {
    super(run, findings);
  }

  @Override
  void checkRun() {
    run.getRecords(KindCase.START).forEach(start -> noteAnswer(start, EXISTS));
    run.getRecords(KindCase.STOP)
        .forEach(stop -> noteAnswer(stop, stop.getStop().getTerminate() ? CLOSED : MAILBOX_CLOSED));
    run.getRecords(KindCase.SEND).forEach(this::noteSend);
    run.getRecords(KindCase.READ).forEach(this::noteRead);
    run.getRecords(KindCase.OBSERVATION).forEach(this::noteObservation);

    long closeCauseMicros = findCloseCause();
    run.getRecords(KindCase.SEND).forEach(send -> checkSend(send, closeCauseMicros));
    run.getEvents().forEach(this::checkStoredEvent);
    for (TraceRecord read : run.getRecords(KindCase.READ)) {
      checkRead(read, read.getRead(), closeCauseMicros);
    }
    for (TraceRecord read : run.getRecords(KindCase.READ_BACK)) {
      checkRead(read, read.getReadBack().getRun(), closeCauseMicros);
    }
  }

  private void noteAnswer(TraceRecord request, long phaseIfAcknowledged) {
    if (RunTrace.isAcknowledged(request)) {
      phase.addBound(request.getTimeMicros(), phaseIfAcknowledged);
    } else if (request.getAnswer() == Answer.ANSWER_RUN_CLOSED) {
      phase.addBound(request.getTimeMicros(), MAILBOX_CLOSED);
    }
  }

  private void noteSend(TraceRecord send) {
    noteAnswer(send, Math.max(EXISTS, getPhase(send.getSend().getRunStatus())));
    eventCount.addBound(send.getTimeMicros(), send.getSend().getEvent().getSequence());
  }

  private void noteRead(TraceRecord read) {
    RunView view = read.getRead();
    phase.addBound(read.getTimeMicros(), getPhase(view.getStatus()));
    eventCount.addBound(read.getTimeMicros(), view.getEventCount());
    historyProgress.addBound(read.getTimeMicros(), getHistoryProgress(view));
  }

  private void noteObservation(TraceRecord record) {
    Observation observation = record.getObservation();
    long micros = record.getTimeMicros();
    phase.addBound(micros, observation.hasChildResult() ? CLOSED : EXISTS);
    if (observation.hasOutcome()) {
      historyProgress.addBound(micros, 2L * (observation.getIndex() + 1));
      observation
          .getOutcome()
          .getEventsList()
          .forEach(e -> eventCount.addBound(micros, e.getSequence()));
      if (observation.getIndex() == findCloseMailboxIndex()) {
        phase.addBound(micros, MAILBOX_CLOSED);
      }
    } else if (observation.hasStepAttempt()) {
      historyProgress.addBound(micros, 2L * observation.getIndex());
    }
  }

  /** Returns the first time at which a request or a handler could have closed the mailbox. */
  private long findCloseCause() {
    int operationCount = run.getScript().getOperationsCount();
    int closeIndex = findCloseMailboxIndex();
    return Math.min(
        RunTrace.findFirstInvocation(run.getRecords(KindCase.STOP)),
        run.getFirstObservationMicros(closeIndex < 0 ? operationCount : closeIndex - 1));
  }

  private int findCloseMailboxIndex() {
    Script script = run.getScript();
    return script.getOperationsList().stream().anyMatch(Operation::hasCloseMailbox)
        ? script.getOperationsCount() - 1
        : -1;
  }

  private void checkSend(TraceRecord send, long closeCauseMicros) {
    long knownPhase = phase.getBoundBefore(send.getInvokedMicros());
    switch (send.getAnswer()) {
      case ANSWER_RUN_NOT_FOUND -> expect(Promise.P8, knownPhase < EXISTS, "run exists", send);
      case ANSWER_RUN_CLOSED ->
          expect(Promise.P3, closeCauseMicros <= send.getTimeMicros(), "run was open", send);
      case ANSWER_ACCEPTED ->
          expect(
              Promise.P8,
              send.getSend().getEvent().getSequence()
                  > eventCount.getBoundBefore(send.getInvokedMicros()),
              "sequence was already taken",
              send);
      case ANSWER_DUPLICATE -> {
        Status status = send.getSend().getRunStatus();
        if (status != Status.STATUS_UNSPECIFIED) {
          expect(Promise.P8, isCurrent(status, knownPhase), "stale run status", send);
        }
      }
      default -> {}
    }
  }

  private void checkStoredEvent(Event event) {
    long invokedMicros = RunTrace.findFirstInvocation(run.getSends(event));
    if (invokedMicros != RunTrace.NEVER) {
      boolean open = phase.getBoundBefore(invokedMicros) < MAILBOX_CLOSED;
      expect(Promise.P3, open, "event was sent after the mailbox had closed", event);
    }
  }

  private void checkRead(TraceRecord read, RunView view, long closeCauseMicros) {
    long invokedMicros = read.getInvokedMicros();
    long knownPhase = phase.getBoundBefore(invokedMicros);
    if (read.getAnswer() != Answer.ANSWER_ACCEPTED) {
      expect(Promise.ANSWERS, read.getAnswer() != Answer.ANSWER_UNEXPECTED, "read refused", read);
      if (read.getAnswer() == Answer.ANSWER_RUN_NOT_FOUND) {
        expect(Promise.READS, knownPhase < EXISTS, "read did not find an existing run", read);
      }
      return;
    }
    expect(
        Promise.READS,
        isCurrent(view.getStatus(), knownPhase)
            && view.getEventCount() >= eventCount.getBoundBefore(invokedMicros)
            && getHistoryProgress(view) >= historyProgress.getBoundBefore(invokedMicros),
        "stale read",
        read);
    expect(
        Promise.READS,
        wasCausedBy(view, read.getTimeMicros(), closeCauseMicros) && agreesWithFinalState(view),
        "read shows a state that the run did not have",
        read);
  }

  private boolean wasCausedBy(RunView view, long micros, long closeCauseMicros) {
    int count = (int) view.getEventCount();
    if (count > run.getEvents().size()) {
      return false;
    }
    Event last = count == 0 ? null : run.getEvents().get(count - 1);
    return (getPhase(view.getStatus()) == EXISTS || closeCauseMicros <= micros)
        && (last == null
            || Conventions.isChildOutcome(last.getName())
            || RunTrace.findFirstInvocation(run.getSends(last)) <= micros);
  }

  /** Among other things, this shows that no replay has moved the deadline of an open wait. */
  private boolean agreesWithFinalState(RunView view) {
    RunView finalView = run.getFinalView();
    if (Conventions.isClosed(view.getStatus())) {
      return view.getStatus() == finalView.getStatus()
          && view.getResult() == finalView.getResult()
          && view.getEventCount() == run.getEvents().size();
    }
    int length = view.getHistoryLength();
    return !view.getHasOpenWait()
        || (length <= run.getHistory().size()
            && view.getOpenDeadlineMillis()
                == run.getHistory().get(length - 1).getDeadlineMillis());
  }

  /** A run whose handler closes the mailbox itself is still running. */
  private boolean isCurrent(Status status, long knownPhase) {
    return getPhase(status) >= knownPhase
        || (knownPhase == MAILBOX_CLOSED && findCloseMailboxIndex() >= 0);
  }

  private static long getHistoryProgress(RunView view) {
    return 2L * view.getHistoryLength() - (view.getHasOpenWait() ? 1 : 0);
  }

  private static long getPhase(Status status) {
    return switch (status) {
      case STATUS_RUNNING, STATUS_PARKED -> EXISTS;
      case STATUS_CANCELLING -> MAILBOX_CLOSED;
      case STATUS_COMPLETED, STATUS_FAILED, STATUS_CANCELLED -> CLOSED;
      case STATUS_UNSPECIFIED, UNRECOGNIZED -> 0;
    };
  }
}
