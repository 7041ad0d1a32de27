package dev.mailrun.sdk.workflow;

import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.StepLimits;
import dev.mailrun.sdk.Names;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The retry policy and timeout of a step. The backoff is a recorded sleep that doubles after each
 * failed attempt, so it occupies no worker and survives crashes. Jitter shortens each by up to
 * half.
 *
 * @param maxAttempts includes the first attempt
 * @param attemptTimeout after which an attempt is interrupted and counts as failed, or null
 * @param isCancellable see {@link #cancellable}
 * @param isAtMostOnce see {@link #atMostOnce}
 * @param rateLimit see {@link #withRateLimit}, or null
 * @param concurrencyLimit see {@link #withConcurrencyLimit}, or null
 */
public record StepOptions(
    int maxAttempts,
    Duration initialBackoff,
    Duration maxBackoff,
    @Nullable Duration attemptTimeout,
    boolean isCancellable,
    boolean isAtMostOnce,
    @Nullable RateLimit rateLimit,
    @Nullable ConcurrencyLimit concurrencyLimit) {
  /** See {@link StepOptions#withRateLimit}. */
  public record RateLimit(String name, double perSecond) {
    /** Validates the name and the range. */
    public RateLimit {
      Names.requireValid("the name of the rate limit", name);
      if (!StepLimits.hasValidValue(StepLimit.newBuilder().setPerSecond(perSecond).build())) {
        throw new IllegalArgumentException(
            "perSecond must be from 0.0001 to 1000000, but is " + perSecond);
      }
    }
  }

  /** See {@link StepOptions#withConcurrencyLimit}. */
  public record ConcurrencyLimit(String name, int count) {
    /** Validates the name and the range. */
    public ConcurrencyLimit {
      Names.requireValid("the name of the concurrency limit", name);
      if (!StepLimits.hasValidValue(StepLimit.newBuilder().setCount(count).build())) {
        throw new IllegalArgumentException("count must be from 1 to 1000000, but is " + count);
      }
    }
  }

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

  /** Creates options without limits. */
  public StepOptions(
      int maxAttempts,
      Duration initialBackoff,
      Duration maxBackoff,
      @Nullable Duration attemptTimeout,
      boolean isCancellable,
      boolean isAtMostOnce) {
    this(
        maxAttempts,
        initialBackoff,
        maxBackoff,
        attemptTimeout,
        isCancellable,
        isAtMostOnce,
        null,
        null);
  }

  /**
   * Returns a copy with another limit on failed attempts. An attempt whose worker is lost is not
   * counted and is repeated, even with a limit of 1; {@link #atMostOnce} prevents that.
   */
  public StepOptions withMaxAttempts(int maxAttempts) {
    return new StepOptions(
        maxAttempts,
        initialBackoff,
        maxBackoff,
        attemptTimeout,
        isCancellable,
        isAtMostOnce,
        rateLimit,
        concurrencyLimit);
  }

  /** Returns a copy with another backoff range. */
  public StepOptions withBackoff(Duration initialBackoff, Duration maxBackoff) {
    return new StepOptions(
        maxAttempts,
        initialBackoff,
        maxBackoff,
        attemptTimeout,
        isCancellable,
        isAtMostOnce,
        rateLimit,
        concurrencyLimit);
  }

  /** Returns a copy with another {@code attemptTimeout}. */
  public StepOptions withAttemptTimeout(Duration attemptTimeout) {
    return new StepOptions(
        maxAttempts,
        initialBackoff,
        maxBackoff,
        attemptTimeout,
        isCancellable,
        isAtMostOnce,
        rateLimit,
        concurrencyLimit);
  }

  /**
   * Returns a copy for a step that the run's cancellation skips, interrupts or stops retrying. It
   * then throws {@link RunCancelledException}, unless the interrupted attempt still returns.
   */
  public StepOptions cancellable() {
    return new StepOptions(
        maxAttempts,
        initialBackoff,
        maxBackoff,
        attemptTimeout,
        true,
        isAtMostOnce,
        rateLimit,
        concurrencyLimit);
  }

  /**
   * Returns a copy for a step that has one attempt, whose start is recorded first. If its worker is
   * lost, it fails with {@link StepFailedException#OUTCOME_UNKNOWN}.
   */
  public StepOptions atMostOnce() {
    return new StepOptions(
        1,
        initialBackoff,
        maxBackoff,
        attemptTimeout,
        isCancellable,
        true,
        rateLimit,
        concurrencyLimit);
  }

  /**
   * Returns a copy whose attempts count toward the rate limit {@code name}, over all workflows and
   * workers. No second has more than {@code 1.2 * perSecond + 1} of them starting. Runs wait about
   * in order, without a handler. It replaces an earlier rate limit of these options.
   */
  public StepOptions withRateLimit(String name, double perSecond) {
    return new StepOptions(
        maxAttempts,
        initialBackoff,
        maxBackoff,
        attemptTimeout,
        isCancellable,
        isAtMostOnce,
        new RateLimit(name, perSecond),
        concurrencyLimit);
  }

  /**
   * Like {@link #withRateLimit}, for at most {@code count} attempts in progress. An attempt stops
   * counting when its outcome is recorded, or when the lease of its lost worker ends.
   */
  public StepOptions withConcurrencyLimit(String name, int count) {
    return new StepOptions(
        maxAttempts,
        initialBackoff,
        maxBackoff,
        attemptTimeout,
        isCancellable,
        isAtMostOnce,
        rateLimit,
        new ConcurrencyLimit(name, count));
  }
}
