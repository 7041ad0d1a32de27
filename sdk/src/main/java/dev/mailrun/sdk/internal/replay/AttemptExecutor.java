package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.StepEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Executes attempts concurrently, each within its timeout. */
record AttemptExecutor(HandlerEnvironment environment) {
  /** Returns the outcomes in the order of {@code attempts}. */
  List<StepEntry> executeAll(List<StepAttempt> attempts, StepSignals signals)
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
      signals.setRoundInterrupter(() -> interruptUnfinished(attempts, futures));
      timeoutOrder.sort(Comparator.comparingLong(index -> getTimeoutNanos(attempts.get(index))));
      var entries = new StepEntry[attempts.size()];
      for (int index : timeoutOrder) {
        entries[index] = awaitAttempt(attempts.get(index), futures.get(index), startNanos);
      }
      return List.of(entries);
    } finally {
      signals.setRoundInterrupter(null);
      futures.forEach(future -> future.cancel(true));
    }
  }

  /** Returns false, and changes nothing, if no attempt has finished. */
  private static boolean interruptUnfinished(
      List<StepAttempt> attempts, List<FutureTask<StepEntry>> futures) {
    if (futures.stream().noneMatch(FutureTask::isDone)) {
      return false;
    }
    for (int index = 0; index < futures.size(); index++) {
      if (!futures.get(index).isDone()) {
        attempts.get(index).markInterrupted();
        futures.get(index).cancel(true);
      }
    }
    return true;
  }

  private StepEntry awaitAttempt(StepAttempt attempt, FutureTask<StepEntry> future, long startNanos)
      throws InterruptedException, ExecutionException {
    long elapsedNanos = environment.nanoClock().getAsLong() - startNanos;
    try {
      StepEntry entry = future.get(getTimeoutNanos(attempt) - elapsedNanos, TimeUnit.NANOSECONDS);
      return attempt.isInterrupted() ? attempt.getBranch().createInterruption() : entry;
    } catch (CancellationException e) {
      return attempt.getBranch().createInterruption();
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
