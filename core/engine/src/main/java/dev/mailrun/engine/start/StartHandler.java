package dev.mailrun.engine.start;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ALREADY_EXISTS;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.OutboxCommands;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.item.PayloadStore;
import dev.mailrun.engine.lifecycle.Lifecycle;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.retention.Retention;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.StartRun;

/** Starts a run, or answers the repetition of its start. */
public final class StartHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return OutboxCommands.isOutboxCommand(command) ? Permission.NODE : Permission.SEND;
  }

  @Override
  public void validateCommand(Command command) {
    Checks.check(!Keys.isRecordId(command.getRunId()), RunStarts.RESERVED_ID);
    RunStarts.validateStart(command.getStart());
  }

  @Override
  public boolean addsData(Command command) {
    return true;
  }

  @Override
  protected boolean needsHistory(Run purged, Command command) {
    return !PayloadStore.isComparable(purged.record.getStartInput());
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    StartRun start = command.getStart();
    CommandResult result = Lifecycle.repeatStart(run, start, context);
    return Outcome.unchanged(
        result.getCode() == RESULT_CODE_ALREADY_EXISTS && start.getParentRunId().isEmpty()
            ? Retention.addRemainingRetention(result, run, context)
            : result);
  }

  @Override
  protected Outcome applyToAbsentRun(CommandTarget partition, RunHandle handle, Command command) {
    StartRun start = command.getStart();
    return RunStarts.startRun(
        partition, handle, command, start, run -> Lifecycle.createStarted(run, start));
  }
}
