package dev.mailrun.verification.check;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Operation;
import dev.mailrun.verification.trace.Outcome;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceRecord.KindCase;
import dev.mailrun.verification.trace.Wait;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Decides each wait again from the final mailbox, and compares that with the history. Every rule
 * about a deadline is checked twice: on the cluster's stamps, and in true time.
 */
final class WaitCheck extends RunCheck {
  private static final long RACE_WINDOW_MILLIS = 5;

  /** A longer timeout may saturate, so only this much of it is required. */
  private static final Duration MAX_EXACT_TIMEOUT = Duration.ofDays(36_500);

  private final long toleranceMicros;
  private final SequencedMap<Long, Event> unread = new TreeMap<>();
  private final Map<String, Long> deadlinesOfClosedNames = new HashMap<>();

  WaitCheck(RunTrace run, Findings findings, long toleranceMicros) {
    super(run, findings);
    this.toleranceMicros = toleranceMicros;
  }

  @Override
  void checkRun() {
    run.getEvents().forEach(event -> unread.put(event.getSequence(), event));
    for (int index = 0; index < run.getHistory().size(); index++) {
      Operation operation = run.getOperation(index);
      Outcome outcome = run.getHistory().get(index);
      if (operation.hasWait()) {
        checkWait(index, operation.getWait(), outcome);
      } else if (operation.hasCloseMailbox()) {
        boolean complete =
            getSequences(outcome.getEventsList()).equals(List.copyOf(unread.keySet()));
        expect(Promise.P5, complete, "closeMailbox did not return the unread events", outcome);
      }
      outcome.getEventsList().forEach(event -> unread.remove(event.getSequence()));
    }
    run.getRecords(KindCase.SEND).forEach(this::checkEventClosedAnswer);
  }

  private void checkWait(int index, Wait wait, Outcome outcome) {
    List<Event> candidates =
        unread.values().stream().filter(e -> wait.getNamesList().contains(e.getName())).toList();
    checkDeadline(index, wait, outcome);
    findings.countCase("waits: " + outcome.getKind());
    if (outcome.getKind() == Outcome.Kind.KIND_EVENTS) {
      checkEvents(wait, outcome, candidates);
    } else if (outcome.getKind() == Outcome.Kind.KIND_TIMEOUT) {
      checkTimeout(index, outcome);
      candidates.forEach(event -> checkLosingEvent(index, wait, outcome, event));
      if (wait.getCloseOnTimeout()) {
        wait.getNamesList()
            .forEach(n -> deadlinesOfClosedNames.put(n, outcome.getDeadlineMillis()));
      }
    }
  }

  private void checkDeadline(int index, Wait wait, Outcome outcome) {
    long deadlineMillis = outcome.getDeadlineMillis();
    if (wait.getTimeout().isEmpty()) {
      expect(
          Promise.P6, deadlineMillis == wait.getDeadlineMillis(), "wrong deadline", wait, outcome);
      return;
    }
    Duration timeout = Duration.parse(wait.getTimeout());
    if (timeout.isZero()) {
      return;
    }
    long timeoutMicros =
        Math.ceilDiv(
            (timeout.compareTo(MAX_EXACT_TIMEOUT) > 0 ? MAX_EXACT_TIMEOUT : timeout).toNanos(),
            1_000);
    long reachedMicros = run.getFirstObservationMicros(index - 1);
    long earliestMicros =
        Math.max(outcome.getOpenedMillis() * 1_000, reachedMicros - toleranceMicros)
            + timeoutMicros;
    expect(
        Promise.P6,
        deadlineMillis >= Math.ceilDiv(earliestMicros, 1_000),
        "deadline is earlier than the timeout after the handler reached the wait",
        wait,
        outcome,
        reachedMicros);
  }

  private void checkEvents(Wait wait, Outcome outcome, List<Event> candidates) {
    int count = outcome.getEventsCount();
    boolean inOrder =
        count >= 1
            && count <= Math.min(Math.max(1, wait.getMaxEvents()), candidates.size())
            && getSequences(outcome.getEventsList())
                .equals(getSequences(candidates.subList(0, count)));
    if (!expect(Promise.P5, inOrder, "wait did not read the oldest unread events", wait, outcome)
        || outcome.getDeadlineMillis() == 0) {
      return;
    }
    Event winner = candidates.getFirst();
    expect(
        Promise.P6,
        winner.getAcceptedMillis() < outcome.getDeadlineMillis()
            || winner.getAcceptedMillis() <= outcome.getOpenedMillis(),
        "event won against an open wait after its deadline",
        outcome);
    countRace(winner.getAcceptedMillis(), outcome, "event won");
  }

  private void checkTimeout(int index, Outcome outcome) {
    long deadlineMillis = outcome.getDeadlineMillis();
    long observedMicros = run.getFirstObservationMicros(index);
    expect(
        Promise.P6,
        deadlineMillis != 0
            && outcome.getRecordedMillis() >= deadlineMillis
            && (observedMicros + toleranceMicros) / 1_000 >= deadlineMillis,
        "timeout fired early",
        outcome,
        observedMicros);
  }

  /** {@code event} matches a wait that timed out, so it must have come too late. */
  private void checkLosingEvent(int index, Wait wait, Outcome outcome, Event event) {
    long acknowledgedMicros = run.getFirstAcknowledgementMicros(event);
    long acceptedMillis = event.getAcceptedMillis();
    expect(
        Promise.P6,
        acceptedMillis >= Math.max(outcome.getDeadlineMillis(), outcome.getOpenedMillis())
            && (acknowledgedMicros + toleranceMicros) / 1_000 >= outcome.getDeadlineMillis()
            && acknowledgedMicros >= run.getFirstObservationMicros(index - 1),
        "event lost although it preceded the deadline or the wait",
        event,
        outcome,
        acknowledgedMicros);
    expect(
        Promise.CLOSE_ON_TIMEOUT,
        !wait.getCloseOnTimeout(),
        "event was accepted, but its wait timed out and closed the name",
        event);
    countRace(acceptedMillis, outcome, "timeout won, event kept");
  }

  private void checkEventClosedAnswer(TraceRecord send) {
    if (send.getAnswer() != Answer.ANSWER_EVENT_CLOSED) {
      return;
    }
    long deadlineMillis =
        deadlinesOfClosedNames.getOrDefault(send.getSend().getEvent().getName(), RunTrace.NEVER);
    expect(
        Promise.CLOSE_ON_TIMEOUT,
        (send.getTimeMicros() + toleranceMicros) / 1_000 >= deadlineMillis,
        "event_closed before any timeout closed the name",
        send);
    if (Math.abs(send.getInvokedMicros() / 1_000 - deadlineMillis) <= RACE_WINDOW_MILLIS) {
      findings.countRace(deadlineMillis, "timeout won, event refused (by the time of the send)");
    }
  }

  private void countRace(long acceptedMillis, Outcome outcome, String result) {
    if (outcome.getOpenedMillis() < acceptedMillis
        && Math.abs(acceptedMillis - outcome.getDeadlineMillis()) <= RACE_WINDOW_MILLIS) {
      findings.countRace(outcome.getDeadlineMillis(), result);
    }
  }

  private static List<Long> getSequences(List<Event> events) {
    return events.stream().map(Event::getSequence).toList();
  }
}
