package dev.mailrun.sdk;

/** A payload is not valid JSON for the requested type. */
public final class PayloadDecodeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  PayloadDecodeException(Class<?> type, String reason, Throwable cause) {
    super("Cannot decode the payload as " + type.getName() + ": " + reason, cause);
  }
}
