package dev.mailrun.sdk.internal.replay;

import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.LenientJson;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import java.lang.reflect.Type;
import java.util.function.Supplier;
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

  Payload encodeStepResult(String stepName, @Nullable Object result, TypeToken<?> type) {
    return encodeExactly(
        "the step result", () -> "the result of step \"" + stepName + "\"", result, type);
  }

  Payload encodeScopeValue(Supplier<String> subject, @Nullable Object value, TypeToken<?> type) {
    try {
      return encodeExactly("it", subject, value, type);
    } catch (TooLargeException e) {
      throw cursor.crash(
          new IncompatibleValueException(subject.get() + " cannot be recorded: " + e.getMessage()));
    } catch (RuntimeException e) {
      // A replay may not encode the value, so the handler must not be able to catch this.
      throw cursor.crash(e);
    }
  }

  <T> T decodeScopeValue(Supplier<String> subject, Payload value, TypeToken<T> type) {
    try {
      return Payloads.decodeRecorded(codec, value, type);
    } catch (PayloadDecodeException e) {
      throw parkRun(subject.get(), e);
    }
  }

  /** Checks the round trip if {@code input} is of {@code type}; any other class is converted. */
  Payload encodeNextInput(@Nullable Object input, TypeToken<?> type) {
    String description = "the continueAsNew input";
    try {
      return TypeFactory.rawClass(type.getType()).isInstance(input)
          ? encodeExactly(description, () -> description, input, type)
          : encode(description, input, input == null ? Void.class : Object.class);
    } catch (IncompatibleValueException e) {
      // As every call of the context, this throws instead inside a step or during an unwind.
      var unused = cursor.peek();
      throw cursor.crash(e);
    }
  }

  /**
   * Encodes {@code value} on any thread, and checks that it decodes to the same value.
   *
   * @throws IncompatibleValueException if it does not
   */
  private Payload encodeExactly(
      String description, Supplier<String> subject, @Nullable Object value, TypeToken<?> type) {
    String reason;
    try {
      Payload payload = encode(description, value, type.getType());
      reason = ValueComparison.findDifference(value, Payloads.decodeRecorded(codec, payload, type));
      if (reason == null) {
        return payload;
      }
    } catch (TooLargeException e) {
      throw e;
    } catch (IllegalArgumentException | PayloadDecodeException e) {
      reason = e.getMessage();
    }
    throw new IncompatibleValueException(
        "%s cannot be recorded as %s: %s".formatted(subject.get(), type, reason));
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
