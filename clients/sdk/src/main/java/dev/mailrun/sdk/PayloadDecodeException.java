package dev.mailrun.sdk;

import org.jspecify.annotations.Nullable;

/** A payload is not a value of the requested type. The message names the type and the field. */
public final class PayloadDecodeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates an exception. One that a handler receives has no cause, as on its replays. */
  public PayloadDecodeException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
