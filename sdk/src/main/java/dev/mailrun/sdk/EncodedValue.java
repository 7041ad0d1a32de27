package dev.mailrun.sdk;

import dev.mailrun.protocol.Payload;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A stored input, result or event payload, which is decoded on request. */
public final class EncodedValue {
  private final Payload payload;

  private EncodedValue(Payload payload) {
    this.payload = payload;
  }

  /** Encodes {@code value} as the SDK does, for example to build a {@link RunInfo} in a test. */
  public static EncodedValue of(@Nullable Object value) {
    return new EncodedValue(PayloadCodec.encode(value));
  }

  static Optional<EncodedValue> fromProto(boolean present, Payload payload) {
    return present ? Optional.of(new EncodedValue(payload)) : Optional.empty();
  }

  /**
   * Decodes the value. {@code byte[].class} returns the stored bytes.
   *
   * @throws PayloadDecodeException if the value is not valid JSON for {@code type}
   */
  public <T> @Nullable T decode(Class<T> type) {
    return PayloadCodec.decode(payload, type);
  }

  public String getContentType() {
    return payload.getContentType().isEmpty() ? "application/json" : payload.getContentType();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedValue value && payload.equals(value.payload);
  }

  @Override
  public int hashCode() {
    return payload.hashCode();
  }

  @Override
  public String toString() {
    return "EncodedValue[" + payload.getData().size() + " bytes]";
  }
}
