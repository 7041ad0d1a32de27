package dev.mailrun.simulator.reset;

import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_FORWARDED;
import static dev.mailrun.protocol.KeyOperation.KEY_OPERATION_RELEASE;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_REPLY;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_STEP_START;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;

import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyEntry;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunKey;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Checks that the repairs of one run repeat no effect, and lose or repeat no event. */
final class OrderChecker {
  /**
   * A delayed attempt arrives within one timeout, and announces a doubt of another and a margin.
   */
  private static final Duration MAX_DOUBT_DURATION =
      Operator.REQUEST_TIMEOUT.multipliedBy(2).plusSeconds(1);

  private final Order order;
  private final Map<String, Long> sequencesByReferenceId = new HashMap<>();
  private final Set<String> refusedReferenceIds = new HashSet<>();
  private final Map<Long, Long> failureTimesByAcknowledged = new HashMap<>();

  /** The entries with an outside effect that repairs without force have followed. */
  private final Set<HistoryEntry> effects = new HashSet<>();

  private boolean isRestored;
  private boolean hasResentEvent;
  private boolean hasForwardedEvent;
  private boolean hasRedirectedEvent;
  private long doubtEndNanos;

  OrderChecker(Order order) {
    this.order = order;
  }

  static String formatPayload(String referenceId) {
    return "<" + referenceId.repeat(1 + referenceId.charAt(0) % 4) + ">";
  }

  static String formatJson(String text) {
    return '"' + text + '"';
  }

  void markRestored() {
    isRestored = true;
  }

  void checkRestored(String finding) {
    check(isRestored, finding);
  }

  void recordSend(String referenceId, CommandResult result, long nowNanos) {
    if (result.getSequence() == 0) {
      recordRefusal(nowNanos);
      refusedReferenceIds.add(referenceId);
    } else {
      sequencesByReferenceId.put(referenceId, result.getSequence());
    }
  }

  void recordRefusal(long nowNanos) {
    doubtEndNanos = nowNanos + MAX_DOUBT_DURATION.toNanos();
  }

  /** Returns whether the handler has the run's key at the end of {@code history}. */
  boolean holdsKey(List<HistoryEntry> history) {
    return history.reversed().stream()
        .map(HistoryEntry::getKey)
        .filter(change -> change.getKey().equals(order.getKey()))
        .limit(1)
        .anyMatch(
            change ->
                change.getOperation() != KEY_OPERATION_RELEASE
                    && change.getResult() == RESULT_CODE_OK);
  }

  /** Returns whether the rival has the event that was sent to the key of the failed run. */
  boolean recordRivalEvents(RunDescription rival) {
    hasRedirectedEvent = !isRestored && isOpen(rival) && rival.getEventCount() > 0;
    return hasRedirectedEvent;
  }

  /**
   * Checks the cause of a refusal. The rival was read after it, and has not been terminated since.
   */
  void checkRefusal(String reason, RunDescription rival, long requestNanos) {
    if (reason.contains("in use")) {
      check(isOpen(rival), "its key has no open rival, but a reset is refused: " + reason);
    } else if (reason.contains("/rival")) {
      check(rival.getEventCount() > 0, "its rival has no event, but a reset is refused: " + reason);
    } else if (reason.contains("earlier attempt may still arrive")) {
      check(
          isRestored || requestNanos < doubtEndNanos,
          "no send is in doubt, but a reset is refused: " + reason);
    }
  }

  private static boolean isOpen(RunDescription run) {
    return run.getStartedAt() != 0 && run.getClosedAt() == 0;
  }

  void recordResolution(long sequence, long closedAt, boolean isResent) {
    hasResentEvent |= isResent;
    failureTimesByAcknowledged.putIfAbsent(sequence, closedAt);
  }

  /** Precedes a reset without force, or a resume, of a run with {@code history}. */
  void recordRepair(List<HistoryEntry> history) {
    for (HistoryEntry entry : history) {
      MarkerKind kind = entry.getMarker().getKind();
      if (entry.getStep().hasResult()) {
        order.finishedSteps.add(entry.getStep().getName());
      } else if (kind == MARKER_KIND_STEP_START) {
        order.finishedSteps.add(entry.getMarker().getName());
      }
      if (hasEffect(entry)) {
        effects.add(entry.toBuilder().clearPriorState().build());
      }
    }
  }

  static boolean hasEffect(HistoryEntry entry) {
    return entry.getStep().hasResult()
        || entry.hasStartChild()
        || entry.hasSendEvent()
        || entry.getMarker().getKind() == MARKER_KIND_REPLY
        || (entry.getWait().getCloseOnTimeout() && entry.getWait().getEventsCount() == 0);
  }

  /** An open run has exactly the keys that its handler believes it has. */
  void checkKeys(QueryResult page) {
    Set<String> expected = new HashSet<>();
    Set<String> actual =
        new HashSet<>(page.getRun().getKeysList().stream().map(RunKey::getKey).toList());
    for (HistoryEntry entry : page.getHistoryList()) {
      KeyEntry change = entry.getKey();
      if (entry.hasKey() && entry.getRecordedAt() == 0) {
        expected.remove(change.getKey());
        actual.remove(change.getKey());
      } else if (change.getOperation() == KEY_OPERATION_RELEASE) {
        expected.remove(change.getKey());
      } else if (change.getResult() == RESULT_CODE_OK) {
        expected.add(change.getKey());
      }
    }
    check(
        page.getHasMore() || page.getRun().getClosedAt() != 0 || actual.equals(expected),
        "it has the keys " + actual + ", not " + expected);
  }

  void recordForce() {
    order.wasForced = true;
    order.finishedSteps.clear();
    effects.clear();
  }

  void checkEffects() {
    check(order.violations.isEmpty(), order.violations.toString());
  }

  /** Only the bad deploy fails a run, or a rival that holds the key after a reset to before it. */
  void checkFailure(RunDescription run) {
    hasForwardedEvent = !run.getFollowUpRunId().isEmpty();
    String type = run.getFailure().getType();
    check(
        type.endsWith("StepFailedException")
            || type.endsWith("TerminalException")
            || type.endsWith("KeyInUseException"),
        "it has stopped with " + run.getFailure());
  }

  void checkAcceptance(ResetRun request) {
    check(
        request.getForce() || !(hasResentEvent || hasForwardedEvent || hasRedirectedEvent),
        "it is reset without force, although another run has its event");
    hasRedirectedEvent = false;
  }

  void checkResume(CommandResult result) {
    check(
        result.getMessage().isEmpty()
            || order.refunds
            || order.fault == Order.Fault.AT_MOST_ONCE_STEP,
        "a resume answers: " + result.getMessage());
  }

  /** The usual repair, of a step that nothing has followed, needs no force. */
  void checkForceIsNeeded(ResetRun request, String reason) {
    check(
        request.hasPosition()
            || order.refunds
            || order.fault == Order.Fault.AT_MOST_ONCE_STEP
            || order.actions.contains(Order.Action.SUBSCRIBE)
            || (order.stopsChildren && order.actions.contains(Order.Action.CHILD))
            || hasResentEvent
            || hasForwardedEvent
            || (isRestored && reason.contains("re-sent"))
            || reason.contains("/rival"),
        "a harmless reset is refused: " + reason);
  }

  void checkDiscarded(List<HistoryEntry> expected, List<HistoryEntry> discarded) {
    check(
        expected.equals(discarded), "the discarded entries are " + discarded + ", not " + expected);
  }

  /** The rival was read first, and keeps its key until it is terminated. */
  void checkOneHolder(RunDescription run, QueryResult rival) {
    boolean rivalHoldsKey =
        rival.getRun().getClosedAt() == 0
            && rival.getHistoryList().stream()
                .anyMatch(entry -> entry.getKey().getResult() == RESULT_CODE_OK);
    boolean wasGranted =
        run.getKeysList().stream().anyMatch(key -> key.getKey().equals(order.getKey()))
            && run.getOpenWait().getNamesCount() > 0;
    check(!rivalHoldsKey || !wasGranted, "it and its rival both hold the key");
  }

  void checkCompletedRun(Operator operator, boolean isCompleted) {
    checkEffects();
    RunDescription run = operator.describeRun(order.runId);
    check(isCompleted, "its repair does not end: " + run);
    List<HistoryEntry> history = new ArrayList<>();
    while (history.size() < run.getHistoryLength()) {
      var read = ReadHistory.newBuilder().setFromPosition(history.size()).setIncludePayloads(true);
      history.addAll(
          operator
              .executeQuery(Query.newBuilder().setRunId(order.runId).setReadHistory(read).build())
              .getHistoryList());
    }
    Set<HistoryEntry> missing = new HashSet<>(effects);
    history.forEach(entry -> missing.remove(entry.toBuilder().clearPriorState().build()));
    check(missing.isEmpty(), "a repair without force has discarded " + missing);
    List<MailboxEvent> events =
        operator
            .executeQuery(
                Query.newBuilder()
                    .setRunId(order.runId)
                    .setListEvents(ListEvents.newBuilder().setLimit(1_000))
                    .build())
            .getEventsList();
    checkEvents(run, history, events);
    if (run.getStatus() == RUN_STATUS_COMPLETED) {
      long labelCount = order.actions.stream().filter(Order.Action.LABEL::equals).count();
      check(run.getLabelsCount() == labelCount, "it has the labels " + run.getLabelsList());
    }
  }

  private void checkEvents(
      RunDescription run, List<HistoryEntry> history, List<MailboxEvent> events) {
    var payloads = new StringBuilder();
    var readSequences = new TreeSet<Long>();
    for (HistoryEntry entry : history) {
      for (MailboxEvent event : BlockGroups.getEvents(entry)) {
        if (event.getName().equals(OrderHandler.SCAN.name())) {
          check(
              readSequences.ceiling(event.getSequence()) == null,
              "event " + event.getSequence() + " is read out of order");
          check(
              entry.getRecordedAt()
                  <= failureTimesByAcknowledged.getOrDefault(event.getSequence(), Long.MAX_VALUE),
              "event " + event.getSequence() + " is read after its acknowledgement");
          readSequences.add(event.getSequence());
          payloads.append(formatPayload(event.getReferenceId()));
        }
      }
    }
    check(
        run.getStatus() != RUN_STATUS_COMPLETED
            || run.getResult().getData().toStringUtf8().equals(formatJson(payloads.toString())),
        "its handler has not received the payloads " + payloads);
    Map<String, Long> unseen = new HashMap<>(sequencesByReferenceId);
    long letterCount = 0;
    for (MailboxEvent event : events) {
      unseen.remove(event.getReferenceId(), event.getSequence());
      boolean isLetter = event.getState() == EVENT_STATE_DEAD_LETTER;
      letterCount += isLetter && !event.getAcknowledged() ? 1 : 0;
      boolean isLost =
          event.getName().equals(OrderHandler.SCAN.name())
              && !readSequences.contains(event.getSequence())
              && event.getState() != EVENT_STATE_FORWARDED
              && !event.getAcknowledged()
              && (!isLetter || readSequences.ceiling(event.getSequence()) != null);
      check(!isLost, "no wait has read " + event);
      check(!refusedReferenceIds.contains(event.getReferenceId()), "it has the refused " + event);
    }
    check(unseen.isEmpty(), "it lacks the accepted events " + unseen);
    check(
        letterCount == run.getDeadLetterCount(),
        "it counts " + run.getDeadLetterCount() + " of " + letterCount + " dead letters");
  }

  private void check(boolean condition, String finding) {
    if (!condition) {
      throw new Violation(
          "reset",
          "%s with %s and %s: %s".formatted(order.runId, order.actions, order.fault, finding));
    }
  }
}
