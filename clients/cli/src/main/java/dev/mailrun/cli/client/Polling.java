package dev.mailrun.cli.client;

import java.io.IOException;
import java.time.Duration;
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
