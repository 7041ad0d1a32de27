package dev.mailrun.simulator.history;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;

import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the answers to a run's senders against its final mailbox: P1, P2, P3 and send order. */
final class MailboxChecker {
  private final RunHistory run;
  private final List<MailboxEvent> events;
  private final Map<String, List<SendAttempt>> attemptsByReference;

  MailboxChecker(RunHistory run, List<MailboxEvent> events) {
    this.run = run;
    this.events = events;
    attemptsByReference = run.sends.stream().collect(Collectors.groupingBy(s -> s.referenceId));
  }

  /** {@code deliveredSequences} are those of the events that came from other runs. */
  void check(Set<Long> deliveredSequences) {
    Map<String, MailboxEvent> eventsByReference = new HashMap<>();
    for (MailboxEvent event : events) {
      long sequence = event.getSequence();
      run.check(
          eventsByReference.put(event.getReferenceId(), event) == null,
          "P2",
          "reference ID %s is in the mailbox twice",
          event.getReferenceId());
      run.check(sequence == eventsByReference.size(), "P1", "a gap precedes event %d", sequence);
      if (!deliveredSequences.contains(sequence)) {
        checkOrigin(event);
      }
    }
    for (SendAttempt attempt : run.sends) {
      MailboxEvent event = eventsByReference.get(attempt.referenceId);
      if (attempt.isAcknowledged()) {
        checkAcknowledgement(
            attempt,
            eventsByReference.getOrDefault(attempt.referenceId, MailboxEvent.getDefaultInstance()));
      } else {
        checkRefusal(attempt, event != null && event.getName().equals(attempt.name));
      }
    }
  }

  /** Returns when a sender first learned that the event is stored. */
  long getAcknowledgedNanos(MailboxEvent event) {
    return getAttempts(event).stream()
        .filter(SendAttempt::isAcknowledged)
        .mapToLong(attempt -> attempt.answeredNanos)
        .min()
        .orElse(OperationRecord.NEVER);
  }

  /** Returns when the event was first sent, or 0 if another run sent it. */
  long getInvokedNanos(MailboxEvent event) {
    List<SendAttempt> attempts = getAttempts(event);
    return attempts.isEmpty() ? 0 : attempts.getFirst().invokedNanos;
  }

  private List<SendAttempt> getAttempts(MailboxEvent event) {
    return attemptsByReference.getOrDefault(event.getReferenceId(), List.of());
  }

  private void checkOrigin(MailboxEvent event) {
    List<SendAttempt> attempts = getAttempts(event);
    run.check(
        attempts.stream().filter(attempt -> attempt.hasCode(RESULT_CODE_ACCEPTED)).count() <= 1,
        "P2",
        "one reference ID was accepted twice: %s",
        attempts);
    List<SendAttempt> candidates =
        attempts.stream()
            .filter(attempt -> attempt.name.equals(event.getName()))
            .filter(attempt -> attempt.isAcknowledged() || attempt.hasCode(RESULT_CODE_UNKNOWN))
            .toList();
    long sequence = event.getSequence();
    run.check(!candidates.isEmpty(), "P3", "no send explains event %d: %s", sequence, attempts);
    RunProgress known = candidates.getFirst().knownProgress;
    run.check(!known.closed(), "P3", "event %d was sent after the run had closed", sequence);
    run.check(
        sequence > known.eventCount(),
        "P5",
        "event %d was sent after event %d was known",
        sequence,
        known.eventCount());
    run.check(
        Scheduler.toEpochNanos(event.getAcceptedAt()) <= getAcknowledgedNanos(event),
        "P6",
        "the timestamp of event %d is ahead of true time",
        sequence);
  }

  private void checkAcknowledgement(SendAttempt attempt, MailboxEvent event) {
    run.check(event.getSequence() > 0, "P1", "the %s is not in the mailbox", attempt);
    run.check(
        event.getSequence() == attempt.result.getSequence(),
        "P1",
        "the %s is event %d",
        attempt,
        event.getSequence());
    boolean conflicts = !event.getName().equals(attempt.name);
    run.check(
        conflicts == (attempt.hasCode(RESULT_CODE_DUPLICATE) && attempt.result.getConflict()),
        "P2",
        "the conflict flag of the %s is wrong; the stored name is %s",
        attempt,
        event.getName());
  }

  private void checkRefusal(SendAttempt attempt, boolean stored) {
    switch (attempt.result.getCode()) {
      case RESULT_CODE_RUN_CLOSED -> {
        run.check(!stored, "P2", "the refused %s is in the mailbox", attempt);
        run.check(
            run.closableNanos <= attempt.answeredNanos,
            "P3",
            "the run was open at the %s",
            attempt);
      }
      case RESULT_CODE_EVENT_CLOSED -> {
        run.check(!stored, "P2", "the refused %s is in the mailbox", attempt);
        run.check(
            run.terminateRequested || run.operations.stream().anyMatch(r -> closesName(r, attempt)),
            "P6",
            "no timeout had closed the name at the %s",
            attempt);
      }
      case RESULT_CODE_RUN_NOT_FOUND ->
          run.check(!attempt.knownProgress.started(), "P8", "the run existed at the %s", attempt);
      // Continue-as-new frees quota, so another attempt of a refused send may be stored.
      case RESULT_CODE_QUOTA_EXCEEDED,
          RESULT_CODE_UNKNOWN,
          RESULT_CODE_UNAVAILABLE,
          RESULT_CODE_OVERLOADED,
          RESULT_CODE_DISK_FULL -> {}
      default -> throw new Violation("P8", "unexpected answer to the " + attempt);
    }
  }

  private static boolean closesName(OperationRecord record, SendAttempt attempt) {
    return record.operation instanceof Operation.Wait wait
        && wait.options().closesOnTimeout()
        && wait.names().contains(attempt.name)
        && record.outcome instanceof Outcome.Timeout
        && record.deadlineMillis != null
        && Scheduler.toEpochNanos(record.deadlineMillis) <= attempt.answeredNanos;
  }
}
