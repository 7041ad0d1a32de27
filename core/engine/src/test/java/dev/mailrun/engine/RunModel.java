package dev.mailrun.engine;

import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLING;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_CANCELLED;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_EVENTS;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_TIMEOUT;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.protocol.WaitResolution;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The semantics of one run with plain lists and linear scans, as an oracle for the engine. */
final class RunModel {
  record Outcome(WaitResolution resolution, List<Long> sequences) {}

  final List<SendEvent> events = new ArrayList<>();
  final List<EventState> states = new ArrayList<>();
  final List<Outcome> outcomes = new ArrayList<>();
  RunStatus status = RUN_STATUS_RUNNING;
  private final Set<String> closedNames = new HashSet<>();
  private List<Long> lastReadSequences = List.of();
  private WaitEntry openWait;
  private boolean cancellationDelivered;
  private int repeatedCancellationCount;
  private boolean parked;
  private long nowMillis;
  private long closedAtMillis;

  boolean isClosed() {
    return status == RUN_STATUS_COMPLETED || status == RUN_STATUS_CANCELLED;
  }

  RunStatus getVisibleStatus() {
    return parked && !isClosed() ? RunStatus.RUN_STATUS_PARKED : status;
  }

  boolean isRunnable() {
    return !isClosed() && openWait == null;
  }

  void expire(long now) {
    nowMillis = now;
    if (openWait != null && openWait.hasDeadline() && now >= openWait.getDeadline()) {
      resolve(WAIT_RESOLUTION_TIMEOUT, List.of());
    }
  }

  CommandResult.Builder send(SendEvent send) {
    CommandResult.Builder result = storeEvent(send);
    long expiryMillis = closedAtMillis + PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    return isClosed() ? result.setRemainingRetentionMs(expiryMillis - nowMillis) : result;
  }

  private CommandResult.Builder storeEvent(SendEvent send) {
    for (int index = 0; index < events.size(); index++) {
      if (events.get(index).getReferenceId().equals(send.getReferenceId())) {
        return CommandResult.newBuilder()
            .setCode(RESULT_CODE_DUPLICATE)
            .setSequence(index + 1)
            .setConflict(!events.get(index).equals(send));
      }
    }
    if (status != RUN_STATUS_RUNNING || closedNames.contains(send.getName())) {
      return CommandResult.newBuilder()
          .setCode(
              status == RUN_STATUS_RUNNING ? RESULT_CODE_EVENT_CLOSED : RESULT_CODE_RUN_CLOSED);
    }
    events.add(send);
    states.add(EVENT_STATE_UNREAD);
    if (openWait != null) {
      readEvents();
    }
    return CommandResult.newBuilder().setCode(RESULT_CODE_ACCEPTED).setSequence(events.size());
  }

  void openWait(WaitEntry wait, long now) {
    if (wait.getNamesCount() > 0) {
      lastReadSequences = List.of();
    }
    openWait = wait;
    parked = false;
    if (readEvents()) {
      repeatedCancellationCount = 0;
      return;
    }
    boolean isSleep = wait.getNamesCount() == 0;
    if (status == RUN_STATUS_CANCELLING && !(isSleep && cancellationDelivered)) {
      parked = cancellationDelivered && ++repeatedCancellationCount >= 8;
      resolve(WAIT_RESOLUTION_CANCELLED, List.of());
    } else if (!wait.hasDeadline() && closedNames.containsAll(wait.getNamesList())) {
      resolve(WAIT_RESOLUTION_TIMEOUT, List.of());
    }
    expire(now);
  }

  void cancel() {
    if (status == RUN_STATUS_RUNNING) {
      status = RUN_STATUS_CANCELLING;
      cancelOpenWait();
    }
  }

  void terminate() {
    if (!isClosed()) {
      lastReadSequences.forEach(
          sequence -> states.set(sequence.intValue() - 1, EVENT_STATE_UNREAD));
      cancelOpenWait();
      close(RUN_STATUS_CANCELLED);
    }
  }

  void complete() {
    close(cancellationDelivered ? RUN_STATUS_CANCELLED : RUN_STATUS_COMPLETED);
  }

  void continueAsNew() {
    if (cancellationDelivered) {
      complete();
      return;
    }
    outcomes.clear();
  }

  private void cancelOpenWait() {
    if (openWait != null) {
      resolve(WAIT_RESOLUTION_CANCELLED, List.of());
    }
  }

  private void close(RunStatus finalStatus) {
    status = finalStatus;
    closedAtMillis = nowMillis;
    states.replaceAll(state -> state == EVENT_STATE_UNREAD ? EVENT_STATE_DEAD_LETTER : state);
  }

  private boolean readEvents() {
    List<Long> sequences = new ArrayList<>();
    for (int index = 0;
        index < events.size() && sequences.size() < Math.max(1, openWait.getMaxEvents());
        index++) {
      if (states.get(index) == EVENT_STATE_UNREAD
          && openWait.getNamesList().contains(events.get(index).getName())) {
        states.set(index, EVENT_STATE_READ);
        sequences.add(index + 1L);
      }
    }
    if (!sequences.isEmpty()) {
      lastReadSequences = sequences;
      resolve(WAIT_RESOLUTION_EVENTS, sequences);
    }
    return !sequences.isEmpty();
  }

  private void resolve(WaitResolution resolution, List<Long> sequences) {
    if (resolution == WAIT_RESOLUTION_TIMEOUT && openWait.getCloseOnTimeout()) {
      closedNames.addAll(openWait.getNamesList());
    }
    cancellationDelivered |= resolution == WAIT_RESOLUTION_CANCELLED;
    outcomes.add(new Outcome(resolution, sequences));
    openWait = null;
  }
}
