package dev.mailrun.engine.restore;

import static dev.mailrun.engine.format.RestorePhase.RESTORE_PHASE_BEGUN;
import static dev.mailrun.engine.format.RestorePhase.RESTORE_PHASE_FINISHED;
import static dev.mailrun.engine.format.RestorePhase.RESTORE_PHASE_LOADING;
import static dev.mailrun.engine.format.RestorePhase.RESTORE_PHASE_NONE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;

import dev.mailrun.engine.archive.ArchivedRun;
import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.engine.build.RestoredVersions;
import dev.mailrun.engine.cache.RunCache;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RestorePhase;
import dev.mailrun.engine.format.RestoreProgress;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.LoadedRange;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.RestoreAction;
import dev.mailrun.protocol.RestoreStep;
import dev.mailrun.protocol.RestoredRun;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads a backup into a partition that has never had a run. From BEGIN to FINISH the partition
 * refuses every other command as unavailable, so rows may arrive in any order and any number of
 * times, and no sender is told that a run which is still to be loaded does not exist.
 *
 * <p>Events that were accepted after the backup are missing, so no timeout may fire before their
 * senders have repeated them. The controller holds the cluster's timeouts when a leader reports
 * that it is loading, and FINISH is refused until that hold is in the partition's log. The same
 * change of the settings ends {@code awaiting_restore}, and begins the state in which {@link
 * RestoredVersions} applies.
 */
public class Restore {
  public static final CommandResult IN_PROGRESS =
      Results.create(RESULT_CODE_UNAVAILABLE, "A backup is being restored");

  private static final CommandResult HOLD_PENDING =
      Results.create(
          RESULT_CODE_UNAVAILABLE,
          "The controller has not yet held the timeouts of the restored runs");

  private final RunCache cache;
  private final CommandResult success;
  private final List<LoadedRange> loadedRanges;
  private RestorePhase phase;
  private String backupId;
  private LastBuilds sourceBuilds;

  public Restore(SlotRange slots, RunCache cache, PartitionMetadata stored) {
    RestoreProgress progress = stored.getRestore();
    this.cache = cache;
    this.success = RunResults.OK.toBuilder().setEndSlot(slots.endSlot()).build();
    this.loadedRanges = new ArrayList<>(progress.getLoadedRangesList());
    this.phase = progress.getPhase();
    this.backupId = progress.getBackupId();
    this.sourceBuilds = new LastBuilds(progress.getSourceBuilds());
  }

  /** Returns whether {@code step} can be applied to {@code runId} without an exception. */
  public static boolean isWellFormed(String runId, RestoreStep step) {
    RunRow row = step.getRow();
    return switch (step.getAction()) {
      case RESTORE_ACTION_UNSPECIFIED, UNRECOGNIZED -> false;
      case RESTORE_ACTION_LOAD_ROW ->
          row.getRunId().equals(runId)
              && ((row.getItemKind() == 0 || row.getItemKind() == ArchiveBackups.HISTORY_KIND)
                  ? RecordCodec.isSupportedRecord(row.getValue())
                  : RunItems.findKind(row.getItemKind()) != null);
      default -> true;
    };
  }

  public boolean hasBegun() {
    return phase != RESTORE_PHASE_NONE;
  }

  public boolean isInProgress() {
    return phase == RESTORE_PHASE_BEGUN || phase == RESTORE_PHASE_LOADING;
  }

  public boolean isLoading() {
    return phase == RESTORE_PHASE_LOADING;
  }

  public void writeTo(PartitionMetadata.Builder metadata) {
    var progress = RestoreProgress.newBuilder().setPhase(phase).setBackupId(backupId);
    if (!sourceBuilds.isEmpty()) {
      progress.setSourceBuilds(sourceBuilds.toMessage());
    }
    metadata.setRestore(progress.addAllLoadedRanges(loadedRanges));
  }

  /** Returns the builds that the restored backup names, until the restored state ends. */
  public LastBuilds getSourceBuilds() {
    return sourceBuilds;
  }

  public void recordPolicy(PartitionPolicy policy) {
    if (!policy.getRestored()) {
      sourceBuilds = LastBuilds.NONE;
    }
  }

  public CommandResult applyStep(
      RunHandle handle, RestoreStep step, boolean hadRuns, LogContext context) {
    if (!step.getBackupId().equals(backupId)) {
      return applyStepOfNewBackup(step, hadRuns, context);
    }
    if (phase == RESTORE_PHASE_FINISHED) {
      return answerAfterFinish(success);
    }
    if (step.getAction() == RestoreAction.RESTORE_ACTION_LOAD_ROW && isInProgress()) {
      phase = RESTORE_PHASE_LOADING;
      loadRow(handle, step.getRow(), context);
    } else if (step.getAction() == RestoreAction.RESTORE_ACTION_FIND_RANGE) {
      LoadedRange loaded = findRange(step.getRange());
      return loaded == null ? success : success.toBuilder().setLoadedRange(loaded).build();
    } else if (step.getAction() == RestoreAction.RESTORE_ACTION_RECORD_RANGE) {
      if (isInProgress() && findRange(step.getRange()) == null) {
        loadedRanges.add(step.getRange());
      }
    } else if (step.getAction() == RestoreAction.RESTORE_ACTION_FINISH) {
      if (isInProgress() && !mayFinish(context.policy())) {
        phase = RESTORE_PHASE_LOADING;
        return HOLD_PENDING;
      }
      phase = RESTORE_PHASE_FINISHED;
      loadedRanges.clear();
      sourceBuilds = new LastBuilds(step.getSourceBuilds());
    } else if (step.getAction() == RestoreAction.RESTORE_ACTION_ABORT
        && phase == RESTORE_PHASE_BEGUN) {
      phase = RESTORE_PHASE_NONE;
      backupId = "";
      loadedRanges.clear();
    }
    return success;
  }

  private @Nullable LoadedRange findRange(LoadedRange range) {
    return loadedRanges.stream()
        .filter(loaded -> loaded.getFirstSlot() == range.getFirstSlot())
        .filter(loaded -> loaded.getEndSlot() == range.getEndSlot())
        .findFirst()
        .orElse(null);
  }

  protected CommandResult answerAfterFinish(CommandResult success) {
    return success.toBuilder().setRestoreFinished(true).build();
  }

  protected boolean mayFinish(PartitionPolicy policy) {
    return policy.getTimeoutsHeld() && !policy.getAwaitingRestore() && policy.getRestored();
  }

  protected void markRestored(RunRecord.Builder record) {
    record.mergeRestored(RestoredRun.getDefaultInstance());
  }

  private CommandResult applyStepOfNewBackup(
      RestoreStep step, boolean hadRuns, LogContext context) {
    String obstacle =
        switch (step.getAction()) {
          case RESTORE_ACTION_CHECK, RESTORE_ACTION_BEGIN -> findObstacle(step, hadRuns, context);
          case RESTORE_ACTION_ABORT -> null;
          default -> "The restore of backup " + step.getBackupId() + " has not begun";
        };
    if (obstacle != null) {
      return Results.create(RESULT_CODE_INVALID_ARGUMENT, obstacle);
    }
    if (step.getAction() == RestoreAction.RESTORE_ACTION_BEGIN) {
      phase = RESTORE_PHASE_BEGUN;
      backupId = step.getBackupId();
    }
    return success;
  }

  private @Nullable String findObstacle(RestoreStep step, boolean hadRuns, LogContext context) {
    if (phase != RESTORE_PHASE_NONE) {
      return "The cluster holds backup " + backupId + "; restore into a newly formed cluster";
    }
    if (hadRuns) {
      return "The cluster has had runs; restore into a newly formed cluster";
    }
    if (step.getStateMachineVersion() > context.policy().getStateMachineVersion()) {
      return "The backup has state machine version "
          + step.getStateMachineVersion()
          + ", but the cluster has version "
          + context.policy().getStateMachineVersion();
    }
    if (step.getBackupTime() > context.now()) {
      return "Cluster time is " + (step.getBackupTime() - context.now()) + " ms before the backup";
    }
    return null;
  }

  private void loadRow(RunHandle handle, RunRow row, LogContext context) {
    byte[] value = row.getValue().toByteArray();
    if (row.getItemKind() == 0) {
      Run run = cache.decodeRun(handle, value);
      importRecord(run.record, context);
      if (run.isArchived()
          && run.record.getHighestAnsweredStamp() > run.record.getArchive().getRunTime()) {
        // Its expiry would not raise the fence that far.
        context.deliveries().onRunDeleted(run);
      }
      handle.update(run);
      return;
    }
    RunItems.Kind kind = RunItems.findKind(row.getItemKind());
    if (kind == null) {
      RunRecord.Builder record = RecordCodec.decodeRecord(value);
      importRecord(record, context);
      cache.openItems(handle).putArchivedHistory(ArchivedRun.encodeHistory(record.build()));
    } else {
      cache.openItems(handle).put(kind, row.getItemKey().toByteArray(), value);
    }
    Run run = handle.getRun();
    if (run != null) {
      // A prefetch detects a newly stored item only by the checkpoint of its run.
      handle.update(run);
    }
  }

  private void importRecord(RunRecord.Builder record, LogContext context) {
    context.clock().importRecord(record);
    markRestored(record);
    if (record.hasArchive()) {
      ArchiveBackups.importRecord(record, context);
    }
  }
}
