package dev.mailrun.engine.send;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.Membership;
import dev.mailrun.engine.key.Memberships;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DeliverKeyEvents;
import dev.mailrun.protocol.KeyAnswer;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.SendEvent;
import org.jspecify.annotations.Nullable;

/**
 * Stores the queued events of a key in the mailbox of a member. The member records how far it has
 * come in the queue, so a refusal also holds for every delayed attempt.
 */
public final class DeliverKeyEventsHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.NODE;
  }

  @Override
  public boolean addsData(Command command) {
    return command.getDeliverKeyEvents().getIsFanOut();
  }

  @Override
  public void validateCommand(Command command) {
    DeliverKeyEvents delivery = command.getDeliverKeyEvents();
    Checks.checkName("key", delivery.getKey());
    Checks.checkCount("events", delivery.getEventsCount(), Limits.MAX_OUTCOME_EVENTS);
    for (MailboxEvent event : delivery.getEventsList()) {
      Checks.checkName("referenceId", event.getReferenceId());
      Checks.checkSentName(event.getName());
      Checks.checkPayload("payload", event.getPayload());
    }
  }

  @Override
  public boolean mayReadItems(RunHandle handle) {
    return SendHandler.mayHaveSpilled(handle);
  }

  @Override
  public @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Command command, LogContext context) {
    DeliverKeyEvents delivery = command.getDeliverKeyEvents();
    return handle.createPrefetch(
        copy ->
            delivery
                .getEventsList()
                .forEach(
                    event -> SendHandler.readSendItems(copy.mailbox, createSend(delivery, event))));
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    DeliverKeyEvents delivery = command.getDeliverKeyEvents();
    if (delivery.getInstanceId() != run.record.getInstanceId()) {
      return Outcome.unchanged(RunResults.RUN_NOT_FOUND);
    }
    Membership membership = Memberships.findCurrent(run, delivery.getKey(), delivery.getClaimId());
    if (membership != null
        && run.record.getResetOrBuilder().getPendingOrBuilder().getReservesKeys()
        && delivery.getEventsCount() > 0) {
      // The reset decides which names are open, and whether the run takes any event.
      return Outcome.unchanged(Memberships.CLAIM_PENDING);
    }
    long firstPosition = membership == null ? Long.MAX_VALUE : membership.getQueuePosition();
    long position = firstPosition;
    KeyAnswer.Builder answer =
        KeyAnswer.newBuilder().setHasLeft(membership == null).setClosedAt(run.record.getClosedAt());
    for (MailboxEvent event : delivery.getEventsList()) {
      SendEvent send = createSend(delivery, event);
      boolean isDecided = event.getSequence() < position;
      position = Math.max(position, event.getSequence() + 1);
      answer.addSequences(
          isDecided && run.mailbox.findSequence(send.getReferenceId()) == 0
              ? 0
              : storeEvent(run, send, context));
    }
    if (membership != null && position != firstPosition) {
      Memberships.setMembership(run, membership.toBuilder().setQueuePosition(position));
    }
    return new Outcome(RunResults.OK.toBuilder().setKey(answer).build(), position != firstPosition);
  }

  /** Returns 0 for a refusal. The run may have a reference ID that the key has forgotten. */
  private static long storeEvent(Run run, SendEvent send, LogContext context) {
    CommandResult result =
        Sends.applySend(run, Command.newBuilder().setSend(send).build(), false, context);
    return result.getConflict() ? 0 : result.getSequence();
  }

  private static SendEvent createSend(DeliverKeyEvents delivery, MailboxEvent event) {
    return SendEvent.newBuilder()
        .setName(event.getName())
        .setReferenceId(Keys.formatReference(delivery.getKey(), event.getReferenceId()))
        .setPayload(event.getPayload())
        .build();
  }
}
