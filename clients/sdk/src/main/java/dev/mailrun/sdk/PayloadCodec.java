package dev.mailrun.sdk;

import java.io.IOException;
import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Java values and stored bytes. The default is {@link JacksonCodec#DEFAULT}. A
 * codec must be thread-safe and deterministic, and must throw instead of changing a value.
 *
 * <p>A {@code byte[]}, an {@link EncodedValue} and the type {@link Void} never reach a codec.
 */
public interface PayloadCodec {
  /**
   * Encodes {@code value}.
   *
   * @param type the declared type, or {@code Object.class} where the API declares none
   */
  EncodedValue encode(@Nullable Object value, Type type) throws IOException;

  /** Decodes what another program wrote, such as an event. It may ignore unknown fields. */
  @Nullable Object decode(EncodedValue value, Type type) throws IOException;

  /** Decodes an input or a step result. It should throw if {@code type} cannot hold all of it. */
  default @Nullable Object decodeRecorded(EncodedValue value, Type type) throws IOException {
    return decode(value, type);
  }
}
