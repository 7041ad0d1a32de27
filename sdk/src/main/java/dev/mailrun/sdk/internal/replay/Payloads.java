package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.PayloadCodec;
import org.jspecify.annotations.Nullable;

/** Applies {@link PayloadCodec} to a handler's values, with the size limit of the node. */
final class Payloads {
  /** A value exceeds {@link Limits#MAX_PAYLOAD_BYTES}. */
  static final class TooLargeException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private TooLargeException(String description, int sizeBytes) {
      super(description + " has " + sizeBytes + " bytes; the limit is " + Limits.MAX_PAYLOAD_BYTES);
    }
  }

  private Payloads() {}

  static Payload encode(String description, @Nullable Object value) {
    Payload payload = PayloadCodec.encode(value);
    if (payload.getData().size() > Limits.MAX_PAYLOAD_BYTES) {
      throw new TooLargeException(description, payload.getData().size());
    }
    return payload;
  }

  @SuppressWarnings("NullAway") // Whether T admits null is the choice of the workflow's author.
  static <T> T decode(Payload payload, Class<T> type) {
    return PayloadCodec.decode(payload, type);
  }
}
