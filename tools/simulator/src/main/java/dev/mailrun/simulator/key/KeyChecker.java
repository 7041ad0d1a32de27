package dev.mailrun.simulator.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Results;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.key.KeyLedger.Attempt;
import dev.mailrun.simulator.key.KeyLedger.EventId;
import dev.mailrun.simulator.key.KeyLedger.Tenure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the answers in a {@link KeyLedger} against the final mailboxes and dead letters. */
final class KeyChecker {
  private final KeyLedger ledger;

  /** The sequence of each event in each run that has it. */
  private final Map<EventId, Map<String, Long>> locations = new LinkedHashMap<>();

  /** For each dead letter of an event: the run that refused it, or an empty string. */
  private final Map<EventId, List<String>> refusers = new LinkedHashMap<>();

  private final Map<String, List<EventId>> mailboxes = new LinkedHashMap<>();
  private final Set<String> claimantIds;

  KeyChecker(
      KeyLedger ledger,
      Set<String> claimantIds,
      Map<String, List<MailboxEvent>> eventsByRunId,
      List<DeadLetter> letters) {
    this.ledger = ledger;
    this.claimantIds = claimantIds;
    eventsByRunId.forEach(
        (runId, events) -> {
          mailboxes.put(runId, events.stream().map(KeyChecker::identifyEvent).toList());
          for (MailboxEvent event : events) {
            Long earlier = getLocations(identifyEvent(event)).put(runId, event.getSequence());
            require(earlier == null, "KEY-DUPLICATES", runId, "has twice", event);
          }
        });
    for (DeadLetter letter : letters) {
      getRefusers(identifyEvent(letter.getEvent()))
          .add(letter.getEvent().getDeadLetter().getRefusedByRunId());
    }
  }

  private static EventId identifyEvent(MailboxEvent event) {
    return new EventId(
        event.getKey(),
        event.getName().startsWith(KeyWorkflows.NOTE_PREFIX)
            ? event.getName()
            : event.getReferenceId());
  }

  private Map<String, Long> getLocations(EventId event) {
    return locations.computeIfAbsent(event, _ -> new LinkedHashMap<>());
  }

  private List<String> getRefusers(EventId event) {
    return refusers.computeIfAbsent(event, _ -> new ArrayList<>());
  }

  void check() {
    locations
        .keySet()
        .forEach(
            event ->
                require(
                    ledger.attemptsByEvent.containsKey(event),
                    "KEY-REFUSALS",
                    "nobody sent",
                    event));
    ledger.attemptsByEvent.forEach(
        (event, attempts) -> {
          checkCopies(event, attempts);
          attempts.forEach(attempt -> checkAnswer(event, attempt, attempts));
        });
    ledger.tenures.values().forEach(this::checkTenure);
    mailboxes.forEach(this::checkOrder);
    ledger.pipelines.forEach(this::checkPipeline);
  }

  /** An event has one holder, or each of its subscribers once, or else one dead letter. */
  private void checkCopies(EventId event, List<Attempt> attempts) {
    List<String> copies = new ArrayList<>(getLocations(event).keySet());
    copies.addAll(getRefusers(event));
    boolean isSingle =
        copies.stream().anyMatch(runId -> runId.isEmpty() || claimantIds.contains(runId));
    require(
        copies.size() == (isSingle ? 1 : Set.copyOf(copies).size()),
        "KEY-DUPLICATES",
        event,
        "has the copies",
        copies);
    require(
        attempts.stream().filter(Attempt::hasStored).count() <= 1,
        "KEY-DUPLICATES",
        event,
        "was new twice");
    if (attempts.stream().anyMatch(Attempt::isAcknowledged)) {
      require(!copies.isEmpty(), "KEY-LOSS", event, "was acknowledged, but is nowhere");
    } else if (attempts.stream()
        .noneMatch(attempt -> attempt.result.getCode() == RESULT_CODE_UNKNOWN)) {
      require(copies.isEmpty(), "KEY-REFUSALS", event, "was refused, but has the copies", copies);
    }
  }

  private void checkAnswer(EventId event, Attempt attempt, List<Attempt> attempts) {
    CommandResult result = attempt.result;
    if (result.getSequence() != 0) {
      require(
          Long.valueOf(result.getSequence())
              .equals(getLocations(event).get(result.getKey().getRunId())),
          "KEY-LOSS",
          event,
          "was answered",
          result,
          "but is at",
          getLocations(event));
    }
    require(!result.getConflict(), "KEY-DUPLICATES", event, "conflicts with itself");
    for (Attempt earlier : attempts) {
      if (earlier.isAcknowledged()
          && earlier.answeredAt < attempt.calledAt
          && !Results.isRetryable(result)) {
        require(
            result.getCode() == RESULT_CODE_DUPLICATE
                && (earlier.result.getSequence() == 0 || result.getSequence() != 0),
            "KEY-DUPLICATES",
            event,
            "was answered",
            earlier.result,
            "and then",
            result);
      }
    }
  }

  private void checkTenure(Tenure tenure) {
    long end = ledger.getCertainEnd(tenure);
    boolean hasRival = false;
    for (Tenure other : ledger.tenures.values()) {
      if (!other.runId.equals(tenure.runId)
          && other.key.equals(tenure.key)
          && !(other.isSubscription && tenure.isSubscription)) {
        require(
            Math.max(tenure.joinedAt, other.joinedAt) >= Math.min(end, ledger.getCertainEnd(other)),
            "KEY-CLAIMS",
            tenure.runId,
            "and",
            other.runId,
            "had at the same time",
            tenure.key);
        hasRival |= other.calledAt < tenure.refusedAt && other.releasedAt > tenure.calledAt;
      }
    }
    require(
        tenure.refusedAt == KeyLedger.NEVER || hasRival || ledger.isRestored(),
        "KEY-CLAIMS",
        tenure.runId,
        "was refused the unused",
        tenure.key);
    ledger.attemptsByEvent.forEach(
        (event, attempts) -> {
          for (Attempt attempt : attempts) {
            if (event.key().equals(tenure.key)
                && attempt.calledAt > tenure.joinedAt
                && attempt.answeredAt < end) {
              checkSendDuringTenure(event, attempt.result, tenure);
            }
          }
        });
  }

  private void checkSendDuringTenure(EventId event, CommandResult result, Tenure tenure) {
    boolean hasEvent =
        getLocations(event).containsKey(tenure.runId) || getRefusers(event).contains(tenure.runId);
    boolean isRight =
        switch (result.getCode()) {
          case RESULT_CODE_KEY_NOT_FOUND -> false;
          case RESULT_CODE_ACCEPTED, RESULT_CODE_EVENT_CLOSED ->
              !tenure.isSubscription && result.getKey().getRunId().equals(tenure.runId);
          // A run that closes without a release may precede its delivery.
          case RESULT_CODE_QUEUED ->
              tenure.isSubscription
                  && result.getKey().getSubscriberCount() > 0
                  && (hasEvent || tenure.releasedAt == KeyLedger.NEVER);
          default -> true;
        };
    require(
        isRight,
        "KEY-CLAIMS",
        event,
        "was answered",
        result,
        "while",
        tenure.runId,
        "had the key; it is at",
        getLocations(event));
  }

  /** A mailbox respects real time, and the order of every other mailbox. */
  private void checkOrder(String runId, List<EventId> mailbox) {
    long joinCalledAt =
        ledger.tenures.values().stream()
            .filter(tenure -> tenure.runId.equals(runId))
            .mapToLong(tenure -> tenure.calledAt)
            .min()
            .orElse(Long.MIN_VALUE);
    long latestCallTime = Long.MIN_VALUE;
    Map<String, Long> lastSequences = new HashMap<>();
    for (EventId event : mailbox) {
      List<Attempt> attempts = ledger.listAttempts(event);
      for (Attempt attempt : attempts) {
        require(
            !attempt.hasStored() || attempt.answeredAt > latestCallTime,
            "KEY-ORDER",
            runId,
            "has a later event before",
            event);
        require(
            !attempt.hasStored() || attempt.buffer || attempt.answeredAt > joinCalledAt,
            "KEY-CLAIMS",
            runId,
            "has the earlier and unbuffered",
            event);
      }
      latestCallTime = Math.max(latestCallTime, attempts.getFirst().calledAt);
      getLocations(event)
          .forEach(
              (otherId, sequence) -> {
                Long previous = lastSequences.put(otherId, sequence);
                require(
                    previous == null || previous < sequence,
                    "KEY-ORDER",
                    runId,
                    "and",
                    otherId,
                    "differ at",
                    event);
              });
    }
  }

  private void checkPipeline(List<EventId> pipeline) {
    Map<String, Long> lastSequences = new HashMap<>();
    for (EventId event : pipeline) {
      if (ledger.listAttempts(event).getFirst().hasStored()) {
        getLocations(event)
            .forEach(
                (runId, sequence) -> {
                  Long previous = lastSequences.put(runId, sequence);
                  require(
                      previous == null || previous < sequence,
                      "KEY-ORDER",
                      runId,
                      "has the pipelined",
                      event,
                      "too early");
                });
      }
    }
  }

  private static void require(boolean condition, String promise, Object... description) {
    if (!condition) {
      throw new Violation(
          promise,
          Arrays.stream(description).map(String::valueOf).collect(Collectors.joining(" ")));
    }
  }
}
