package dev.mailrun.simulator.history;

import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_FORWARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;

import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.internal.codec.Payloads;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Judges a finished simulation. It uses only what clients and handlers observed, true time, and the
 * final state of each run as queries return it.
 */
public final class HistoryChecker {
  private final History history;
  private final Map<String, FinalState> finalStates;
  private final Timeliness timeliness;
  private final Map<String, Set<Long>> deliveredSequences = new HashMap<>();

  public HistoryChecker(
      History history, Map<String, FinalState> finalStates, Timeliness timeliness) {
    this.history = history;
    this.finalStates = finalStates;
    this.timeliness = timeliness;
  }

  /** Throws a {@link Violation} for the first broken promise. */
  public void check() {
    for (RunHistory run : history.getRuns()) {
      run.operations.forEach(record -> checkOperation(run, record));
    }
    for (RunHistory run : history.getRuns()) {
      FinalState state = getFinalState(run.getRunId());
      MailboxChecker mailbox = new MailboxChecker(run, state.events());
      mailbox.check(getDeliveredSequences(run.getRunId()));
      List<MailboxEvent> unreadEvents = new WaitChecker(run, state, mailbox, timeliness).check();
      checkEventStates(run, state, unreadEvents);
      checkStatus(run, state.description());
    }
  }

  private FinalState getFinalState(String runId) {
    return Objects.requireNonNull(finalStates.get(runId), runId);
  }

  private Set<Long> getDeliveredSequences(String runId) {
    return deliveredSequences.computeIfAbsent(runId, _ -> new HashSet<>());
  }

  /** Checks the operations other than waits, and collects the events that runs sent each other. */
  private void checkOperation(RunHistory run, OperationRecord record) {
    if (!(record.outcome instanceof Outcome.Value(long value))) {
      return;
    }
    switch (record.operation) {
      case Operation.Step _ -> checkStep(run, record, value);
      case Operation.ReadTime _ -> checkCurrentTime(run, record, value);
      case Operation.Send send when value > 0 -> {
        List<MailboxEvent> events = getFinalState(send.targetRunId()).events();
        run.check(
            value <= events.size()
                && events.get((int) value - 1).getName().equals(send.name())
                && getDeliveredSequences(send.targetRunId()).add(value),
            "P1",
            "the event of %s is not event %d of its target",
            record,
            value);
      }
      case Operation.AwaitChild child -> {
        long result = decodeResult(getFinalState(child.childRunId()).description());
        run.check(result == value, "P4", "%s returned %d instead of %d", record, value, result);
        List<MailboxEvent> notifications =
            getFinalState(run.getRunId()).events().stream()
                .filter(e -> e.getName().equals(Limits.CHILD_EVENT_PREFIX + child.childRunId()))
                .toList();
        run.check(notifications.size() == 1, "P2", "%s has outcomes %s", record, notifications);
        getDeliveredSequences(run.getRunId()).add(notifications.getFirst().getSequence());
      }
      default -> {}
    }
  }

  private void checkCurrentTime(RunHistory run, OperationRecord record, long timeMillis) {
    long startMillis = getFinalState(run.getRunId()).description().getStartedAt();
    long observedMillis = record.observedNanos / 1_000_000;
    run.check(
        startMillis <= timeMillis && timeMillis <= observedMillis,
        "P6",
        "%s returned %d, outside [%d, %d]",
        record,
        timeMillis,
        startMillis,
        observedMillis);
  }

  private void checkStep(RunHistory run, OperationRecord record, long result) {
    run.check(
        record.stepResults.contains(result), "steps", "no execution of %s had its result", record);
    FinalState state = getFinalState(run.getRunId());
    if (record.generation == state.description().getGeneration()) {
      Long stored =
          record.position < state.entries().size()
              ? Payloads.decode(
                  state.entries().get(record.position).getStep().getResult(), Long.class)
              : null;
      run.check(Objects.equals(stored, result), "steps", "%s has the result %s", record, stored);
    }
  }

  private static long decodeResult(RunDescription description) {
    return Objects.requireNonNullElse(Payloads.decode(description.getResult(), Long.class), -1L);
  }

  /** Every accepted event is read, forwarded or a dead letter. */
  private static void checkEventStates(
      RunHistory run, FinalState state, List<MailboxEvent> unreadEvents) {
    boolean forwards = !state.description().getFollowUpRunId().isEmpty();
    EventState unreadState = forwards ? EVENT_STATE_FORWARDED : EVENT_STATE_DEAD_LETTER;
    boolean abandoned =
        state.description().getTerminated()
            || state.description().getStatus() == RunStatus.RUN_STATUS_FAILED;
    List<Long> abandonedSequences = abandoned ? findLastReadSequences(run, state) : List.of();
    for (MailboxEvent event : state.events()) {
      if (event.getName().startsWith(Limits.CHILD_EVENT_PREFIX)) {
        continue;
      }
      EventState expected = unreadEvents.contains(event) ? unreadState : EVENT_STATE_READ;
      if (abandonedSequences.contains(event.getSequence())) {
        expected = EVENT_STATE_DEAD_LETTER;
      }
      run.check(
          event.getState() == expected,
          "P3",
          "event %d is %s instead of %s",
          event.getSequence(),
          event.getState(),
          expected);
    }
    List<String> forwarded =
        state.events().stream()
            .filter(event -> event.getState() == EVENT_STATE_FORWARDED)
            .map(MailboxEvent::getReferenceId)
            .toList();
    List<String> received =
        Objects.requireNonNullElse(run.followUpEvents, List.<Outcome.Event>of()).stream()
            .map(Outcome.Event::referenceId)
            .toList();
    run.check(forwarded.equals(received), "P3", "forwarded %s arrived as %s", forwarded, received);
  }

  /** Returns the events of the last event wait or closeMailbox, in any generation. */
  private static List<Long> findLastReadSequences(RunHistory run, FinalState state) {
    for (OperationRecord record : run.operations.reversed()) {
      if (!(record.operation instanceof Operation.CloseMailbox)
          && !(record.operation instanceof Operation.Wait wait && !wait.names().isEmpty())) {
        continue;
      }
      if (record.outcome != null) {
        return record.outcome instanceof Outcome.Events(List<Outcome.Event> events)
            ? events.stream().map(Outcome.Event::sequence).toList()
            : List.of();
      }
      if (record.generation == state.description().getGeneration()
          && record.position < state.entries().size()) {
        HistoryEntry entry = state.entries().get(record.position);
        List<MailboxEvent> events =
            entry.hasWait()
                ? entry.getWait().getEventsList()
                : entry.getCloseMailbox().getEventsList();
        return events.stream().map(MailboxEvent::getSequence).toList();
      }
    }
    return List.of();
  }

  private static void checkStatus(RunHistory run, RunDescription description) {
    RunStatus status = description.getStatus();
    boolean fails = run.operations.stream().anyMatch(r -> r.operation instanceof Operation.Fail);
    boolean explained =
        status == RunStatus.RUN_STATUS_CANCELLED
            ? run.cancelRequested || run.terminateRequested
            : fails == (status == RunStatus.RUN_STATUS_FAILED);
    run.check(explained, "status", "the run is %s: %s", status, description.getFailure());
  }
}
