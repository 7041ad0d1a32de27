package dev.mailrun.sdk;

import dev.mailrun.protocol.DeadLetter;

/**
 * An accepted event that no handler finished acting on. It is kept until it is acknowledged or
 * re-sent.
 *
 * @param runId for a dead letter of a key, {@code mailrun:key:} and the key. Its workflow is empty
 */
public record DeadLetterInfo(String runId, String workflow, EventInfo event) {
  static DeadLetterInfo fromProto(DeadLetter letter) {
    return new DeadLetterInfo(
        letter.getRunId(), letter.getWorkflow(), EventInfo.fromProto(letter.getEvent()));
  }
}
