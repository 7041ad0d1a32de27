package dev.mailrun.engine.lifecycle;

import static dev.mailrun.engine.command.Checks.checkReason;

import dev.mailrun.engine.child.ChildStops;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.parking.Parking;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.RunStatus;
import org.jspecify.annotations.Nullable;

/** Requests the cancellation of a run. */
public final class CancelHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return command.getCancel().hasParent() ? Permission.NODE : Permission.OPERATE;
  }

  @Override
  public @Nullable String findOperatorAction(Command command) {
    return command.getCancel().hasParent() ? null : "cancel";
  }

  @Override
  public void validateCommand(Command command) {
    checkReason(command.getCancel().getReason());
  }

  @Override
  public boolean stopsTask() {
    return true;
  }

  @Override
  protected boolean needsHistory(Run purged, Command command) {
    return command.getCancel().hasParent() && purged.getStatus() == RunStatus.RUN_STATUS_FAILED;
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    if (!run.matchesInstanceId(command.getCancel().getInstanceId())
        || (command.getCancel().hasParent()
            && !ChildStops.isAddressee(run, command.getCancel().getParent()))) {
      return Outcome.unchanged(RunResults.RUN_NOT_FOUND);
    }
    if (command.getCancel().hasParent() && ChildStops.recordStopOfClosedChild(run, context)) {
      return Outcome.changed(RunResults.createRunClosed(run));
    }
    if (run.record.getHasReplacedFailure() && run.record.getParked()) {
      // With the cancellation, the handler's failure closes the run.
      Parking.resumeRun(run, context);
    }
    return Outcome.changedIfOk(Lifecycle.cancelRun(run, command.getCancel(), context.now()));
  }
}
