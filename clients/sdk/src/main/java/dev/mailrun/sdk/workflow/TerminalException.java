package dev.mailrun.sdk.workflow;

/**
 * A failure that a retry cannot fix. Thrown by a step, it ends the step's retries. Thrown by a
 * handler, it fails the run.
 */
public class TerminalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates a failure whose {@code message} is recorded. */
  public TerminalException(String message) {
    super(message);
  }

  /** Creates a failure whose {@code message} and {@code cause} are recorded as text. */
  public TerminalException(String message, Throwable cause) {
    super(message, cause);
  }
}
