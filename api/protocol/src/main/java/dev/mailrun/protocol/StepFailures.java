package dev.mailrun.protocol;

import java.util.Set;

/** The types of recorded step failures that the worker causes, and not the step's function. */
public final class StepFailures {
  public static final String INTERRUPTION_TYPE = "WorkerShutdown";
  public static final String CANCELLATION_TYPE = "Cancelled";
  public static final String CRASH_TYPE = "StepCrash";
  public static final String WITHDRAWAL_TYPE = "StepNotStarted";

  /** Replaces the attempts that a reset has discarded. */
  public static final String RESET_TYPE = "StepReset";

  /** The first state machine version with {@link Failure#getCountsAsAttempt}. */
  public static final int FIRST_FLAG_VERSION = 5;

  private static final Set<String> UNCOUNTED_TYPES =
      Set.of(INTERRUPTION_TYPE, CANCELLATION_TYPE, CRASH_TYPE, WITHDRAWAL_TYPE, RESET_TYPE);

  private StepFailures() {}

  /** Returns whether {@code entry} counts toward {@code maxAttempts}. */
  public static boolean countsAsAttempt(StepEntry entry) {
    Failure failure = entry.getFailure();
    return failure.getCountsAsAttempt() || !UNCOUNTED_TYPES.contains(failure.getType());
  }

  /** Returns whether {@code entry} records an attempt that has not started. */
  public static boolean isWithdrawal(StepEntry entry) {
    return entry.getFailure().getType().equals(WITHDRAWAL_TYPE) && !countsAsAttempt(entry);
  }
}
