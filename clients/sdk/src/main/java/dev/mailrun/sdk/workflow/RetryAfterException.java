package dev.mailrun.sdk.workflow;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Fails an attempt of a step, and replaces the backoff that follows it, as for a response with a
 * {@code Retry-After} header. The attempt counts toward {@link StepOptions#maxAttempts}. The delay
 * has no jitter, and may exceed {@link StepOptions#maxBackoff}.
 */
public class RetryAfterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Duration delay;

  /** Creates a failure after which the step waits for {@code delay}. A negative one counts as 0. */
  public RetryAfterException(Duration delay) {
    this(delay, null);
  }

  /** Also records {@code cause} as text. */
  public RetryAfterException(Duration delay, @Nullable Throwable cause) {
    super("retry after " + delay, cause);
    this.delay = delay.isNegative() ? Duration.ZERO : delay;
  }

  /** Returns the time until the next attempt. */
  public Duration delay() {
    return delay;
  }
}
