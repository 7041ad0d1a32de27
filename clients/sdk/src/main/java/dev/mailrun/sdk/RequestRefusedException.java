package dev.mailrun.sdk;

/** A request other than a send was refused. It changed nothing. */
public final class RequestRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  RequestRefusedException(ErrorCode code, String message) {
    // A stack trace would cost more than the request, when the client has the least time for it.
    super(
        message.isEmpty() ? code.name() : code + ": " + message,
        null,
        true,
        code != ErrorCode.OVERLOADED);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}
