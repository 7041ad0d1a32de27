package dev.mailrun.sdk;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.WaitEntry;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * One recorded operation of a handler.
 *
 * @param recordedAt when the operation got its outcome; empty while it is open
 */
public record HistoryItem(Optional<Instant> recordedAt, Operation operation) {
  /** What the handler did. */
  public sealed interface Operation {}

  /**
   * A wait for events, or a sleep if it has no names. {@code events} holds what it read, and {@code
   * retriedStep} names the step whose backoff it is.
   */
  public record Wait(
      List<String> names,
      Instant openedAt,
      Optional<Instant> deadline,
      WaitState state,
      List<EventInfo> events,
      Optional<String> retriedStep)
      implements Operation {
    static Wait fromProto(WaitEntry wait) {
      WaitState state =
          switch (wait.getResolution()) {
            case WAIT_RESOLUTION_EVENTS -> WaitState.RECEIVED;
            case WAIT_RESOLUTION_TIMEOUT -> WaitState.TIMED_OUT;
            case WAIT_RESOLUTION_CANCELLED -> WaitState.CANCELLED;
            case WAIT_RESOLUTION_OPEN, UNRECOGNIZED -> WaitState.OPEN;
          };
      return new Wait(
          List.copyOf(wait.getNamesList()),
          Instant.ofEpochMilli(wait.getOpenedAt()),
          wait.hasDeadline()
              ? Optional.of(Instant.ofEpochMilli(wait.getDeadline()))
              : Optional.empty(),
          state,
          EventInfo.fromProtos(wait.getEventsList()),
          Optional.of(wait.getRetriedStep()).filter(name -> !name.isEmpty()));
    }
  }

  /** The outcome of a wait. */
  public enum WaitState {
    OPEN,
    RECEIVED,
    TIMED_OUT,
    CANCELLED
  }

  /** One attempt of a step, with either a result or a failure. */
  public record StepAttempt(
      String name, Optional<EncodedValue> result, Optional<FailureInfo> failure)
      implements Operation {
    static StepAttempt fromProto(StepEntry step) {
      return new StepAttempt(
          step.getName(),
          EncodedValue.fromProto(step.hasResult(), step.getResult()),
          FailureInfo.fromProto(step.hasFailure(), step.getFailure()));
    }
  }

  /** A recorded value. {@code kind} is "time", "random" or "version". */
  public record Marker(String kind, String name, long value) implements Operation {}

  /** The handler closed its mailbox and read {@code events}. */
  public record MailboxClose(List<EventInfo> events) implements Operation {}

  /** The handler started a child run. */
  public record ChildStart(String runId, String workflow) implements Operation {}

  /** The handler sent an event to another run. */
  public record EventSend(String runId, String name) implements Operation {}

  static HistoryItem fromProto(HistoryEntry entry) {
    Operation operation =
        switch (entry.getKindCase()) {
          case WAIT -> Wait.fromProto(entry.getWait());
          case STEP -> StepAttempt.fromProto(entry.getStep());
          case MARKER ->
              new Marker(
                  entry
                      .getMarker()
                      .getKind()
                      .name()
                      .replace("MARKER_KIND_", "")
                      .toLowerCase(Locale.ROOT),
                  entry.getMarker().getName(),
                  entry.getMarker().getValue());
          case CLOSE_MAILBOX ->
              new MailboxClose(EventInfo.fromProtos(entry.getCloseMailbox().getEventsList()));
          case START_CHILD ->
              new ChildStart(entry.getStartChild().getRunId(), entry.getStartChild().getWorkflow());
          case SEND_EVENT ->
              new EventSend(entry.getSendEvent().getRunId(), entry.getSendEvent().getName());
          case BLOCK, KIND_NOT_SET ->
              throw new IllegalStateException("The history has an entry that needs a newer SDK");
        };
    return new HistoryItem(RunInfo.toOptionalInstant(entry.getRecordedAt()), operation);
  }
}
