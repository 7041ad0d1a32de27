package dev.mailrun.sidecar;

import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadCodec;
import java.lang.reflect.Type;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes an event or a child's result to its bytes, which the host then decodes. If the host
 * fails, the call is repeated with a codec that fails too, so that the SDK applies its rules for
 * decoding errors. All other values are {@link EncodedValue}s, which bypass a codec.
 */
final class ReceivedValueCodec implements PayloadCodec {
  private static final ScopedValue<String> REJECTION = ScopedValue.newInstance();

  /** The Java type of all events and results of children. */
  record ReceivedValue(EncodedValue value) {}

  static EventKey<ReceivedValue> createKey(String eventName) {
    return EventKey.of(eventName, ReceivedValue.class);
  }

  /** Runs {@code decoding} such that it fails with {@code message}. */
  static ReceivedValue callWithRejection(String message, Supplier<ReceivedValue> decoding) {
    return ScopedValue.where(REJECTION, message).call(decoding::get);
  }

  @Override
  public EncodedValue encode(@Nullable Object value, Type type) {
    return ((ReceivedValue) Objects.requireNonNull(value)).value();
  }

  @Override
  public Object decode(EncodedValue value, Type type) {
    if (REJECTION.isBound()) {
      throw HostFailures.createRejection(REJECTION.get());
    }
    return new ReceivedValue(value);
  }
}
