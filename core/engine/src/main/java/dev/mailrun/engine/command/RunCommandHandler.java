package dev.mailrun.engine.command;

import dev.mailrun.engine.archive.ArchivedRun;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import org.jspecify.annotations.Nullable;

/**
 * A handler that sees its run with adjusted times and no overdue wait, and need not store it. An
 * archived run looks like any other closed one, and leaves the archive if the handler changes it.
 */
public abstract class RunCommandHandler implements CommandHandler {
  @Override
  public final Outcome applyCommand(CommandTarget partition, RunHandle handle, Command command) {
    Run run = handle.getRun();
    if (run == null || !run.isVisible()) {
      return applyToAbsentRun(partition, handle, command);
    }
    if (run.isKey() && !appliesToKeys()) {
      return Outcome.unchanged(RunResults.RUN_NOT_FOUND);
    }
    if (run.record.hasErasure()) {
      // The log now has this command, which may repeat what was erased.
      partition.recordErasure();
    }
    LogContext context = partition.getContext();
    if (run.isArchived()) {
      Run row = openRowIfSufficient(run, command, context);
      if (row != null) {
        Outcome answer = applyToRun(row, command, context);
        if (!answer.changedRun()) {
          return answer;
        }
      }
      ArchivedRun archived = ArchivedRun.open(run, context);
      Outcome outcome = applyAndRecord(partition, archived.run, command);
      if (context.deliveries().recordAnswer(archived.run, command) || outcome.changedRun()) {
        partition.storeRun(handle, archived.makeMutable());
      }
      return outcome;
    }
    boolean isPrepared = partition.prepareRun(run);
    Outcome outcome = applyAndRecord(partition, run, command);
    boolean isAnswerRecorded = context.deliveries().recordAnswer(run, command);
    if (outcome.changedRun() || isPrepared || isAnswerRecorded) {
      partition.storeRun(handle, run);
    }
    return outcome;
  }

  @Override
  public final boolean readsArchivedHistory(Run stored, Command command, LogContext context) {
    return openRowIfSufficient(stored, command, context) == null;
  }

  /** Returns a copy of the archived run without its history, or null if that is needed. */
  private @Nullable Run openRowIfSufficient(Run stored, Command command, LogContext context) {
    Run row = ArchivedRun.openWithoutHistory(stored);
    row.payloads.selectFormat(context.rules().usesSha256(), context.rules().storesCodecMarks());
    return needsHistory(row, command) || context.deliveries().recordAnswer(row, command)
        ? null
        : row;
  }

  /**
   * Returns false only if {@link #applyToRun} answers {@code command} alike before and after the
   * history of a closed run is purged, and changes the run in neither case.
   *
   * @param purged the run after that purge
   */
  protected boolean needsHistory(Run purged, Command command) {
    return true;
  }

  /** A repeated attempt leaves the record as it is, so each operation enters the feed once. */
  private Outcome applyAndRecord(CommandTarget partition, Run run, Command command) {
    String action = findOperatorAction(command);
    if (action == null) {
      return applyToRun(run, command, partition.getContext());
    }
    RunRecord previous = run.record.build();
    Outcome outcome = applyToRun(run, command, partition.getContext());
    if (outcome.changedRun()
        && !outcome.result().getUnchanged()
        && !run.record.build().equals(previous)) {
      partition.recordOperation(run, action, command.getTokenName());
    }
    return outcome;
  }

  /** Returns whether {@link #applyToRun} also takes the record of a key. */
  protected boolean appliesToKeys() {
    return false;
  }

  /**
   * Applies {@code command} to an existing run, which it may modify only if the outcome says so.
   */
  protected abstract Outcome applyToRun(Run run, Command command, LogContext context);

  /** Applies {@code command} to a run that does not exist or is being deleted. */
  protected Outcome applyToAbsentRun(CommandTarget partition, RunHandle handle, Command command) {
    LogContext context = partition.getContext();
    return Outcome.unchanged(context.deliveries().refuseForAbsentRun(command, context));
  }
}
