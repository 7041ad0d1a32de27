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
 */
public record ResendOptions(
    String targetRunId,
    @Nullable String eventName,
    @Nullable String startWorkflow,
    boolean forced) {
  /** Sends the event to the existing run {@code targetRunId}. */
  public static ResendOptions to(String targetRunId) {
    return new ResendOptions(targetRunId, null, null, false);
  }

  /** Replaces the name of the event. */
  public ResendOptions withEventName(String eventName) {
    return new ResendOptions(targetRunId, eventName, startWorkflow, forced);
  }

  /** Starts the target with {@code workflow} and no input, if it does not exist. */
  public ResendOptions withStartWorkflow(String workflow) {
    return new ResendOptions(targetRunId, eventName, workflow, forced);
  }

  /** Also re-sends an event that a handler received, whose effects may then repeat. */
  public ResendOptions withForce() {
    return new ResendOptions(targetRunId, eventName, startWorkflow, true);
  }

  ResendDeadLetter toProto(long sequence) {
    return ResendDeadLetter.newBuilder()
        .setSequence(sequence)
        .setTargetRunId(Names.requireValid("targetRunId", targetRunId))
        .setName(eventName == null ? "" : Names.requireValid("eventName", eventName))
        .setStartWorkflow(
            startWorkflow == null ? "" : Names.requireValid("startWorkflow", startWorkflow))
        .setForce(forced)
        .setRequestToken(ThreadLocalRandom.current().nextLong() | 1)
        .build();
  }
}
