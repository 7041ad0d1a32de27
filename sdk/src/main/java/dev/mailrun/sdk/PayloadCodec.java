package dev.mailrun.sdk;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.protocol.Payload;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Java values and payloads. A {@code byte[]} passes through unchanged, and every
 * other value is JSON as Jackson maps it. Unknown properties are ignored, so a sender may add
 * fields under live runs. Times are ISO 8601 strings.
 */
public final class PayloadCodec {
  private static final String BINARY_CONTENT_TYPE = "application/octet-stream";

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .addModule(new JavaTimeModule())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
          .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
          .build();

  private PayloadCodec() {}

  /**
   * Encodes {@code value}.
   *
   * @throws IllegalArgumentException if the value cannot be mapped to JSON
   */
  public static Payload encode(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return Payload.newBuilder()
          .setData(ByteString.copyFrom(bytes))
          .setContentType(BINARY_CONTENT_TYPE)
          .build();
    }
    try {
      byte[] json = MAPPER.writeValueAsBytes(value);
      return Payload.newBuilder().setData(UnsafeByteOperations.unsafeWrap(json)).build();
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("Cannot encode as JSON: " + e.getOriginalMessage(), e);
    }
  }

  /**
   * Decodes {@code payload}, whatever its content type. Unless {@code type} is {@code byte[]}, an
   * empty payload and JSON {@code null} decode to null, as does anything for {@link Void}.
   *
   * @throws PayloadDecodeException if the payload is not valid JSON for {@code type}
   */
  public static <T> @Nullable T decode(Payload payload, Class<T> type) {
    if (type == byte[].class) {
      return type.cast(payload.getData().toByteArray());
    }
    if (payload.getData().isEmpty() || type == Void.class) {
      return null;
    }
    try {
      return MAPPER.readValue(payload.getData().toByteArray(), type);
    } catch (JsonProcessingException e) {
      throw new PayloadDecodeException(type, e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new PayloadDecodeException(type, "invalid character encoding", e);
    }
  }
}
