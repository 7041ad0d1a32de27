package dev.mailrun.sdk.internal.migration;

import static dev.mailrun.sdk.workflow.ReplayAssumption.UNKNOWN_SENDERS_WERE_0_3_0;
import static dev.mailrun.sdk.workflow.ReplayAssumption.UNKNOWN_SENDERS_WERE_CURRENT;

import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.CodecRules;
import dev.mailrun.sdk.internal.codec.ObjectGraphs;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.codec.ThreadRules;
import dev.mailrun.sdk.internal.codec.UnsupportedClassException;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a payload with {@code codec_unknown}, which is in the form of either 0.3.0 or this
 * release. The outcome depends only on the payload, the type and the assumptions, so every replay
 * repeats it.
 *
 * @param currentRules the rules of this release for the run
 * @param decoder decodes a payload as {@code type} with the rules of the calling thread
 */
public record UnknownSenderDecoder<T>(
    PayloadCodec codec,
    TypeToken<T> type,
    CodecRules currentRules,
    Function<Payload, T> decoder,
    Set<ReplayAssumption> assumptions) {
  private static final CodecRules EARLIER_RULES = EarlierRules.SECOND_STRICT;

  private record Decoded<T>(T value) {}

  /**
   * Returns the only value that the sender can have meant.
   *
   * @throws AmbiguousHistoryException if the outcome depends on the sender's release
   * @throws PayloadDecodeException if the payload is no value of the type
   */
  public T decode(Payload payload) {
    if (assumptions.contains(UNKNOWN_SENDERS_WERE_CURRENT)
        || Payloads.isExactType(codec, type.getType())) {
      return decodeWithRules(currentRules, payload);
    }
    Decoded<T> earlier = tryDecode(EARLIER_RULES, payload);
    T current;
    try {
      current = decodeWithRules(currentRules, payload);
    } catch (PayloadDecodeException e) {
      if (earlier == null || UnsupportedClassException.isCauseOf(e)) {
        throw e;
      }
      // The earlier rules may have succeeded only by dropping a field whose name they lack.
      Decoded<T> converted =
          isEarlierForm(payload, earlier.value()) ? convertValue(earlier.value()) : null;
      return converted != null ? converted.value() : decodeAsAssumed(payload);
    }
    boolean isUnambiguous =
        isEarlierForm(payload, current)
            || (earlier != null
                ? areEquivalent(earlier.value(), current)
                : !isChangedInTransfer(current));
    // The comparison has called getters, which may have changed the object.
    return isUnambiguous ? decodeWithRules(currentRules, payload) : decodeAsAssumed(payload);
  }

  /** Returns whether {@code payload} has exactly the bytes that 0.3.0 writes for {@code value}. */
  private boolean isEarlierForm(Payload payload, T value) {
    Payload written = tryEncode(EARLIER_RULES, value);
    return written != null && written.getData().equals(payload.getData());
  }

  private T decodeAsAssumed(Payload payload) {
    if (!assumptions.contains(UNKNOWN_SENDERS_WERE_0_3_0)) {
      throw new AmbiguousHistoryException(
          "the SDK of 0.3.0 and this one map "
              + type
              + " to JSON differently, and the sender of an event or input of that type is unknown",
          UNKNOWN_SENDERS_WERE_0_3_0,
          UNKNOWN_SENDERS_WERE_CURRENT);
    }
    Decoded<T> converted = convertValue(decodeWithRules(EARLIER_RULES, payload));
    return converted != null ? converted.value() : decodeWithRules(EARLIER_RULES, payload);
  }

  /**
   * Returns {@code earlierValue} as a sender of this release delivers it, with the instances of its
   * constants and Kotlin objects, or null if it would arrive changed.
   */
  private @Nullable Decoded<T> convertValue(T earlierValue) {
    Payload payload = tryEncode(currentRules, earlierValue);
    Decoded<T> copy = tryDecode(currentRules, payload);
    return copy != null && areEquivalent(earlierValue, copy.value())
        ? tryDecode(currentRules, payload)
        : null;
  }

  /**
   * Returns whether {@code value} would arrive as another one from 0.3.0. If so, a payload that
   * fails under the earlier rules is still ambiguous: its sender's class may have lacked a field.
   */
  private boolean isChangedInTransfer(T value) {
    Decoded<T> copy = tryDecode(currentRules, tryEncode(EARLIER_RULES, value));
    return copy != null && !areEquivalent(value, copy.value());
  }

  /** The earlier rules copy constants, so objects are equivalent if 0.3.0 writes them alike. */
  private boolean areEquivalent(T first, T second) {
    try {
      if (ObjectGraphs.areIdentical(first, second)) {
        return true;
      }
    } catch (RuntimeException | LinkageError ignored) {
      // Reflection fails on a class with a field whose type is not on the class path.
    }
    Payload payload = tryEncode(EARLIER_RULES, first);
    return payload != null && Objects.equals(payload, tryEncode(EARLIER_RULES, second));
  }

  private T decodeWithRules(CodecRules rules, Payload payload) {
    return ThreadRules.callWithRules(rules, () -> decoder.apply(payload));
  }

  private @Nullable Decoded<T> tryDecode(CodecRules rules, @Nullable Payload payload) {
    try {
      return payload == null ? null : new Decoded<>(decodeWithRules(rules, payload));
    } catch (PayloadDecodeException e) {
      return null;
    }
  }

  private @Nullable Payload tryEncode(CodecRules rules, T value) {
    try {
      return ThreadRules.callWithRules(rules, () -> Payloads.encode(codec, value, type.getType()));
    } catch (IllegalArgumentException e) {
      return null;
    }
  }
}
