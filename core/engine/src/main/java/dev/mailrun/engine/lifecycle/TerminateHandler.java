package dev.mailrun.engine.lifecycle;

import static dev.mailrun.engine.command.Checks.checkReason;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.child.ChildStops;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.command.RunCommandHandler;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.UnreadEvents;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.RunStatus;
import org.jspecify.annotations.Nullable;

/** Closes a run without running its handler. */
public final class TerminateHandler extends RunCommandHandler {
  @Override
  public Permission getPermission(Command command) {
    return command.getTerminate().hasParent() ? Permission.NODE : Permission.OPERATE;
  }

  @Override
  public @Nullable String findOperatorAction(Command command) {
    return command.getTerminate().hasParent() ? null : "terminate";
  }

  @Override
  public void validateCommand(Command command) {
    checkReason(command.getTerminate().getReason());
  }

  @Override
  public boolean stopsTask() {
    return true;
  }

  @Override
  public boolean mayReadItems(RunHandle handle) {
    return true;
  }

  @Override
  public @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Command command, LogContext context) {
    return handle.createSpilledPrefetch(
        copy -> {
          context.upgrader().recoverLastRead(copy, context);
          UnreadEvents.reclaimUncommittedEvents(copy);
        });
  }

  @Override
  protected boolean needsHistory(Run purged, Command command) {
    return command.getTerminate().hasParent() && purged.getStatus() == RunStatus.RUN_STATUS_FAILED;
  }

  @Override
  protected Outcome applyToRun(Run run, Command command, LogContext context) {
    if (!run.matchesInstanceId(command.getTerminate().getInstanceId())
        || (command.getTerminate().hasParent()
            && !ChildStops.isAddressee(run, command.getTerminate().getParent()))) {
      return Outcome.unchanged(RunResults.RUN_NOT_FOUND);
    }
    if (command.getTerminate().hasParent() && ChildStops.recordStopOfClosedChild(run, context)) {
      return Outcome.changed(RunResults.createRunClosed(run));
    }
    return Outcome.changedIfOk(Lifecycle.terminateRun(run, command.getTerminate(), context));
  }
}
