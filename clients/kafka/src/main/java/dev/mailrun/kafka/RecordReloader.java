package dev.mailrun.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.mailrun.kafka.TargetRecords.EvictedRange;
import dev.mailrun.protocol.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads evicted records again. It has its own thread and a consumer outside the group, so that the
 * other targets of a partition do not wait for it.
 */
final class RecordReloader implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);

  /** One request loads at most this fraction of the buffer, which it may exceed by as much. */
  private static final int LOAD_SIZE_DIVISOR = 8;

  /** The partition that a backlog was read from. */
  record Source(TopicPartition id, String topicIdentity) {}

  record Request(Backlog backlog, Source source, Map<String, EvictedRange> rangesByRunId) {}

  /** {@code records} are all the requested ones before {@code nextOffset} that still exist. */
  record Result(List<PendingRecord> records, long nextOffset) {}

  private final Connector.Components components;
  private final RecordDispatcher dispatcher;
  private final String kafkaClusterId;
  private final long maxLoadBytes;
  private final Thread thread;

  /** {@code onFailure} gets an unexpected exception, which ends the reloading. */
  RecordReloader(
      Connector.Components components,
      String kafkaClusterId,
      Thread.UncaughtExceptionHandler onFailure) {
    this.components = components;
    this.dispatcher = components.dispatcher();
    this.kafkaClusterId = kafkaClusterId;
    maxLoadBytes = components.maxPendingBytes() / LOAD_SIZE_DIVISOR;
    thread =
        Thread.ofPlatform()
            .name("mailrun-reloader")
            .daemon()
            .uncaughtExceptionHandler(onFailure)
            .start(this::serveRequests);
  }

  private void serveRequests() {
    try {
      while (true) {
        Request request = takeRequest();
        if (request == null) {
          Thread.sleep(CHECK_INTERVAL);
        } else {
          Result result = loadRecords(request);
          dispatcher.loop().execute(() -> dispatcher.forwarder().restoreRecords(request, result));
        }
      }
    } catch (InterruptedException _) {
      // It is closed.
    }
  }

  private @Nullable Request takeRequest() throws InterruptedException {
    long maxBytes = components.maxPendingBytes() + maxLoadBytes;
    try {
      return CompletableFuture.<@Nullable Request>supplyAsync(
              () -> dispatcher.forwarder().takeReloadRequest(maxBytes), dispatcher.loop())
          .get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Each request has new clients, whose metadata is not that of a deleted topic. */
  private Result loadRecords(Request request) throws InterruptedException {
    var deserializer = new BoundedDeserializer(maxLoadBytes, () -> {});
    try (var inspector = new TopicInspector(components.kafka(), kafkaClusterId);
        var consumer = components.kafka().createConsumer(deserializer)) {
      if (!request.backlog().lease.isUnlimited() && hasTopic(inspector, request.source())) {
        Result result = scanRanges(consumer, deserializer, request);
        if (hasTopic(inspector, request.source())) {
          reportCompaction(consumer, request, result);
          return result;
        }
      }
      reportLoss(request, "The topic was deleted with records that waited for their targets");
      return new Result(List.of(), Long.MAX_VALUE);
    } catch (KafkaException e) {
      components.health().recordFailure(Health.Activity.READING, request.source().id() + ": " + e);
      Thread.sleep(FAILURE_DELAY);
      return new Result(List.of(), -1);
    }
  }

  private static boolean hasTopic(TopicInspector inspector, Source source)
      throws InterruptedException {
    String topic = source.id().topic();
    String identity = inspector.readLatestIdentities(List.of(topic)).get(topic);
    // The connector decides that a missing topic is deleted, and then lifts the lease's limit.
    if (identity == null || identity.isEmpty()) {
      throw new KafkaException("Cannot describe the topic");
    }
    return identity.equals(source.topicIdentity());
  }

  private Result scanRanges(
      Consumer<byte[], byte[]> consumer, BoundedDeserializer deserializer, Request request) {
    TopicPartition id = request.source().id();
    Backlog backlog = request.backlog();
    long offset = Long.MAX_VALUE;
    long endOffset = 0;
    for (EvictedRange range : request.rangesByRunId().values()) {
      offset = Math.min(offset, range.startOffset());
      endOffset = Math.max(endOffset, range.endOffset());
    }
    endOffset = Math.min(endOffset, backlog.truncationOffset);
    consumer.assign(List.of(id));
    long startOffset =
        consumer.beginningOffsets(List.of(id), REQUEST_TIMEOUT).getOrDefault(id, offset);
    if (offset < startOffset) {
      reportLoss(
          request,
          "The offsets %d to %d were deleted, with records that waited for their targets"
              .formatted(offset, startOffset - 1));
      offset = startOffset;
    }
    consumer.seek(id, offset);
    List<PendingRecord> records = new ArrayList<>();
    long byteCount = 0;
    while (offset < endOffset && !backlog.isRevoked()) {
      deserializer.beginPoll();
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(REQUEST_TIMEOUT)) {
        if (byteCount >= maxLoadBytes || BoundedDeserializer.isOmitted(record)) {
          return new Result(records, record.offset());
        }
        Command send = findEvictedSend(request, record);
        if (send != null) {
          records.add(new PendingRecord(backlog, record, send));
          byteCount += records.getLast().sizeBytes;
        }
      }
      long position = consumer.position(id, REQUEST_TIMEOUT);
      if (position == offset) {
        components.health().recordFailure(Health.Activity.READING, id + " at offset " + offset);
        break;
      }
      offset = position;
    }
    return new Result(records, offset >= endOffset ? Long.MAX_VALUE : offset);
  }

  private @Nullable Command findEvictedSend(
      Request request, ConsumerRecord<byte[], byte[]> record) {
    Command send;
    try {
      send = dispatcher.mapper().createSend(record);
    } catch (IllegalArgumentException _) {
      // A malformed record has no target, and so was not evicted.
      return null;
    }
    EvictedRange range = send == null ? null : request.rangesByRunId().get(send.getRunId());
    return range != null
            && record.offset() >= range.startOffset()
            && record.offset() < range.endOffset()
            && record.leaderEpoch().orElse(-1) <= range.maxLeaderEpoch()
            && request.backlog().findRefusedRange(record) == null
        ? send
        : null;
  }

  /** Counts the ranges that have ended, except those whose deletion or truncation has a notice. */
  private void reportCompaction(Consumer<byte[], byte[]> consumer, Request request, Result result) {
    TopicPartition id = request.source().id();
    long startOffset = consumer.beginningOffsets(List.of(id), REQUEST_TIMEOUT).getOrDefault(id, 0L);
    long endOffset = Math.min(result.nextOffset(), request.backlog().truncationOffset);
    Map<String, Long> countsByRunId =
        result.records().stream()
            .collect(groupingBy(record -> requireNonNull(record.send).getRunId(), counting()));
    long missingCount = 0;
    String exampleRunId = "";
    for (Map.Entry<String, EvictedRange> entry : request.rangesByRunId().entrySet()) {
      EvictedRange range = entry.getValue();
      long count = range.recordCount() - countsByRunId.getOrDefault(entry.getKey(), 0L);
      if (count > 0 && range.startOffset() >= startOffset && range.endOffset() <= endOffset) {
        missingCount += count;
        exampleRunId = entry.getKey();
      }
    }
    if (missingCount > 0) {
      reportLoss(
          request,
          "%d records that waited for their targets, such as %s, have left the topic, as by compaction"
              .formatted(missingCount, exampleRunId));
    }
  }

  private void reportLoss(Request request, String message) {
    dispatcher.addResetNotice(request.source().id(), request.backlog(), message);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
