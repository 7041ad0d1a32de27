package dev.mailrun.engine.key;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.engine.command.CommandTarget;
import dev.mailrun.engine.command.Outcome;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.KeyRecordOrBuilder;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.KeyReceipt;
import dev.mailrun.protocol.MaintainKey;
import org.jspecify.annotations.Nullable;

/** Records answers to a key's deliveries, removes what has expired, and at last deletes the key. */
public final class MaintainKeyHandler implements CommandHandler {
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
    MaintainKey request = command.getMaintainKey();
    return handle.createPrefetch(
        copy -> {
          // The entry of this command has not yet advanced log time.
          long dueTime = request.getReceiptsCount() == 0 ? KeyIndex.getMaintenanceTime(copy) : 0;
          maintainKey(copy, request, Math.max(context.now(), dueTime), context);
        });
  }

  @Override
  public Outcome applyCommand(CommandTarget partition, RunHandle handle, Command command) {
    Run key = handle.getRun();
    if (key == null || !key.isKey() || !key.isVisible()) {
      return Outcome.unchanged(RunResults.RUN_NOT_FOUND);
    }
    LogContext context = partition.getContext();
    maintainKey(key, command.getMaintainKey(), context.now(), context);
    if (KeyIndex.getDeletionTime(key) > context.now()) {
      partition.storeRun(handle, key);
    } else if (key.mailbox.getEventCount() == 0) {
      partition.deleteRun(handle, key);
    } else {
      // Purges delete the former dead letters, like the events of a run.
      key.record.setHistoryPurged(true).setDeleting(true);
      partition.storeRun(handle, key);
    }
    return KeyRecords.createChange(RunResults.OK);
  }

  private static void maintainKey(Run key, MaintainKey request, long now, LogContext context) {
    KeyReceipt earlierHolderAnswer = null;
    if (request.getReceiptsCount() > 0
        && KeyReferences.isFromEarlierHolder(request.getReceipts(0))) {
      earlierHolderAnswer = request.getReceipts(0);
    } else if (request.getReceiptsCount() > 0) {
      KeyReceipts.recordReceipts(key, request.getReceiptsList(), context);
    }
    KeySchedule.updateSchedule(key, context);
    KeyQueue.removeFinished(key, now, context);
    KeyReferences.deleteExpired(key, now, earlierHolderAnswer, context);
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    if (state.getHasHolderLeft()
        && state.getHolderDueAt() <= now
        && !KeyRecords.isHolderReceiving(key)) {
      KeyRecords.forgetHolder(key);
    }
  }
}
