package dev.mailrun.sdk.internal.codec;

import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a payload that is in the form of either 0.3.0 or this release, by the rules of both.
 *
 * @param decoder decodes a payload as {@code type} with the rules of the calling thread
 */
public record ReleaseComparison<T>(
    PayloadCodec codec,
    TypeToken<T> type,
    CodecRules earlierRules,
    CodecRules currentRules,
    Function<Payload, T> decoder) {
  private record Decoded<T>(T value) {}

  /** Creates the comparison for a value that the application decodes itself. */
  public static <T> ReleaseComparison<T> create(PayloadCodec codec, TypeToken<T> type) {
    return new ReleaseComparison<>(
        codec,
        type,
        SharedValues.RELEASE_3_RULES,
        CodecRules.CURRENT,
        payload -> Payloads.decode(codec, payload, type));
  }

  /**
   * Returns the only value that the sender can have meant, or else that of {@code
   * ambiguousDecoder}.
   *
   * @throws PayloadDecodeException if the payload is no value of the type
   */
  public T decode(Payload payload, Function<Payload, T> ambiguousDecoder) {
    if (type.getType() == EncodedValue.class) {
      return ThreadRules.callWithMark(
          currentRules, ThreadRules.PayloadMark.CODEC_UNKNOWN, () -> decoder.apply(payload));
    }
    if (Payloads.isExactType(codec, type.getType())) {
      return decodeWithRules(currentRules, payload);
    }
    Decoded<T> earlier = tryDecode(earlierRules, payload);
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
      return converted != null ? converted.value() : ambiguousDecoder.apply(payload);
    }
    boolean isUnambiguous =
        isEarlierForm(payload, current)
            || (earlier != null
                ? areEquivalent(earlier.value(), current)
                : !isChangedInTransfer(current));
    // The comparison has called getters, which may have changed the object.
    return isUnambiguous ? decodeWithRules(currentRules, payload) : ambiguousDecoder.apply(payload);
  }

  /** Returns whether {@code payload} has exactly the bytes that 0.3.0 writes for {@code value}. */
  private boolean isEarlierForm(Payload payload, T value) {
    Payload written = tryEncode(earlierRules, value);
    return written != null && written.getData().equals(payload.getData());
  }

  /** Returns the value that {@code payload} means if 0.3.0 has written it. */
  public T decodeAsEarlier(Payload payload) {
    Decoded<T> converted = convertValue(decodeWithRules(earlierRules, payload));
    return converted != null ? converted.value() : decodeWithRules(earlierRules, payload);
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
    Decoded<T> copy = tryDecode(currentRules, tryEncode(earlierRules, value));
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
    Payload payload = tryEncode(earlierRules, first);
    return payload != null && Objects.equals(payload, tryEncode(earlierRules, second));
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
