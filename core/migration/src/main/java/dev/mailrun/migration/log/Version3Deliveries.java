package dev.mailrun.migration.log;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.outbox.DeliveryFence;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.SendEvent;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries of state machine version 3. A send names no instance. It counts as made at or
 * before its stamp, and does not find a receiver that started later.
 */
class Version3Deliveries extends DeliveryFence {
  Version3Deliveries(PartitionMetadata stored) {
    super(stored);
  }

  @Override
  public boolean bindsSends() {
    return false;
  }

  @Override
  public long createStamp(LogContext context) {
    return getClock(context).getMaxTrueTime();
  }

  @Override
  public void addressSend(SendEvent.Builder send, Run sender, LogContext context) {
    super.addressSend(send, sender, context);
    getClock(context).addEpochAfterDelivery(send, sender.record);
  }

  @Override
  public @Nullable CommandResult checkAddressee(Run run, SendEvent send) {
    boolean isStartedAfterSend =
        send.getDeliveryStamp() != 0
            && !send.hasStart()
            && send.getRemainingForwardCount() == 0
            && !run.record.getPrecedesRewind()
            && run.record.getStartedAt() > send.getDeliveryStamp();
    return isStartedAfterSend ? RunResults.RUN_NOT_FOUND : null;
  }

  @Override
  public @Nullable CommandResult checkNewEvent(Run run, SendEvent send, LogContext context) {
    if (send.getDeliveryStamp() == 0 || !getClock(context).isStartedInEpoch(run.record, send)) {
      return null;
    }
    // An attempt with another precedesTimeEpoch must not store the event after this answer.
    raiseFence(run, send);
    return RunResults.RUN_NOT_FOUND;
  }

  /** With an epoch, {@link #checkNewEvent} may have modified {@code run}. */
  @Override
  public boolean recordAnswer(Run run, Command command) {
    return super.recordAnswer(run, command) || command.getSend().getPrecedesTimeEpoch() != 0;
  }

  private static EarlierClock getClock(LogContext context) {
    return (EarlierClock) context.clock();
  }
}
