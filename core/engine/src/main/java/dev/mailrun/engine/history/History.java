package dev.mailrun.engine.history;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.format.BlockGroup;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEntry;
import dev.mailrun.engine.history.HistoryPageReader.Format;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.item.ItemList;
import dev.mailrun.engine.item.PayloadStore;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.seal.Sealer;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.SkippedRanges;
import dev.mailrun.protocol.VersionConstraints;
import dev.mailrun.protocol.VersionRules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a run's current generation. An outcome refers to its events by sequence, so their
 * payloads are stored once. The open entry is a field of the record until it has an outcome. {@link
 * Sealer} moves the older entries into blocks.
 */
public final class History {
  public final KeptEntries keptEntries;
  private final RunRecord.Builder record;
  private final RunItems items;
  private final PayloadStore payloads;
  private final Mailbox mailbox;
  private final BlockGroups groups;

  /** The entries after those of {@link #groups}. */
  private final ItemList entries;

  public History(
      RunRecord.Builder record,
      RunItems items,
      PayloadStore payloads,
      Mailbox mailbox,
      BlockGroups groups,
      InlineLimits limits) {
    this.record = record;
    this.items = items;
    this.payloads = payloads;
    this.mailbox = mailbox;
    this.groups = groups;
    this.keptEntries = new KeptEntries(record, limits.seal());
    this.entries =
        new ItemList(
            record, record.getHistoryBuilder(), items, RunItems.Kind.HISTORY_ENTRY, limits);
  }

  public boolean hasSpilled() {
    return entries.getSpilledCount() > 0;
  }

  public long getSpilledCount() {
    return entries.getSpilledCount();
  }

  public boolean hasOpenEntry() {
    return record.hasOpenWait() || record.hasOpenDelivery();
  }

  /** Returns the number of entries, including an open one. */
  public int getLength() {
    return Math.toIntExact(groups.getEntryCount() + entries.size() + (hasOpenEntry() ? 1 : 0));
  }

  /** Appends an entry whose outcome holds the events with {@code eventSequences}. */
  public void append(HistoryEntry.Builder entry, List<Long> eventSequences, long now) {
    if (record.hasPriorState()) {
      entry.setPriorState(record.getPriorState());
      record.clearPriorState();
    }
    HistoryEntry recorded = entry.setRecordedAt(now).build();
    entries.add(toStoredEntry(recorded).addAllEventSequences(eventSequences).build(), 0);
    record.setHistoryBytes(record.getHistoryBytes() + recorded.getSerializedSize());
    BlockGroups.addUnsealedBytes(record, recorded.getSerializedSize());
    record.setLastOutcomeUncommitted(!eventSequences.isEmpty());
    if (record.hasVersionConstraints()) {
      setConstraints(
          VersionRules.passEntry(record.getVersionConstraints(), recorded, eventSequences));
    }
  }

  /** Sets what decides the versions after the last entry. */
  public void setConstraints(VersionConstraints constraints) {
    if (constraints.getSerializedSize() == 0) {
      record.clearVersionConstraints();
    } else {
      record.setVersionConstraints(constraints);
    }
  }

  public void openDelivery(HistoryEntry entry, long deliveryStamp) {
    record.setOpenDelivery(toStoredEntry(entry)).setDeliveryStamp(deliveryStamp);
  }

  public HistoryEntry getOpenDelivery() {
    return loadEntry(record.getOpenDelivery());
  }

  public void resolveDelivery(HistoryEntry.Builder resolved, long now) {
    release(record.getOpenDelivery());
    record.clearOpenDelivery().clearDeliveryStamp().clearDeliveryRewindMs();
    append(resolved, List.of(), now);
  }

  /** Returns the events of the last outcome if no commit has followed it. */
  public List<Long> getUncommittedSequences() {
    return record.getLastOutcomeUncommitted()
        ? getUnsealedEntry(entries.size() - 1).getEventSequencesList()
        : List.of();
  }

  public HistoryEntry getEntry(int position, boolean includePayloads) {
    int index = position - groups.getEntryCount();
    if (index < 0) {
      return readPage(position, 1, includePayloads).getFirst();
    }
    if (index == entries.size()) {
      return record.hasOpenWait()
          ? HistoryEntry.newBuilder().setWait(record.getOpenWait()).build()
          : filterPayloads(getOpenDelivery(), includePayloads);
    }
    return resolveEntry(getUnsealedEntry(index), includePayloads);
  }

  /** Returns at most {@code maxEntryCount} entries, and at least one if any exists. */
  public List<HistoryEntry> readPage(int fromPosition, int maxEntryCount, boolean includePayloads) {
    return new HistoryPageReader(
            this, groups, items, includePayloads ? Format.WITH_PAYLOADS : Format.WITHOUT_PAYLOADS)
        .readPage(fromPosition, maxEntryCount, SkippedRanges.NONE);
  }

  public boolean isSealed(int position) {
    return position < groups.getEntryCount();
  }

  /**
   * Returns, with payloads, the entry at {@code lastPosition} after the earlier ones of its group.
   */
  public List<HistoryEntry> readGroupUpTo(int lastPosition) {
    if (!isSealed(lastPosition)) {
      return List.of(getEntry(lastPosition, true));
    }
    BlockGroup group = groups.getGroup(groups.findGroupNumber(lastPosition, 0));
    List<HistoryEntry> decoded = new ArrayList<>();
    group.getBlocksList().forEach(block -> decoded.addAll(HistoryBlocks.decodeBlock(block)));
    int entryCount = lastPosition + 1 - group.getFirstPosition();
    if (entryCount > decoded.size()) {
      decoded.add(
          resolveEntry(StoredMessages.parse(StoredEntry.parser(), group.getLastEntry()), true));
    }
    return decoded.subList(0, entryCount);
  }

  /** Like {@link #readPage} with payloads, but omits {@code skipped}, and may return blocks. */
  public List<HistoryEntry> readTaskPage(
      int fromPosition, int maxEntryCount, SkippedRanges skipped) {
    return new HistoryPageReader(this, groups, items, Format.WITH_BLOCKS)
        .readPage(fromPosition, maxEntryCount, skipped);
  }

  /** Returns null if the entry at {@code position} is open, or only in a group. */
  @Nullable EncodedEntry findEncodedEntry(int position) {
    int index = position - groups.getEntryCount();
    if (index < 0 || index == entries.size()) {
      ByteString copy = keptEntries.findEntry(position);
      return copy == null ? null : new EncodedEntry(copy, List.of());
    }
    StoredEntry stored = getUnsealedEntry(index);
    return new EncodedEntry(loadEntryBytes(stored), loadEvents(stored, true));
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

  HistoryEntry resolveEntry(StoredEntry stored, boolean includePayloads) {
    HistoryEntry entry = filterPayloads(loadEntry(stored), includePayloads);
    if (stored.getEventSequencesCount() == 0) {
      return entry;
    }
    List<MailboxEvent> events = loadEvents(stored, includePayloads);
    HistoryEntry.Builder resolved = entry.toBuilder();
    return entry.hasWait()
        ? resolved.setWait(entry.getWait().toBuilder().addAllEvents(events)).build()
        : resolved
            .setCloseMailbox(entry.getCloseMailbox().toBuilder().addAllEvents(events))
            .build();
  }

  /** Returns how many of the unsealed entries may be sealed. The next task needs the others. */
  public int countSealableEntries() {
    return Math.toIntExact(entries.size()) - (record.getLastOutcomeUncommitted() ? 1 : 0);
  }

  /** Replaces the first {@code entryCount} unsealed entries by {@code sealed}, which holds them. */
  public void replaceFirstUnsealed(int entryCount, BlockGroup sealed) {
    entries.removeFirst(entryCount);
    groups.extendOpenGroup(sealed);
  }

  /** Moves the newest blocks out of the record, although their group is not full. */
  public void closeOpenGroup() {
    groups.closeOpenGroup();
  }

  /** Moves spilled entries into the record while they fit, so that later ones are inline again. */
  public void inlineSpilledEntries() {
    while (entries.inlineFirstSpilled()) {}
  }

  /**
   * Empties the history. Blocks and spilled entries await {@link #deleteDiscarded}. So do the
   * inline ones of a run with spilled events, because they can refer to thousands of those.
   */
  public void discardAll() {
    if (mailbox.hasSpilled()) {
      entries.spillAndDiscardAll();
    } else {
      for (ByteString item : entries.discardAll()) {
        deleteReferencedData(item);
      }
    }
    groups.discardAll();
    record.clearHistoryBytes().clearReadBytes().clearLastOutcomeUncommitted();
    record.clearSkippedBounds().clearLoops().clearPriorState();
    DiscardedEntries.deleteAll(record, payloads);
  }

  /**
   * Deletes the entries from {@code position} on, of which none is open. Their events must have
   * payloads of their own. They still count in the quota, as {@link DiscardedEntries}.
   */
  public void truncate(int position) {
    while (entries.size() > 0 && getLength() > position) {
      StoredEntry stored = StoredMessages.parse(StoredEntry.parser(), entries.removeLast());
      long quotaBytes = loadEntryBytes(stored).size();
      for (long sequence : stored.getEventSequencesList()) {
        quotaBytes += Mailbox.computeQuotaBytes(mailbox.getEvent(sequence));
      }
      BlockGroups.addUnsealedBytes(record, -quotaBytes);
      release(stored);
    }
    if (getLength() > position) {
      for (BlockGroup deleted : groups.truncate(position)) {
        release(StoredMessages.parse(StoredEntry.parser(), deleted.getLastEntry()));
      }
      keptEntries.removeFrom(position);
    }
    record.clearLastOutcomeUncommitted();
  }

  public boolean hasDiscarded() {
    return entries.hasDiscarded() || groups.hasDiscarded();
  }

  /** Deletes discarded entries until it has touched {@code maxItemCount} entries and events. */
  public void deleteDiscarded(int maxItemCount) {
    int itemCount = 0;
    while (itemCount < maxItemCount && entries.hasDiscarded()) {
      itemCount += 1 + deleteReferencedData(entries.removeDiscarded());
    }
    while (itemCount < maxItemCount && groups.hasDiscarded()) {
      BlockGroup group = groups.removeDiscarded();
      group.getRetainedSequencesList().forEach(mailbox::releaseReadPayload);
      itemCount +=
          1 + group.getRetainedSequencesCount() + deleteReferencedData(group.getLastEntry());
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

  public StoredEntry getUnsealedEntry(long index) {
    return StoredMessages.parse(StoredEntry.parser(), entries.get(index));
  }

  private StoredEntry.Builder toStoredEntry(HistoryEntry entry) {
    return payloads.fitsInList(entry.getSerializedSize())
        ? StoredEntry.newBuilder().setEntry(entry.toByteString())
        : StoredEntry.newBuilder().setExternalId(payloads.storeExternal(entry.toByteArray()));
  }

  private HistoryEntry loadEntry(StoredEntry stored) {
    return StoredMessages.parse(HistoryEntry.parser(), loadEntryBytes(stored));
  }

  public ByteString loadEntryBytes(StoredEntry stored) {
    return stored.hasEntry() ? stored.getEntry() : payloads.loadExternal(stored.getExternalId());
  }

  public void release(StoredEntry stored) {
    if (stored.hasExternalId()) {
      payloads.deleteExternal(stored.getExternalId());
    }
  }

  public static HistoryEntry filterPayloads(HistoryEntry entry, boolean includePayloads) {
    if (includePayloads) {
      return entry;
    }
    HistoryEntry.Builder filtered = entry.toBuilder();
    switch (entry.getKindCase()) {
      case WAIT ->
          filtered
              .getWaitBuilder()
              .getEventsBuilderList()
              .forEach(MailboxEvent.Builder::clearPayload);
      case CLOSE_MAILBOX ->
          filtered
              .getCloseMailboxBuilder()
              .getEventsBuilderList()
              .forEach(MailboxEvent.Builder::clearPayload);
      case MARKER -> {
        if (entry.getMarker().hasScope()) {
          filtered
              .getMarkerBuilder()
              .getScopeBuilder()
              .clearValue()
              .clearEventHeaders()
              .clearClaimedOutcomes()
              .clearUnclaimedOutcomes();
        }
      }
      case STEP -> filtered.getStepBuilder().clearResult();
      case START_CHILD -> filtered.getStartChildBuilder().clearInput().clearFollowing();
      case SEND_EVENT -> filtered.getSendEventBuilder().clearPayload();
      default -> {}
    }
    return filtered.build();
  }
}
