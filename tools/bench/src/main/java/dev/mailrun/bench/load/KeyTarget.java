package dev.mailrun.bench.load;

import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.KeySendResult;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;

/**
 * The key by which an event is sent, and where the generator expects it. An event that precedes its
 * run's claim is buffered, and its answer has no sequence. The final check of the run confirms it.
 */
public record KeyTarget(String key, String runId, long expectedSequence) {
  SendResult convertResult(KeySendResult result) {
    return switch (result) {
      case KeySendResult.Accepted accepted ->
          checkRun(accepted.runId(), new SendResult.Accepted(accepted.sequence()));
      case KeySendResult.Queued _ -> new SendResult.Accepted(expectedSequence);
      case KeySendResult.Duplicate duplicate ->
          checkRun(
              duplicate.runId().orElse(runId),
              new SendResult.Duplicate(
                  duplicate.runId().isPresent() ? duplicate.sequence() : expectedSequence,
                  duplicate.conflict(),
                  RunState.RUNNING));
      case KeySendResult.Refused refused ->
          new SendResult.Refused(refused.code(), refused.message());
    };
  }

  /** The owner of an event reports every final refusal as a wrong answer. */
  private SendResult checkRun(String answeredRunId, SendResult result) {
    return answeredRunId.equals(runId)
        ? result
        : new SendResult.Refused(ErrorCode.INVALID_ARGUMENT, "reached " + answeredRunId);
  }
}
