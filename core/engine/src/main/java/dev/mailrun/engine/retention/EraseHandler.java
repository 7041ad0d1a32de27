package dev.mailrun.engine.retention;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ERASE_REFUSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;

import dev.mailrun.engine.archive.ArchivedRun;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.erasure.Erasures;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.EraseRun;
import org.jspecify.annotations.Nullable;

/** Erases the data of a closed run, continues that, or reports that it is complete. */
public final class EraseHandler implements CommandHandler {
  private static final String ACTION = "erase";

  @Override
  public Permission getPermission(Command command) {
    return Permission.ADMIN;
  }

  @Override
  public String findOperatorAction(Command command) {
    return ACTION;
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
    return handle.createPrefetch(
        copy -> {
          if (answerWithoutChange(copy, command.getErase()) == null) {
            eraseItems(copy, context);
          }
        });
  }

  @Override
  public Outcome applyCommand(CommandTarget partition, RunHandle handle, Command command) {
    LogContext context = partition.getContext();
    Run stored = handle.getRun();
    if (stored == null || !stored.isVisible() || stored.isKey()) {
      if (!command.getErase().getDryRun()) {
        // The bytes of a purged run may still be on the disks.
        partition.recordErasure();
      }
      return Outcome.unchanged(RunResults.RUN_NOT_FOUND);
    }
    CommandResult answer = answerWithoutChange(stored, command.getErase());
    if (answer != null) {
      return Outcome.unchanged(answer);
    }
    boolean isFirstAttempt = !stored.record.hasErasure();
    Run run = stored;
    if (stored.isArchived()) {
      // The archive bounds the size, and no erased item may become a row again.
      ArchivedRun archived = ArchivedRun.open(stored, context);
      do {
        eraseItems(archived.run, context);
      } while (Retention.hasUnfinishedWork(archived.run));
      run = archived.makeMutable();
    } else {
      partition.prepareRun(run);
      eraseItems(run, context);
    }
    if (isFirstAttempt) {
      deleteRestoredHistory(run, context);
      eraseLocalLabels(partition, run);
      partition.recordOperation(run, findOperatorAction(command), command.getTokenName());
    }
    partition.storeRun(handle, run);
    return Outcome.changed(
        Erasures.isPending(run)
            ? RunResults.createBuilder(RESULT_CODE_QUEUED, run)
                .setMessage("The erasure is in progress")
                .build()
            : RunResults.createSuccess(run));
  }

  private static void eraseItems(Run run, LogContext context) {
    if (!run.record.hasErasure()) {
      Erasures.beginErasure(run, context.now());
    }
    Retention.purgeRun(run, context.now(), context);
  }

  /** A chain of backups can bring a history that had expired, and that its run no longer names. */
  private static void deleteRestoredHistory(Run run, LogContext context) {
    byte[] value = run.record.hasRestored() ? run.items.findArchivedHistory() : null;
    if (value != null && ArchiveRows.getTime(value) > context.horizons().historyTime()) {
      run.items.putArchivedHistory(ArchiveRows.encodeTombstone(ArchiveRows.getTime(value)));
    }
  }

  /** Saves most runs a delivery. Later attempts must not change the message of the outbox. */
  private static void eraseLocalLabels(CommandTarget partition, Run run) {
    if (Erasures.hasLabelsInFeed(run)) {
      Erasures.recordRemainingRow(run, partition.eraseLabels(Erasures.createLabelRequest(run)));
    }
  }

  /** Returns null if {@code request} begins or continues an erasure. */
  private static @Nullable CommandResult answerWithoutChange(Run run, EraseRun request) {
    String refusal = findRefusal(run, request);
    if (refusal != null) {
      return RunResults.createRefusal(RESULT_CODE_ERASE_REFUSED, refusal, run);
    }
    return request.getDryRun() || (run.record.hasErasure() && !Erasures.isPending(run))
        ? RunResults.createSuccess(run)
        : null;
  }

  private static @Nullable String findRefusal(Run run, EraseRun request) {
    if (!run.matchesInstanceId(request.getInstanceId())) {
      return "The run has another instanceId";
    }
    if (!run.isClosed()) {
      return "The run is open; cancel or terminate it first";
    }
    if (request.getClosedAt() != 0 && request.getClosedAt() != run.record.getClosedAt()) {
      return "The run has another closedAt";
    }
    if (run.record.getDeadLetterCount() > 0) {
      return "The run has dead letters; acknowledge or re-send them first";
    }
    return !run.record.hasErasure() && Retention.hasPendingDeliveries(run)
        ? "The run has pending deliveries; try again later"
        : null;
  }
}
