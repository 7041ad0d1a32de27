package dev.mailrun.sdk.workflow;

/** The receiver of {@link WorkflowContext#send} refused the event, which was never stored. */
public final class SendRefusedException extends TerminalException {
  private static final long serialVersionUID = 1;

  private final String code;

  /** Creates the exception from the recorded refusal. */
  public SendRefusedException(String runId, String eventName, String code) {
    super("run \"" + runId + "\" refused event \"" + eventName + "\": " + code);
    this.code = code;
  }

  /** Returns the code that the HTTP API uses for the refusal, such as {@code run_closed}. */
  public String code() {
    return code;
  }
}
