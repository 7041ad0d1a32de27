package dev.mailrun.sdk;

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
   * @param conflict whether the name or payload is known to differ from the original, which stands;
   *     see {@link MailrunClient.Builder#failOnUnknownConflict}
   * @param runState the status of the run now
   */
  record Duplicate(long sequence, boolean conflict, RunState runState) implements SendResult {}

  /** This call stored nothing. {@link ErrorCode#isRetryable} tells whether to send again. */
  record Refused(ErrorCode code, String message) implements SendResult {}
}
