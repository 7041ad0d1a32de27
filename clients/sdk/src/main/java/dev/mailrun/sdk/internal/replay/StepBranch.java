package dev.mailrun.sdk.internal.replay;

import static dev.mailrun.protocol.StepFailures.CANCELLATION_TYPE;
import static dev.mailrun.protocol.StepFailures.CRASH_TYPE;
import static dev.mailrun.protocol.StepFailures.INTERRUPTION_TYPE;
import static dev.mailrun.protocol.StepFailures.WITHDRAWAL_TYPE;
import static dev.mailrun.protocol.StepFailures.countsAsAttempt;

import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.KeyContext;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.sdk.workflow.RetryAfterException;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A step between two attempts. It is immutable, so an attempt that outlives its timeout cannot
 * affect the handler.
 *
 * @param index the index within the parallel group
 * @param keyIndex the value of {@link StepKeys#allocateIndex}
 * @param keyContext the value of {@link StepKeys#createContext}
 * @param attempt the number of the next attempt, from 1
 */
record StepBranch(
    RunIdentity run,
    ValueConverter values,
    Step<?> step,
    int index,
    long keyIndex,
    @Nullable KeyContext keyContext,
    int attempt) {

  boolean matches(String name, long branchIndex) {
    return step.name().equals(name) && index == branchIndex;
  }

  /** Keeps the key of {@code last}, for which a rewritten loop may compute another index. */
  StepBranch toNextAttempt(StepEntry last) {
    long nextKeyIndex = last.hasKeyIndex() ? last.getKeyIndex() : keyIndex;
    int nextAttempt = countsAsAttempt(last) ? attempt + 1 : attempt;
    return new StepBranch(run, values, step, index, nextKeyIndex, keyContext, nextAttempt);
  }

  boolean hasLimit() {
    return step.options().rateLimit() != null || step.options().concurrencyLimit() != null;
  }

  /**
   * Returns the backoff that follows {@code failure}, the outcome of this attempt. A replay does
   * not compare it. The jitter derives from the attempt's identity, so that tests are repeatable.
   */
  long computeBackoffMillis(StepEntry failure) {
    if (failure.hasRetryAfterMs()) {
      return failure.getRetryAfterMs();
    }
    StepOptions options = step.options();
    double backoff = Math.scalb((double) Millis.roundUp(options.initialBackoff()), attempt - 1);
    long maxMillis = Math.min((long) backoff, Millis.roundUp(options.maxBackoff()));
    long seed = run.instanceId() + Objects.hash(step.name(), keyIndex, attempt);
    return maxMillis - new SplittableRandom(seed).nextLong(maxMillis / 2 + 1);
  }

  StepEntry createSuccess(@Nullable Object result) {
    try {
      return startEntry()
          .setResult(values.encodeStepResult(step.name(), result, step.resultType()))
          .setCodecVersion(values.getVersionMark())
          .build();
    } catch (ValueConverter.TooLargeException e) {
      // The side effect has happened, and repeating it would not make its result recordable.
      return createFailure(e, false);
    }
  }

  /** Only the first and the last attempt record a stack trace, which keeps long outages small. */
  StepEntry createFailure(Exception cause, boolean retryable) {
    boolean willRetry = retryable && attempt < step.options().maxAttempts();
    StepEntry.Builder entry = willRetry ? startRetriedEntry() : startEntry();
    if (willRetry && cause instanceof RetryAfterException retry) {
      entry.setRetryAfterMs(Millis.roundUp(retry.delay()));
    }
    Failure failure =
        willRetry && attempt > 1
            ? Failures.summarize(cause)
            : Failures.captureWithStackTrace(cause);
    return entry.setFailure(failure.toBuilder().setCountsAsAttempt(true)).build();
  }

  StepEntry createCancellation(String message) {
    return startRetriedEntry().setFailure(Failures.create(CANCELLATION_TYPE, message)).build();
  }

  /** Returns the outcome of an attempt that outlasted its worker. It counts as no attempt. */
  StepEntry createInterruption() {
    return createUncounted(INTERRUPTION_TYPE, "the attempt exceeded shutdownTimeout");
  }

  /** Returns the outcome of an attempt whose error fails the task. It counts as no attempt. */
  StepEntry createCrash() {
    return createUncounted(CRASH_TYPE, "the attempt ended with an error that failed the task");
  }

  /** Returns the outcome of an announced round that has not started. It counts as no attempt. */
  StepEntry createWithdrawal() {
    return createUnstarted("the worker had reached maxConcurrentTasks");
  }

  /**
   * Returns the outcome of an attempt that was too late for its permit. It counts as no attempt.
   */
  StepEntry createPermitExpiry() {
    return createUnstarted("the permit of the rate limit had expired");
  }

  private StepEntry createUnstarted(String message) {
    return startRetriedEntry().setFailure(Failures.create(WITHDRAWAL_TYPE, message)).build();
  }

  private StepEntry createUncounted(String type, String message) {
    return step.options().isAtMostOnce()
        ? startEntry()
            .setFailure(Failures.create(StepFailedException.OUTCOME_UNKNOWN, message))
            .build()
        : startRetriedEntry().setFailure(Failures.create(type, message)).build();
  }

  StepEntry createUnknownOutcome() {
    String message = "the step is at-most-once, and its worker was lost before it had a result";
    return startEntry()
        .setFailure(Failures.create(StepFailedException.OUTCOME_UNKNOWN, message))
        .build();
  }

  static <T> T decodeResult(ValueConverter values, Step<T> step, StepEntry entry) {
    if (entry.hasFailure()) {
      throw new StepFailedException(
          step.name(), entry.getFailure().getType(), entry.getFailure().getMessage());
    }
    return values.decodeStepResult(step.name(), entry, step.resultType());
  }

  private StepEntry.Builder startRetriedEntry() {
    return startEntry().setWillRetry(true).setKeyIndex(keyIndex);
  }

  private StepEntry.Builder startEntry() {
    StepEntry.Builder entry = StepEntry.newBuilder().setName(step.name()).setBranchIndex(index);
    return keyContext == null ? entry : entry.setKeyContext(keyContext);
  }
}
