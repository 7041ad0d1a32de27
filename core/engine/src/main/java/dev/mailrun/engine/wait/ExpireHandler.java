package dev.mailrun.engine.wait;

import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;

/**
 * Serves a due TIMERS entry. Every command expires an overdue wait, so only an early entry is left.
 */
public final class ExpireHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.NODE;
  }

  @Override
  public boolean isProposedByLeader() {
    return true;
  }

  @Override
  public void validateCommand(Command command) {}

  @Override
  protected boolean needsHistory(Run purged, Command command) {
    return false;
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    return new Outcome(RunResults.OK, TimerEntry.isEarly(run));
  }
}
