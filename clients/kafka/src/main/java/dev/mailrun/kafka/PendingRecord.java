package dev.mailrun.kafka;

import dev.mailrun.protocol.Command;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/** A record that has been read, and is neither in Mailrun nor in the dead-letter topic yet. */
final class PendingRecord {
  /** The heap that a record needs beside its bytes, with its command and its target's queue. */
  static final int OVERHEAD_BYTES = 768;

  private static final int HEADER_OVERHEAD_BYTES = 96;

  final Backlog backlog;
  final ConsumerRecord<byte[], byte[]> record;

  /** It is null if the record goes straight to the dead-letter topic. */
  final @Nullable Command send;

  final long sizeBytes;

  /** Whether it stands for evicted records, none of which precedes it. */
  final boolean isMarker;

  /** It is 1 except in a marker. */
  final int recordCount;

  /** Whether an attempt had an unknown outcome. The forwarder's loop owns it. */
  boolean isInDoubt;

  // The links of the backlog's list, which its lock guards.
  @Nullable PendingRecord previous;
  @Nullable PendingRecord next;

  PendingRecord(Backlog backlog, ConsumerRecord<byte[], byte[]> record, @Nullable Command send) {
    this(backlog, record, send, false, 1);
  }

  private PendingRecord(
      Backlog backlog,
      ConsumerRecord<byte[], byte[]> record,
      @Nullable Command send,
      boolean isMarker,
      int recordCount) {
    this.isMarker = isMarker;
    this.recordCount = recordCount;
    this.backlog = backlog;
    this.record = record;
    this.send = send;
    long byteCount = OVERHEAD_BYTES + getLength(record.key()) + getLength(record.value());
    for (Header header : record.headers()) {
      byteCount += HEADER_OVERHEAD_BYTES + header.key().length() + getLength(header.value());
    }
    sizeBytes = byteCount;
  }

  /** Returns a marker at the start of {@code range}, with the timestamp of this record. */
  PendingRecord createMarker(TargetRecords.EvictedRange range) {
    var position =
        new ConsumerRecord<byte[], byte[]>(
            record.topic(),
            record.partition(),
            range.startOffset(),
            record.timestamp(),
            record.timestampType(),
            0,
            0,
            null,
            null,
            new RecordHeaders(),
            // A commit with an epoch that has ended before its offset looks like a truncation.
            range.startOffset() == record.offset()
                ? record.leaderEpoch()
                : Optional.of(range.maxLeaderEpoch()).filter(epoch -> epoch >= 0));
    return new PendingRecord(backlog, position, null, true, range.recordCount());
  }

  private static long getLength(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}
