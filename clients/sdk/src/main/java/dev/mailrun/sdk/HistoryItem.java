package dev.mailrun.sdk;

import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ScopeRecord;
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
    static StepAttempt fromProto(StepEntry step, CodecRecord codec) {
      return new StepAttempt(
          step.getName(),
          EncodedValue.fromProto(step.hasResult(), step.getResult(), codec, step.getCodecVersion()),
          FailureInfo.fromProto(step.hasFailure(), step.getFailure()));
    }
  }

  /**
   * A recorded value or action. {@code kind} is, for example, "time", "random" or "version". A
   * "reply" has the name and the sequence of its event, and a "close_event_at" a name and a time.
   * The name of a "cancel_child" is a run ID.
   */
  public record Marker(String kind, String name, long value) implements Operation {}

  /**
   * The end of a scope, or of an iteration of a loop, with either a value or a failure.
   *
   * @param kind "scope" or "loop"
   * @param startPosition the index in the history at which the scope or the whole loop began
   * @param value the result of the scope, or the state of the loop
   * @param ended false if another iteration follows
   */
  public record ScopeEnd(
      String kind,
      String name,
      int startPosition,
      long iterationCount,
      Optional<EncodedValue> value,
      Optional<FailureInfo> failure,
      boolean ended)
      implements Operation {}

  /** The handler closed its mailbox and read {@code events}. */
  public record MailboxClose(List<EventInfo> events) implements Operation {}

  /** The handler started a child run. */
  public record ChildStart(String runId, String workflow) implements Operation {}

  /** The handler sent an event to another run. */
  public record EventSend(String runId, String name) implements Operation {}

  /** The handler sent an event to a key. */
  public record KeySend(String key, String name) implements Operation {}

  /** The handler used a key. {@code operation} is "claim", "subscribe" or "release". */
  public record KeyChange(String operation, String key) implements Operation {}

  private static Operation convertMarker(MarkerEntry marker, CodecRecord codec) {
    String kind = marker.getKind().name().replace("MARKER_KIND_", "").toLowerCase(Locale.ROOT);
    if (!marker.hasScope()) {
      return new Marker(kind, marker.getName(), marker.getValue());
    }
    ScopeRecord scope = marker.getScope();
    return new ScopeEnd(
        kind,
        marker.getName(),
        scope.getStartPosition(),
        marker.getValue(),
        EncodedValue.fromProto(scope.hasValue(), scope.getValue(), codec, scope.getCodecVersion()),
        FailureInfo.fromProto(marker.hasFailure(), marker.getFailure()),
        scope.getEnded());
  }

  static List<HistoryItem> fromPage(QueryResult page) {
    return page.getHistoryList().stream()
        .map(entry -> fromProto(entry, page.getRun().getCodec()))
        .toList();
  }

  private static HistoryItem fromProto(HistoryEntry entry, CodecRecord codec) {
    Operation operation =
        switch (entry.getKindCase()) {
          case WAIT -> Wait.fromProto(entry.getWait());
          case STEP -> StepAttempt.fromProto(entry.getStep(), codec);
          case MARKER -> convertMarker(entry.getMarker(), codec);
          case CLOSE_MAILBOX ->
              new MailboxClose(EventInfo.fromProtos(entry.getCloseMailbox().getEventsList()));
          case START_CHILD ->
              new ChildStart(entry.getStartChild().getRunId(), entry.getStartChild().getWorkflow());
          case SEND_EVENT ->
              entry.getSendEvent().getKey().isEmpty()
                  ? new EventSend(entry.getSendEvent().getRunId(), entry.getSendEvent().getName())
                  : new KeySend(entry.getSendEvent().getKey(), entry.getSendEvent().getName());
          case KEY ->
              new KeyChange(
                  Keys.formatOperation(entry.getKey().getOperation()), entry.getKey().getKey());
          case BLOCK, KIND_NOT_SET ->
              throw new IllegalStateException("The history has an entry that needs a newer SDK");
        };
    return new HistoryItem(RunInfo.toOptionalInstant(entry.getRecordedAt()), operation);
  }
}
