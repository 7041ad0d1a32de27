package dev.mailrun.verification.check;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Outcome;
import dev.mailrun.verification.trace.Status;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceRecord.KindCase;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks how a run started and ended, and what became of each of its events. */
final class LifecycleCheck extends RunCheck {
  private final Status status;

  LifecycleCheck(RunTrace run, Findings findings) {
    super(run, findings);

    status = run.getFinalView().getStatus();
  }

  @Override
  void checkRun() {
    findings.countCase("runs: " + status);
    checkStarts();
    run.getRecords(KindCase.READ).forEach(this::checkParking);
    if (expect(Promise.PROGRESS, Conventions.isClosed(status), "not closed", run.getFinalView())) {
      checkFinalStatus();
      checkEventStates();
    }
  }

  private void checkStarts() {
    int startedCount = 0;
    for (TraceRecord start : run.getRecords(KindCase.START)) {
      startedCount += start.getAnswer() == Answer.ANSWER_ACCEPTED ? 1 : 0;
      if (RunTrace.isAcknowledged(start)) {
        expect(Promise.P1, run.existsAtReadBack(), "started run is lost");
      }
      expect(Promise.ANSWERS, start.getAnswer() != Answer.ANSWER_UNEXPECTED, "start refused");
    }
    expect(Promise.LIFECYCLE, startedCount <= 1, "run was started twice");
  }

  private void checkParking(TraceRecord read) {
    if (read.getRead().getStatus() == Status.STATUS_PARKED) {
      boolean crashes = run.getScript().getCrashesUntilMicros() > 0;
      expect(Promise.PARKING, crashes, "run is parked although its handler never crashes", read);
      expect(Promise.PARKING, read.getRead().getHasFailure(), "parked run shows no cause", read);
    }
  }

  private void checkFinalStatus() {
    boolean cancellationRecorded =
        run.getHistory().stream().anyMatch(e -> e.getKind() == Outcome.Kind.KIND_CANCELLED);
    boolean terminated =
        run.getRecords(KindCase.STOP).stream()
            .anyMatch(stop -> stop.getStop().getTerminate() && RunTrace.isAcknowledged(stop));
    int operationCount = run.getScript().getOperationsCount();
    boolean justified =
        status == Status.STATUS_CANCELLED
            ? run.wasStopRequested(true) || (run.wasStopRequested(false) && cancellationRecorded)
            : !terminated
                && !cancellationRecorded
                && run.getHistory().size() == operationCount
                && run.getFirstObservationMicros(operationCount) != RunTrace.NEVER
                && run.getScript().getFails() == (status == Status.STATUS_FAILED);
    expect(Promise.LIFECYCLE, justified, "no request or handler explains the status", status);
  }

  private void checkEventStates() {
    Set<Long> deadLetters =
        run.getRecords(KindCase.LISTED_DEAD_LETTER).stream()
            .map(TraceRecord::getListedDeadLetter)
            .collect(Collectors.toSet());
    List<Event> abandonedEvents = status == Status.STATUS_FAILED ? findLastReadEvents() : List.of();
    for (Event event : run.getEvents()) {
      findings.countCase("events: " + event.getState());
      expect(Promise.UNREAD_EVENTS, isStateJustified(event, abandonedEvents), "wrong state", event);
      checkListing(event, deadLetters.contains(event.getSequence()));
    }
    // Replays of a follow-up run record the same events again.
    List<Event> received =
        run.getRecords(KindCase.FORWARDED).stream()
            .map(TraceRecord::getForwarded)
            .distinct()
            .toList();
    if (run.getRecords(KindCase.RESEND).isEmpty()) {
      checkForwarding(received);
    } else {
      checkResends(received);
    }
  }

  /** An acknowledgement is repeated until it succeeds, so only the last attempt is definite. */
  private void checkListing(Event event, boolean listed) {
    List<TraceRecord> requests =
        run.getRecords(KindCase.ACKNOWLEDGE_DEAD_LETTER).stream()
            .filter(request -> request.getAcknowledgeDeadLetter() == event.getSequence())
            .toList();
    boolean acknowledged = requests.stream().anyMatch(RunTrace::isAcknowledged);
    boolean resent =
        run.getRecords(KindCase.RESEND).stream()
            .anyMatch(request -> request.getResend().getSequence() == event.getSequence());
    expect(
        Promise.UNREAD_EVENTS,
        listed == (event.getState() == Event.State.STATE_DEAD_LETTER && !acknowledged && !resent),
        "the listing of dead letters disagrees with the state, an acknowledgement or a re-send",
        event);
    if (!requests.isEmpty()) {
      expect(Promise.UNREAD_EVENTS, acknowledged, "dead letter could not be acknowledged", event);
    }
  }

  /** Returns the events of the last event wait or closeMailbox. */
  private List<Event> findLastReadEvents() {
    for (int index = run.getHistory().size() - 1; index >= 0; index--) {
      var operation = run.getOperation(index);
      if (operation.hasCloseMailbox() || operation.getWait().getNamesCount() > 0) {
        return run.getHistory().get(index).getEventsList();
      }
    }
    return run.getRecords(KindCase.CONTINUATION).stream()
        .map(record -> record.getContinuation().getEvent())
        .max(Comparator.comparingLong(Event::getSequence))
        .stream()
        .toList();
  }

  /** An event that a handler saw is a dead letter only after a failure or a termination. */
  private boolean isStateJustified(Event event, List<Event> abandonedEvents) {
    boolean observed =
        run.findObservedEvent(event.getSequence()) != null
            || Conventions.isChildOutcome(event.getName());
    if (abandonedEvents.stream().anyMatch(read -> read.getSequence() == event.getSequence())) {
      return event.getState() == Event.State.STATE_DEAD_LETTER;
    }
    if (event.getState() == Event.State.STATE_READ) {
      return observed;
    }
    if (observed && !run.wasStopRequested(true)) {
      return false;
    }
    boolean discarded = event.getName().equals(Conventions.DISCARDED_NAME);
    boolean forwarded = run.getScript().getForwardsUnread();
    // No handler declares the run's policy if the run is terminated before its first commit.
    boolean mayLackPolicy = run.wasStopRequested(true);
    return switch (event.getState()) {
      case STATE_DISCARDED -> discarded;
      case STATE_FORWARDED -> forwarded && !discarded;
      case STATE_DEAD_LETTER -> mayLackPolicy || (!forwarded && !discarded);
      default -> false;
    };
  }

  /** The re-sends of a run compete for one dead letter, and each gives it another name. */
  private void checkResends(List<Event> received) {
    List<Event> accepted =
        run.getRecords(KindCase.RESEND).stream()
            .filter(RunTrace::isAcknowledged)
            .map(TraceRecord::getResend)
            .distinct()
            .flatMap(
                resend ->
                    run.getEvents().stream()
                        .filter(event -> event.getSequence() == resend.getSequence())
                        .map(event -> event.toBuilder().setName(resend.getName()).build()))
            .toList();
    findings.countCase("dead letters: re-sent");
    expect(
        Promise.UNREAD_EVENTS,
        accepted.size() == 1
            && received.size() == 1
            && isCopy(received.getFirst(), accepted.getFirst()),
        "dead letter was not re-sent to exactly one run",
        accepted.size(),
        received.size());
  }

  private void checkForwarding(List<Event> received) {
    List<Event> forwarded =
        run.getEvents().stream().filter(e -> e.getState() == Event.State.STATE_FORWARDED).toList();
    if (forwarded.isEmpty() && received.isEmpty()) {
      return;
    }
    boolean complete =
        forwarded.size() == received.size()
            && forwarded.stream()
                .allMatch(event -> received.stream().anyMatch(r -> isCopy(r, event)));
    expect(
        Promise.UNREAD_EVENTS,
        complete,
        "follow-up run did not read each forwarded event once",
        forwarded.size(),
        received.size());
  }

  private boolean isCopy(Event copy, Event original) {
    return copy.getName().equals(original.getName())
        && run.getSends(original).stream()
            .anyMatch(
                s -> s.getSend().getEvent().getPayloadChecksum() == copy.getPayloadChecksum());
  }
}
