package dev.mailrun.sdk.internal.replay;

import static dev.mailrun.protocol.EventReads.NEXT_STEP_MARKER_NAME;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_DECODE_FAILURE;

import dev.mailrun.protocol.CompletedSteps;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.CodecVersion;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.codec.UnsupportedClassException;
import dev.mailrun.sdk.internal.migration.AmbiguousHistoryException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decodes events and the results of children, so that every replay gets the same outcome.
 *
 * <p>An error is recorded as a marker at the position of the call, and a success records nothing. A
 * replay that finds the marker throws without decoding. A replay that fails to decode where later
 * entries exist, but no marker, knows that the first execution got a value, and parks the run. It
 * also parks it at the end of the history if another build may have got a value and started a step.
 *
 * <p>A step is not replayed, so an error inside it needs no position. Its marker only makes the
 * event a dead letter. It precedes the attempt's entry, so that the markers can span commits: if
 * the last commit is lost, the next attempt finds the errors again.
 */
final class EventDecoder implements ScopedState {
  private static final String KEY_TYPE_MARKER_NAME = "payload";
  private static final String STEP_MARKER_NAME = "in step";
  private static final int MAX_MARKER_NAME_CHARS = 128;

  private record Call(long sequence, String markerName) {}

  /**
   * A payload, and the {@link CodecVersion} of the entry that has received it.
   *
   * @param read null for the result of a child
   */
  record Source(
      long sequence, Payload payload, int codecVersion, ReadTracker.@Nullable Read read) {}

  private record StepError(Source source, Failure failure) {}

  private record RecordedError(Failure failure, int position) {}

  private final ValueConverter values;
  private final HistoryCursor cursor;
  private final HandlerGate gate;
  private final Map<Call, RecordedError> recordedErrors = new ConcurrentHashMap<>();
  private final Map<Long, StepError> stepErrorsBySequence = new ConcurrentHashMap<>();

  private volatile @Nullable RecordedError lastRaised;

  EventDecoder(ValueConverter values, HandlerGate gate) {
    this.values = values;
    this.cursor = values.cursor();
    this.gate = gate;
  }

  ValueConverter getValues() {
    return values;
  }

  /** Returns whether {@code entry} records an error that was thrown outside of any step. */
  static boolean isHandlerError(HistoryEntry entry) {
    return entry.getMarker().getKind() == MARKER_KIND_DECODE_FAILURE
        && !isStepMarker(entry.getMarker());
  }

  @Override
  public void saveState(ScopeRecord.Builder scope) {}

  /** Forgets the errors whose markers a replay may skip, so that the next call records its own. */
  @Override
  public void restoreState(ScopeRecord scope) {
    recordedErrors.values().removeIf(error -> error.position() >= scope.getStartPosition());
  }

  /**
   * The marker for the type of the event's key omits the type's name, which a deploy may change.
   */
  <T> T decodeEvent(Source source, TypeToken<T> type, boolean isKeyType) {
    var call =
        new Call(source.sequence(), isKeyType ? KEY_TYPE_MARKER_NAME : formatMarkerName(type));
    return replayOrDecode(call, source, type, type.getType() == Void.class);
  }

  <T> T decodeChildResult(Source source, TypeToken<T> type) {
    return replayOrDecode(new Call(source.sequence(), KEY_TYPE_MARKER_NAME), source, type, true);
  }

  /** Throws the error that an earlier {@link #decodeChildResult} has thrown, if there is one. */
  void repeatChildError(Source source) {
    throwEarlierError(new Call(source.sequence(), KEY_TYPE_MARKER_NAME));
  }

  /** Call it directly after the entry that has received the event. */
  Source createSource(MailboxEvent event, TypeToken<?> keyType) {
    Payload payload = copyCodecMark(event, event.getPayload());
    var source =
        new Source(event.getSequence(), payload, values.getCodecVersion(), cursor.getLastRead());
    if (payload.getCodecUnknown() && source.codecVersion() == CodecVersion.CURRENT) {
      parkIfAmbiguous(source, keyType);
    }
    return source;
  }

  Source createChildSource(MailboxEvent outcome, Payload result, int codecVersion) {
    return new Source(outcome.getSequence(), copyCodecMark(outcome, result), codecVersion, null);
  }

  private Payload copyCodecMark(MailboxEvent event, Payload payload) {
    boolean isUnknown =
        event.getPayload().getCodecUnknown()
            || event.getSequence() <= cursor.getTask().getUnmarkedEventCount();
    return isUnknown ? payload.toBuilder().setCodecUnknown(true).build() : payload;
  }

  /** A step that decodes the event later could only fail, and use up its attempts. */
  private void parkIfAmbiguous(Source source, TypeToken<?> type) {
    try {
      var unused = decode(source, type, true);
    } catch (AmbiguousHistoryException e) {
      throw cursor.crash(e);
    } catch (PayloadDecodeException ignored) {
      // The handler gets the error if it asks for the payload.
    }
  }

  /** Returns whether {@code entry} records an error inside an attempt whose entry follows. */
  static boolean precedesStep(HistoryEntry entry) {
    return entry.getMarker().getKind() == MARKER_KIND_DECODE_FAILURE
        && entry.getMarker().getName().equals(NEXT_STEP_MARKER_NAME);
  }

  /** Like {@link #recordStepErrors}, before the entries of the attempts are appended. */
  void recordErrorsBeforeSteps(Set<Long> recordedSequences) {
    appendStepErrors(NEXT_STEP_MARKER_NAME, recordedSequences);
  }

  /**
   * Replays or records the errors that occurred inside the attempts that have just ended.
   *
   * @param recordedSequences the events with a marker from earlier attempts, to which this adds
   */
  void recordStepErrors(Set<Long> recordedSequences) {
    for (MarkerEntry marker = peekMarker();
        marker != null && marker.getName().equals(STEP_MARKER_NAME);
        marker = peekMarker()) {
      recordedSequences.add(marker.getValue());
      cursor.advance();
    }
    if (!stepErrorsBySequence.isEmpty() && cursor.peek() == null) {
      appendStepErrors(STEP_MARKER_NAME, recordedSequences);
    }
  }

  private void appendStepErrors(String markerName, Set<Long> recordedSequences) {
    if (stepErrorsBySequence.isEmpty()) {
      return;
    }
    new TreeMap<>(stepErrorsBySequence)
        .forEach(
            (sequence, error) -> {
              stepErrorsBySequence.remove(sequence);
              if (recordedSequences.add(sequence)) {
                appendMarker(markerName, error.source(), error.failure());
              }
            });
  }

  private void throwEarlierError(Call call) {
    RecordedError recordedError = recordedErrors.isEmpty() ? null : recordedErrors.get(call);
    if (recordedError != null) {
      throw raiseError(call, recordedError.failure());
    }
  }

  private <T> T replayOrDecode(Call call, Source source, TypeToken<T> type, boolean allowsNull) {
    throwEarlierError(call);
    if (!gate.isHandlerActive()) {
      return decodeInStep(source, type, allowsNull);
    }
    MarkerEntry marker = peekMarker();
    if (marker != null && call.equals(new Call(marker.getValue(), marker.getName()))) {
      cursor.advance();
      throw raiseError(call, marker.getFailure());
    }
    try {
      return decode(source, type, allowsNull);
    } catch (AmbiguousHistoryException e) {
      throw cursor.crash(e);
    } catch (PayloadDecodeException e) {
      if (marker != null && marker.getValue() == call.sequence() && !isStepMarker(marker)) {
        // A deploy has renamed the type.
        cursor.advance();
        throw raiseError(call, marker.getFailure());
      }
      if (UnsupportedClassException.isCauseOf(e)) {
        throw values.parkRun("event " + call.sequence(), e);
      }
      boolean isUnrecordedError =
          values.earlierDecoder().isUnrecordedError(source.codecVersion(), source.payload(), type);
      if (cursor.peek() == null) {
        Failure error = Failures.summarize(e);
        appendMarker(call.markerName(), source, error);
        if (!isUnrecordedError && mayFollowLostTask()) {
          // The failure drops the marker, and reports that this build cannot decode the event.
          throw values.parkRun(
              "event "
                  + call.sequence()
                  + ", on which a lost task of another build may have acted"
                  + " (if it cannot have, 'mailrun resume' lets the handler catch the error),",
              e);
        }
        throw raiseError(call, error);
      }
      if (isUnrecordedError) {
        throw values.confirmUnrecordedError(e);
      }
      throw values.parkRun("event " + call.sequence() + ", which the handler has read,", e);
    }
  }

  private boolean mayFollowLostTask() {
    Task task = cursor.getTask();
    return task.hasEarlierBuilds()
        && !task.getEarlierBuilds().getAllowsDecodeError()
        && cursor.hasOnlyMarkersFrom(task.getHistoryLength());
  }

  private <T> T decodeInStep(Source source, TypeToken<T> type, boolean allowsNull) {
    try {
      return decode(source, type, allowsNull);
    } catch (PayloadDecodeException e) {
      stepErrorsBySequence.putIfAbsent(
          source.sequence(), new StepError(source, Failures.summarize(e)));
      throw e;
    }
  }

  private <T> T decode(Source source, TypeToken<T> type, boolean allowsNull) {
    T value = values.decodeReceived(source.codecVersion(), source.payload(), type);
    if (!allowsNull && isNull(value)) {
      throw Payloads.createDecodeException(type, "the payload is empty or null", null);
    }
    return value;
  }

  private static boolean isNull(@Nullable Object value) {
    return value == null;
  }

  private PayloadDecodeException raiseError(Call call, Failure error) {
    lastRaised =
        recordedErrors.computeIfAbsent(
            call, unused -> new RecordedError(error, cursor.getPosition() - 1));
    return new PayloadDecodeException(error.getMessage(), null);
  }

  /**
   * Returns the failure of a handler that has not caught {@code cause}. If that is a decoding error
   * that a step or wait has followed, as in a {@code finally} block, fixed code gets it again.
   */
  Failure describeUncaught(Throwable cause) {
    Failure failure = Failures.captureWithStackTrace(cause);
    RecordedError raised = lastRaised;
    // A handler in another language raises its own exception, with the same message.
    if (raised == null
        || !raised.failure().getMessage().equals(failure.getMessage())
        || cursor.hasOnlyMarkersFrom(raised.position())) {
      return failure;
    }
    String remedy =
        "The handler went on after this error, so every replay repeats it. After the fix, run 'mailrun reset --position %d --force', which repeats the later steps. "
            .formatted(raised.position());
    return failure.toBuilder().setMessage(remedy + failure.getMessage()).build();
  }

  private @Nullable MarkerEntry peekMarker() {
    HistoryEntry entry = cursor.peek();
    return entry != null && entry.getMarker().getKind() == MARKER_KIND_DECODE_FAILURE
        ? entry.getMarker()
        : null;
  }

  private static boolean isStepMarker(MarkerEntry marker) {
    return marker.getName().equals(STEP_MARKER_NAME)
        || marker.getName().equals(NEXT_STEP_MARKER_NAME);
  }

  private void appendMarker(String markerName, Source source, Failure error) {
    var marker =
        MarkerEntry.newBuilder()
            .setKind(MARKER_KIND_DECODE_FAILURE)
            .setName(markerName)
            .setValue(source.sequence())
            .setFailure(error);
    if (source.read() != null) {
      CompletedSteps steps = source.read().getSteps();
      if (steps.getCount() > 0) {
        marker.setCompletedSteps(steps);
      }
    }
    if (!markerName.equals(STEP_MARKER_NAME)) {
      cursor.countDecodeError(source.payload().getData().size());
    }
    cursor.append(HistoryEntry.newBuilder().setMarker(marker).build());
  }

  private static String formatMarkerName(TypeToken<?> type) {
    String name = type.toString();
    return name.substring(Math.max(0, name.length() - MAX_MARKER_NAME_CHARS));
  }
}
