package dev.mailrun.engine.feed;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.archive.ArchiveLedger;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.FeedRow;
import dev.mailrun.engine.format.FeedState;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.index.IndexEntries;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeRange;
import dev.mailrun.protocol.ChangeType;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.FeedAncestor;
import dev.mailrun.protocol.FeedPosition;
import dev.mailrun.protocol.FeedStatus;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.feed.FeedPositions;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends the changes of a partition to rows of the archive, which expire with the histories.
 *
 * <p>A row has many runs' changes, under the partition's first slot. Until it is full, it is part
 * of the partition's metadata, so that the rows do not depend on the timing of checkpoints.
 */
public final class ChangeLog {
  /** The only action that reopens a run. */
  public static final String RESET_ACTION = "reset";

  private static final int ROW_BYTES = 4 << 10;

  /** A row expires with its last change, so it keeps its first one for at most this much longer. */
  private static final long MAX_ROW_SPAN_MILLIS = 1_000;

  /** An odd multiplier, which spreads a time over all bits of the lineage. */
  private static final long LINEAGE_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final SlotRange slots;
  private final ArchiveLedger archive;
  private final FeedState.Builder state;

  /** The full rows that the store may lack. The first {@link #drainedCount} are in a checkpoint. */
  private final List<WriteBatch.Mutation> unstoredRows = new ArrayList<>();

  private int drainedCount;

  public ChangeLog(SlotRange slots, ArchiveLedger archive, PartitionMetadata stored) {
    this.slots = slots;
    this.archive = archive;
    state = stored.getFeed().toBuilder();
    if (state.getFirstSlot() != slots.firstSlot() && state.getLastChangeTime() != 0) {
      state
          .addAncestors(
              FeedAncestor.newBuilder()
                  .setFirstSlot(state.getFirstSlot())
                  .setLastChangeTime(state.getLastChangeTime())
                  .setRecoveryTime(state.getRecoveryTime()))
          .clearLastChangeTime()
          .clearOpenRow();
    }
    state.setFirstSlot(slots.firstSlot());
  }

  /** Begins the entry {@code batch}, whose context already has its time and its horizons. */
  public void beginEntry(CommandBatch batch, long forkCount, LogContext context) {
    long feedTime = getFeedTime(context);
    boolean isRecovered =
        batch.getRecoveryId() != 0 && batch.getRecoveryId() != state.getRecoveryId();
    if (isRecovered) {
      state.setRecoveryId(batch.getRecoveryId()).setRecoveryTime(feedTime);
    }
    if (isRecovered || state.getLineage() == 0 || state.getForkCount() != forkCount) {
      long mixed =
          (Long.rotateLeft(state.getLineage(), Integer.SIZE) ^ feedTime) * LINEAGE_MULTIPLIER;
      state.setLineage(mixed == 0 ? 1 : mixed).setForkCount(forkCount);
    }
    FeedRetention.recordEpoch(state, context);
    if (!state.getOpenRow().isEmpty()) {
      if (state.getOpenRowTime() <= context.horizons().historyTime()) {
        state.clearOpenRow();
      } else if (feedTime - state.getOpenRowStartTime() >= MAX_ROW_SPAN_MILLIS) {
        sealRow();
      }
    }
  }

  /** Records how {@code run} differs from its last stored state, which had {@code previous}. */
  public void recordTransitions(Run run, IndexEntries previous, LogContext context) {
    RunStatus status = run.getStatus();
    if (status != previous.getStatus() && run.isVisible()) {
      if (previous.getStatus() == RunStatus.RUN_STATUS_UNSPECIFIED) {
        appendChange(describeRun(ChangeType.CHANGE_TYPE_STARTED, run), context);
      }
      if (previous.isClosed()) {
        appendOperation(run, RESET_ACTION, run.record.getResetOrBuilder().getTokenName(), context);
      } else if (run.isClosed()) {
        appendChange(describeRun(ChangeType.CHANGE_TYPE_CLOSED, run), context);
      } else if (status == RunStatus.RUN_STATUS_PARKED) {
        appendChange(describeRun(ChangeType.CHANGE_TYPE_PARKED, run), context);
      }
    }
    long addedCount = run.record.getDeadLetterCount() - run.storedDeadLetterCount;
    run.storedDeadLetterCount = run.record.getDeadLetterCount();
    if (addedCount > 0) {
      appendChange(
          describeRun(ChangeType.CHANGE_TYPE_DEAD_LETTER, run).setDeadLetterCount(addedCount),
          context);
    }
  }

  /** Ignores a reset, which may take several commands, and counts when it reopens its run. */
  public void recordOperation(Run run, String action, String tokenName, LogContext context) {
    if (!action.equals(RESET_ACTION)) {
      appendOperation(run, action, tokenName, context);
    }
  }

  private void appendOperation(Run run, String action, String tokenName, LogContext context) {
    appendChange(
        describeRun(ChangeType.CHANGE_TYPE_OPERATION, run)
            .setAction(action)
            .setTokenName(tokenName),
        context);
  }

  private static Change.Builder describeRun(ChangeType type, Run run) {
    Change.Builder change =
        Change.newBuilder()
            .setType(type)
            .setRunId(run.runId)
            .setInstanceId(run.record.getInstanceId())
            .setWorkflow(run.record.getWorkflow())
            .setStatus(run.getStatus());
    return run.record.getLabelsCount() == 0
        ? change
        : change.addAllLabels(run.record.getLabelsList());
  }

  private void appendChange(Change.Builder change, LogContext context) {
    long feedTime = getFeedTime(context);
    long rowTime = ArchiveLedger.computeRowTime(context.now(), context.clock());
    if (state.getOpenRow().isEmpty()) {
      state.setOpenRowStartTime(feedTime);
    }
    change.setFeedTime(feedTime).setSequence(state.getNextSequence());
    ByteString encoded = FeedRow.newBuilder().addChanges(change).build().toByteString();
    state
        .setOpenRow(state.getOpenRow().concat(encoded))
        .setOpenRowTime(rowTime)
        .setLastChangeTime(feedTime)
        .setNextSequence(state.getNextSequence() + 1);
    archive.recordHistory(rowTime);
    if (state.getOpenRow().size() >= ROW_BYTES) {
      sealRow();
    }
  }

  private void sealRow() {
    byte[] key =
        FeedScan.encodeRowKey(
            slots.firstSlot(), state.getLastChangeTime(), state.getNextSequence() - 1);
    byte[] value =
        ArchiveRows.encodeValue(state.getOpenRowTime(), state.getOpenRow().toByteArray());
    unstoredRows.add(new WriteBatch.Mutation(Table.ARCHIVED_CHANGES, key, value));
    state.clearOpenRow();
  }

  private static long getFeedTime(LogContext context) {
    return FeedPositions.encodeFeedTime(context.clock().getTimeEpoch(), context.now());
  }

  /** Returns the last {@code CommandBatch.recovery_id}. */
  public long getRecoveryId() {
    return state.getRecoveryId();
  }

  /** Describes the feed after the entry of {@code context}. */
  public FeedStatus getStatus(LogContext context, boolean isRestored) {
    return FeedStatus.newBuilder()
        .setFirstSlot(slots.firstSlot())
        .setEndSlot(slots.endSlot())
        .setLineage(isRestored ? ~state.getLineage() : state.getLineage())
        .setRecoveryTime(state.getRecoveryTime())
        .setMinTime(FeedRetention.computeMinTime(state, context))
        .setStartTime(FeedRetention.computeStartTime(state, context))
        .setLastChangeTime(state.getLastChangeTime())
        .setEnd(getEnd(context))
        .addAllAncestors(state.getAncestorsList())
        .build();
  }

  private FeedPosition getEnd(LogContext context) {
    return FeedPositions.create(getFeedTime(context), slots.firstSlot(), state.getNextSequence());
  }

  /** Prepares a read of the present changes in {@code range}, which needs no checkpoint. */
  public FeedScan createScan(ChangeRange range, LogContext context) {
    return new FeedScan(range, getEnd(context), List.copyOf(unstoredRows), state.getOpenRow());
  }

  /** Adds the rows since the last call. They must precede the archive's expiry. */
  public void drainWrites(WriteBatch batch) {
    unstoredRows.subList(drainedCount, unstoredRows.size()).forEach(batch::add);
    drainedCount = unstoredRows.size();
  }

  public void onWritesStored() {
    unstoredRows.subList(0, drainedCount).clear();
    drainedCount = 0;
  }

  public long getDirtyBytes() {
    return (long) (unstoredRows.size() - drainedCount) * ROW_BYTES;
  }

  public void writeTo(PartitionMetadata.Builder metadata) {
    if (state.getLineage() != 0) {
      metadata.setFeed(state);
    }
  }
}
