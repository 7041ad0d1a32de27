package dev.mailrun.sdk;

import dev.mailrun.protocol.DeadLetterDetail;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.MailboxEvent;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Why an event is a dead letter, and what has been done about it.
 *
 * @param decodeError the beginning of the error message, if the cause is {@link Cause#UNDECODABLE}
 * @param completedStepCount the steps that completed after the handler received the event, and
 *     before its next event wait
 * @param completedSteps the names of the first of those steps
 * @param acknowledged whether an operator acknowledged the event, or another run accepted it
 * @param resentToRunId the target of a re-send that is pending or accepted
 * @param resentSequence the event's sequence in that run, once it is accepted
 * @param refusedByRunId for a dead letter of a key, the open run that refused the event
 */
public record DeadLetterStatus(
    Cause cause,
    Optional<String> decodeError,
    long completedStepCount,
    List<String> completedSteps,
    boolean acknowledged,
    Optional<String> resentToRunId,
    OptionalLong resentSequence,
    Optional<String> refusedByRunId) {
  /** Describes a dead letter of a run. */
  public DeadLetterStatus(
      Cause cause,
      Optional<String> decodeError,
      long completedStepCount,
      List<String> completedSteps,
      boolean acknowledged,
      Optional<String> resentToRunId,
      OptionalLong resentSequence) {
    this(
        cause,
        decodeError,
        completedStepCount,
        completedSteps,
        acknowledged,
        resentToRunId,
        resentSequence,
        Optional.empty());
  }

  /** Except for {@link #UNREAD}, a handler may have received the event and acted on it. */
  public enum Cause {
    /** The run closed before a handler received the event, or no run of a key stored it. */
    UNREAD,
    /** The handler failed to decode the payload. */
    UNDECODABLE,
    /**
     * The last event wait or closeMailbox returned it, and the run failed or was terminated. Or the
     * outcome of its forward or re-send is unknown.
     */
    UNFINISHED
  }

  static Optional<DeadLetterStatus> fromProto(MailboxEvent event) {
    if (event.getState() != EventState.EVENT_STATE_DEAD_LETTER) {
      return Optional.empty();
    }
    DeadLetterDetail detail = event.getDeadLetter();
    Cause cause =
        switch (detail.getCause()) {
          case DEAD_LETTER_CAUSE_UNREAD -> Cause.UNREAD;
          case DEAD_LETTER_CAUSE_UNDECODABLE -> Cause.UNDECODABLE;
          case DEAD_LETTER_CAUSE_UNFINISHED, UNRECOGNIZED -> Cause.UNFINISHED;
        };
    return Optional.of(
        new DeadLetterStatus(
            cause,
            Optional.of(detail.getDecodeError()).filter(error -> !error.isEmpty()),
            detail.getCompletedSteps().getCount(),
            List.copyOf(detail.getCompletedSteps().getNamesList()),
            event.getAcknowledged(),
            Optional.of(detail.getResentToRunId()).filter(runId -> !runId.isEmpty()),
            detail.getResentSequence() == 0
                ? OptionalLong.empty()
                : OptionalLong.of(detail.getResentSequence()),
            Optional.of(detail.getRefusedByRunId()).filter(runId -> !runId.isEmpty())));
  }
}
