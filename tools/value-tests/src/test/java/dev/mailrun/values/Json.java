package dev.mailrun.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.internal.codec.CodecVersion;
import dev.mailrun.sdk.internal.codec.VersionedCodec;
import dev.mailrun.sdk.internal.migration.EarlierRules;
import java.io.IOException;

/** Encodes and decodes JSON text with the default codec. */
final class Json {
  private Json() {}

  static EncodedValue wrapText(String text) {
    return EncodedValue.ofBytes(text.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE);
  }

  static String encodeText(Object value) {
    return new String(EncodedValue.of(value).getBytes(), UTF_8);
  }

  static <T> T decodeText(String text, Class<T> type) {
    return wrapText(text).decode(type);
  }

  /** Decodes a new event of a run that 0.3.0 began. */
  static <T> T decodeInEarlierRun(String text, Class<T> type) throws IOException {
    return type.cast(createCodecOfEarlierRun().decode(wrapText(text), type));
  }

  static PayloadCodec createCodecOfEarlierRun() {
    return VersionedCodec.applyRules(
        JacksonCodec.DEFAULT, EarlierRules.selectRules(CodecVersion.CURRENT, true));
  }
}
