package dev.mailrun.engine;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEntry;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries of a run's current generation. An outcome refers to its events by sequence, so their
 * payloads are stored once. The open entry is a field of the record until it has an outcome.
 */
final class History {
  /** Bounds the store reads of one page, counting entries and their events. */
  private static final int MAX_PAGE_ITEMS = 4096;

  /** An entry is stored with its payload, so a page without payloads loads more than it returns. */
  private static final int MAX_PAGE_LOADED_BYTES = 4 * Limits.PAGE_BYTES;

  private final RunRecord.Builder record;
  private final RunItems items;
  private final PayloadStore payloads;
  private final Mailbox mailbox;
  private final ItemList entries;

  History(
      RunRecord.Builder record,
      RunItems items,
      PayloadStore payloads,
      Mailbox mailbox,
      InlineLimits limits) {
    this.record = record;
    this.items = items;
    this.payloads = payloads;
    this.mailbox = mailbox;
    this.entries =
        new ItemList(
            record.getHistoryBuilder(), items, RunItems.Kind.HISTORY_ENTRY, limits.listBytes());
  }

  boolean hasSpilled() {
    return entries.getSpilledCount() > 0;
  }

  boolean hasOpenEntry() {
    return record.hasOpenWait() || record.hasOpenDelivery();
  }

  /** Returns the number of entries, including an open one. */
  int getLength() {
    return Math.toIntExact(entries.size() + (hasOpenEntry() ? 1 : 0));
  }

  /** Appends an entry whose outcome holds the events with {@code eventSequences}. */
  void append(HistoryEntry.Builder entry, List<Long> eventSequences, long now) {
    HistoryEntry recorded = entry.setRecordedAt(now).build();
    entries.add(toStoredEntry(recorded).addAllEventSequences(eventSequences).build(), 0);
    record.setHistoryBytes(record.getHistoryBytes() + recorded.getSerializedSize());
    record.setLastOutcomeUncommitted(!eventSequences.isEmpty());
  }

  void openDelivery(HistoryEntry entry, long committedAt) {
    record.setOpenDelivery(toStoredEntry(entry)).setDeliveryCommittedAt(committedAt);
  }

  HistoryEntry getOpenDelivery() {
    return loadEntry(record.getOpenDelivery());
  }

  void resolveDelivery(HistoryEntry.Builder resolved, long now) {
    release(record.getOpenDelivery());
    record.clearOpenDelivery().clearDeliveryCommittedAt();
    append(resolved, List.of(), now);
  }

  /** Returns the events of the last outcome if no commit has followed it. */
  List<Long> getUncommittedSequences() {
    return record.getLastOutcomeUncommitted()
        ? getStoredEntry(entries.size() - 1).getEventSequencesList()
        : List.of();
  }

  HistoryEntry getEntry(int position, boolean includePayloads) {
    if (position == entries.size()) {
      return record.hasOpenWait()
          ? HistoryEntry.newBuilder().setWait(record.getOpenWait()).build()
          : filterPayload(getOpenDelivery(), includePayloads);
    }
    StoredEntry stored = getStoredEntry(position);
    HistoryEntry entry = loadEntry(stored);
    if (stored.getEventSequencesCount() == 0) {
      return filterPayload(entry, includePayloads);
    }
    HistoryEntry.Builder resolved = HistoryEntry.newBuilder().setRecordedAt(entry.getRecordedAt());
    List<MailboxEvent> events = loadEvents(stored, includePayloads);
    return entry.hasWait()
        ? resolved.setWait(entry.getWait().toBuilder().addAllEvents(events)).build()
        : resolved
            .setCloseMailbox(entry.getCloseMailbox().toBuilder().addAllEvents(events))
            .build();
  }

  private List<MailboxEvent> loadEvents(StoredEntry stored, boolean includePayloads) {
    List<MailboxEvent> events = new ArrayList<>(stored.getEventSequencesCount());
    for (int index = 0; index < stored.getEventSequencesCount(); index++) {
      long sequence = stored.getEventSequences(index);
      events.add(
          mailbox.toMailboxEvent(sequence, mailbox.getEvent(sequence), includePayloads).build());
    }
    return events;
  }

  /** Returns at most {@code maxEntryCount} entries, and at least one if any exists. */
  List<HistoryEntry> readPage(int fromPosition, int maxEntryCount, boolean includePayloads) {
    List<HistoryEntry> page = new ArrayList<>();
    int entryCount = Math.min(getLength() - fromPosition, maxEntryCount);
    long pageBytes = 0;
    long maxLoadedBytes = items.getLoadedBytes() + MAX_PAGE_LOADED_BYTES;
    int itemCount = 0;
    while (page.size() < entryCount
        && pageBytes < Limits.PAGE_BYTES
        && items.getLoadedBytes() < maxLoadedBytes
        && itemCount < MAX_PAGE_ITEMS) {
      HistoryEntry entry = getEntry(fromPosition + page.size(), includePayloads);
      page.add(entry);
      pageBytes += entry.getSerializedSize();
      itemCount += 1 + entry.getWait().getEventsCount() + entry.getCloseMailbox().getEventsCount();
    }
    return page;
  }

  /**
   * Empties the history. Spilled entries await {@link #deleteDiscarded}. So do the inline ones of a
   * run with spilled events, because they can refer to thousands of those.
   */
  void discardAll() {
    if (mailbox.hasSpilled()) {
      entries.spillAndDiscardAll();
    } else {
      for (ByteString item : entries.discardAll()) {
        deleteReferencedData(item);
      }
    }
    record.clearHistoryBytes().clearReadBytes().clearLastOutcomeUncommitted();
  }

  boolean hasDiscarded() {
    return entries.hasDiscarded();
  }

  /** Deletes discarded entries until it has touched {@code maxItemCount} entries and events. */
  void deleteDiscarded(int maxItemCount) {
    int itemCount = 0;
    while (itemCount < maxItemCount && entries.hasDiscarded()) {
      itemCount += 1 + deleteReferencedData(entries.removeDiscarded());
    }
  }

  /** Deletes the payloads that only this entry needed, and returns the number of its events. */
  private int deleteReferencedData(ByteString item) {
    StoredEntry stored = StoredMessages.parse(StoredEntry.parser(), item);
    release(stored);
    for (long sequence : stored.getEventSequencesList()) {
      mailbox.releaseReadPayload(sequence);
    }
    return stored.getEventSequencesCount();
  }

  private StoredEntry getStoredEntry(long position) {
    return StoredMessages.parse(StoredEntry.parser(), entries.get(position));
  }

  private StoredEntry.Builder toStoredEntry(HistoryEntry entry) {
    return payloads.fitsInline(entry.getSerializedSize())
        ? StoredEntry.newBuilder().setEntry(entry)
        : StoredEntry.newBuilder().setExternalId(payloads.storeExternal(entry.toByteArray()));
  }

  private HistoryEntry loadEntry(StoredEntry stored) {
    return stored.hasEntry()
        ? stored.getEntry()
        : StoredMessages.parse(
            HistoryEntry.parser(), payloads.loadExternal(stored.getExternalId()));
  }

  private void release(StoredEntry stored) {
    if (stored.hasExternalId()) {
      payloads.deleteExternal(stored.getExternalId());
    }
  }

  private static HistoryEntry filterPayload(HistoryEntry entry, boolean includePayload) {
    if (includePayload) {
      return entry;
    }
    HistoryEntry.Builder filtered = entry.toBuilder();
    switch (entry.getKindCase()) {
      case STEP -> filtered.getStepBuilder().clearResult();
      case START_CHILD -> filtered.getStartChildBuilder().clearInput();
      case SEND_EVENT -> filtered.getSendEventBuilder().clearPayload();
      default -> {}
    }
    return filtered.build();
  }
}
