package dev.mailrun.engine.feed;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.archive.ArchiveLedger;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.FeedRow;
import dev.mailrun.engine.format.FeedState;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.index.IndexEntries;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeRange;
import dev.mailrun.protocol.ChangeType;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.EraseLabels;
import dev.mailrun.protocol.FeedAncestor;
import dev.mailrun.protocol.FeedLink;
import dev.mailrun.protocol.FeedPosition;
import dev.mailrun.protocol.FeedStatus;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.feed.FeedPositions;
import java.util.function.Consumer;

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

  /** Each row costs the command up to two reads of the store. */
  private static final int MAX_ERASED_ROWS = 4;

  /** A row expires with its last change, so it keeps its first one for at most this much longer. */
  private static final long MAX_ROW_SPAN_MILLIS = 1_000;

  /** An odd multiplier, which spreads a time over all bits of the lineage. */
  private static final long LINEAGE_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final SlotRange slots;
  private final ArchiveLedger archive;
  private final FeedState.Builder state;

  private final FeedRows rows;

  public ChangeLog(
      SlotRange slots, ArchiveLedger archive, PartitionMetadata stored, KeyValueReader store) {
    rows = new FeedRows(store);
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
    if (run.parkedResetTokenName != null) {
      appendOperation(run, RESET_ACTION, run.parkedResetTokenName, context);
      run.parkedResetTokenName = null;
    }
    RunStatus status = run.getStatus();
    if (status != previous.getStatus() && run.isVisible()) {
      if (previous.getStatus() == RunStatus.RUN_STATUS_UNSPECIFIED) {
        appendChange(run, describeRun(ChangeType.CHANGE_TYPE_STARTED, run), context);
      }
      if (previous.isClosed()) {
        appendOperation(run, RESET_ACTION, run.record.getResetOrBuilder().getTokenName(), context);
      } else if (run.isClosed()) {
        appendChange(run, describeRun(ChangeType.CHANGE_TYPE_CLOSED, run), context);
      } else if (status == RunStatus.RUN_STATUS_PARKED) {
        appendChange(run, describeRun(ChangeType.CHANGE_TYPE_PARKED, run), context);
      }
    }
    long addedCount = run.record.getDeadLetterCount() - run.storedDeadLetterCount;
    run.storedDeadLetterCount = run.record.getDeadLetterCount();
    if (addedCount > 0) {
      appendChange(
          run,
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
        run,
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

  private void appendChange(Run run, Change.Builder change, LogContext context) {
    long feedTime = getFeedTime(context);
    long rowTime = ArchiveLedger.computeRowTime(context.now(), context.clock());
    if (state.getOpenRow().isEmpty()) {
      state.setOpenRowStartTime(feedTime).clearOpenRowNumber();
    }
    if (change.getLabelsCount() > 0) {
      change.setPreviousRowNumber(linkOpenRow(run));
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
    rows.putRow(key, state.getOpenRowTime(), state.getOpenRow());
    if (state.getOpenRowNumber() != 0) {
      FeedRow pointer = FeedRow.newBuilder().setRowKey(ByteString.copyFrom(key)).build();
      rows.putRow(
          encodePointerKey(state.getOpenRowNumber()),
          state.getOpenRowTime(),
          pointer.toByteString());
    }
    state.clearOpenRow();
  }

  /** The key of a row is unknown until it is sealed, so links have its number. */
  private byte[] encodePointerKey(long rowNumber) {
    return FeedScan.encodeRowKey(slots.firstSlot(), 0, rowNumber);
  }

  /** Links {@code run} to the open row. Returns its previous row number under this slot, or 0. */
  private long linkOpenRow(Run run) {
    if (state.getOpenRowNumber() == 0) {
      state.setOpenRowNumber(state.getNextSequence() + 1);
    }
    int lastIndex = run.record.getFeedLinksCount() - 1;
    FeedLink.Builder link =
        lastIndex >= 0 && run.record.getFeedLinks(lastIndex).getSlot() == slots.firstSlot()
            ? run.record.getFeedLinksBuilder(lastIndex)
            : run.record.addFeedLinksBuilder().setSlot(slots.firstSlot());
    long previousNumber = link.getRowNumber();
    link.setRowNumber(state.getOpenRowNumber());
    return previousNumber;
  }

  /**
   * Follows a link of this partition through a few rows, and removes the run's labels from them.
   * Returns the next row number, or 0.
   */
  public long eraseLabels(EraseLabels request, LogContext context) {
    // A link from before a restore can have any slot.
    long rowNumber =
        request.getLink().getSlot() == slots.firstSlot() ? request.getLink().getRowNumber() : 0;
    for (int count = 0; count < MAX_ERASED_ROWS && rowNumber != 0; count++) {
      rowNumber = eraseRow(request, rowNumber, context.horizons().historyTime());
    }
    return rowNumber;
  }

  private long eraseRow(EraseLabels request, long rowNumber, long horizon) {
    if (!state.getOpenRow().isEmpty() && rowNumber == state.getOpenRowNumber()) {
      return eraseChanges(request, rowNumber, state.getOpenRow(), state::setOpenRow);
    }
    byte[] pointer = rows.findValue(encodePointerKey(rowNumber), horizon);
    if (pointer == null) {
      return 0;
    }
    byte[] key =
        StoredMessages.parse(FeedRow.parser(), FeedRows.getBody(pointer)).getRowKey().toByteArray();
    byte[] value = requireNonNull(rows.findValue(key, horizon), "A row expires with its pointer");
    return eraseChanges(
        request,
        rowNumber,
        FeedRows.getBody(value),
        body -> rows.putRow(key, ArchiveRows.getTime(value), body));
  }

  /**
   * Returns the number of the run's row before {@code rowNumber}, or 0. The links stay, for a
   * retry.
   */
  private static long eraseChanges(
      EraseLabels request, long rowNumber, ByteString body, Consumer<ByteString> replaceBody) {
    FeedRow.Builder row = StoredMessages.parse(FeedRow.parser(), body).toBuilder();
    long previousNumber = 0;
    for (int index = 0; index < row.getChangesCount(); index++) {
      Change change = row.getChanges(index);
      if (change.getInstanceId() == request.getInstanceId()
          && change.getRunId().equals(request.getRunId())) {
        row.setChanges(index, change.toBuilder().clearLabels());
        if (change.getPreviousRowNumber() < rowNumber) {
          previousNumber = Math.max(previousNumber, change.getPreviousRowNumber());
        }
      }
    }
    replaceBody.accept(row.build().toByteString());
    return previousNumber;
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
    return new FeedScan(range, getEnd(context), rows.copyUnstoredRows(), state.getOpenRow());
  }

  /** Adds the rows since the last call. They must precede the archive's expiry. */
  public void drainWrites(WriteBatch batch) {
    rows.drainWrites(batch);
  }

  public void onWritesStored() {
    rows.onWritesStored();
  }

  public long getDirtyBytes() {
    return rows.getDirtyBytes();
  }

  public void writeTo(PartitionMetadata.Builder metadata) {
    if (state.getLineage() != 0) {
      metadata.setFeed(state);
    }
  }
}
