package dev.mailrun.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.kafka.RefusedOffsets.Refusal;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The pending records of one assignment of a Kafka partition, in the order of their offsets. A
 * record frees its memory when it completes, so one that is stuck stops only the commits. It is
 * thread-safe.
 */
final class Backlog {
  /**
   * @param firstTimestamp that of the first pending record, or -1
   */
  record Progress(long completedOffset, long readOffset, int recordCount, long firstTimestamp) {}

  /**
   * The contents of one commit. {@code refusals} wait for it.
   *
   * @param resetNotice the messages of the unwritten notices of offset resets, or empty
   */
  record Checkpoint(
      OffsetAndMetadata position,
      String refusedOffsets,
      List<Refusal> refusals,
      String resetNotice) {}

  final Lease lease = new Lease();

  /**
   * The end of the log while a truncation awaits its new position. No evicted record follows it.
   */
  volatile long truncationOffset = Long.MAX_VALUE;

  private final RefusedOffsets refusedOffsets = new RefusedOffsets();
  private final Map<PendingRecord, String> messagesByNotice = new LinkedHashMap<>();
  private @Nullable PendingRecord first;
  private @Nullable PendingRecord last;
  private @Nullable OffsetAndMetadata readPosition;
  private int recordCount;
  private long sizeBytes;
  private volatile boolean revoked;

  /** Appends {@code records}, which are all that need an answer before {@code nextPosition}. */
  synchronized void addRecords(List<PendingRecord> records, OffsetAndMetadata nextPosition) {
    for (PendingRecord record : records) {
      insertRecord(record, null);
    }
    readPosition = nextPosition;
  }

  /** Adds the dead letter of an offset reset, whose offset is negative. */
  synchronized void addNotice(PendingRecord notice, String message) {
    insertRecord(notice, first);
    messagesByNotice.put(notice, message);
  }

  /** Adds and removes records at any offsets, without completing one. */
  synchronized void applyChanges(TargetRecords.Changes changes) {
    changes.added().sort(Comparator.comparingLong(added -> added.record.offset()));
    PendingRecord next = first;
    for (PendingRecord added : changes.added()) {
      while (next != null && next.record.offset() < added.record.offset()) {
        next = next.next;
      }
      insertRecord(added, next);
    }
    changes.removed().forEach(this::removeRecord);
  }

  /** Appends {@code record} if {@code next} is null. */
  private void insertRecord(PendingRecord record, @Nullable PendingRecord next) {
    record.next = next;
    record.previous = next == null ? last : next.previous;
    if (record.previous == null) {
      first = record;
    } else {
      record.previous.next = record;
    }
    if (next == null) {
      last = record;
    } else {
      next.previous = record;
    }
    sizeBytes += record.sizeBytes;
    recordCount += record.recordCount;
  }

  /** Lets commits pass {@code record}. It is called once for each record. */
  synchronized void completeRecord(PendingRecord record) {
    if (record.record.offset() < 0) {
      messagesByNotice.remove(record);
    }
    refusedOffsets.completeOffset(record.record.offset());
    removeRecord(record);
  }

  private void removeRecord(PendingRecord record) {
    if (record.previous == null) {
      first = record.next;
    } else {
      record.previous.next = record.next;
    }
    if (record.next == null) {
      last = record.previous;
    } else {
      record.next.previous = record.previous;
    }
    record.previous = null;
    record.next = null;
    sizeBytes -= record.sizeBytes;
    recordCount -= record.recordCount;
    if (recordCount == 0) {
      notifyAll();
    }
  }

  synchronized void inheritRefusedOffsets(String text) {
    refusedOffsets.parse(text);
  }

  synchronized RefusedOffsets.@Nullable Range findRefusedRange(ConsumerRecord<?, ?> record) {
    return refusedOffsets.findRange(record);
  }

  synchronized void addRefusal(Refusal refusal) {
    if (lease.isUnlimited()) {
      refusal.onCommit().run();
    } else {
      refusedOffsets.addRefusal(refusal);
    }
  }

  synchronized boolean isDeferred(PendingRecord record) {
    return refusedOffsets.isDeferred(record.record.offset());
  }

  synchronized boolean withdrawRefusal(PendingRecord record) {
    return refusedOffsets.withdrawRefusal(record.record.offset());
  }

  synchronized boolean hasUncommittedRefusal() {
    return refusedOffsets.hasUncommittedRefusal();
  }

  /**
   * Returns null if {@link #findCompletedPosition} does. The text has at most {@code maxLength}.
   */
  synchronized @Nullable Checkpoint createCheckpoint(int maxLength) {
    OffsetAndMetadata position = findCompletedPosition();
    if (position == null) {
      return null;
    }
    refusedOffsets.compactRanges(position.offset(), first, getReadPosition().offset());
    long markerOffset = hasUncommittedRefusal() ? findMarkerOffset() : Long.MAX_VALUE;
    // Without this room, each reloaded record that is refused would need a commit of its own.
    int reservedLength = maxLength / 8;
    List<Refusal> refusals =
        refusedOffsets.admitRefusals(position.offset(), markerOffset, maxLength, reservedLength);
    String resetNotice = String.join(". ", messagesByNotice.values());
    return new Checkpoint(position, refusedOffsets.format(), refusals, resetNotice);
  }

  /** Returns {@code Long.MAX_VALUE} if no record is evicted. */
  private long findMarkerOffset() {
    PendingRecord pending = first;
    while (pending != null && !pending.isMarker) {
      pending = pending.next;
    }
    return pending == null ? Long.MAX_VALUE : pending.record.offset();
  }

  synchronized void handleCommit(Checkpoint checkpoint) {
    refusedOffsets.takeCommitted(checkpoint.refusals()).forEach(taken -> taken.onCommit().run());
  }

  /** Lets the records of a deleted topic complete without a commit. */
  synchronized void endCommits() {
    lease.removeLimit();
    refusedOffsets.takeUncommitted().forEach(taken -> taken.onCommit().run());
  }

  synchronized int getRecordCount() {
    return recordCount;
  }

  synchronized OffsetAndMetadata getReadPosition() {
    return requireNonNull(readPosition);
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Returns the offset before which all records have completed. It is null until the position is
   * known.
   */
  synchronized @Nullable OffsetAndMetadata findCompletedPosition() {
    PendingRecord pending = first;
    while (pending != null && pending.record.offset() < 0) {
      pending = pending.next;
    }
    return pending == null
        ? readPosition
        : new OffsetAndMetadata(pending.record.offset(), pending.record.leaderEpoch(), "");
  }

  /** Returns null until the position is known. */
  synchronized @Nullable Progress findProgress() {
    if (readPosition == null) {
      return null;
    }
    long readOffset = readPosition.offset();
    return first == null
        ? new Progress(readOffset, readOffset, 0, -1)
        : new Progress(first.record.offset(), readOffset, recordCount, first.record.timestamp());
  }

  synchronized void waitUntilEmpty(long deadlineNanos) throws InterruptedException {
    while (recordCount > 0 && deadlineNanos - System.nanoTime() > 0) {
      NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  /** Ends the attempts for the pending records, which the partition's next owner reads again. */
  void revoke() {
    revoked = true;
  }

  boolean isRevoked() {
    return revoked;
  }
}
