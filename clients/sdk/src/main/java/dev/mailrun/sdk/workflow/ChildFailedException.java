package dev.mailrun.sdk.workflow;

/** A child run closed without a result. */
public final class ChildFailedException extends TerminalException {
  private static final long serialVersionUID = 1;

  private final boolean cancelled;

  /** Creates the exception from the child's recorded outcome. */
  public ChildFailedException(String runId, boolean cancelled, String reason) {
    super("child run \"" + runId + (cancelled ? "\" was cancelled: " : "\" failed: ") + reason);
    this.cancelled = cancelled;
  }

  /** Returns true if the child has the status cancelled, and false if it has the status failed. */
  public boolean isCancelled() {
    return cancelled;
  }
}
