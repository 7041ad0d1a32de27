package dev.mailrun.sdk;

/** A run closed without a result: it failed, or was cancelled or terminated. */
public final class RunFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient RunInfo run;

  RunFailedException(RunInfo run) {
    super("The run is " + run.state() + run.failure().map(f -> ": " + f.message()).orElse(""));
    this.run = run;
  }

  public RunInfo getRun() {
    return run;
  }
}
