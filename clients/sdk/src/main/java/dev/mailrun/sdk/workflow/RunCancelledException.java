package dev.mailrun.sdk.workflow;

/**
 * The recorded cancellation of the run. A handler may catch it to run compensation steps. The run
 * then closes as cancelled, whether the handler returns, fails or throws it again.
 */
public final class RunCancelledException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates the exception. */
  public RunCancelledException(String runId) {
    super("run \"" + runId + "\" was cancelled");
  }
}
