package dev.mailrun.engine.retention;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.PurgeRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Does the due background work of a run, also of one that is being deleted. */
public final class PurgeHandler implements CommandHandler {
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
  public boolean mayReadItems(RunHandle handle) {
    return true;
  }

  @Override
  public @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Command command, LogContext context) {
    Run run = handle.getRun();
    if (run == null || command.getPurge().getConvertsOnly()) {
      return null;
    }
    if (run.hasExternalItems() && Archiver.isDue(run, context)) {
      return new ItemPrefetch(handle, run.encode(), copy -> Archiver.readItems(copy, context));
    }
    return handle.createSpilledPrefetch(
        copy ->
            Retention.purgeRun(
                copy, Math.max(context.now(), Retention.getPurgeTime(copy)), context));
  }

  @Override
  public Outcome applyCommand(CommandTarget partition, RunHandle handle, Command command) {
    PurgeRun purge = command.getPurge();
    LogContext context = partition.getContext();
    if (context.rules().isSweepCurrent(purge)) {
      partition.recordSweptSlots(purge.getSweptEndSlot(), purge.getSweepNumber());
    }
    Run run = handle.getRun();
    if (run == null) {
      return Outcome.unchanged(RunResults.RUN_NOT_FOUND);
    }
    if (run.isArchived()) {
      return Outcome.unchanged(RunResults.OK);
    }
    if (purge.getConvertsOnly() && context.rules().recordsClosings()) {
      partition.prepareRun(run);
    }
    if (!purge.getConvertsOnly() && Archiver.isDue(run, context)) {
      partition.archiveRun(handle, run);
    } else if (!purge.getConvertsOnly() && Retention.purgeRun(run, context.now(), context)) {
      partition.deleteRun(handle, run);
    } else {
      partition.storeRun(handle, run);
    }
    return Outcome.changedIfOk(RunResults.OK, List.of(Table.RETENTION));
  }
}
