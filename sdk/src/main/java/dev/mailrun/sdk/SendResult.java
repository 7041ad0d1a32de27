package dev.mailrun.sdk;

import dev.mailrun.protocol.CommandResult;

/**
 * The definite answer to a send. A send without one throws {@link OutcomeUnknownException}, so
 * "never stored" and "may be stored" cannot be confused.
 */
public sealed interface SendResult {
  /** The event is durable, at position {@code sequence} of the run's mailbox, counted from 1. */
  record Accepted(long sequence) implements SendResult {}

  /**
   * The run already has an event with this reference ID. This is also the answer when an internal
   * retry finds that the first attempt of this call was stored.
   *
   * @param sequence the position of the original event
   * @param conflict whether the name or payload differs from the original, which stands
   * @param runState the status of the run now
   */
  record Duplicate(long sequence, boolean conflict, RunState runState) implements SendResult {}

  /** This call stored nothing. {@link ErrorCode#isRetryable} tells whether to send again. */
  record Refused(ErrorCode code, String message) implements SendResult {}

  /**
   * Converts the definite answer of the wire protocol. It is public for the SDK's other packages.
   */
  static SendResult fromProto(CommandResult result) {
    return switch (result.getCode()) {
      case RESULT_CODE_ACCEPTED -> new Accepted(result.getSequence());
      case RESULT_CODE_DUPLICATE ->
          new Duplicate(
              result.getSequence(),
              result.getConflict(),
              RunState.fromProto(result.getRunStatus()));
      default -> new Refused(ErrorCode.fromProto(result.getCode()), result.getMessage());
    };
  }
}
