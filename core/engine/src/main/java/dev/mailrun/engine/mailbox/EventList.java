package dev.mailrun.engine.mailbox;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.format.EventPage;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.SealedState;
import dev.mailrun.engine.format.SealedStateOrBuilder;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.ItemList;
import dev.mailrun.engine.item.PayloadStore;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.SealLimits;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.protocol.Keys;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored events of a run, by sequence and by reference ID. In the order of their sequences,
 * they are in pages, inline in the record or in its {@link Backlog}, and spilled to keys of their
 * own.
 *
 * <p>Each reference ID is found in exactly one way: an inline event's by comparison, that of one of
 * the first events in pages or in the backlog by its fingerprint, and any other by its REFERENCE
 * key. A fingerprint only selects a page or a batch, in which the reference IDs are compared in
 * full.
 */
public final class EventList {

  private final RunRecord.Builder record;
  private final RunItems items;
  private final PayloadStore payloads;
  private final SealLimits limits;
  public final UnpagedEvents unpaged;
  public final ReferenceFingerprints fingerprints;

  public EventList(
      RunRecord.Builder record, RunItems items, PayloadStore payloads, InlineLimits limits) {
    this.record = record;
    this.items = items;
    this.payloads = payloads;
    this.limits = limits.seal();
    this.fingerprints = new ReferenceFingerprints(record, items, limits.seal());
    this.unpaged =
        new UnpagedEvents(
            record,
            new ItemList(record, record.getEventsBuilder(), items, RunItems.Kind.EVENT, limits),
            new Backlog(record, items, fingerprints, limits.seal()),
            limits.seal());
  }

  long size() {
    return getPagedCount() + unpaged.size();
  }

  /** Returns whether an event outside the record may be unread, or have its own payload. */
  boolean hasSpilled() {
    return unpaged.list.getSpilledCount() > 0
        || !unpaged.backlog.isEmpty()
        || getState().getLastPayloadSequence() > 0;
  }

  public boolean isInline(long sequence) {
    return sequence > getPagedCount() && unpaged.isInline(sequence);
  }

  boolean hasInlineSpace(int sizeBytes) {
    return unpaged.list.getSpilledCount() == 0 && unpaged.list.fitsInline(sizeBytes);
  }

  StoredEvent get(long sequence) {
    return parseEvent(
        sequence > getPagedCount()
            ? unpaged.get(sequence)
            : getPage(toPageNumber(sequence)).getEvents(toPageIndex(sequence)));
  }

  void set(long sequence, StoredEvent event) {
    if (sequence > getPagedCount()) {
      unpaged.set(sequence, event);
      return;
    }
    EventPage.Builder page = getPage(toPageNumber(sequence)).toBuilder();
    page.setEvents(toPageIndex(sequence), event.toByteString());
    items.put(RunItems.Kind.EVENT_PAGE, toPageNumber(sequence), page.build().toByteArray());
    recordPagedPayload(sequence, event);
  }

  /** Appends an event, and returns its sequence. */
  long add(StoredEvent event) {
    unpaged.add(event, payloads.getLargeInlineBytes(event.getPayload()));
    if (unpaged.list.getSpilledCount() > 0) {
      putReference(event, size());
    }
    return size();
  }

  /** Returns the sequence of the event with {@code referenceId}, or 0. */
  long findSequence(String referenceId) {
    long sequence = findSequence(referenceId, referenceId);
    return sequence == 0 && record.hasErasure()
        ? findSequence(referenceId, Keys.eraseKey(referenceId, record.getInstanceId()))
        : sequence;
  }

  /** Moves the REFERENCE key of an event, if it has one. Its fingerprint stays as it is. */
  public void renameReference(String referenceId, String storedId) {
    ByteString number =
        storedId.equals(referenceId) || !hasReferenceKeys()
            ? null
            : items.find(RunItems.Kind.REFERENCE, referenceId);
    if (number != null) {
      items.delete(RunItems.Kind.REFERENCE, referenceId);
      items.put(RunItems.Kind.REFERENCE, storedId, number.toByteArray());
    }
  }

  /**
   * Finds the event that has the fingerprint of {@code referenceId}, and is stored as {@code
   * storedId}.
   */
  private long findSequence(String referenceId, String storedId) {
    if (size() == 0 || storedId.isEmpty()) {
      return 0;
    }
    ByteString prefix = StoredEvent.newBuilder().setReferenceId(storedId).build().toByteString();
    for (int index = 0; index < unpaged.list.getInlineCount(); index++) {
      if (hasPrefix(unpaged.list.get(index), prefix)) {
        return unpaged.toSequence(index);
      }
    }
    ByteString number = hasReferenceKeys() ? items.find(RunItems.Kind.REFERENCE, storedId) : null;
    if (number != null) {
      return number.asReadOnlyByteBuffer().getLong();
    }
    for (int sequence : fingerprints.findSequences(referenceId)) {
      if (hasPrefix(getPage(toPageNumber(sequence)).getEvents(toPageIndex(sequence)), prefix)) {
        return sequence;
      }
    }
    for (long sequence : unpaged.backlog.findSequences(referenceId)) {
      if (hasPrefix(unpaged.get(sequence), prefix)) {
        return sequence;
      }
    }
    return 0;
  }

  /** Returns false if {@link #findSequence} answers from the record. */
  public boolean mayReadToFind(String referenceId) {
    return hasReferenceKeys()
        || fingerprints.mayMatch(referenceId)
        || !unpaged.backlog.findSequences(referenceId).isEmpty();
  }

  /** Returns the last of the paged events from {@code sequence + 1} on, if none has a payload. */
  public long skipEventsWithoutPayload(long sequence) {
    return sequence < getState().getLastPayloadSequence()
        ? sequence
        : Math.max(sequence, getPagedCount());
  }

  /** Returns whether sealed entries have passed the end of the next page. */
  public boolean isPageDue() {
    return record.hasSealed() && getState().getLastSealedSequence() >= getNextPageEnd();
  }

  public boolean isNextPageInline() {
    return unpaged.areInlineUpTo(getNextPageEnd());
  }

  /** Moves the first events that are in no page to a new one. */
  public void addPage() {
    SealedState.Builder state = record.getSealedBuilder();
    unpaged.inlineBatchesUpTo(getNextPageEnd());
    int inlineCount = unpaged.list.getInlineCount();
    long pagedCount = getPagedCount();
    List<ByteString> events = unpaged.list.removeFirst(state.getPageEventCount());
    boolean fingerprinted = pagedCount == fingerprints.getCount() && fingerprints.hasSpace();
    List<String> referenceIds = new ArrayList<>(events.size());
    for (int index = 0; index < events.size(); index++) {
      StoredEvent event = parseEvent(events.get(index));
      referenceIds.add(event.getReferenceId());
      boolean hasReferenceKey = index >= inlineCount;
      if (fingerprinted && hasReferenceKey) {
        items.delete(RunItems.Kind.REFERENCE, event.getReferenceId());
      } else if (!fingerprinted && !hasReferenceKey) {
        putReference(event, pagedCount + index + 1);
      }
      recordPagedPayload(pagedCount + index + 1, event);
    }
    if (fingerprinted) {
      fingerprints.addAll(referenceIds);
    }
    EventPage page = EventPage.newBuilder().addAllEvents(events).build();
    items.put(RunItems.Kind.EVENT_PAGE, toPageNumber(pagedCount + 1), page.toByteArray());
    state.setPagedEventCount(pagedCount + events.size());
  }

  /** Moves the last few spilled events into the record, so that later events are inline again. */
  public void inlineSpilledEvents() {
    unpaged.inlineReadBatches();
    while (unpaged.list.getSpilledCount() <= limits.getMaxInlineItemCount()
        && unpaged.list.inlineFirstSpilled()) {
      StoredEvent event = parseEvent(unpaged.list.get(unpaged.list.getInlineCount() - 1L));
      items.delete(RunItems.Kind.REFERENCE, event.getReferenceId());
    }
  }

  /** Deletes about {@code maxItemCount} items. Returns the unused count, or 0 if any may remain. */
  int deleteAll(int maxItemCount) {
    for (ByteString item : unpaged.list.discardAll()) {
      deleteReferencedItems(item, false);
    }
    for (int itemCount = 0; itemCount < maxItemCount; itemCount++) {
      if (unpaged.list.hasDiscarded()) {
        deleteReferencedItems(unpaged.list.removeDiscarded(), true);
      } else if (!unpaged.backlog.isEmpty()) {
        List<ByteString> events = unpaged.backlog.getFirstBatch();
        events.forEach(item -> deleteReferencedItems(item, false));
        unpaged.backlog.removeFirstBatch(events);
        itemCount += events.size();
      } else if (getPagedCount() > 0) {
        itemCount += deleteLastPage();
      } else {
        fingerprints.deleteAll();
        return maxItemCount - itemCount;
      }
    }
    return 0;
  }

  /** Returns the number of events that it had to read. */
  private int deleteLastPage() {
    SealedState.Builder state = record.getSealedBuilder();
    long number = toPageNumber(getPagedCount());
    boolean hasReferenceKeys = getPagedCount() > fingerprints.getCount();
    state.setPagedEventCount(getPagedCount() - state.getPageEventCount());
    List<ByteString> events =
        hasReferenceKeys || state.getLastPayloadSequence() > getPagedCount()
            ? getPage(number).getEventsList()
            : List.of();
    events.forEach(item -> deleteReferencedItems(item, hasReferenceKeys));
    items.delete(RunItems.Kind.EVENT_PAGE, number);
    return events.size();
  }

  private void deleteReferencedItems(ByteString item, boolean hasReferenceKey) {
    StoredEvent event = parseEvent(item);
    payloads.release(event.getPayload());
    if (hasReferenceKey) {
      items.delete(RunItems.Kind.REFERENCE, event.getReferenceId());
    }
  }

  private void putReference(StoredEvent event, long sequence) {
    items.put(RunItems.Kind.REFERENCE, event.getReferenceId(), RunItems.encodeNumber(sequence));
  }

  private boolean hasReferenceKeys() {
    return unpaged.list.getSpilledCount() > 0
        || unpaged.backlog.hasReferenceKeys()
        || getPagedCount() > fingerprints.getCount();
  }

  private void recordPagedPayload(long sequence, StoredEvent event) {
    if (PayloadStore.ownsData(event.getPayload())
        && sequence > getState().getLastPayloadSequence()) {
      record.getSealedBuilder().setLastPayloadSequence(sequence);
    }
  }

  private EventPage getPage(long number) {
    return StoredMessages.parse(EventPage.parser(), items.get(RunItems.Kind.EVENT_PAGE, number));
  }

  private long toPageNumber(long sequence) {
    return (sequence - 1) / getState().getPageEventCount();
  }

  private int toPageIndex(long sequence) {
    return (int) ((sequence - 1) % getState().getPageEventCount());
  }

  private long getNextPageEnd() {
    return getPagedCount() + getState().getPageEventCount();
  }

  private long getPagedCount() {
    return getState().getPagedEventCount();
  }

  private SealedStateOrBuilder getState() {
    return record.getSealedOrBuilder();
  }

  /** Compares the last byte first, because {@link ByteString#startsWith} allocates. */
  private static boolean hasPrefix(ByteString item, ByteString prefix) {
    int lastIndex = prefix.size() - 1;
    return item.size() > lastIndex
        && item.byteAt(lastIndex) == prefix.byteAt(lastIndex)
        && item.startsWith(prefix);
  }

  static StoredEvent parseEvent(ByteString item) {
    return StoredMessages.parse(StoredEvent.parser(), item);
  }
}
