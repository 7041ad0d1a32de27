package dev.mailrun.verification.check;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceRecord.KindCase;
import java.util.List;

/** Compares the answers that senders got with the mailbox at the read-back. */
final class SendCheck extends RunCheck {
  private final long toleranceMicros;

  SendCheck(RunTrace run, Findings findings, long toleranceMicros) {
    super(run, findings);
    this.toleranceMicros = toleranceMicros;
  }

  @Override
  void checkRun() {
    run.getRecords(KindCase.SEND).forEach(this::checkAnswer);
    checkCallOrder();
    List<Event> events = run.getEvents();
    long latestInvocationMicros = 0;
    for (int index = 0; index < events.size(); index++) {
      Event event = events.get(index);
      expect(Promise.SEQUENCES, event.getSequence() == index + 1, "gap before event", event);
      expect(
          Promise.P2,
          event.equals(run.findEvent(event.getReferenceId())),
          "reference ID stored twice",
          event);
      if (!Conventions.isChildOutcome(event.getName()) && checkOrigin(event)) {
        latestInvocationMicros =
            Math.max(latestInvocationMicros, RunTrace.findFirstInvocation(run.getSends(event)));
        checkTimes(event, latestInvocationMicros);
      }
    }
  }

  private void checkCallOrder() {
    int lastCallNumber = 0;
    for (Event event : run.getEvents()) {
      List<TraceRecord> sends = run.getSends(event);
      int callNumber = sends.isEmpty() ? 0 : sends.getFirst().getSend().getCallNumber();
      if (callNumber > 0) {
        expect(Promise.SEND_ORDER, callNumber > lastCallNumber, "a later call overtook", event);
        lastCallNumber = callNumber;
      }
    }
  }

  private void checkAnswer(TraceRecord send) {
    Answer answer = send.getAnswer();
    if (!send.getSend().getEvent().getName().startsWith(Conventions.RELAY_PREFIX)) {
      findings.countCase((send.hasHttpNode() ? "sends, HTTP: " : "sends, SDK: ") + answer);
    }
    Event stored = run.findEvent(send.getSend().getEvent().getReferenceId());
    if (answer == Answer.ANSWER_PAYLOAD_TOO_LARGE || send.getSend().getOversized()) {
      boolean refused = stored == null && !RunTrace.isAcknowledged(send);
      expect(Promise.LIMITS, send.getSend().getOversized() && refused, "wrong payload limit", send);
    }
    if (RunTrace.isAcknowledged(send)) {
      expect(Promise.P1, stored != null, "acknowledged event is lost", send);
      if (stored != null) {
        checkAcknowledgement(send, stored);
      }
    } else if (answer == Answer.ANSWER_RUN_CLOSED || answer == Answer.ANSWER_EVENT_CLOSED) {
      // Nothing is stored after a close, and an earlier event makes the send a duplicate.
      expect(Promise.ANSWERS, stored == null, "refused reference ID is stored", send);
    } else if (answer != Answer.ANSWER_UNKNOWN) {
      expect(Promise.ANSWERS, answer != Answer.ANSWER_UNEXPECTED, "unexpected refusal", send);
    }
  }

  private void checkAcknowledgement(TraceRecord send, Event stored) {
    Event sent = send.getSend().getEvent();
    boolean sameSequence = sent.getSequence() == stored.getSequence();
    if (send.getAnswer() == Answer.ANSWER_ACCEPTED) {
      boolean intact = sameSequence && mayBeContentOf(sent, stored);
      expect(Promise.P1, intact, "acknowledged event has changed", send, stored);
      return;
    }
    expect(Promise.P2, sameSequence, "duplicate has another sequence", send, stored);
    Event original = addKnownChecksum(stored);
    if (original.hasPayloadChecksum()) {
      boolean conflict = !mayBeContentOf(sent, original);
      expect(
          Promise.P2, send.getSend().getConflict() == conflict, "wrong conflict", send, original);
    }
  }

  /** Returns whether an attempt that was not refused explains {@code event}. */
  private boolean checkOrigin(Event event) {
    int acceptedCount = 0;
    boolean explained = false;
    for (TraceRecord send : run.getSends(event)) {
      acceptedCount += send.getAnswer() == Answer.ANSWER_ACCEPTED ? 1 : 0;
      explained |=
          RunTrace.mayHaveTakenEffect(send) && mayBeContentOf(send.getSend().getEvent(), event);
    }
    expect(Promise.P2, acceptedCount <= 1, "reference ID accepted twice", event);
    return expect(Promise.ANSWERS, explained, "stored event was refused or never sent", event);
  }

  private void checkTimes(Event event, long latestInvocationMicros) {
    long acknowledgedMicros = run.getFirstAcknowledgementMicros(event);
    if (acknowledgedMicros == RunTrace.NEVER) {
      return;
    }
    expect(
        Promise.SEQUENCES,
        acknowledgedMicros >= latestInvocationMicros,
        "event was acknowledged before one with a lower sequence was sent",
        event);
    expect(
        Promise.CLUSTER_TIME,
        event.getAcceptedMillis() * 1_000 <= acknowledgedMicros + toleranceMicros,
        "event is stamped after its acknowledgement",
        event,
        acknowledgedMicros);
  }

  private boolean mayBeContentOf(Event sent, Event stored) {
    Event known = addKnownChecksum(stored);
    return sent.getName().equals(known.getName())
        && (!known.hasPayloadChecksum() || sent.getPayloadChecksum() == known.getPayloadChecksum());
  }

  /** A listing has no payloads, so this falls back to the payload that a handler saw. */
  private Event addKnownChecksum(Event stored) {
    Event observed = run.findObservedEvent(stored.getSequence());
    return stored.hasPayloadChecksum() || observed == null
        ? stored
        : stored.toBuilder().setPayloadChecksum(observed.getPayloadChecksum()).build();
  }
}
