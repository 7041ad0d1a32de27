package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.StepEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Executes attempts concurrently, each within its timeout. */
record AttemptExecutor(HandlerEnvironment environment) {
  private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The outcomes of a round, and the first error that one of its attempts has thrown. */
  record Round(List<StepEntry> entries, @Nullable Throwable error) {}

  /** An attempt that cannot time out until {@code elapsedNanos} after the start of its round. */
  private record Deadline(int index, long elapsedNanos) {}

  /**
   * Returns the outcomes in the order of {@code attempts}.
   *
   * @throws ExecutionException if every attempt has thrown an error, so that nothing is to record
   */
  Round executeAll(List<StepAttempt> attempts, StepSignals signals)
      throws InterruptedException, ExecutionException {
    if (attempts.size() == 1 && getTimeoutNanos(attempts.getFirst()) == Long.MAX_VALUE) {
      return new Round(List.of(attempts.getFirst().execute(environment.interceptors())), null);
    }
    List<FutureTask<StepEntry>> futures = new ArrayList<>(attempts.size());
    try {
      for (StepAttempt attempt : attempts) {
        futures.add(
            new FutureTask<>(
                () -> {
                  attempt.markStarted(getNanoTime());
                  return attempt.execute(environment.interceptors());
                }));
      }
      signals.setRoundInterrupter(() -> interruptUnfinished(attempts, futures));
      futures.forEach(environment.executor()::execute);
      return awaitRound(attempts, futures);
    } finally {
      signals.setRoundInterrupter(null);
      futures.forEach(future -> future.cancel(true));
    }
  }

  private Round awaitRound(List<StepAttempt> attempts, List<FutureTask<StepEntry>> futures)
      throws InterruptedException, ExecutionException {
    long startNanos = getNanoTime();
    var deadlines =
        new PriorityQueue<>(
            Comparator.comparingLong(Deadline::elapsedNanos).thenComparingInt(Deadline::index));
    for (int index = 0; index < attempts.size(); index++) {
      deadlines.add(new Deadline(index, getRemainingNanos(attempts.get(index))));
    }
    var entries = new StepEntry[attempts.size()];
    List<ExecutionException> errors = new ArrayList<>(0);
    while (!deadlines.isEmpty()) {
      Deadline deadline = deadlines.remove();
      int index = deadline.index();
      StepAttempt attempt = attempts.get(index);
      try {
        long waitNanos = deadline.elapsedNanos() - (getNanoTime() - startNanos);
        StepEntry entry = futures.get(index).get(waitNanos, TimeUnit.NANOSECONDS);
        entries[index] = attempt.isInterrupted() ? attempt.getBranch().createInterruption() : entry;
      } catch (CancellationException e) {
        entries[index] = attempt.getBranch().createInterruption();
      } catch (ExecutionException e) {
        errors.add(e);
        entries[index] = attempt.getBranch().createCrash();
      } catch (TimeoutException e) {
        long remainingNanos = getRemainingNanos(attempt);
        if (remainingNanos > 0) {
          long elapsedNanos = getNanoTime() - startNanos;
          deadlines.add(
              new Deadline(index, elapsedNanos + Math.max(remainingNanos, MIN_POLL_NANOS)));
        } else {
          entries[index] = expireAttempt(attempt, futures.get(index));
        }
      }
    }
    if (!errors.isEmpty() && errors.size() == attempts.size()) {
      throw errors.getFirst();
    }
    return new Round(List.of(entries), errors.isEmpty() ? null : errors.getFirst().getCause());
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

  private static StepEntry expireAttempt(StepAttempt attempt, FutureTask<StepEntry> future) {
    attempt.markTimedOut();
    future.cancel(true);
    StepBranch branch = attempt.getBranch();
    String message = "exceeded attemptTimeout " + branch.step().options().attemptTimeout();
    return branch.createFailure(new TimeoutException(message), true);
  }

  /** The timeout of an attempt does not count the time that it waits for a thread. */
  private long getRemainingNanos(StepAttempt attempt) {
    OptionalLong startNanos = attempt.getStartNanos();
    long nowNanos = getNanoTime();
    return getTimeoutNanos(attempt) - (nowNanos - startNanos.orElse(nowNanos));
  }

  private long getNanoTime() {
    return environment.nanoClock().getAsLong();
  }

  private static long getTimeoutNanos(StepAttempt attempt) {
    Duration timeout = attempt.getBranch().step().options().attemptTimeout();
    return timeout == null ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.convert(timeout);
  }
}
