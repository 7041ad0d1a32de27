package dev.mailrun.verification.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.verification.key.KeyHistory.Attempt;
import dev.mailrun.verification.key.KeyHistory.EventId;
import dev.mailrun.verification.key.KeyHistory.Tenure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Checks the answers in a {@link KeyHistory} against the final mailboxes and dead letters. */
public final class KeyChecker {
  /** The kinds of checks. */
  public enum Rule {
    DUPLICATES,
    LOSS,
    REFUSALS,
    CLAIMS,
    ORDER
  }

  /** Receives each check. */
  public interface Listener {
    void onCheck(Rule rule, boolean holds, Supplier<String> violation);
  }

  private final KeyHistory history;
  private final Listener listener;

  /** The sequence of each event in each run that has it. */
  private final Map<EventId, Map<String, Long>> locations = new LinkedHashMap<>();

  private KeyChecker(KeyHistory history, Listener listener) {
    this.history = history;
    this.listener = listener;
  }

  /** Checks a history whose keys have no queued event. */
  public static void checkHistory(KeyHistory history, Listener listener) {
    new KeyChecker(history, listener).check();
  }

  private void addLocations(String runId, List<EventId> mailbox) {
    long sequence = 0;
    for (EventId event : mailbox) {
      Long earlier =
          locations.computeIfAbsent(event, _ -> new LinkedHashMap<>()).put(runId, ++sequence);
      require(earlier == null, Rule.DUPLICATES, runId, "has twice", event);
    }
  }

  private Map<String, Long> getLocations(EventId event) {
    return locations.getOrDefault(event, Map.of());
  }

  private List<String> getRefusers(EventId event) {
    return history.refusers.getOrDefault(event, List.of());
  }

  private void check() {
    history.mailboxes.forEach(this::addLocations);
    locations
        .keySet()
        .forEach(
            event ->
                require(
                    history.attemptsByEvent.containsKey(event),
                    Rule.REFUSALS,
                    "nobody sent",
                    event));
    history.attemptsByEvent.forEach(
        (event, attempts) -> {
          checkCopies(event, attempts);
          attempts.forEach(attempt -> checkAnswer(event, attempt, attempts));
        });
    history.tenures.values().forEach(this::checkTenure);
    history.mailboxes.forEach(this::checkOrder);
    history.pipelines.forEach(this::checkPipeline);
  }

  /** An event has one holder, or each of its subscribers once, or else one dead letter. */
  private void checkCopies(EventId event, List<Attempt> attempts) {
    List<String> copies = new ArrayList<>(getLocations(event).keySet());
    copies.addAll(getRefusers(event));
    boolean isSingle =
        copies.stream().anyMatch(runId -> runId.isEmpty() || history.claimantIds.contains(runId));
    require(
        copies.size() == (isSingle ? 1 : Set.copyOf(copies).size()),
        Rule.DUPLICATES,
        event,
        "has the copies",
        copies);
    require(
        attempts.stream().filter(Attempt::hasStored).count() <= 1,
        Rule.DUPLICATES,
        event,
        "was new twice");
    if (attempts.stream().anyMatch(Attempt::isAcknowledged)) {
      require(!copies.isEmpty(), Rule.LOSS, event, "was acknowledged, but is nowhere");
    } else if (attempts.stream()
        .noneMatch(attempt -> attempt.result.getCode() == RESULT_CODE_UNKNOWN)) {
      require(copies.isEmpty(), Rule.REFUSALS, event, "was refused, but has the copies", copies);
    }
  }

  private void checkAnswer(EventId event, Attempt attempt, List<Attempt> attempts) {
    CommandResult result = attempt.result;
    if (result.getSequence() != 0) {
      require(
          Long.valueOf(result.getSequence())
              .equals(getLocations(event).get(result.getKey().getRunId())),
          Rule.LOSS,
          event,
          "was answered",
          result,
          "but is at",
          getLocations(event));
    }
    require(!result.getConflict(), Rule.DUPLICATES, event, "conflicts with itself");
    for (Attempt earlier : attempts) {
      if (earlier.isAcknowledged()
          && earlier.answeredAt < attempt.calledAt
          && !Results.isRetryable(result)) {
        require(
            result.getCode() == RESULT_CODE_DUPLICATE
                && (earlier.result.getSequence() == 0
                    || result.getSequence() != 0
                    || isClaiming(earlier.result.getKey().getRunId(), event.key(), attempt)),
            Rule.DUPLICATES,
            event,
            "was answered",
            earlier.result,
            "and then",
            result);
      }
    }
  }

  /** Until its claim returns, a run may have an event that the key still reports as queued. */
  private boolean isClaiming(String runId, String key, Attempt attempt) {
    Map<String, Tenure> tenures = new HashMap<>(history.restoredPendingTenures);
    tenures.putAll(history.tenures);
    return tenures.values().stream()
        .anyMatch(
            tenure ->
                tenure.runId.equals(runId)
                    && tenure.key.equals(key)
                    && tenure.isPendingBetween(attempt.calledAt, attempt.answeredAt));
  }

  private void checkTenure(Tenure tenure) {
    long end = history.getCertainEnd(tenure);
    boolean hasRival = false;
    for (Tenure other : history.tenures.values()) {
      if (!other.runId.equals(tenure.runId)
          && other.key.equals(tenure.key)
          && !(other.isSubscription && tenure.isSubscription)) {
        require(
            Math.max(tenure.joinedAt, other.joinedAt)
                >= Math.min(end, history.getCertainEnd(other)),
            Rule.CLAIMS,
            tenure.runId,
            "and",
            other.runId,
            "had at the same time",
            tenure.key);
        hasRival |= other.calledAt < tenure.refusedAt && other.releasedAt > tenure.calledAt;
      }
    }
    require(
        tenure.refusedAt == KeyHistory.NEVER || hasRival || history.hasEarlierCalls,
        Rule.CLAIMS,
        tenure.runId,
        "was refused the unused",
        tenure.key);
    history.attemptsByEvent.forEach(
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
              !tenure.isSubscription
                  && (result.getKey().getRunId().isEmpty()
                      || result.getKey().getRunId().equals(tenure.runId));
          // A run that closes without a release may precede its delivery.
          case RESULT_CODE_QUEUED ->
              tenure.isSubscription
                  && result.getKey().getSubscriberCount() > 0
                  && (hasEvent || tenure.releasedAt == KeyHistory.NEVER);
          default -> true;
        };
    require(
        isRight,
        Rule.CLAIMS,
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
        history.tenures.values().stream()
            .filter(tenure -> tenure.runId.equals(runId))
            .mapToLong(tenure -> tenure.calledAt)
            .min()
            .orElse(Long.MIN_VALUE);
    long latestCallTime = Long.MIN_VALUE;
    Map<String, Long> lastSequences = new HashMap<>();
    for (EventId event : mailbox) {
      List<Attempt> attempts = history.listAttempts(event);
      for (Attempt attempt : attempts) {
        require(
            !attempt.hasStored() || attempt.answeredAt > latestCallTime,
            Rule.ORDER,
            runId,
            "has a later event before",
            event);
        require(
            !attempt.hasStored() || attempt.buffer || attempt.answeredAt > joinCalledAt,
            Rule.CLAIMS,
            runId,
            "has the earlier and unbuffered",
            event);
      }
      latestCallTime =
          Math.max(
              latestCallTime, attempts.isEmpty() ? Long.MIN_VALUE : attempts.getFirst().calledAt);
      getLocations(event)
          .forEach(
              (otherId, sequence) -> {
                Long previous = lastSequences.put(otherId, sequence);
                require(
                    previous == null || previous < sequence,
                    Rule.ORDER,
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
      if (history.listAttempts(event).getFirst().hasStored()) {
        getLocations(event)
            .forEach(
                (runId, sequence) -> {
                  Long previous = lastSequences.put(runId, sequence);
                  require(
                      previous == null || previous < sequence,
                      Rule.ORDER,
                      runId,
                      "has the pipelined",
                      event,
                      "too early");
                });
      }
    }
  }

  private void require(boolean condition, Rule rule, Object... description) {
    listener.onCheck(
        rule,
        condition,
        () ->
            Arrays.stream(description)
                .map(String::valueOf)
                .collect(Collectors.joining(" "))
                .replaceAll("\\s+", " "));
  }
}
