package dev.mailrun.simulator.history;

import static dev.mailrun.simulator.runtime.Scheduler.formatTime;
import static dev.mailrun.simulator.runtime.Scheduler.toEpochNanos;

import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.protocol.WaitResolution;
import dev.mailrun.sdk.workflow.WaitOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Replays the outcomes that handlers saw on a model of the mailbox: P4 to P7. */
final class WaitChecker {
  private final RunHistory run;
  private final FinalState state;
  private final MailboxChecker mailbox;
  private final Timeliness timeliness;
  private final List<MailboxEvent> unreadEvents;

  WaitChecker(RunHistory run, FinalState state, MailboxChecker mailbox, Timeliness timeliness) {
    this.run = run;
    this.state = state;
    this.mailbox = mailbox;
    this.timeliness = timeliness;
    unreadEvents = new ArrayList<>(state.events());
  }

  /** Returns the events that no handler received. */
  List<MailboxEvent> check() {
    for (OperationRecord record : run.operations) {
      if (record.operation instanceof Operation.Wait wait && record.outcome != null) {
        checkWait(record, wait, record.outcome);
      } else if (record.outcome instanceof Outcome.Events drained) {
        Predicate<MailboxEvent> matches = e -> !e.getName().startsWith(Limits.CHILD_EVENT_PREFIX);
        drained.events().forEach(event -> readNextEvent(record, matches, event));
        run.check(unreadEvents.stream().noneMatch(matches), "P3", "%s left an event", record);
      }
    }
    return unreadEvents;
  }

  private void checkWait(OperationRecord record, Operation.Wait wait, Outcome outcome) {
    WaitEntry entry = findEntry(record);
    if (entry != null) {
      checkEntry(record, entry, outcome);
    }
    checkDeadline(record, wait.options());
    Predicate<MailboxEvent> matches = event -> wait.names().contains(event.getName());
    switch (outcome) {
      case Outcome.Events received -> {
        run.check(received.events().size() <= wait.maxEvents(), "P4", "%s read too many", record);
        for (Outcome.Event event : received.events()) {
          MailboxEvent stored = readNextEvent(record, matches, event);
          if (entry != null && entry.hasDeadline()) {
            checkEventBeforeDeadline(record, entry, stored);
          }
        }
      }
      case Outcome.Timeout _ ->
          checkTimeout(record, wait, unreadEvents.stream().filter(matches).toList());
      default -> run.check(run.cancelRequested, "P4", "%s returned %s", record, outcome);
    }
  }

  /** Returns null for an entry that continue-as-new has discarded. */
  private @Nullable WaitEntry findEntry(OperationRecord record) {
    if (record.generation < state.description().getGeneration()) {
      return null;
    }
    run.check(record.position < state.entries().size(), "P4", "%s is not in the history", record);
    return state.entries().get(record.position).getWait();
  }

  private void checkEntry(OperationRecord record, WaitEntry entry, Outcome outcome) {
    boolean matches =
        switch (outcome) {
          case Outcome.Events received ->
              received.events().stream()
                  .map(Outcome.Event::sequence)
                  .toList()
                  .equals(entry.getEventsList().stream().map(MailboxEvent::getSequence).toList());
          case Outcome.Timeout _ -> entry.getResolution() == WaitResolution.WAIT_RESOLUTION_TIMEOUT;
          default -> entry.getResolution() == WaitResolution.WAIT_RESOLUTION_CANCELLED;
        };
    run.check(matches, "P4", "%s returned %s, but the history has %s", record, outcome, entry);
    if (entry.hasDeadline()) {
      run.recordDeadline(record.index, entry.getDeadline());
      run.recordPostponement(record.index, entry.getPostponedMs());
    }
  }

  private MailboxEvent readNextEvent(
      OperationRecord record, Predicate<MailboxEvent> matches, Outcome.Event event) {
    MailboxEvent next =
        unreadEvents.stream().filter(matches).findFirst().orElse(MailboxEvent.getDefaultInstance());
    run.check(
        next.getSequence() == event.sequence() && next.getReferenceId().equals(event.referenceId()),
        "P5",
        "%s read %s, but the next matching event is %d",
        record,
        event,
        next.getSequence());
    boolean sentByRun = mailbox.getInvokedNanos(next) == 0;
    String payload =
        SendAttempt.createPayload(next.getName(), sentByRun ? "" : event.referenceId());
    run.check(payload.equals(event.payload()), "P1", "%s read a wrong payload: %s", record, event);
    unreadEvents.remove(next);
    return next;
  }

  private void checkDeadline(OperationRecord record, WaitOptions options) {
    if (record.deadlineMillis == null) {
      return;
    }
    Instant deadline = Instant.ofEpochMilli(record.deadlineMillis);
    Duration timeout = options.timeout();
    if (options.deadline() != null) {
      run.check(deadline.equals(options.deadline()), "P6", "%s has deadline %s", record, deadline);
    } else if (timeout != null && timeout.isPositive() && record.deadlineMillis < Long.MAX_VALUE) {
      Instant reached = Instant.EPOCH.plusNanos(record.reachedNanos);
      run.check(
          Duration.between(reached, deadline).plus(run.getMaxClockLag()).compareTo(timeout) >= 0,
          "P6",
          "%s began at %s and has the early deadline %s",
          record,
          reached,
          deadline);
    }
  }

  private void checkEventBeforeDeadline(
      OperationRecord record, WaitEntry entry, MailboxEvent event) {
    if (event.getAcceptedAt() <= entry.getOpenedAt()) {
      return;
    }
    long expiryMillis = entry.getDeadline() + entry.getPostponedMs();
    long latestNanos = Math.max(toEpochNanos(expiryMillis), timeliness.healthyNanos());
    long maxLagNanos = timeliness.maxClockLag().plus(getUnwitnessedLag()).toNanos();
    run.check(
        event.getAcceptedAt() < expiryMillis
            && mailbox.getInvokedNanos(event) - maxLagNanos < latestNanos,
        "P7",
        "event %d, sent at %s, won %s after its deadline",
        event.getSequence(),
        formatTime(mailbox.getInvokedNanos(event)),
        record);
  }

  private Duration getUnwitnessedLag() {
    return timeliness.hasWitness() ? Duration.ZERO : run.getMaxClockLag();
  }

  /** Returns the earliest true time at which a relative timeout may expire, or else 0. */
  private static long getEndOfTimeout(OperationRecord record, WaitOptions options) {
    Duration timeout = options.timeout();
    return timeout == null ? 0 : record.reachedNanos + timeout.toNanos();
  }

  private void checkTimeout(
      OperationRecord record, Operation.Wait wait, List<MailboxEvent> losers) {
    run.check(
        !wait.options().closesOnTimeout() || losers.isEmpty(),
        "P3",
        "%s closed its names, but an event was accepted and not read",
        record);
    long deadlineNanos =
        record.deadlineMillis == null
            ? 0
            : toEpochNanos(record.deadlineMillis + record.postponedMillis);
    long earliestNanos = Math.max(deadlineNanos, getEndOfTimeout(record, wait.options()));
    run.check(
        record.revealedNanos >= earliestNanos,
        "P6",
        "%s had timed out at %s, before its deadline %s",
        record,
        formatTime(record.revealedNanos),
        formatTime(earliestNanos));
    long dueNanos = Math.max(deadlineNanos, record.reachedNanos);
    for (MailboxEvent event : losers) {
      run.check(
          mailbox.getAcknowledgedNanos(event) >= Math.max(dueNanos, earliestNanos),
          "P6",
          "%s timed out although event %d was acknowledged before its deadline",
          record,
          event.getSequence());
    }
    long delayNanos = record.observedNanos - Math.max(dueNanos, timeliness.healthyNanos());
    run.check(
        record.deadlineMillis == null
            || delayNanos <= timeliness.maxTimeoutDelay().plus(getUnwitnessedLag()).toNanos(),
        "P7",
        "the timeout of %s reached a handler %d ms late, at %s",
        record,
        delayNanos / 1_000_000,
        formatTime(record.observedNanos));
  }
}
