package dev.mailrun.sdk.workflow;

/**
 * The recorded failure of a step's last attempt. It has no cause, because the original exception
 * does not exist on replay.
 */
public final class StepFailedException extends TerminalException {
  private static final long serialVersionUID = 1;

  /** The {@link #failureType} of an at-most-once step that may or may not have had its effect. */
  public static final String OUTCOME_UNKNOWN = "OutcomeUnknown";

  private final String failureType;
  private final String failureMessage;

  /** Creates the exception from the recorded fields. */
  public StepFailedException(String stepName, String failureType, String failureMessage) {
    super("step \"" + stepName + "\" failed with " + failureType + ": " + failureMessage);
    this.failureType = failureType;
    this.failureMessage = failureMessage;
  }

  /** Returns the class name of the exception that the step threw, or {@link #OUTCOME_UNKNOWN}. */
  public String failureType() {
    return failureType;
  }

  /** Returns the message of the exception that the step threw. */
  public String failureMessage() {
    return failureMessage;
  }
}
