package dev.mailrun.sdk.internal.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.protocol.StepEntry;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import java.util.UUID;

/**
 * A step between two attempts. It is immutable, so an attempt that outlives its timeout cannot
 * affect the handler.
 *
 * @param index the index within the parallel group
 * @param keyPosition the position of the first attempt, not counting version markers, which a
 *     deployment may insert before a step that has started but has no result yet
 * @param attempt the number of the next attempt, from 1
 */
record StepBranch(
    RunIdentity run, ValueConverter values, Step<?> step, int index, int keyPosition, int attempt)
    implements StepContext {

  @Override
  public String idempotencyKey() {
    String identity =
        run.instanceId() + "/" + run.generation() + "/" + keyPosition + "/" + run.runId().length();
    return UUID.nameUUIDFromBytes((identity + "/" + run.runId() + step.name()).getBytes(UTF_8))
        .toString();
  }

  StepBranch toNextAttempt() {
    return new StepBranch(run, values, step, index, keyPosition, attempt + 1);
  }

  /** Returns the backoff that follows a failure of this attempt. */
  long computeBackoffMillis() {
    StepOptions options = step.options();
    double backoff = Math.scalb((double) Millis.roundUp(options.initialBackoff()), attempt - 1);
    return Math.min((long) backoff, Millis.roundUp(options.maxBackoff()));
  }

  /** Performs the attempt. Only an {@link Error} and the failure of a round trip propagate. */
  StepEntry execute() {
    Object result;
    try {
      result = step.function().execute(this);
    } catch (Exception e) {
      return createFailure(e, !(e instanceof TerminalException));
    }
    try {
      return startEntry()
          .setResult(values.encodeStepResult(step.name(), result, step.resultType()))
          .build();
    } catch (ValueConverter.TooLargeException e) {
      // The side effect has happened, and repeating it would not make its result recordable.
      return createFailure(e, false);
    }
  }

  /** Only the first and the last attempt record a stack trace, which keeps long outages small. */
  StepEntry createFailure(Exception cause, boolean retryable) {
    boolean willRetry = retryable && attempt < step.options().maxAttempts();
    return startEntry()
        .setFailure(
            willRetry && attempt > 1
                ? Failures.summarize(cause)
                : Failures.captureWithStackTrace(cause))
        .setWillRetry(willRetry)
        .build();
  }

  static <T> T decodeResult(ValueConverter values, Step<T> step, StepEntry entry) {
    if (entry.hasFailure()) {
      throw new StepFailedException(
          step.name(), entry.getFailure().getType(), entry.getFailure().getMessage());
    }
    return values.decodeStepResult(step.name(), entry.getResult(), step.resultType());
  }

  private StepEntry.Builder startEntry() {
    return StepEntry.newBuilder().setName(step.name()).setBranchIndex(index);
  }
}
