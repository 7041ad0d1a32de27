package dev.mailrun.sdk;

import dev.mailrun.protocol.DeadLetter;

/**
 * An accepted event that no handler finished acting on. It is kept until it is acknowledged or
 * re-sent.
 */
public record DeadLetterInfo(String runId, String workflow, EventInfo event) {
  static DeadLetterInfo fromProto(DeadLetter letter) {
    return new DeadLetterInfo(
        letter.getRunId(), letter.getWorkflow(), EventInfo.fromProto(letter.getEvent()));
  }
}
