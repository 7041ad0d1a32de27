package dev.mailrun.simulator.history;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.simulator.runtime.Scheduler;

/** One call of a sender. Its result is UNKNOWN until an answer arrives. */
public final class SendAttempt {
  final String name;
  final String referenceId;
  final long invokedNanos;

  /** What some client had learned about the run before this call. */
  final RunProgress knownProgress;

  CommandResult result = CommandResult.newBuilder().setCode(ResultCode.RESULT_CODE_UNKNOWN).build();
  long answeredNanos = Long.MAX_VALUE;

  SendAttempt(String name, String referenceId, long invokedNanos, RunProgress knownProgress) {
    this.name = name;
    this.referenceId = referenceId;
    this.invokedNanos = invokedNanos;
    this.knownProgress = knownProgress;
  }

  /** Returns the payload of every send with this name and reference ID. */
  public static String createPayload(String name, String referenceId) {
    // One payload in eight is too large to be stored inside the run's record. One in 32 is inside
    // only while the run has few of its size.
    int sizeClass = referenceId.hashCode() & 31;
    int paddingLength = sizeClass % 8 == 0 ? 4_100 : sizeClass == 1 ? 3_000 : 0;
    return name + "/" + referenceId + ".".repeat(paddingLength);
  }

  boolean hasCode(ResultCode code) {
    return result.getCode() == code;
  }

  boolean isAcknowledged() {
    return hasCode(ResultCode.RESULT_CODE_ACCEPTED) || hasCode(ResultCode.RESULT_CODE_DUPLICATE);
  }

  @Override
  public String toString() {
    return "send of %s/%s at %s (%s, sequence %d)"
        .formatted(
            name,
            referenceId,
            Scheduler.formatTime(invokedNanos),
            result.getCode(),
            result.getSequence());
  }
}
