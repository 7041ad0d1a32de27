package dev.mailrun.sdk;

import dev.mailrun.protocol.RetryingStep;
import java.time.Instant;
import java.util.Optional;

/**
 * A step from the start of its backoff until its next attempt is recorded.
 *
 * @param lastFailure with at most 500 characters of the message, and no stack trace. It is empty if
 *     over 64 history entries of parallel steps follow the attempt
 * @param nextAttemptAt empty once the backoff has ended
 */
public record RetryingStepInfo(
    String name, Optional<FailureInfo> lastFailure, Optional<Instant> nextAttemptAt) {
  static RetryingStepInfo fromProto(RetryingStep step) {
    return new RetryingStepInfo(
        step.getName(),
        FailureInfo.fromProto(step.hasLastFailure(), step.getLastFailure()),
        RunInfo.toOptionalInstant(step.getNextAttemptAt()));
  }
}
