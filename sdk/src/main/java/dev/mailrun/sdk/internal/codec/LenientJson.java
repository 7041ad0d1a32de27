package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.TypeToken;
import java.io.IOException;

/**
 * The decoding rules of workers that record no decoding errors. They tell whether the handler that
 * wrote such a history got an error or a value. No value that they produce reaches a handler.
 */
public final class LenientJson {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .addModule(new JavaTimeModule())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private LenientJson() {}

  public static boolean canDecode(Payload payload, TypeToken<?> type) {
    try {
      if (!payload.getData().isEmpty()) {
        MAPPER.readValue(payload.getData().toByteArray(), MAPPER.constructType(type.getType()));
      }
      return true;
    } catch (IOException | RuntimeException e) {
      return false;
    }
  }
}
