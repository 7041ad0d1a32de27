package dev.mailrun.sdk;

import dev.mailrun.protocol.ResendDeadLetter;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Where and how {@link MailrunClient#resendDeadLetter} sends an event.
 *
 * @param eventName null to keep the event's name
 * @param startWorkflow null if the target must exist
 * @param forced whether an event that a handler received may be re-sent
 * @param duplicateForced whether the target may get it beside an equal event; see {@link
 *     #withForceDuplicate}
 */
public record ResendOptions(
    String targetRunId,
    @Nullable String eventName,
    @Nullable String startWorkflow,
    boolean forced,
    boolean duplicateForced) {
  /** Creates options without {@code duplicateForced}. */
  public ResendOptions(
      String targetRunId,
      @Nullable String eventName,
      @Nullable String startWorkflow,
      boolean forced) {
    this(targetRunId, eventName, startWorkflow, forced, false);
  }

  /** Sends the event to the existing run {@code targetRunId}. */
  public static ResendOptions to(String targetRunId) {
    return new ResendOptions(targetRunId, null, null, false);
  }

  /** Replaces the name of the event. */
  public ResendOptions withEventName(String eventName) {
    return new ResendOptions(targetRunId, eventName, startWorkflow, forced, duplicateForced);
  }

  /** Starts the target with {@code workflow} and no input, if it does not exist. */
  public ResendOptions withStartWorkflow(String workflow) {
    return new ResendOptions(targetRunId, eventName, workflow, forced, duplicateForced);
  }

  /** Also re-sends an event that a handler received, whose effects may then repeat. */
  public ResendOptions withForce() {
    return new ResendOptions(targetRunId, eventName, startWorkflow, true, duplicateForced);
  }

  /**
   * Stores the event although the target has one with the same reference ID, name and payload. For
   * a dead letter from before 0.3.0 that is otherwise refused, since that event may be a re-send
   * which 0.1.0 did not record.
   */
  public ResendOptions withForceDuplicate() {
    return new ResendOptions(targetRunId, eventName, startWorkflow, forced, true);
  }

  ResendDeadLetter toProto(long sequence) {
    return ResendDeadLetter.newBuilder()
        .setSequence(sequence)
        .setTargetRunId(Names.requireValid("targetRunId", targetRunId))
        .setName(eventName == null ? "" : Names.requireValid("eventName", eventName))
        .setStartWorkflow(
            startWorkflow == null ? "" : Names.requireValid("startWorkflow", startWorkflow))
        .setForce(forced)
        .setForceDuplicate(duplicateForced)
        .setRequestToken(ThreadLocalRandom.current().nextLong() | 1)
        .build();
  }
}
