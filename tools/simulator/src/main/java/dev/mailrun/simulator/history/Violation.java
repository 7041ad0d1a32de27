package dev.mailrun.simulator.history;

/** Reports that the system broke a promise. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  /** {@code promise} is P1 to P8, or the name of another property. */
  public Violation(String promise, String description) {
    super(promise + ": " + description);
  }

  public Violation(String promise, String description, Throwable cause) {
    super(promise + ": " + description + ": " + cause, cause);
  }
}
