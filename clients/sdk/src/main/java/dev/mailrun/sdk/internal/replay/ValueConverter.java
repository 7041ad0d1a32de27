package dev.mailrun.sdk.internal.replay;

import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.CodecRules;
import dev.mailrun.sdk.internal.codec.CodecVersion;
import dev.mailrun.sdk.internal.codec.ObjectGraphs;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.codec.ThreadRules;
import dev.mailrun.sdk.internal.codec.ValueComparison;
import dev.mailrun.sdk.internal.codec.VersionDependence;
import dev.mailrun.sdk.internal.migration.AmbiguousHistoryException;
import dev.mailrun.sdk.internal.migration.CodecRecords;
import dev.mailrun.sdk.internal.migration.EarlierDecoder;
import dev.mailrun.sdk.internal.migration.EarlierRules;
import java.lang.reflect.Type;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what a handler records, and decodes its input and step results. A value that would change
 * on the way parks the run. {@link EventDecoder} decodes events.
 *
 * @param versions the rules by which each value was first decoded, and is decoded in every replay
 * @param lastCopy the copy of the last round trip, until the handler gets it
 */
record ValueConverter(
    PayloadCodec codec,
    CodecRecord versions,
    HistoryCursor cursor,
    EarlierDecoder earlierDecoder,
    AtomicReference<@Nullable Copy> lastCopy) {
  /** What {@code payload} has decoded to as {@code type}, under the current rules. */
  record Copy(Payload payload, TypeToken<?> type, @Nullable Object value) {}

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

  ValueConverter(
      PayloadCodec codec, CodecRecord versions, HistoryCursor cursor, EarlierDecoder decoder) {
    this(codec, versions, cursor, decoder, new AtomicReference<>());
  }

  Payload encode(String description, @Nullable Object value, Type type) {
    Payload payload =
        ThreadRules.callWithRules(getWriteRules(), () -> Payloads.encode(codec, value, type));
    if (payload.getData().size() > Limits.MAX_PAYLOAD_BYTES) {
      throw new TooLargeException(description, payload.getData().size());
    }
    return versions.getVersion() == CodecVersion.CURRENT
        ? VersionDependence.markPayload(codec, value, type, payload)
        : payload;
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

  <T> T decodeScopeValue(Supplier<String> subject, ScopeRecord scope, TypeToken<T> type) {
    int version =
        selectOwnVersion(
            scope.getCodecVersion(), record -> cursor.getPosition() <= record.getFirstPosition());
    try {
      // Workers of 0.1.0 had no scopes.
      return decodeAndCompare(
          Math.max(version, CodecVersion.FIRST_STRICT), false, scope.getValue(), type);
    } catch (AmbiguousHistoryException e) {
      throw cursor.crash(e);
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

  /** A replay skips the encoding, so the handler must not be able to catch its failure. */
  Payload encodeReply(@Nullable Object value) {
    checkTransfer("the reply", value);
    try {
      return encode("the reply", value, value == null ? Void.class : Object.class);
    } catch (RuntimeException e) {
      throw cursor.crash(
          new IncompatibleValueException("the reply cannot be recorded: " + e.getMessage()));
    }
  }

  /** Parks the run if {@code value}, which is new, would change on its way to another run. */
  void checkTransfer(String description, @Nullable Object value) {
    String difference =
        ThreadRules.<@Nullable String>callWithRules(
            getWriteRules(), () -> Payloads.findTransferDifference(codec, value));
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
      if (value != null && Payloads.isExactValue(codec, value, type.getType())) {
        return payload;
      }
      reason =
          ThreadRules.<@Nullable String>callWithRules(
              getWriteRules(),
              () -> ValueComparison.findDifference(codec, value, decodeCopy(payload, type)));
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

  private @Nullable Object decodeCopy(Payload payload, TypeToken<?> type) {
    Object value = Payloads.decodeRecorded(codec, payload, type);
    if (getWriteRules().equals(CodecRules.CURRENT)) {
      lastCopy.set(new Copy(payload, type, value));
    }
    return value;
  }

  /** A new value is decoded once, for both its round trip and the handler. */
  @SuppressWarnings({"NullAway", "ReferenceEquality", "unchecked"}) // The copy is of type T.
  private <T> T decodeRecorded(PayloadCodec rules, Payload payload, TypeToken<T> type) {
    Copy copy = lastCopy.getAndSet(null);
    return copy != null && copy.payload() == payload && copy.type() == type
        ? (T) copy.value()
        : Payloads.decodeRecorded(rules, payload, type);
  }

  <T> T decodeInput(Payload input, TypeToken<T> type) {
    try {
      return decodeAndCompare(getCodecVersion(), !cursor.isReplaying(), input, type);
    } catch (AmbiguousHistoryException e) {
      throw cursor.crash(e);
    } catch (PayloadDecodeException e) {
      throw parkRun("the input", e);
    }
  }

  /**
   * Decodes a value that a step may depend on before the generation has a {@link CodecRecord}. If
   * this task is lost, a worker of 0.3.0 may get the next, and must not act on another value.
   */
  private <T> T decodeAndCompare(int version, boolean isNew, Payload payload, TypeToken<T> type) {
    BiFunction<PayloadCodec, Payload, T> decoder =
        (rules, bytes) -> decodeRecorded(rules, bytes, type);
    T value = decode(version, isNew, payload, type, decoder);
    if (value != null
        && version == CodecVersion.CURRENT
        && cursor.lacksCodecRecord()
        && !Payloads.isExactType(codec, type.getType())
        && !isValueOfRelease3(value, rules -> decoder.apply(rules, payload))) {
      cursor.markVersionDependentValue();
    }
    return value;
  }

  private <T> boolean isValueOfRelease3(T value, Function<PayloadCodec, T> decoder) {
    try {
      return ObjectGraphs.areIdentical(
          value, ThreadRules.callWithRules(EarlierRules.SECOND_STRICT, () -> decoder.apply(codec)));
    } catch (RuntimeException | LinkageError e) {
      // Reflection fails on a class with a field whose type is not on the class path.
      return false;
    }
  }

  <T> T decodeStepResult(String stepName, StepEntry step, TypeToken<T> type) {
    Payload result = step.getResult();
    int version = selectOwnVersion(step.getCodecVersion(), this::precedesFirstPosition);
    // Without a later entry, the error may have parked the run, which the new rules then resume.
    boolean wasPassed =
        EarlierDecoder.hasVersion(version)
            && cursor.peek() != null
            && cursor.getPosition() < CodecRecords.getFirstRecord(versions).getEarlierLength();
    try {
      if (wasPassed) {
        earlierDecoder.replayUnrecordedError(version, result, type);
      }
      return decode(
          version, false, result, type, (rules, bytes) -> decodeRecorded(rules, bytes, type));
    } catch (AmbiguousHistoryException e) {
      throw cursor.crash(e);
    } catch (PayloadDecodeException e) {
      if (wasPassed && earlierDecoder.isUnrecordedError(version, result, type)) {
        throw confirmUnrecordedError(e);
      }
      throw parkRun("the recorded result of step \"" + stepName + "\"", e);
    }
  }

  /** Returns {@code error} for the handler, or parks the run if 0.1.0 may not have thrown it. */
  PayloadDecodeException confirmUnrecordedError(PayloadDecodeException error) {
    try {
      earlierDecoder.requireUnchangedTypes(error);
      return error;
    } catch (AmbiguousHistoryException e) {
      throw cursor.crash(e);
    }
  }

  /**
   * Returns the {@link CodecVersion} of the last entry that the handler has passed, or of the
   * input.
   */
  int getCodecVersion() {
    return CodecRecords.findVersion(versions, this::precedesFirstPosition);
  }

  private boolean precedesFirstPosition(CodecRecord record) {
    return cursor.hasOnlyMarkersFrom(record.getFirstPosition());
  }

  /**
   * Returns what a new step result or scope record stores as its version. A position cannot tell,
   * because the results of parallel steps are decoded together, whoever encoded them.
   */
  int getVersionMark() {
    return versions.getEarlierVersion() != 0 && versions.getVersion() == CodecVersion.CURRENT
        ? CodecVersion.CURRENT
        : 0;
  }

  /** Returns the version of a value that a handler has encoded, and stored with {@code mark}. */
  private int selectOwnVersion(int mark, Predicate<CodecRecord> isEarlier) {
    if (mark != 0 || versions.getEarlierVersion() == 0) {
      return mark != 0 ? mark : versions.getVersion();
    }
    return Math.min(CodecRecords.findVersion(versions, isEarlier), CodecVersion.SECOND_STRICT);
  }

  /**
   * Returns the {@link CodecVersion} of an outcome that has none in the scope record at {@code
   * position}.
   */
  int getDefaultClaimVersion(int position) {
    return CodecRecords.findVersion(versions, record -> position < record.getEarlierLength());
  }

  /**
   * Returns the rules with which the generation began, for a handler that is about to map a value
   * itself. The position cannot decide, because the bytes may be from any earlier entry.
   */
  CodecRules selectRulesForHandler() {
    cursor.markVersionDependentValue();
    return selectRules(CodecRecords.findVersion(versions, record -> true), !cursor.isReplaying());
  }

  /** Decodes an event or the result of a child, on any thread. */
  <T> T decodeReceived(int version, Payload payload, TypeToken<T> type) {
    earlierDecoder.replayUnrecordedError(version, payload, type);
    return decode(
        version,
        !cursor.isReplaying(),
        payload,
        type,
        (rules, bytes) -> Payloads.decode(rules, bytes, type));
  }

  private <T> T decode(
      int version,
      boolean isNew,
      Payload payload,
      TypeToken<T> type,
      BiFunction<PayloadCodec, Payload, T> decoder) {
    if (payload.getNeedsCurrentCodec()) {
      // No worker of an earlier release has got this payload, whatever its position.
      return ThreadRules.callWithMark(
          selectRules(CodecVersion.CURRENT, isNew),
          ThreadRules.PayloadMark.NEEDS_CURRENT_CODEC,
          () -> decoder.apply(codec, payload));
    }
    if (EarlierDecoder.hasVersion(version)) {
      return earlierDecoder.decode(version, payload, type, rules -> decoder.apply(rules, payload));
    }
    CodecRules rules = selectRules(version, isNew);
    return version == CodecVersion.CURRENT && payload.getCodecUnknown()
        ? earlierDecoder.decodeFromUnknownSender(
            rules, payload, type, bytes -> decoder.apply(codec, bytes))
        : ThreadRules.callWithRules(rules, () -> decoder.apply(codec, payload));
  }

  private CodecRules getWriteRules() {
    return selectRules(versions.getVersion(), false);
  }

  private CodecRules selectRules(int version, boolean isNew) {
    return version == CodecVersion.CURRENT && versions.getEarlierVersion() == 0
        ? CodecRules.CURRENT
        : EarlierRules.selectRules(version, isNew);
  }

  Suspension parkRun(String description, PayloadDecodeException cause) {
    return cursor.crash(
        new IncompatibleValueException(
            description + " does not fit its type. " + cause.getMessage()));
  }
}
