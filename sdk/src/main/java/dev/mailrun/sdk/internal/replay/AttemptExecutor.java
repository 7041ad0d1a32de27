package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.StepEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Executes attempts concurrently, each within its timeout. */
record AttemptExecutor(HandlerEnvironment environment) {
  /** Returns the outcomes in the order of {@code attempts}. */
  List<StepEntry> executeAll(List<StepAttempt> attempts)
      throws InterruptedException, ExecutionException {
    if (attempts.size() == 1 && getTimeoutNanos(attempts.getFirst()) == Long.MAX_VALUE) {
      return List.of(attempts.getFirst().execute());
    }
    List<FutureTask<StepEntry>> futures = new ArrayList<>(attempts.size());
    List<Integer> timeoutOrder = new ArrayList<>(attempts.size());
    long startNanos = environment.nanoClock().getAsLong();
    try {
      for (StepAttempt attempt : attempts) {
        timeoutOrder.add(futures.size());
        futures.add(new FutureTask<>(attempt::execute));
        environment.executor().execute(futures.getLast());
      }
      timeoutOrder.sort(Comparator.comparingLong(index -> getTimeoutNanos(attempts.get(index))));
      var entries = new StepEntry[attempts.size()];
      for (int index : timeoutOrder) {
        entries[index] = awaitAttempt(attempts.get(index), futures.get(index), startNanos);
      }
      return List.of(entries);
    } finally {
      futures.forEach(future -> future.cancel(true));
    }
  }

  private StepEntry awaitAttempt(StepAttempt attempt, FutureTask<StepEntry> future, long startNanos)
      throws InterruptedException, ExecutionException {
    long elapsedNanos = environment.nanoClock().getAsLong() - startNanos;
    try {
      return future.get(getTimeoutNanos(attempt) - elapsedNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      attempt.markTimedOut();
      future.cancel(true);
      StepBranch branch = attempt.getBranch();
      String message = "exceeded attemptTimeout " + branch.step().options().attemptTimeout();
      return branch.createFailure(new TimeoutException(message), true);
    }
  }

  private static long getTimeoutNanos(StepAttempt attempt) {
    Duration timeout = attempt.getBranch().step().options().attemptTimeout();
    return timeout == null ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.convert(timeout);
  }
}
