package dev.mailrun.engine.task;

import static dev.mailrun.engine.command.Checks.checkFailure;
import static dev.mailrun.engine.command.Checks.checkText;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Limits;

/** Records that a task could not proceed. */
public final class FailTaskHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.WORKER;
  }

  @Override
  public void validateCommand(Command command) {
    checkFailure(command.getFailTask().getCause());
    checkText("buildId", command.getFailTask().getCrashedBuildId(), Limits.MAX_NAME_BYTES);
  }

  @Override
  protected boolean needsHistory(Run purged, Command command) {
    return false;
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    return Outcome.changedIfOk(
        Tasks.failTask(run, command.getFailTask(), context), DispatchIndex.TABLES);
  }

  @Override
  protected Outcome applyToAbsentRun(CommandTarget partition, RunHandle handle, Command command) {
    return Outcome.unchanged(Tasks.TASK_LOST);
  }
}
