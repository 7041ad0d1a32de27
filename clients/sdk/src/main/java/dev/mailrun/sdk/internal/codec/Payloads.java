package dev.mailrun.sdk.internal.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.foreign.ForeignFailure;
import java.io.IOException;
import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/** Applies a {@link PayloadCodec} to wire payloads, except for the types that bypass it. */
public final class Payloads {
  private static final String BINARY_CONTENT_TYPE = "application/octet-stream";

  private Payloads() {}

  /** Encodes {@code value} with the default codec. */
  public static Payload encode(@Nullable Object value) {
    return encode(JacksonCodec.DEFAULT, value, Object.class);
  }

  /** Throws {@link IllegalArgumentException} if {@code codec} cannot encode {@code value}. */
  public static Payload encode(PayloadCodec codec, @Nullable Object value, Type type) {
    if (value instanceof byte[] bytes) {
      return Payload.newBuilder()
          .setData(ByteString.copyFrom(bytes))
          .setContentType(BINARY_CONTENT_TYPE)
          .build();
    }
    if (value instanceof EncodedValue encoded) {
      return toPayload(encoded);
    }
    try {
      return toPayload((type == Void.class ? JacksonCodec.DEFAULT : codec).encode(value, type));
    } catch (IOException | RuntimeException e) {
      String typeName = (value == null ? type : value.getClass()).getTypeName();
      throw new IllegalArgumentException("Cannot encode " + typeName + ": " + e.getMessage(), e);
    }
  }

  /**
   * Like {@link #encode}, but also throws if a reader with the same class would get another value.
   */
  public static Payload encodeUnchanged(PayloadCodec codec, @Nullable Object value, Type type) {
    Payload payload = encode(codec, value, type);
    String difference =
        ThreadRules.<@Nullable String>callWithRules(
            CodecRules.CURRENT, () -> findTransferDifference(codec, value));
    if (difference != null) {
      throw new IllegalArgumentException("Cannot encode the value without a change: " + difference);
    }
    return VersionDependence.markPayload(codec, value, type, payload);
  }

  /** Describes what a reader with the class of {@code value} would get changed, or returns null. */
  public static @Nullable String findTransferDifference(
      PayloadCodec codec, @Nullable Object value) {
    return value == null || isExactValue(codec, value, value.getClass())
        ? null
        : ValueComparison.findTransferDifference(codec, value);
  }

  /**
   * Returns whether {@code value} is known to decode unchanged as {@code type}, without a round
   * trip.
   */
  public static boolean isExactValue(PayloadCodec codec, Object value, Type type) {
    return codec.equals(JacksonCodec.DEFAULT)
        && value.getClass() == type
        && ExactRecords.isExactValue(value);
  }

  /**
   * Returns whether all strict versions of {@code codec} are known to decode {@code type} alike.
   */
  public static boolean isExactType(PayloadCodec codec, Type type) {
    return codec.equals(JacksonCodec.DEFAULT)
        && type instanceof Class<?> rawType
        && ExactRecords.isExactType(rawType);
  }

  /** Decodes {@code payload} with the default codec. */
  public static <T> @Nullable T decode(Payload payload, Class<T> type) {
    return decode(JacksonCodec.DEFAULT, payload, TypeToken.of(type));
  }

  /** Applies {@link PayloadCodec#decode}, or throws {@link PayloadDecodeException}. */
  public static <T> T decode(PayloadCodec codec, Payload payload, TypeToken<T> type) {
    return applyCodec(codec, payload, type, false);
  }

  /** Applies {@link PayloadCodec#decodeRecorded}, or throws {@link PayloadDecodeException}. */
  public static <T> T decodeRecorded(PayloadCodec codec, Payload payload, TypeToken<T> type) {
    return applyCodec(codec, payload, type, true);
  }

  public static PayloadDecodeException createDecodeException(
      TypeToken<?> type, @Nullable String reason, @Nullable Throwable cause) {
    return new PayloadDecodeException(
        "Cannot decode the payload as " + type + ": " + reason, cause);
  }

  public static EncodedValue toEncodedValue(Payload payload) {
    return EncodedValue.ofBuffer(
        payload.getData().asReadOnlyByteBuffer(), payload.getContentType());
  }

  public static Payload toPayload(EncodedValue value) {
    boolean isJson = value.getContentType().equals(EncodedValue.JSON_CONTENT_TYPE);
    return Payload.newBuilder()
        .setData(UnsafeByteOperations.unsafeWrap(value.getBytes()))
        .setContentType(isJson ? "" : value.getContentType())
        .build();
  }

  // Whether T admits null is the choice of the workflow's author.
  @SuppressWarnings({"NullAway", "unchecked"})
  private static <T> T applyCodec(
      PayloadCodec codec, Payload payload, TypeToken<T> token, boolean isRecorded) {
    Type type = token.getType();
    if (type == byte[].class) {
      return (T) payload.getData().toByteArray();
    }
    if (type == Void.class) {
      return null;
    }
    EncodedValue value = toEncodedValue(payload);
    if (type == EncodedValue.class) {
      return (T) value;
    }
    try {
      return (T) (isRecorded ? codec.decodeRecorded(value, type) : codec.decode(value, type));
    } catch (IOException | RuntimeException e) {
      throw e instanceof ForeignFailure foreign
          ? new PayloadDecodeException(foreign.getDetails().message(), null)
          : createDecodeException(token, e.getMessage(), e);
    }
  }
}
