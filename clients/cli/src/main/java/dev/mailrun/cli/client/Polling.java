package dev.mailrun.cli.client;

import dev.mailrun.cli.common.ExitCode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * Repeats an operation within a timeout. A retryable {@link ApiException} leads to another attempt,
 * and is thrown if it is the last result.
 */
public final class Polling {
  /** An operation that may call the API. */
  public interface Attempt<T> {
    T run() throws IOException, InterruptedException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was met within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Duration interval, Attempt<Boolean> condition)
      throws IOException, InterruptedException {
    return repeat(timeout, interval, condition, met -> met);
  }

  /** Returns the first result of {@code call}, which must be safe to repeat. */
  public static <T> T retryCall(Duration timeout, Duration interval, Attempt<T> call)
      throws IOException, InterruptedException {
    return repeat(timeout, interval, call, _ -> true);
  }

  /** Like {@link #retryCall} for a change. No refusal settles an attempt in doubt. */
  static <T> T retryChange(Duration timeout, Duration interval, Attempt<T> change)
      throws IOException, InterruptedException {
    var isInDoubt = new AtomicBoolean();
    try {
      return retryCall(
          timeout,
          interval,
          () -> {
            try {
              return change.run();
            } catch (ApiException e) {
              isInDoubt.compareAndSet(false, e.getExitCode() == ExitCode.OUTCOME_UNKNOWN);
              throw e;
            }
          });
    } catch (ApiException e) {
      throw isInDoubt.get() ? e.toUnknownOutcome() : e;
    }
  }

  private static <T> T repeat(
      Duration timeout, Duration interval, Attempt<T> attempt, Predicate<T> isFinal)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      boolean lastAttempt = System.nanoTime() - startNanos >= timeout.toNanos();
      try {
        T result = attempt.run();
        if (lastAttempt || isFinal.test(result)) {
          return result;
        }
      } catch (ApiException e) {
        if (lastAttempt || !e.isRetryable()) {
          throw e;
        }
      }
      Thread.sleep(interval);
    }
  }
}
