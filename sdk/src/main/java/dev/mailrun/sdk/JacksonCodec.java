package dev.mailrun.sdk;

import dev.mailrun.sdk.internal.codec.LenientJson;
import java.io.IOException;
import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/** Maps values to JSON with Jackson. */
public final class JacksonCodec implements PayloadCodec {
  public static final JacksonCodec DEFAULT = new JacksonCodec();

  private JacksonCodec() {}

  @Override
  public EncodedValue encode(@Nullable Object value, Type type) throws IOException {
    return new EncodedValue(LenientJson.MAPPER.writeValueAsBytes(value), "");
  }

  @Override
  public @Nullable Object decode(EncodedValue value, Type type) throws IOException {
    byte[] json = value.getSharedBytes();
    return json.length == 0
        ? null
        : LenientJson.MAPPER.readValue(json, LenientJson.MAPPER.constructType(type));
  }
}
