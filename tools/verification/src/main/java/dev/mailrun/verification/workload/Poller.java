package dev.mailrun.verification.workload;

import dev.mailrun.sdk.OutcomeUnknownException;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.verification.trace.TrueTime;
import java.time.Duration;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Repeats each read until it returns true, or for one timeout. Once all reads have failed for that
 * long, it makes no further one, so an unavailable cluster does not cost a timeout for every run.
 */
final class Poller {
  static final int MAX_CONCURRENT_ID_COUNT = 500;

  private static final long POLL_INTERVAL_MILLIS = 250;

  private final long timeoutMillis;
  private volatile long lastAnswerMillis = TrueTime.getMillis();
  private volatile boolean clusterUnavailable;

  Poller(Duration timeout) {
    timeoutMillis = timeout.toMillis();
  }

  void pollAll(Stream<String> ids, Predicate<String> tryRead) throws InterruptedException {
    try (var tasks = new TaskGroup(MAX_CONCURRENT_ID_COUNT)) {
      for (Iterator<String> iterator = ids.iterator(); iterator.hasNext(); ) {
        String id = iterator.next();
        tasks.startTask(() -> pollUntilDone(() -> tryRead.test(id)));
      }
    }
  }

  void pollUntilDone(BooleanSupplier attempt) throws InterruptedException {
    long deadlineMillis = TrueTime.getMillis() + timeoutMillis;
    while (!clusterUnavailable) {
      // The last attempt starts after the deadline.
      boolean isLast = TrueTime.getMillis() > deadlineMillis;
      if (tryAttempt(attempt) || isLast) {
        return;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private boolean tryAttempt(BooleanSupplier attempt) {
    try {
      boolean isDone = attempt.getAsBoolean();
      lastAnswerMillis = TrueTime.getMillis();
      return isDone;
    } catch (RequestRefusedException | OutcomeUnknownException e) {
      if (TrueTime.getMillis() - lastAnswerMillis > timeoutMillis) {
        clusterUnavailable = true;
      }
      return false;
    }
  }
}
