package dev.mailrun.engine.reset;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.feed.ChangeLog;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Command;
import org.jspecify.annotations.Nullable;

/** Reopens a failed run, begins to claim its keys for that, or reports the result of either. */
public final class ResetHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.OPERATE;
  }

  @Override
  public String findOperatorAction(Command command) {
    return ChangeLog.RESET_ACTION;
  }

  @Override
  public void validateCommand(Command command) {
    Checks.check(command.getReset().getRequestToken() != 0, "requestToken must not be 0");
    Checks.check(command.getReset().getPosition() >= 0, "position must not be negative");
    if (command.getReset().hasChosenVersion()) {
      Checks.checkChosenVersion(command.getReset().getChosenVersion());
    }
  }

  @Override
  public boolean addsData(Command command) {
    return !command.getReset().getDryRun();
  }

  @Override
  public boolean mayReadItems(RunHandle handle) {
    return true;
  }

  @Override
  public @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Command command, LogContext context) {
    return handle.createPrefetch(copy -> applyToRun(copy, command, context));
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    return Resets.applyReset(run, command.getReset(), command.getTokenName(), context);
  }
}
