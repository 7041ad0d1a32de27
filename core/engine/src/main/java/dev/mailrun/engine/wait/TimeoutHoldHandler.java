package dev.mailrun.engine.wait;

import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import java.util.List;

/** Holds or releases the timeouts of one run. */
public final class TimeoutHoldHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return Permission.OPERATE;
  }

  @Override
  public String findOperatorAction(Command command) {
    return command.getSetTimeoutHold().getHeld() ? "hold_timeouts" : "release_timeouts";
  }

  @Override
  public void validateCommand(Command command) {}

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    if (!run.matchesInstanceId(command.getSetTimeoutHold().getInstanceId())) {
      return Outcome.unchanged(RunResults.RUN_NOT_FOUND);
    }
    CommandResult result = TimeoutHolds.setHold(run, command.getSetTimeoutHold(), context);
    EventDeadlines.closeDueNames(run, context);
    Waits.expireOpenWait(run, context);
    // The leader dropped the entry if it fell due during the hold.
    return Outcome.changedIfOk(result, List.of(Table.TIMERS));
  }
}
