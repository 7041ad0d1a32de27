package dev.mailrun.sdk.internal.migration;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.internal.codec.EmptyOptionals;
import dev.mailrun.sdk.internal.codec.JsonFactories;
import dev.mailrun.sdk.internal.codec.Payloads;
import org.jspecify.annotations.Nullable;

/** The decoding rules of {@link CodecVersion#LENIENT}, whose workers record no decoding errors. */
final class LenientJson {
  private static final PayloadCodec ORIGINAL = new JacksonCodec(createMapperBuilder().build());

  /**
   * Returns the values of those rules for a payload that strict decoding also accepts. They differ
   * only in that a missing {@code Optional}, which a deploy may have added, is empty and not null.
   */
  static final PayloadCodec CODEC =
      new JacksonCodec(
          createMapperBuilder()
              .addModules(
                  new Jdk8Module(),
                  new SimpleModule().setDeserializerModifier(new EmptyOptionals()))
              .build());

  private LenientJson() {}

  /** Returns the error that a worker with these rules gets for {@code payload}, or null. */
  static @Nullable PayloadDecodeException findError(Payload payload, TypeToken<?> type) {
    try {
      if (!payload.getData().isEmpty()) {
        var unused = Payloads.decode(ORIGINAL, payload, type);
      }
      return null;
    } catch (PayloadDecodeException e) {
      return e;
    }
  }

  private static JsonMapper.Builder createMapperBuilder() {
    return JsonMapper.builder(JsonFactories.createBuilder().build())
        .addModule(new JavaTimeModule())
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE);
  }
}
