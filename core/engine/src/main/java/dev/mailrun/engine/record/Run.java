package dev.mailrun.engine.record;

import static dev.mailrun.engine.format.Cancellation.CANCELLATION_NONE;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLING;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;

import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.format.KeyRecordOrBuilder;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.history.History;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.PayloadStore;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.ReplyList;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.mailbox.EventList;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.mailbox.NameQueues;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.WaitEntry;
import org.jspecify.annotations.Nullable;

/** The decoded, mutable state of one run. The classes that implement commands operate on it. */
public final class Run {
  public final String runId;
  public final RunRecord.Builder record;
  public final InlineLimits limits;
  public final RunItems items;
  public final PayloadStore payloads;
  public final EventList events;
  public final Mailbox mailbox;
  public final History history;

  /** The timeouts of waits for events or children since the command began. It is not stored. */
  public int timeoutCount;

  /** The failed attempts of steps since the command began. It is not stored. */
  public int stepFailureCount;

  /** The token of a reset of the parked run, until the change feed has recorded it. */
  public @Nullable String parkedResetTokenName;

  /** The number of dead letters before the present command. */
  public long storedDeadLetterCount;

  public Run(String runId, RunRecord.Builder record, RunItems items, InlineLimits limits) {
    this.runId = runId;
    this.record = record;
    this.storedDeadLetterCount = record.getDeadLetterCount();
    this.limits = limits;
    this.items = items;
    this.payloads = new PayloadStore(record, items, limits);
    this.events = new EventList(record, items, payloads, limits);
    var groups = new BlockGroups(record, items, limits.seal());
    this.mailbox =
        new Mailbox(
            record, payloads, events, groups, new NameQueues(record, items, limits.nameCount()));
    this.history = new History(record, items, payloads, mailbox, groups, limits);
  }

  public static Run createEmpty(String runId, RunItems items, InlineLimits limits) {
    return new Run(
        runId, RunRecord.newBuilder().setFormatVersion(RecordCodec.INITIAL_FORMAT), items, limits);
  }

  public static Run decode(String runId, byte[] encoded, RunItems items, InlineLimits limits) {
    return new Run(runId, RecordCodec.decodeRecord(encoded), items, limits);
  }

  public ReplyList openReplies() {
    return new ReplyList(record, items, payloads);
  }

  public byte[] encode() {
    return RecordCodec.encodeRecord(record);
  }

  /** Returns whether this is the record of a key, which has no status, handler or history. */
  public boolean isKey() {
    return record.hasKeyRecord();
  }

  /** Returns whether the record of a key has queued events, reference IDs or subscribers. */
  public boolean hasKeyItems() {
    KeyRecordOrBuilder key = record.getKeyRecordOrBuilder();
    return key.getFirstEvent() < key.getEndEvent()
        || key.getFirstBatch() < key.getEndBatch()
        || key.getBucketsCount() > 0;
  }

  /** Returns whether the run meets the precondition {@code instanceId}, where 0 is none. */
  public boolean matchesInstanceId(long instanceId) {
    return instanceId == 0 || instanceId == record.getInstanceId();
  }

  /** Returns false once the retention has ended, even if keys remain to be deleted. */
  public boolean isVisible() {
    return !record.getDeleting();
  }

  /** Returns whether an event, name queue, history entry or payload may be outside the record. */
  public boolean hasExternalItems() {
    return hasSealedItems() || hasUnsealedItems() || isArchived();
  }

  /**
   * Like {@link #hasExternalItems}, but ignores blocks, and the events whose payloads they hold.
   */
  public boolean hasUnsealedItems() {
    return record.getLastExternalId() > record.getSealedOrBuilder().getDeletedExternalCount()
        || record.getSpilledNameCount() > 0
        || mailbox.hasSpilled()
        || history.hasSpilled()
        || (isKey() && hasKeyItems());
  }

  /** Returns whether an event or history entry is, or ever was, outside the record. */
  public boolean hasSpilledItems() {
    return (record.hasSealed() && hasExternalItems())
        || record.getEventsOrBuilder().getSpilledEnd() > 0
        || record.getHistoryOrBuilder().getSpilledEnd() > 0;
  }

  /** Returns true only if the store has no item of this run. */
  public boolean hasOnlyRecordKey() {
    return !hasExternalItems() && !hasSpilledItems();
  }

  private boolean hasSealedItems() {
    return record.getSealedOrBuilder().getEndGroup() > 0
        || record.getSealedOrBuilder().getPagedEventCount() > 0
        || ReplyList.hasStoredPages(record);
  }

  /** Returns whether this is the record in ARCHIVED_RUNS, which holds its items itself. */
  public boolean isArchived() {
    return record.getArchiveOrBuilder().getRunTime() != 0;
  }

  public RunItems getItems() {
    return items;
  }

  public boolean isClosed() {
    return record.getFinalStatusValue() != 0;
  }

  public RunStatus getStatus() {
    if (isClosed() || isKey()) {
      return record.getFinalStatus();
    }
    if (record.getParked()) {
      return RUN_STATUS_PARKED;
    }
    return record.getCancellation() == CANCELLATION_NONE
        ? RUN_STATUS_RUNNING
        : RUN_STATUS_CANCELLING;
  }

  public boolean hasHandlerWork() {
    return !isClosed()
        && !isKey()
        && !history.hasOpenEntry()
        && !record.getAwaitingForwards()
        && !record.getKeysOrBuilder().getAwaitsQueuedEvents()
        && !record.hasReadSearch();
  }

  /** Returns the log time at which the open wait times out, or {@link Long#MAX_VALUE}. */
  public long getDeadline() {
    WaitEntry wait = record.getOpenWait();
    return wait.hasDeadline() ? PartitionClock.getExpiryTime(wait) : Long.MAX_VALUE;
  }

  /** Returns the value of {@code Task.generation}, which fences the tasks of discarded entries. */
  public int getTaskGeneration() {
    return record.getGeneration() + getResetCount();
  }

  public int getResetCount() {
    return record.getResetOrBuilder().getCount();
  }

  /** Returns whether the run is closed, and a reset of it waits for the claims of its keys. */
  public boolean hasPendingReset() {
    return record.getResetOrBuilder().hasPending();
  }
}
