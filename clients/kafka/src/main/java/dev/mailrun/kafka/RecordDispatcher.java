package dev.mailrun.kafka;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes polled records to the forwarder or the dead-letter topic. The polling thread calls it, and
 * {@code forwarder} is confined to {@code loop}.
 */
record RecordDispatcher(
    RecordMapper mapper,
    Executor loop,
    Forwarder forwarder,
    Forwarder.DeadLetterSink deadLetters,
    ConnectorMetrics metrics) {
  private static final Logger LOG = LoggerFactory.getLogger(RecordDispatcher.class);

  /**
   * Adds {@code records}, which end before {@code next}, until they have taken {@code freeBytes}.
   * Returns false if some must be read again, from the read position of {@code backlog}.
   */
  boolean addRecords(
      Backlog backlog,
      List<ConsumerRecord<byte[], byte[]>> records,
      OffsetAndMetadata next,
      long freeBytes) {
    List<PendingRecord> all = new ArrayList<>(records.size());
    List<PendingRecord> sendable = new ArrayList<>(records.size());
    List<Runnable> deadLetterWrites = new ArrayList<>();
    OffsetAndMetadata position = next;
    long byteCount = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (byteCount >= freeBytes || BoundedDeserializer.isOmitted(record)) {
        position = new OffsetAndMetadata(record.offset(), record.leaderEpoch(), "");
        break;
      }
      RefusedOffsets.Range range = backlog.findRefusedRange(record);
      ResultCode refusal = range == null ? null : range.code();
      if (range != null && refusal == null) {
        continue;
      }
      try {
        Command send = mapper.createSend(record);
        if (send == null) {
          metrics.countRecord(ConnectorMetrics.Outcome.IGNORED);
          continue;
        }
        var pending = new PendingRecord(backlog, record, send);
        all.add(pending);
        if (refusal == null) {
          sendable.add(pending);
        } else {
          String reason = Forwarder.formatReason(refusal);
          String message = "The target refused this record before the partition was reassigned";
          deadLetterWrites.add(() -> deadLetters.writeDeadLetter(pending, reason, message));
        }
      } catch (IllegalArgumentException e) {
        var pending = new PendingRecord(backlog, record, null);
        String message = String.valueOf(e.getMessage());
        all.add(pending);
        deadLetterWrites.add(() -> deadLetters.writeDeadLetter(pending, "malformed", message));
      }
      byteCount += all.getLast().sizeBytes;
    }
    backlog.addRecords(all, position);
    deadLetterWrites.forEach(Runnable::run);
    loop.execute(() -> forwarder.addRecords(backlog, sendable));
    return position.offset() == next.offset();
  }

  /**
   * Writes the dead letter {@code offset_reset}, which each commit includes until it is written.
   */
  void addResetNotice(TopicPartition id, Backlog backlog, String message) {
    LOG.error("{}: {}", id, message);
    metrics.countOffsetReset();
    var record = new ConsumerRecord<byte[], byte[]>(id.topic(), id.partition(), -1, null, null);
    var notice = new PendingRecord(backlog, record, null);
    backlog.addNotice(notice, message);
    deadLetters.writeDeadLetter(notice, "offset_reset", message);
  }

  /** Makes each target of {@code backlog} wait for its own records in {@code predecessors}. */
  void setPredecessors(Backlog backlog, List<Backlog> predecessors) {
    loop.execute(() -> forwarder.setPredecessors(backlog, predecessors));
  }

  /** Makes room in {@code backlog} for the targets that are not blocked. */
  void evictRecords(Backlog backlog, RecordReloader.Source source) {
    loop.execute(() -> forwarder.evictRecords(backlog, source));
  }

  /** Ends the attempts for the records of {@code backlog}, and frees them. */
  void removeBacklog(Backlog backlog) {
    backlog.revoke();
    loop.execute(() -> forwarder.removeBacklog(backlog));
  }
}
