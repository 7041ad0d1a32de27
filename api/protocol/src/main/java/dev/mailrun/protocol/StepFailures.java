package dev.mailrun.protocol;

/** The types of recorded step failures that the worker causes, and not the step's function. */
public final class StepFailures {
  public static final String INTERRUPTION_TYPE = "WorkerShutdown";
  public static final String CANCELLATION_TYPE = "Cancelled";
  public static final String CRASH_TYPE = "StepCrash";
  public static final String WITHDRAWAL_TYPE = "StepNotStarted";

  /** Replaces the attempts that a reset has discarded. */
  public static final String RESET_TYPE = "StepReset";

  private StepFailures() {}

  /** Returns whether {@code entry} counts toward {@code maxAttempts}. */
  public static boolean countsAsAttempt(StepEntry entry) {
    String type = entry.getFailure().getType();
    return !type.equals(INTERRUPTION_TYPE)
        && !type.equals(CANCELLATION_TYPE)
        && !type.equals(CRASH_TYPE)
        && !type.equals(WITHDRAWAL_TYPE)
        && !type.equals(RESET_TYPE);
  }
}
