package dev.mailrun.engine.task;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends the entries that a worker reports to the history, and may end the run. */
public final class CommitHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.WORKER;
  }

  @Override
  public void validateCommand(Command command) {
    CommitValidator.validateCommit(command.getCommit());
  }

  @Override
  public boolean mayReadItems(RunHandle handle) {
    return handle.mayHaveUnsealedItems();
  }

  @Override
  public @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Command command, LogContext context) {
    return CommitPrefetches.createPrefetch(handle, command.getCommit(), context);
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    CommandResult result = Tasks.commitTask(run, command.getCommit(), context);
    return Outcome.changedIfOk(
        result, result.getTaskContinues() ? List.of() : DispatchIndex.TABLES);
  }

  @Override
  protected Outcome applyToAbsentRun(CommandTarget partition, RunHandle handle, Command command) {
    return Outcome.unchanged(Tasks.TASK_LOST);
  }
}
