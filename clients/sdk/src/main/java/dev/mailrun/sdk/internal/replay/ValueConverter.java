package dev.mailrun.sdk.internal.replay;

import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.CodecVersion;
import dev.mailrun.sdk.internal.codec.LenientJson;
import dev.mailrun.sdk.internal.codec.ObjectGraphs;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import java.lang.reflect.Type;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what a handler records, and decodes its input and step results. A value that would change
 * on the way parks the run. {@link EventDecoder} decodes events.
 *
 * @param versions the rules by which each value was first decoded, and is decoded in every replay
 * @param mayHaveUnrecordedErrors whether a worker that records no decoding errors may have written
 *     part of the history
 */
record ValueConverter(
    PayloadCodec codec,
    CodecRecord versions,
    HistoryCursor cursor,
    boolean mayHaveUnrecordedErrors) {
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
    boolean isEarlier = cursor.getPosition() <= versions.getFirstPosition();
    try {
      return decodeAndCompare(
          isEarlier ? CodecVersion.FIRST_STRICT : CodecVersion.CURRENT, value, type);
    } catch (PayloadDecodeException e) {
      throw parkRun(subject.get(), e);
    }
  }

  /** Checks the round trip if {@code input} is of {@code type}; any other class is converted. */
  Payload encodeNextInput(@Nullable Object input, TypeToken<?> type) {
    String description = "the continueAsNew input";
    try {
      if (TypeFactory.rawClass(type.getType()).isInstance(input)) {
        return encodeExactly(description, () -> description, input, type);
      }
      Payload payload = encode(description, input, input == null ? Void.class : Object.class);
      checkTransfer(description, input);
      return payload;
    } catch (IncompatibleValueException e) {
      // As every call of the context, this throws instead inside a step or during an unwind.
      var unused = cursor.peek();
      throw cursor.crash(e);
    }
  }

  /** Parks the run if {@code value}, which is new, would change on its way to another run. */
  void checkTransfer(String description, @Nullable Object value) {
    String difference = ValueComparison.findTransferDifference(codec, value);
    if (difference != null && cursor.peek() == null) {
      throw cursor.crash(
          new IncompatibleValueException(description + " cannot be recorded: " + difference));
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
      reason =
          ValueComparison.findDifference(
              codec, value, decodeRecorded(CodecVersion.CURRENT, payload, type));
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
      return decodeAndCompare(getCodecVersion(), input, type);
    } catch (PayloadDecodeException e) {
      throw parkRun("the input", e);
    }
  }

  /** Decodes a value that a step may depend on before the generation has a {@link CodecRecord}. */
  private <T> T decodeAndCompare(int version, Payload payload, TypeToken<T> type) {
    T value = decodeRecorded(version, payload, type);
    if (value != null
        && cursor.lacksCodecRecord()
        && dependsOnVersion(version, value, payload, type)) {
      cursor.markVersionDependentValue();
    }
    return value;
  }

  private boolean dependsOnVersion(int version, Object value, Payload payload, TypeToken<?> type) {
    if (version != CodecVersion.FIRST_STRICT
        && !matchesVersion(CodecVersion.FIRST_STRICT, value, payload, type)) {
      return true;
    }
    // Only a run with keys by position has coexisted with lenient workers.
    return version != CodecVersion.LENIENT
        && StepKeys.selectScheme(cursor.getTask()) != KeyScheme.KEY_SCHEME_OCCURRENCE
        && !matchesVersion(CodecVersion.LENIENT, value, payload, type);
  }

  private boolean matchesVersion(int version, Object value, Payload payload, TypeToken<?> type) {
    try {
      return ObjectGraphs.areIdentical(value, decodeRecorded(version, payload, type));
    } catch (RuntimeException | LinkageError e) {
      // Reflection fails on a class with a field whose type is not on the class path.
      return false;
    }
  }

  <T> T decodeStepResult(String stepName, Payload result, TypeToken<T> type) {
    int version = getCodecVersion();
    // Without a later entry, the error may have parked the run, which the new rules then resume.
    boolean wasPassed =
        version != CodecVersion.CURRENT
            && cursor.peek() != null
            && cursor.getPosition() < versions.getEarlierLength();
    try {
      if (wasPassed) {
        replayLenientError(version, result, type);
      }
      return decodeRecorded(version, result, type);
    } catch (PayloadDecodeException e) {
      if (wasPassed && isUnrecordedError(version, result, type)) {
        throw e;
      }
      throw parkRun("the recorded result of step \"" + stepName + "\"", e);
    }
  }

  /**
   * Returns the {@link CodecVersion} of the last entry that the handler has passed, or of the
   * input.
   */
  int getCodecVersion() {
    return versions.getEarlierVersion() != 0
            && cursor.hasOnlyMarkersFrom(versions.getFirstPosition())
        ? versions.getEarlierVersion()
        : CodecVersion.CURRENT;
  }

  /**
   * Returns the {@link CodecVersion} of an outcome that has none in the scope record at {@code
   * position}.
   */
  int getDefaultClaimVersion(int position) {
    return position < versions.getEarlierLength() && versions.getEarlierVersion() != 0
        ? versions.getEarlierVersion()
        : CodecVersion.CURRENT;
  }

  /**
   * Returns whether an earlier SDK began the generation of the handler, which is about to decode a
   * value itself. The position cannot decide, because the bytes may be from any earlier entry.
   */
  boolean selectEarlierRulesForHandler() {
    cursor.markVersionDependentValue();
    return versions.getEarlierVersion() != 0;
  }

  /** Decodes an event or the result of a child, on any thread. */
  <T> T decodeReceived(int version, Payload payload, TypeToken<T> type) {
    replayLenientError(version, payload, type);
    return decode(version, payload, type, rules -> Payloads.decode(rules, payload, type));
  }

  /** Returns whether a worker that records no decoding errors got one for {@code payload}. */
  boolean isUnrecordedError(int version, Payload payload, TypeToken<?> type) {
    return mayHaveUnrecordedErrors
        && version != CodecVersion.CURRENT
        && LenientJson.findError(payload, type) != null;
  }

  private void replayLenientError(int version, Payload payload, TypeToken<?> type) {
    PayloadDecodeException error = isLenient(version) ? LenientJson.findError(payload, type) : null;
    if (error != null) {
      throw error;
    }
  }

  /** Lenient workers had no codecs, so one that is not Jackson's has come with other types. */
  private boolean isLenient(int version) {
    return version == CodecVersion.LENIENT && codec instanceof VersionedCodec;
  }

  private <T> T decodeRecorded(int version, Payload payload, TypeToken<T> type) {
    return decode(version, payload, type, rules -> Payloads.decodeRecorded(rules, payload, type));
  }

  private <T> T decode(
      int version, Payload payload, TypeToken<T> type, Function<PayloadCodec, T> decoder) {
    if (version == CodecVersion.FIRST_STRICT
        || (version == CodecVersion.LENIENT && type.getType() == EncodedValue.class)) {
      return VersionedCodec.decodeAsFirstStrict(codec, decoder);
    }
    // Lenient rules alone would hide a type that a deploy has changed.
    T value;
    try {
      value = VersionedCodec.decodeAsCurrent(() -> decoder.apply(codec));
    } catch (PayloadDecodeException e) {
      if (version != CodecVersion.LENIENT) {
        throw e;
      }
      // A value that the second release has replayed must still replay.
      value = VersionedCodec.decodeAsFirstStrict(codec, decoder);
    }
    return isLenient(version) && LenientJson.findError(payload, type) == null
        ? decoder.apply(LenientJson.CODEC)
        : value;
  }

  Suspension parkRun(String description, PayloadDecodeException cause) {
    return cursor.crash(
        new IncompatibleValueException(
            description + " does not fit its type. " + cause.getMessage()));
  }
}
