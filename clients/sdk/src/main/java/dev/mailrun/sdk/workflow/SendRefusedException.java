package dev.mailrun.sdk.workflow;

/** The receiver of {@link WorkflowContext#send} refused the event, which was never stored. */
public final class SendRefusedException extends TerminalException {
  private static final long serialVersionUID = 1;

  private final String code;

  /** Creates the exception from the recorded refusal. */
  public SendRefusedException(String runId, String eventName, String code) {
    this("run \"" + runId + "\" refused event \"" + eventName + "\": " + code, code);
  }

  private SendRefusedException(String message, String code) {
    super(message);
    this.code = code;
  }

  /** Creates the exception from the recorded refusal of {@link WorkflowContext#sendToKey}. */
  public static SendRefusedException forKey(String key, String eventName, String code) {
    return new SendRefusedException(
        "event \"" + eventName + "\" to key \"" + key + "\" was refused: " + code, code);
  }

  /** Returns the code that the HTTP API uses for the refusal, such as {@code run_closed}. */
  public String code() {
    return code;
  }
}
