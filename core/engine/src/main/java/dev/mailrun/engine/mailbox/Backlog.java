package dev.mailrun.engine.mailbox;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.format.BacklogState;
import dev.mailrun.engine.format.BacklogStateOrBuilder;
import dev.mailrun.engine.format.EventPage;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.SealLimits;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.store.RecordCompression;
import java.util.List;

/**
 * A queue of consecutive events in compressed batches of equal length, which keeps them out of the
 * record until a wait reaches them. {@link UnpagedEvents} decides when they enter and leave it.
 *
 * <p>The reference IDs of the first events have fingerprints in the record. The others have
 * REFERENCE keys.
 */
final class Backlog {
  private final RunRecord.Builder record;
  private final RunItems items;
  private final ReferenceFingerprints fingerprints;
  private final SealLimits limits;

  Backlog(
      RunRecord.Builder record,
      RunItems items,
      ReferenceFingerprints fingerprints,
      SealLimits limits) {
    this.record = record;
    this.items = items;
    this.fingerprints = fingerprints;
    this.limits = limits;
  }

  boolean isEmpty() {
    return !record.hasBacklog();
  }

  long getFirstSequence() {
    return getState().getFirstSequence();
  }

  long getEventCount() {
    return getState().getEventCount();
  }

  int getBatchEventCount() {
    return isEmpty() ? limits.getBatchEventCount() : getState().getBatchEventCount();
  }

  boolean contains(long sequence) {
    return sequence >= getFirstSequence() && sequence < getFirstSequence() + getEventCount();
  }

  ByteString getEvent(long sequence) {
    return loadBatch(sequence).getEvents(toBatchIndex(sequence));
  }

  void setEvent(long sequence, StoredEvent event) {
    storeBatch(
        sequence,
        loadBatch(sequence).toBuilder().setEvents(toBatchIndex(sequence), event.toByteString()));
  }

  List<ByteString> getFirstBatch() {
    return loadBatch(getFirstSequence()).getEventsList();
  }

  boolean hasReferenceKeys() {
    return getEventCount() > getFingerprintCount();
  }

  /** Returns the sequences of the events whose fingerprint is that of {@code referenceId}. */
  List<Long> findSequences(String referenceId) {
    return isEmpty()
        ? List.of()
        : fingerprints.findIndexes(getState().getFingerprints(), referenceId).stream()
            .map(index -> getFirstSequence() + index)
            .toList();
  }

  /** Appends a batch of {@code events}, the first of which has {@code firstSequence}. */
  void addBatch(long firstSequence, List<ByteString> events) {
    if (isEmpty()) {
      record.getBacklogBuilder().setFirstSequence(firstSequence).setBatchEventCount(events.size());
    }
    BacklogState.Builder state = record.getBacklogBuilder();
    List<String> referenceIds = listReferenceIds(events);
    if (!hasReferenceKeys() && getEventCount() < limits.getBacklogFingerprintCount()) {
      state.setFingerprints(fingerprints.appendFingerprints(state.getFingerprints(), referenceIds));
    } else {
      for (int index = 0; index < events.size(); index++) {
        items.put(
            RunItems.Kind.REFERENCE,
            referenceIds.get(index),
            RunItems.encodeNumber(firstSequence + index));
      }
    }
    state.setEventCount(getEventCount() + events.size());
    storeBatch(firstSequence, EventPage.newBuilder().addAllEvents(events));
  }

  /** Deletes the first batch, which has {@code events}. */
  void removeFirstBatch(List<ByteString> events) {
    BacklogState.Builder state = record.getBacklogBuilder();
    if (getFingerprintCount() > 0) {
      int removedBytes = events.size() * ReferenceFingerprints.FINGERPRINT_BYTES;
      state.setFingerprints(state.getFingerprints().substring(removedBytes));
    } else {
      listReferenceIds(events).forEach(id -> items.delete(RunItems.Kind.REFERENCE, id));
    }
    items.delete(RunItems.Kind.BACKLOG_BATCH, toBatchNumber(getFirstSequence()));
    state.setFirstSequence(getFirstSequence() + events.size());
    state.setEventCount(getEventCount() - events.size());
    if (getEventCount() == 0) {
      record.clearBacklog();
    }
  }

  private static List<String> listReferenceIds(List<ByteString> events) {
    return events.stream().map(event -> EventList.parseEvent(event).getReferenceId()).toList();
  }

  private EventPage loadBatch(long sequence) {
    byte[] value = items.get(RunItems.Kind.BACKLOG_BATCH, toBatchNumber(sequence)).toByteArray();
    return StoredMessages.parse(
        EventPage.parser(),
        UnsafeByteOperations.unsafeWrap(RecordCompression.decompressRecord(value)));
  }

  private void storeBatch(long sequence, EventPage.Builder batch) {
    items.put(
        RunItems.Kind.BACKLOG_BATCH,
        toBatchNumber(sequence),
        RecordCompression.compressRecord(batch.build().toByteArray()));
  }

  private long toBatchNumber(long sequence) {
    return (sequence - toBatchIndex(sequence)) / getBatchEventCount();
  }

  private int toBatchIndex(long sequence) {
    return (int) ((sequence - getFirstSequence()) % getBatchEventCount());
  }

  private int getFingerprintCount() {
    return getState().getFingerprints().size() / ReferenceFingerprints.FINGERPRINT_BYTES;
  }

  private BacklogStateOrBuilder getState() {
    return record.getBacklogOrBuilder();
  }
}
