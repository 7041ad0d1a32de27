package dev.mailrun.sdk.internal.migration;

import com.fasterxml.jackson.databind.JavaType;
import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.CodecRules;
import dev.mailrun.sdk.internal.codec.CodecVersion;
import dev.mailrun.sdk.internal.codec.ObjectGraphs;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.codec.SharedSets;
import dev.mailrun.sdk.internal.codec.SharedValues;
import dev.mailrun.sdk.internal.codec.ThreadRules;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes the values that a worker of 0.1.0 or 0.2.0 decoded first, as that worker got them. */
public final class EarlierDecoder {
  private final PayloadCodec codec;
  private final Set<ReplayAssumption> assumptions;

  /** Whether a worker of 0.1.0, which records no decoding errors, may have written entries. */
  private final boolean mayHaveUnrecordedErrors;

  private final boolean hasUnknownWriter;

  /**
   * Whether only workers of 0.1.0 or 0.2.0 have executed the generation, and may have read a set.
   */
  private final boolean mayHaveReadSharedSet;

  /**
   * Whether a worker with the rules of 0.3.0 or earlier has executed the generation, or still may.
   */
  private final boolean mayHaveReadSharedValue;

  /** The runs that decode by other rules than the handler of this generation. */
  private final SharedValues.Origin otherRuns;

  /** {@code record} is the one that {@link CodecRecords#selectRecord} returns for {@code task}. */
  public EarlierDecoder(
      PayloadCodec codec,
      Task task,
      CodecRecord record,
      boolean hasPositionKeys,
      Set<ReplayAssumption> assumptions) {
    this.mayHaveReadSharedValue =
        task.getCodec().getVersion() < CodecVersion.CURRENT
            && (record.getVersion() < CodecVersion.CURRENT || record.getEarlierVersion() != 0)
            && !assumptions.contains(ReplayAssumption.NO_SHARED_VALUES);
    this.otherRuns =
        CodecRecords.findVersion(record, unused -> true) == CodecVersion.CURRENT
            ? SharedValues.Origin.EARLIER_RUN
            : SharedValues.Origin.CURRENT_RUN;
    this.codec = codec;
    this.assumptions = assumptions;
    this.mayHaveUnrecordedErrors = hasPositionKeys;
    this.mayHaveReadSharedSet =
        !task.hasCodec()
            && task.getHistoryLength() > 0
            && !assumptions.contains(ReplayAssumption.NO_SHARED_VALUES);
    // Workers of 0.1.0 had no codecs, so one that is not Jackson's has come with other types.
    this.hasUnknownWriter =
        codec instanceof VersionedCodec
            && CodecRecords.hasUnknownWriter(task, hasPositionKeys)
            && !assumptions.contains(ReplayAssumption.LAST_WORKER_WAS_0_2_0);
  }

  /** Returns whether this class decodes the values of {@code version}. */
  public static boolean hasVersion(int version) {
    return version < CodecVersion.SECOND_STRICT;
  }

  /**
   * Applies {@code decoder} with the rules of {@code version}.
   *
   * @throws AmbiguousHistoryException if the version is a guess that affects the value
   */
  public <T> T decode(
      int version, Payload payload, TypeToken<T> type, Function<PayloadCodec, T> decoder) {
    if (version == CodecVersion.FIRST_STRICT || type.getType() == EncodedValue.class) {
      T value = decodeWithRules(EarlierRules.FIRST_STRICT, decoder);
      if (version == CodecVersion.FIRST_STRICT
          && hasUnknownWriter
          && !isLenientValue(value, payload, type)) {
        throw new AmbiguousHistoryException(
            "0.1.0 and 0.2.0 decode a value as different objects of "
                + type
                + ", and the history does not show which of them the last worker had",
            ReplayAssumption.LAST_WORKER_WAS_0_1_0,
            ReplayAssumption.LAST_WORKER_WAS_0_2_0);
      }
      return value;
    }
    // Lenient rules alone would hide a type that a deploy has changed.
    T value;
    try {
      value = decodeWithRules(EarlierRules.SECOND_STRICT, decoder);
    } catch (PayloadDecodeException e) {
      // A value that 0.2.0 has replayed must still replay.
      value = decodeWithRules(EarlierRules.FIRST_STRICT, decoder);
    }
    return isLenient(version) && LenientJson.findError(payload, type) == null
        ? decoder.apply(LenientJson.CODEC)
        : value;
  }

  /** Decodes {@code payload}, which has {@code codec_unknown}, for a reader with {@code rules}. */
  public <T> T decodeFromUnknownSender(
      CodecRules rules, Payload payload, TypeToken<T> type, Function<Payload, T> decoder) {
    return new UnknownSenderDecoder<>(codec, type, rules, decoder, assumptions).decode(payload);
  }

  private <T> T decodeWithRules(CodecRules rules, Function<PayloadCodec, T> decoder) {
    return ThreadRules.callWithRules(rules, () -> decoder.apply(codec));
  }

  private static boolean isLenientValue(
      @Nullable Object value, Payload payload, TypeToken<?> type) {
    return value instanceof EncodedValue
        || (LenientJson.findError(payload, type) == null
            && ObjectGraphs.areIdentical(value, Payloads.decode(LenientJson.CODEC, payload, type)));
  }

  /**
   * Throws the error that a worker with {@code version} got for {@code payload} and did not record.
   */
  public void replayUnrecordedError(int version, Payload payload, TypeToken<?> type) {
    PayloadDecodeException error =
        isLenient(version) && !payload.getNeedsCurrentCodec()
            ? LenientJson.findError(payload, type)
            : null;
    if (error != null) {
      throw error;
    }
  }

  /** Returns whether a worker of 0.1.0 with the handler's present types gets an error. */
  public boolean isUnrecordedError(int version, Payload payload, TypeToken<?> type) {
    return mayHaveUnrecordedErrors
        && hasVersion(version)
        && !payload.getNeedsCurrentCodec()
        && LenientJson.findError(payload, type) != null;
  }

  /**
   * Returns normally if a handler may get an {@link #isUnrecordedError} in a replay. The history is
   * the same if the worker of 0.1.0 had another type, and got a value.
   */
  public void requireUnchangedTypes(PayloadDecodeException error) {
    if (!assumptions.contains(ReplayAssumption.TYPES_UNCHANGED_SINCE_0_1_0)) {
      throw new AmbiguousHistoryException(
          "a worker of 0.1.0 has passed a value that does not fit its present type, and has not recorded whether it got this error: "
              + error.getMessage(),
          ReplayAssumption.TYPES_UNCHANGED_SINCE_0_1_0);
    }
  }

  /**
   * Throws if the handler may have iterated over a set in another order than its earlier worker.
   */
  public void requireNoSharedSet() {
    JavaType type = mayHaveReadSharedSet ? SharedSets.findReorderedType() : null;
    if (type != null) {
      throw new AmbiguousHistoryException(
          "the application has decoded a "
              + type.toCanonical()
              + " with a set that had another order before 0.3.0, and the handler may read that set",
          ReplayAssumption.NO_SHARED_VALUES);
    }
  }

  /** Throws if the handler may have read another value than a worker of 0.3.0 reads. */
  public void requireNoSharedValue() {
    JavaType type = SharedValues.findChangedType(SharedValues.Origin.APPLICATION);
    if (type != null && mayHaveReadSharedValue) {
      throw new AmbiguousHistoryException(
          "the application has decoded a "
              + type.toCanonical()
              + " that had another value before 0.4.0, and the handler may read that value",
          ReplayAssumption.NO_SHARED_VALUES);
    }
  }

  /**
   * Throws if a handler or step with other rules may have cached a value for this handler. No
   * commit ends that risk, because the first run in each process determines the content of a cache.
   */
  public void requireNoCachedValue() {
    JavaType type = SharedValues.findChangedType(otherRuns);
    if (type != null && !assumptions.contains(ReplayAssumption.NO_SHARED_VALUES)) {
      throw new AmbiguousHistoryException(
          "a handler or step has decoded a "
              + type.toCanonical()
              + " that has another value under the rules of this run's release, and this handler may read that value from a cache",
          ReplayAssumption.NO_SHARED_VALUES);
    }
  }

  private boolean isLenient(int version) {
    return version == CodecVersion.LENIENT && codec instanceof VersionedCodec;
  }
}
