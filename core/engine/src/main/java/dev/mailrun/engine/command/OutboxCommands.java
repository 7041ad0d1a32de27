package dev.mailrun.engine.command;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.StartRun;

/** Recognizes the commands that one run delivers to another. */
public final class OutboxCommands {
  private OutboxCommands() {}

  /** Returns whether {@code command} uses fields that only the outbox of a run may set. */
  public static boolean isOutboxCommand(Command command) {
    SendEvent send = command.getSend();
    return send.getTargetInstanceId() != 0
        || send.getRemainingForwardCount() != 0
        || send.getDeliveryStamp() != 0
        || send.hasTargetGeneration()
        || !send.getEarlierReferenceId().isEmpty()
        || command.hasClaimKey()
        || command.hasEraseLabels()
        || command.hasDeliverKeyEvents()
        || isOutboxStart(send.getStart())
        || isOutboxStart(command.getStart())
        || command.getCancel().hasParent()
        || command.getTerminate().hasParent();
  }

  private static boolean isOutboxStart(StartRun start) {
    return !start.getParentRunId().isEmpty()
        || start.getInstanceId() != 0
        || start.getDeliveryStamp() != 0;
  }
}
