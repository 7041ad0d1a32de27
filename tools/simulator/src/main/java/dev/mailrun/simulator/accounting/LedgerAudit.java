package dev.mailrun.simulator.accounting;

import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.DeadLetterCause;
import dev.mailrun.protocol.DeadLetterDetail;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.simulator.accounting.Ledger.Location;
import dev.mailrun.simulator.history.Violation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every accepted payment was acted on or is a dead letter, once. It follows each
 * payment through forwards and re-sends. Those paths must cover every event of every mailbox
 * exactly once.
 */
public final class LedgerAudit {
  private static final int MAX_POLL_COUNT = 120;
  private static final int POLL_INTERVAL_MILLIS = 500;

  private final Ledger ledger;
  private final Requests requests;
  private final Map<String, RunDescription> runs = new TreeMap<>();
  private final Map<Location, MailboxEvent> unvisitedEvents = new LinkedHashMap<>();
  private final List<Location> listedLetters = new ArrayList<>();

  public LedgerAudit(Ledger ledger, Requests requests) {
    this.ledger = ledger;
    this.requests = requests;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  static void check(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new Violation("accounting", format.formatted(arguments));
    }
  }

  public void checkPayments() {
    waitUntilAllRuns(run -> run.getClosedAt() != 0 && run.getUnreadCount() == 0);
    for (String runId : runs.keySet()) {
      requests.listEvents(
          runId,
          events ->
              events.forEach(
                  event -> unvisitedEvents.put(new Location(runId, event.getSequence()), event)));
    }
    requests.listDeadLetters(
        letters ->
            letters.forEach(
                letter ->
                    listedLetters.add(
                        new Location(letter.getRunId(), letter.getEvent().getSequence()))));
    requests.waitUntilIdle();

    long letterCount = runs.values().stream().mapToLong(RunDescription::getDeadLetterCount).sum();
    check(
        letterCount == listedLetters.size(),
        "%d dead letters are listed as %s",
        letterCount,
        listedLetters);
    ledger.acceptedPayments.forEach(this::followPayment);
    check(unvisitedEvents.isEmpty(), "no payment explains %s", unvisitedEvents);
    check(listedLetters.isEmpty(), "%s are listed, but are no dead letters", listedLetters);
  }

  /** Returns the runs once two listings in a row are equal, and all satisfy {@code condition}. */
  Collection<RunDescription> waitUntilAllRuns(Predicate<RunDescription> condition) {
    requests.waitUntilIdle();
    for (int pollCount = 0; ; pollCount++) {
      Map<String, RunDescription> previousRuns = Map.copyOf(runs);
      runs.clear();
      requests.planAfter(
          POLL_INTERVAL_MILLIS,
          () ->
              requests.listRuns(
                  100, listed -> listed.forEach(run -> runs.put(run.getRunId(), run))));
      requests.waitUntilIdle();
      List<RunDescription> pendingRuns = runs.values().stream().filter(condition.negate()).toList();
      if (pendingRuns.isEmpty() && runs.equals(previousRuns)) {
        return List.copyOf(runs.values());
      }
      check(pollCount < MAX_POLL_COUNT, "runs make no progress: %s", pendingRuns);
    }
  }

  private void followPayment(long paymentId, Location location) {
    MailboxEvent event = unvisitedEvents.remove(location);
    check(event != null, "payment %d has no event of its own at %s", paymentId, location);
    switch (requireNonNull(event).getState()) {
      case EVENT_STATE_FORWARDED -> followPayment(paymentId, findForwardedCopy(location, event));
      case EVENT_STATE_DEAD_LETTER -> {
        checkCause(location, event.getDeadLetter());
        followDeadLetter(paymentId, location, event);
      }
      default ->
          check(
              event.getState() == EVENT_STATE_READ
                  && ledger.shippedPayments.getOrDefault(location, 0L) == paymentId,
              "no handler shipped payment %d at %s: %s",
              paymentId,
              location,
              event);
    }
  }

  private Location findForwardedCopy(Location source, MailboxEvent event) {
    check(!ledger.receivedEvents.contains(source), "%s was received and forwarded", source);
    String runId = requireNonNull(runs.get(source.runId())).getFollowUpRunId();
    return unvisitedEvents.entrySet().stream()
        .filter(entry -> entry.getValue().getReferenceId().equals(event.getReferenceId()))
        .map(Map.Entry::getKey)
        .filter(location -> location.runId().equals(runId))
        .findFirst()
        .orElse(new Location(runId, 0));
  }

  private void checkCause(Location location, DeadLetterDetail letter) {
    boolean justified =
        switch (letter.getCause()) {
          case DEAD_LETTER_CAUSE_UNREAD -> !ledger.receivedEvents.contains(location);
          case DEAD_LETTER_CAUSE_UNDECODABLE -> ledger.undecodableEvents.contains(location);
          default -> requireNonNull(runs.get(location.runId())).getStatus() != RUN_STATUS_COMPLETED;
        };
    check(justified, "%s has the wrong cause: %s", location, letter);
    check(
        !ledger.bookedEvents.contains(location)
            || letter.getCompletedSteps().getNamesList().contains(AccountingWorkflows.BOOKING_STEP),
        "%s does not show its booking: %s",
        location,
        letter);
  }

  private void followDeadLetter(long paymentId, Location location, MailboxEvent event) {
    DeadLetterDetail letter = event.getDeadLetter();
    var target = new Location(letter.getResentToRunId(), letter.getResentSequence());
    check(
        listedLetters.remove(location) != event.getAcknowledged(),
        "the listing disagrees with %s: %s",
        location,
        event);
    check(
        ledger.resentLetters.getOrDefault(location, target).equals(target),
        "%s records another target: %s",
        location,
        letter);
    if (target.runId().isEmpty()) {
      check(
          event.getAcknowledged()
              ? ledger.attemptedAcknowledgements.contains(location)
              : !ledger.acknowledgedLetters.contains(location),
          "no acknowledgement explains %s: %s",
          location,
          event);
      return;
    }
    boolean permitted =
        letter.getCause() == DeadLetterCause.DEAD_LETTER_CAUSE_UNREAD
            || ledger.forcedLetters.contains(location);
    check(permitted && event.getAcknowledged(), "%s was re-sent wrongly: %s", location, event);
    followPayment(paymentId, target);
  }
}
