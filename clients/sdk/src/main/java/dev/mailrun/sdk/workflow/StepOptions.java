package dev.mailrun.sdk.workflow;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The retry policy and timeout of a step. The backoff is a recorded sleep that doubles after each
 * failed attempt, so it occupies no worker and survives crashes.
 *
 * @param maxAttempts includes the first attempt
 * @param attemptTimeout after which an attempt is interrupted and counts as failed, or null
 * @param isCancellable see {@link #cancellable}
 * @param isAtMostOnce see {@link #atMostOnce}
 */
public record StepOptions(
    int maxAttempts,
    Duration initialBackoff,
    Duration maxBackoff,
    @Nullable Duration attemptTimeout,
    boolean isCancellable,
    boolean isAtMostOnce) {
  /** Retries indefinitely with a backoff from 1 second to 10 minutes, and has no timeout. */
  public static final StepOptions DEFAULT =
      new StepOptions(
          Integer.MAX_VALUE, Duration.ofSeconds(1), Duration.ofMinutes(10), null, false, false);

  /** Validates the ranges. */
  public StepOptions {
    if (maxAttempts < 1) {
      throw new IllegalArgumentException("maxAttempts must be at least 1, but is " + maxAttempts);
    }
    if (isAtMostOnce && maxAttempts != 1) {
      throw new IllegalArgumentException(
          "maxAttempts of an at-most-once step must be 1, but is " + maxAttempts);
    }
    if (!initialBackoff.isPositive() || maxBackoff.compareTo(initialBackoff) < 0) {
      throw new IllegalArgumentException(
          "initialBackoff %s must be positive and at most maxBackoff %s"
              .formatted(initialBackoff, maxBackoff));
    }
    if (attemptTimeout != null && !attemptTimeout.isPositive()) {
      throw new IllegalArgumentException(
          "attemptTimeout must be positive, but is " + attemptTimeout);
    }
  }

  /**
   * Returns a copy with another limit on failed attempts. An attempt whose worker is lost is not
   * counted and is repeated, even with a limit of 1; {@link #atMostOnce} prevents that.
   */
  public StepOptions withMaxAttempts(int maxAttempts) {
    return new StepOptions(
        maxAttempts, initialBackoff, maxBackoff, attemptTimeout, isCancellable, isAtMostOnce);
  }

  /** Returns a copy with another backoff range. */
  public StepOptions withBackoff(Duration initialBackoff, Duration maxBackoff) {
    return new StepOptions(
        maxAttempts, initialBackoff, maxBackoff, attemptTimeout, isCancellable, isAtMostOnce);
  }

  /** Returns a copy with another {@code attemptTimeout}. */
  public StepOptions withAttemptTimeout(Duration attemptTimeout) {
    return new StepOptions(
        maxAttempts, initialBackoff, maxBackoff, attemptTimeout, isCancellable, isAtMostOnce);
  }

  /**
   * Returns a copy for a step that the run's cancellation skips, interrupts or stops retrying. It
   * then throws {@link RunCancelledException}, unless the interrupted attempt still returns.
   */
  public StepOptions cancellable() {
    return new StepOptions(
        maxAttempts, initialBackoff, maxBackoff, attemptTimeout, true, isAtMostOnce);
  }

  /**
   * Returns a copy for a step that has one attempt, whose start is recorded first. If its worker is
   * lost, it fails with {@link StepFailedException#OUTCOME_UNKNOWN}.
   */
  public StepOptions atMostOnce() {
    return new StepOptions(1, initialBackoff, maxBackoff, attemptTimeout, isCancellable, true);
  }
}
