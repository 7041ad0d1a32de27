package dev.mailrun.engine.mailbox;

import static dev.mailrun.engine.mailbox.EventList.parseEvent;
import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.item.ItemList;
import dev.mailrun.engine.item.SealLimits;
import java.util.List;

/**
 * The events after the last page, by sequence. They are in an {@link ItemList}, except for one
 * range of them in the {@link Backlog}, which is cut out of the inline items.
 *
 * <p>Each checkpoint rewrites the inline events. So a send moves those that wait for the handler to
 * the backlog, and the wait that reaches a batch moves it back, where commands can seal it without
 * reads. The last event always stays inline, because the next send links to it.
 */
public final class UnpagedEvents {
  /** Events that are read sooner share their rewrites, since checkpoints are not more frequent. */
  private static final long MIN_BACKLOG_AGE_MILLIS = 1_000;

  final ItemList list;
  final Backlog backlog;
  private final RunRecord.Builder record;
  private final SealLimits limits;
  private boolean hasNewEvent;

  UnpagedEvents(RunRecord.Builder record, ItemList list, Backlog backlog, SealLimits limits) {
    this.record = record;
    this.list = list;
    this.backlog = backlog;
    this.limits = limits;
  }

  long size() {
    return list.size() + backlog.getEventCount();
  }

  boolean isInline(long sequence) {
    return !backlog.contains(sequence) && toIndex(sequence) < list.getInlineCount();
  }

  /** Returns whether the events up to {@code lastSequence} are all inline. */
  boolean areInlineUpTo(long lastSequence) {
    return !hasBatchUpTo(lastSequence) && isInline(lastSequence);
  }

  ByteString get(long sequence) {
    return backlog.contains(sequence) ? backlog.getEvent(sequence) : list.get(toIndex(sequence));
  }

  void set(long sequence, StoredEvent event) {
    if (event.getState() != EVENT_STATE_UNREAD
        && backlog.contains(sequence)
        && sequence < backlog.getFirstSequence() + backlog.getBatchEventCount()) {
      tryInlineFirstBatch(backlog.getFirstBatch());
    }
    if (backlog.contains(sequence)) {
      backlog.setEvent(sequence, event);
    } else {
      list.set(toIndex(sequence), event);
    }
  }

  void add(StoredEvent event, int exemptBytes) {
    list.add(event, exemptBytes);
    hasNewEvent = true;
  }

  /** Returns the sequence of the item of {@link #list} at {@code index}. */
  long toSequence(int index) {
    long sequence = getPagedCount() + index + 1;
    return sequence < backlog.getFirstSequence() ? sequence : sequence + backlog.getEventCount();
  }

  /** Returns whether {@link #extendBacklog} is due, at most once for each new event. */
  public boolean pollBacklogDue(long now) {
    boolean wasExtended = hasNewEvent;
    hasNewEvent = false;
    if (!wasExtended || record.getUnreadCount() <= backlog.getBatchEventCount()) {
      return false;
    }
    int firstIndex = findFirstMovableIndex();
    if (list.getInlineCount() - firstIndex <= backlog.getBatchEventCount()) {
      return false;
    }
    return !backlog.isEmpty()
        || !hasSpareSpace(0)
        || (list.getInlineBytesFrom(firstIndex) >= limits.getMinBacklogBytes()
            && now - parseEvent(list.get(firstIndex)).getAcceptedAt() >= MIN_BACKLOG_AGE_MILLIS);
  }

  /** Moves the last inline events to the backlog, in whole batches. The record is sealed. */
  public void extendBacklog() {
    int index = findFirstMovableIndex();
    int eventCount = backlog.getBatchEventCount();
    while (list.getInlineCount() - index > eventCount) {
      backlog.addBatch(toSequence(index), list.removeInline(index, eventCount));
    }
  }

  /** Returns the index after the backlog or, without one, after the last event that was read. */
  private int findFirstMovableIndex() {
    if (!backlog.isEmpty()) {
      return getBacklogIndex();
    }
    int index = list.getInlineCount();
    while (index > 0 && isUnread(list.get(index - 1))) {
      index--;
    }
    return index;
  }

  /** Moves the batches with the events up to {@code lastSequence} into the list, at any size. */
  void inlineBatchesUpTo(long lastSequence) {
    while (hasBatchUpTo(lastSequence)) {
      inlineFirstBatch(backlog.getFirstBatch());
    }
  }

  /** Moves the batches into the list that waits had to leave behind for lack of space. */
  void inlineReadBatches() {
    while (!backlog.isEmpty()) {
      List<ByteString> events = backlog.getFirstBatch();
      if (events.stream().allMatch(UnpagedEvents::isUnread) || !tryInlineFirstBatch(events)) {
        return;
      }
    }
  }

  private boolean tryInlineFirstBatch(List<ByteString> events) {
    boolean hasSpace = hasSpareSpace(events.stream().mapToInt(ByteString::size).sum());
    if (hasSpace) {
      inlineFirstBatch(events);
    }
    return hasSpace;
  }

  private void inlineFirstBatch(List<ByteString> events) {
    list.insertInline(getBacklogIndex(), events);
    backlog.removeFirstBatch(events);
  }

  /** Returns whether {@code addedBytes} leave enough space that the next sends do not spill. */
  private boolean hasSpareSpace(int addedBytes) {
    return list.hasSpareSpace(3 * backlog.getBatchEventCount(), addedBytes);
  }

  private boolean hasBatchUpTo(long lastSequence) {
    return !backlog.isEmpty() && backlog.getFirstSequence() <= lastSequence;
  }

  private static boolean isUnread(ByteString event) {
    return parseEvent(event).getState() == EVENT_STATE_UNREAD;
  }

  private int getBacklogIndex() {
    return Math.toIntExact(backlog.getFirstSequence() - 1 - getPagedCount());
  }

  private long toIndex(long sequence) {
    long index = sequence - 1 - getPagedCount();
    return sequence < backlog.getFirstSequence() ? index : index - backlog.getEventCount();
  }

  private long getPagedCount() {
    return record.getSealedOrBuilder().getPagedEventCount();
  }
}
