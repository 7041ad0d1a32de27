package dev.mailrun.engine.erasure;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Slots;

/** Removes an erased run's labels from the changes that this partition has recorded. */
public final class EraseLabelsHandler implements CommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.NODE;
  }

  @Override
  public void validateCommand(Command command) {
    Checks.check(
        Slots.computeSlot(command.getRunId()) == command.getEraseLabels().getLink().getSlot(),
        "runId is not in the slot of the link");
  }

  @Override
  public Outcome applyCommand(CommandTarget partition, RunHandle handle, Command command) {
    long rowNumber = partition.eraseLabels(command.getEraseLabels());
    return Outcome.unchanged(RunResults.OK.toBuilder().setRemainingRowNumber(rowNumber).build());
  }
}
