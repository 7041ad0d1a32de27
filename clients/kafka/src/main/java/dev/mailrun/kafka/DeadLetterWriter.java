package dev.mailrun.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.PrintableText;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Headers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes records to the dead-letter topic, and completes each once the broker has acknowledged it.
 * It repeats a failed write without a limit. It has its own thread, because a producer can block.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The tasks and callbacks handle every failure.
final class DeadLetterWriter implements Forwarder.DeadLetterSink, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DeadLetterWriter.class);
  private static final long RETRY_DELAY_SECONDS = 2;

  /** The log has at most one dead letter for each reason in this period. */
  private static final long LOG_PERIOD_SECONDS = 10;

  private final Map<String, Long> logNanosByReason = new HashMap<>();
  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private final ConnectorMetrics metrics;
  private final Health health;

  /** The backlogs bound its queue. */
  private final ScheduledExecutorService executor =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("mailrun-dead-letters").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  DeadLetterWriter(
      Producer<byte[], byte[]> producer, String topic, ConnectorMetrics metrics, Health health) {
    this.producer = producer;
    this.topic = topic;
    this.metrics = metrics;
    this.health = health;
  }

  @Override
  public void writeDeadLetter(PendingRecord pending, String reason, String message) {
    executor.execute(() -> sendDeadLetter(pending, reason, message));
  }

  private void sendDeadLetter(PendingRecord pending, String reason, String message) {
    if (pending.backlog.isRevoked()) {
      return;
    }
    try {
      producer.send(
          createDeadLetter(pending, reason, message),
          (_, failure) -> {
            if (failure == null) {
              metrics.countRecord(ConnectorMetrics.Outcome.DEAD_LETTER);
              logDeadLetter(pending.record, reason, message);
              pending.backlog.completeRecord(pending);
            } else {
              scheduleRetry(pending, reason, message, failure);
            }
          });
    } catch (RuntimeException e) {
      scheduleRetry(pending, reason, message, e);
    }
  }

  private synchronized void logDeadLetter(
      ConsumerRecord<byte[], byte[]> record, String reason, String message) {
    long nowNanos = System.nanoTime();
    Long previousNanos = logNanosByReason.get(reason);
    if (previousNanos == null || nowNanos - previousNanos >= SECONDS.toNanos(LOG_PERIOD_SECONDS)) {
      logNanosByReason.put(reason, nowNanos);
      LOG.warn(
          "Wrote {}-{} at offset {} to the dead-letter topic {} as {}: {}",
          record.topic(),
          record.partition(),
          record.offset(),
          topic,
          reason,
          PrintableText.escape(message));
    }
  }

  private void scheduleRetry(
      PendingRecord pending, String reason, String message, Exception failure) {
    ConsumerRecord<byte[], byte[]> record = pending.record;
    health.recordFailure(
        Health.Activity.DEAD_LETTERING,
        "%s-%d at offset %d: %s"
            .formatted(record.topic(), record.partition(), record.offset(), failure));
    executor.schedule(() -> sendDeadLetter(pending, reason, message), RETRY_DELAY_SECONDS, SECONDS);
  }

  /** It gets a new timestamp, since an old one would shorten its retention. */
  private ProducerRecord<byte[], byte[]> createDeadLetter(
      PendingRecord pending, String reason, String message) {
    ConsumerRecord<byte[], byte[]> record = pending.record;
    var deadLetter = new ProducerRecord<>(topic, record.key(), record.value());
    Headers headers = deadLetter.headers();
    record.headers().forEach(headers::add);
    setHeader(headers, "mailrun-reason", reason);
    setHeader(headers, "mailrun-message", message);
    RecordOrigin.readOrigin(record).writeHeaders(headers);
    setHeader(
        headers,
        "mailrun-reference-id",
        pending.send == null
            ? RecordMapper.deriveReferenceId(record)
            : pending.send.getSend().getReferenceId());
    return deadLetter;
  }

  static void setHeader(Headers headers, String name, String value) {
    headers.remove(name).add(name, value.getBytes(UTF_8));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    producer.close(Duration.ZERO);
  }
}
