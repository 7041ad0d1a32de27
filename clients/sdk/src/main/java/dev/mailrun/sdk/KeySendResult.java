package dev.mailrun.sdk;

import java.util.Optional;

/**
 * The definite answer to a send to a key. A send without one throws {@link
 * OutcomeUnknownException}.
 */
public sealed interface KeySendResult {
  /** The event is durable in the mailbox of the key's holder, like one that was sent by run ID. */
  record Accepted(String runId, long sequence) implements KeySendResult {}

  /**
   * The event is durable at the key, and not yet in a mailbox. So it can still lose to a timeout.
   *
   * @param subscriberCount the runs that get it, or 0 if it is buffered for the next one
   */
  record Queued(int subscriberCount) implements KeySendResult {}

  /**
   * The reference ID was used with this key before, or by an internal retry of this call.
   *
   * @param runId the holder that has the original, which may have closed; empty if it is queued,
   *     has gone to subscribers, or has become a dead letter of the key
   * @param sequence the position of the original in that run, or 0
   * @param conflict whether the name or payload is known to differ from the original, which stands
   */
  record Duplicate(Optional<String> runId, long sequence, boolean conflict)
      implements KeySendResult {}

  /** This call stored nothing. {@link ErrorCode#isRetryable} tells whether to send again. */
  record Refused(ErrorCode code, String message) implements KeySendResult {}
}
