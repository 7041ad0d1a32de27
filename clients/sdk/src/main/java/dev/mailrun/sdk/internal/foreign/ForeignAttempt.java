package dev.mailrun.sdk.internal.foreign;

import java.util.OptionalLong;

/**
 * Further operations of the {@code StepContext}, for an attempt that starts only when another
 * process gets to it. Times are those of {@link System#nanoTime}.
 */
public interface ForeignAttempt {
  /** The step's function was not called, because its permit had expired. It is no attempt. */
  final class PermitExpiredException extends RuntimeException {}

  /** Suspends the timeout until {@link #markStarted}. Returns false if the step has none. */
  boolean suspendTimeout();

  /** Starts the timeout. */
  void markStarted(long nowNanos);

  /** Returns the last time at which the attempt may start, if it has a rate limit. */
  OptionalLong getPermitExpiryNanos();
}
