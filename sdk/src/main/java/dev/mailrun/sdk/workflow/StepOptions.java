package dev.mailrun.sdk.workflow;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The retry policy and timeout of a step. The backoff is a recorded sleep that doubles after each
 * failed attempt, so it occupies no worker and survives crashes.
 *
 * @param maxAttempts includes the first attempt
 * @param attemptTimeout after which an attempt is interrupted and counts as failed, or null
 */
public record StepOptions(
    int maxAttempts,
    Duration initialBackoff,
    Duration maxBackoff,
    @Nullable Duration attemptTimeout) {
  /** Retries indefinitely with a backoff from 1 second to 10 minutes, and has no timeout. */
  public static final StepOptions DEFAULT =
      new StepOptions(Integer.MAX_VALUE, Duration.ofSeconds(1), Duration.ofMinutes(10), null);

  /** Validates the ranges. */
  public StepOptions {
    if (maxAttempts < 1) {
      throw new IllegalArgumentException("maxAttempts must be at least 1, but is " + maxAttempts);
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

  /** Returns a copy with another {@code maxAttempts}; 1 disables retries. */
  public StepOptions withMaxAttempts(int maxAttempts) {
    return new StepOptions(maxAttempts, initialBackoff, maxBackoff, attemptTimeout);
  }

  /** Returns a copy with another backoff range. */
  public StepOptions withBackoff(Duration initialBackoff, Duration maxBackoff) {
    return new StepOptions(maxAttempts, initialBackoff, maxBackoff, attemptTimeout);
  }

  /** Returns a copy with another {@code attemptTimeout}. */
  public StepOptions withAttemptTimeout(Duration attemptTimeout) {
    return new StepOptions(maxAttempts, initialBackoff, maxBackoff, attemptTimeout);
  }
}
