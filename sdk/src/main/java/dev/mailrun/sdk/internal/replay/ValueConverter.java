package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.LenientJson;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what a handler records, and decodes its input and step results. A value that would change
 * on the way parks the run. {@link EventDecoder} decodes events.
 *
 * @param mayHaveUnrecordedErrors whether a worker that records no decoding errors may have written
 *     part of the history
 */
record ValueConverter(PayloadCodec codec, HistoryCursor cursor, boolean mayHaveUnrecordedErrors) {
  /** A value exceeds {@link Limits#MAX_PAYLOAD_BYTES}. */
  static final class TooLargeException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private TooLargeException(String description, int sizeBytes) {
      super(description + " has " + sizeBytes + " bytes; the limit is " + Limits.MAX_PAYLOAD_BYTES);
    }
  }

  /** A type cannot hold a value. {@link HistoryCursor#crash} parks the run for it at once. */
  static final class IncompatibleValueException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private IncompatibleValueException(String message) {
      super(message);
    }
  }

  Payload encode(String description, @Nullable Object value, Type type) {
    Payload payload = Payloads.encode(codec, value, type);
    if (payload.getData().size() > Limits.MAX_PAYLOAD_BYTES) {
      throw new TooLargeException(description, payload.getData().size());
    }
    return payload;
  }

  /**
   * Encodes {@code result} on any thread, and checks that it decodes to the same value.
   *
   * @throws IncompatibleValueException if it does not
   */
  Payload encodeStepResult(String stepName, @Nullable Object result, TypeToken<?> type) {
    String reason;
    try {
      Payload payload = encode("the step result", result, type.getType());
      reason =
          ValueComparison.findDifference(result, Payloads.decodeRecorded(codec, payload, type));
      if (reason == null) {
        return payload;
      }
    } catch (TooLargeException e) {
      throw e;
    } catch (IllegalArgumentException | PayloadDecodeException e) {
      reason = e.getMessage();
    }
    throw new IncompatibleValueException(
        "the result of step \"%s\" cannot be recorded as %s: %s".formatted(stepName, type, reason));
  }

  <T> T decodeInput(Payload input, TypeToken<T> type) {
    try {
      return Payloads.decodeRecorded(codec, input, type);
    } catch (PayloadDecodeException e) {
      throw parkRun("the input", e);
    }
  }

  <T> T decodeStepResult(String stepName, Payload result, TypeToken<T> type) {
    try {
      return Payloads.decodeRecorded(codec, result, type);
    } catch (PayloadDecodeException e) {
      if (cursor.peek() != null && isUnrecordedError(result, type)) {
        throw e;
      }
      throw parkRun("the recorded result of step \"" + stepName + "\"", e);
    }
  }

  /** Returns whether a worker that records no decoding errors got one for {@code payload}. */
  boolean isUnrecordedError(Payload payload, TypeToken<?> type) {
    return mayHaveUnrecordedErrors && !LenientJson.canDecode(payload, type);
  }

  Suspension parkRun(String description, PayloadDecodeException cause) {
    return cursor.crash(
        new IncompatibleValueException(
            description + " does not fit its type. " + cause.getMessage()));
  }
}
