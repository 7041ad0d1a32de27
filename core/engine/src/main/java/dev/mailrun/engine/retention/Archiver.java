package dev.mailrun.engine.retention;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.archive.ArchiveLedger;
import dev.mailrun.engine.archive.ArchivedRun;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.Archive;
import dev.mailrun.engine.format.ArchivedItem;
import dev.mailrun.engine.format.BlockGroup;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.ItemOverlay;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.HistoryBlocks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns a closed run into the rows of the archive. It executes both purges on a copy of the run:
 * the first leaves what outlives the history, and the deletions of both name every item. So the
 * archive knows no format of an item, and answers exactly like a run that is purged in place.
 *
 * <p>The limits bound the work of one command, and the memory of one read. They are part of the
 * state machine version.
 */
public final class Archiver {
  private static final int MAX_EVENT_COUNT = 2_048;
  private static final int MAX_HISTORY_LENGTH = 4 * MAX_EVENT_COUNT;
  private static final int MAX_HISTORY_BYTES = 1 << 20;

  /** The record, items and encoding of a history add to the bytes that its quota counts. */
  private static final int MAX_HISTORY_ROW_BYTES = 2 * MAX_HISTORY_BYTES;

  private static final int MAX_RUN_ROW_BYTES = 128 << 10;

  private static final int ITEMS_PER_EVENT = 3;

  private final ItemOverlay overlay;
  private final RunRecord.Builder purged;

  /** The changes of the items by the purge of the history. */
  private final Map<ByteString, @Nullable ByteString> historyChanges;

  /** {@code record} is that of {@code run}. */
  private Archiver(Run run, RunRecord record, LogContext context) {
    overlay = ItemOverlay.createAbove(run.getItems());
    var copy = new Run(run.runId, record.toBuilder(), overlay, run.limits);
    copy.payloads.selectFormat(context.rules().usesSha256(), context.rules().storesCodecMarks());
    Retention.purgeWholeHistory(copy, context);
    if (run.hasOnlyRecordKey() && overlay.getChanges().isEmpty()) {
      // The second purge would find no item.
      purged = copy.record;
      historyChanges = Map.of();
    } else {
      purged = copy.record.build().toBuilder();
      historyChanges = new HashMap<>(overlay.getChanges());
      Retention.deleteAllItems(copy, context);
    }
  }

  /** Returns the log time from which {@code run} is to be archived, or {@link Long#MAX_VALUE}. */
  static long computeArchiveTime(Run run, LogContext context) {
    RunRecord.Builder record = run.record;
    if (!run.isClosed()
        || !context.rules().archivesRuns()
        || !Retention.isOnlyAwaitingExpiry(run, context)
        || exceedsLimits(run)) {
      return Long.MAX_VALUE;
    }
    long stamp = record.getHighestAnsweredStamp();
    long runTime = ArchiveLedger.computeRunTime(record, context.clock());
    long historyTime = ArchiveLedger.computeRowTime(record.getClosedAt(), context.clock());
    // The retention may have grown since the horizons passed this run. And its expiry raises the
    // fence of deliveries no further than to its time.
    if (runTime <= context.horizons().runTime()
        || (!record.getHistoryPurged() && historyTime <= context.horizons().historyTime())
        || stamp > Math.max(runTime, ArchiveLedger.getRetentionStart(record))) {
      return Long.MAX_VALUE;
    }
    long acknowledgedAt = record.getAcknowledgedAt();
    return Math.max(
        stamp > runTime ? stamp : context.now(),
        acknowledgedAt == 0
            ? 0
            : acknowledgedAt + Retention.getAcknowledgementRetentionMillis(run, context.policy()));
  }

  public static boolean isDue(Run run, LogContext context) {
    return computeArchiveTime(run, context) <= context.now();
  }

  /** Returns whether {@code run} could be archived, but closed under rules without an archive. */
  public static boolean isUnscheduled(Run run, LogContext context) {
    return computeArchiveTime(run, context) < Retention.getPurgeTime(run);
  }

  private static boolean exceedsLimits(Run run) {
    RunRecord.Builder record = run.record;
    long historyBytes = record.getHistoryBytes() + record.getReadBytes() + record.getUnreadBytes();
    return record.getArchiveOrBuilder().getOversized()
        || run.mailbox.getEventCount() > MAX_EVENT_COUNT
        || run.history.getLength() > MAX_HISTORY_LENGTH
        || (!record.getHistoryPurged() && historyBytes > MAX_HISTORY_BYTES);
  }

  /**
   * Returns the cost of {@link #archiveRun} in deleted items. An event outside the pages is read
   * and rewritten by the first purge, deleted by the second, and copied into both rows.
   */
  public static int estimateItemCount(Run run) {
    long eventCount = run.mailbox.getEventCount();
    long unpagedCount = eventCount - run.record.getSealedOrBuilder().getPagedEventCount();
    return run.hasSpilledItems()
        ? (int) (eventCount + run.history.getSpilledCount() + ITEMS_PER_EVENT * unpagedCount)
        : (int) eventCount;
  }

  /** Makes the reads of {@link #archiveRun}, and changes nothing. */
  static void readItems(Run run, LogContext context) {
    ItemOverlay overlay = new Archiver(run, run.record.build(), context).overlay;
    overlay.getChanges().keySet().forEach(overlay::findBaseValue);
  }

  /**
   * Deletes the items of a run that {@link #isDue}, and stores its history. Returns the run for its
   * handle, or null if it turns out too large and is unchanged.
   */
  public static @Nullable Run archiveRun(Run run, LogContext context) {
    // With these changes, one message serves as the source of the copy and as the history's row.
    long purgeTime = Retention.getPurgeTime(run);
    run.record.clearPurgeAt();
    if (!run.record.getHistoryPurged()) {
      run.record
          .getArchiveBuilder()
          .setHistoryTime(ArchiveLedger.computeRowTime(run.record.getClosedAt(), context.clock()));
    }
    RunRecord record = run.record.build();
    Run archived = new Archiver(run, record, context).replaceRun(run, record, context);
    if (archived == null) {
      run.record.clearArchive();
      Retention.setPurgeTime(run, purgeTime);
    }
    return archived;
  }

  private @Nullable Run replaceRun(Run run, RunRecord record, LogContext context) {
    Archive.Builder archive =
        purged
            .getArchiveBuilder()
            .setRunTime(ArchiveLedger.computeRunTime(run.record, context.clock()));
    List<ByteString> keys = overlay.listChangedKeys();
    for (ByteString key : keys) {
      ByteString value = findRemainingValue(key);
      if (value != null) {
        archive.addItems(ArchivedItem.newBuilder().setKey(key).setValue(value));
      }
    }
    RunRecord whole = null;
    if (!run.record.getHistoryPurged()) {
      archive
          .setHistoryTime(record.getArchive().getHistoryTime())
          .setHistoryLength(run.history.getLength());
      whole = keys.isEmpty() && !record.hasOpenGroup() ? record : addHistoryItems(record, keys);
    }
    if (purged.build().getSerializedSize() > MAX_RUN_ROW_BYTES
        || (whole != null && whole.getSerializedSize() > MAX_HISTORY_ROW_BYTES)) {
      return null;
    }
    overlay.getChanges().keySet().removeIf(key -> overlay.findBaseValue(key) == null);
    overlay.writeChanges(run.getItems());
    if (whole != null) {
      run.getItems().putArchivedHistory(ArchivedRun.encodeHistory(whole));
    }
    return new Run(run.runId, purged, run.getItems(), run.limits);
  }

  private RunRecord addHistoryItems(RunRecord record, List<ByteString> keys) {
    RunRecord.Builder whole = record.toBuilder();
    if (whole.hasOpenGroup()) {
      whole.setOpenGroup(decompressGroup(whole.getOpenGroup()));
    }
    Archive.Builder archive = whole.getArchiveBuilder();
    for (ByteString key : keys) {
      ByteString value = historyChanges.containsKey(key) ? overlay.findBaseValue(key) : null;
      if (value != null && ItemOverlay.decodeKind(key) == RunItems.Kind.BLOCK_GROUP) {
        value = decompressGroup(StoredMessages.parse(BlockGroup.parser(), value)).toByteString();
      }
      if (value != null) {
        archive.addItems(ArchivedItem.newBuilder().setKey(key).setValue(value));
      }
    }
    return whole.build();
  }

  /** The store compresses a whole history to less than half the size of its blocks. */
  private static BlockGroup decompressGroup(BlockGroup group) {
    BlockGroup.Builder plain = group.toBuilder().clearBlocks();
    group.getBlocksList().forEach(block -> plain.addBlocks(HistoryBlocks.decompressBlock(block)));
    return plain.build();
  }

  private @Nullable ByteString findRemainingValue(ByteString key) {
    return historyChanges.containsKey(key) ? historyChanges.get(key) : overlay.findBaseValue(key);
  }
}
