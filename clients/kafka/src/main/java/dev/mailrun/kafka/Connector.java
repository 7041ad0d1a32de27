package dev.mailrun.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.kafka.AssignedPartition.StartPosition;
import dev.mailrun.kafka.AssignedPartition.Suspension;
import dev.mailrun.kafka.TopicInspector.Sample;
import dev.mailrun.protocol.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the consumer, passes its records on, and commits the offsets of the completed ones. */
final class Connector implements ConsumerRebalanceListener {
  private static final Logger LOG = LoggerFactory.getLogger(Connector.class);
  private static final Duration IDLE_POLL_TIMEOUT = Duration.ofMillis(100);

  /** The interval at which paused partitions are checked. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(5);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);
  private static final long COMMIT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** For how long a revoked partition may complete its records, which saves duplicates. */
  private static final long DRAIN_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** The parts of a connector. {@code forwarder} is confined to {@code loop}. */
  record Components(
      Consumer<byte[], byte[]> consumer,
      TopicInspector inspector,
      RecordMapper mapper,
      Executor loop,
      Forwarder forwarder,
      Forwarder.DeadLetterSink deadLetters,
      ConnectorMetrics metrics,
      Health health) {}

  private final Components components;
  private final Consumer<byte[], byte[]> consumer;
  private final long maxPendingBytes;
  private final Map<TopicPartition, AssignedPartition> partitions = new HashMap<>();
  private long nextCheckNanos = System.nanoTime();
  private long nextCommitNanos = nextCheckNanos;
  private long nextSampleNanos = nextCheckNanos;
  private boolean isCommitting;
  private boolean hasPausedPartition;

  /** The assigned partitions share {@code maxPendingBytes} equally. */
  Connector(Components components, long maxPendingBytes) {
    this.components = components;
    this.consumer = components.consumer();
    this.maxPendingBytes = maxPendingBytes;
  }

  /** Returns once {@code isStopped}. Closing the consumer then revokes the partitions. */
  void forwardTopics(List<String> topics, BooleanSupplier isStopped) throws InterruptedException {
    consumer.subscribe(topics, this);
    while (!isStopped.getAsBoolean()) {
      try {
        waitWhileSaturated();
        checkPartitions();
        ConsumerRecords<byte[], byte[]> records =
            consumer.poll(hasPausedPartition ? CHECK_INTERVAL : IDLE_POLL_TIMEOUT);
        // A position also advances without a record, over the markers and aborts of transactions.
        for (var entry : records.nextOffsets().entrySet()) {
          AssignedPartition partition = requireNonNull(partitions.get(entry.getKey()));
          if (checkIdentity(partition)) {
            addRecords(partition, records.records(partition.id), entry.getValue());
          }
        }
      } catch (OffsetOutOfRangeException e) {
        handleOutOfRange(e);
      } catch (FencedInstanceIdException e) {
        throw e;
      } catch (KafkaException e) {
        components.health().recordFailure(Health.Activity.READING, e.toString());
        Thread.sleep(FAILURE_DELAY);
      }
    }
  }

  /** The wait is limited, because commits and rebalances need polls. */
  private void waitWhileSaturated() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + IDLE_POLL_TIMEOUT.toNanos();
    while (components.forwarder().isSaturated() && deadlineNanos - System.nanoTime() > 0) {
      Thread.sleep(1);
    }
  }

  /**
   * Returns whether the polled records continue the earlier ones, and otherwise arranges to read
   * them again. A consumer keeps its position in a re-created topic, and so skips its first
   * records.
   */
  private boolean checkIdentity(AssignedPartition partition) throws InterruptedException {
    try {
      if (components
          .inspector()
          .readIdentity(partition.id.topic())
          .equals(partition.topicIdentity)) {
        return true;
      }
      suspendPartition(partition, new AssignedPartition.TopicRecreated());
    } catch (ExecutionException e) {
      components.health().recordFailure(Health.Activity.READING, e.toString());
      consumer.seek(partition.id, partition.backlog.getReadPosition());
    }
    return false;
  }

  private void addRecords(
      AssignedPartition partition,
      List<ConsumerRecord<byte[], byte[]>> records,
      OffsetAndMetadata next) {
    Backlog backlog = partition.backlog;
    List<PendingRecord> all = new ArrayList<>(records.size());
    List<PendingRecord> sendable = new ArrayList<>(records.size());
    List<Runnable> refusals = new ArrayList<>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      try {
        Command send = components.mapper().createSend(record);
        if (send == null) {
          components.metrics().countRecord(ConnectorMetrics.Outcome.IGNORED);
        } else {
          all.add(new PendingRecord(backlog, record, send));
          sendable.add(all.getLast());
        }
      } catch (IllegalArgumentException e) {
        var pending = new PendingRecord(backlog, record, null);
        String message = String.valueOf(e.getMessage());
        all.add(pending);
        refusals.add(() -> components.deadLetters().writeDeadLetter(pending, "malformed", message));
      }
    }
    backlog.addRecords(all, next);
    refusals.forEach(Runnable::run);
    components.loop().execute(() -> components.forwarder().addRecords(backlog, sendable));
    updateFullness(partition);
  }

  private void updateFullness(AssignedPartition partition) {
    boolean isFull = partition.backlog.getSizeBytes() >= maxPendingBytes / partitions.size();
    if (isFull && !partition.isFull) {
      consumer.pause(List.of(partition.id));
    } else if (!isFull && partition.isFull && partition.suspension == null) {
      consumer.resume(List.of(partition.id));
    }
    partition.isFull = isFull;
    hasPausedPartition |= isFull || partition.suspension != null;
  }

  private void checkPartitions() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextCheckNanos < 0) {
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL.toNanos();
    hasPausedPartition = false;
    for (AssignedPartition partition : partitions.values()) {
      checkSample(partition);
      updateFullness(partition);
    }
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      requestSamples();
    }
    if (nowNanos - nextCommitNanos >= 0 && !isCommitting) {
      nextCommitNanos = nowNanos + COMMIT_INTERVAL_NANOS;
      commitOffsets();
    }
  }

  private void requestSamples() {
    List<TopicPartition> ids =
        partitions.values().stream()
            .filter(partition -> partition.pendingSample == null)
            .map(partition -> partition.id)
            .toList();
    components
        .inspector()
        .requestSamples(ids)
        .forEach((id, sample) -> requireNonNull(partitions.get(id)).pendingSample = sample);
  }

  private void checkSample(AssignedPartition partition) {
    CompletableFuture<Sample> future = partition.pendingSample;
    if (future == null || !future.isDone()) {
      return;
    }
    partition.pendingSample = null;
    if (future.isCompletedExceptionally()) {
      components
          .health()
          .recordFailure(Health.Activity.SAMPLING, partition.id + ": " + future.exceptionNow());
      return;
    }
    Sample sample = future.join();
    // A re-created topic that is not longer than the position yields no record to check.
    if (!partition.topicIdentity.isEmpty() && !partition.topicIdentity.equals(sample.identity())) {
      pauseUntilSeek(partition, new AssignedPartition.TopicRecreated());
    }
    // The pending records may no longer exist anywhere else, and they precede the new position.
    if (partition.suspension != null && partition.backlog.getSizeBytes() == 0) {
      seekPartition(partition, partition.suspension, sample);
    }
    if (partition.suspension == null) {
      partition.lag.addSample(sample.endOffset(), sample.timeMillis());
    }
  }

  private void seekPartition(AssignedPartition partition, Suspension suspension, Sample sample) {
    TopicPartition id = partition.id;
    OffsetAndMetadata committed =
        suspension instanceof AssignedPartition.Assigned
            ? consumer.committed(Set.of(id), REQUEST_TIMEOUT).get(id)
            : null;
    StartPosition start = AssignedPartition.chooseStart(suspension, committed, sample);
    partition.topicIdentity = sample.identity();
    String message = start.resetMessage();
    if (message == null) {
      partition.backlog.addRecords(List.of(), start.position());
    } else {
      LOG.error("{}: {}", id, message);
      components.metrics().countOffsetReset();
      var record = new ConsumerRecord<byte[], byte[]>(id.topic(), id.partition(), -1, null, null);
      var notice = new PendingRecord(partition.backlog, record, null);
      partition.backlog.addRecords(List.of(notice), start.position());
      components.deadLetters().writeDeadLetter(notice, "offset_reset", message);
    }
    consumer.seek(id, start.position());
    consumer.resume(List.of(id));
    partition.suspension = null;
    partition.isFull = false;
  }

  private void handleOutOfRange(OffsetOutOfRangeException error) {
    Map<TopicPartition, OffsetAndMetadata> divergentOffsets =
        error instanceof LogTruncationException truncation
            ? truncation.divergentOffsets()
            : Map.of();
    error
        .offsetOutOfRangePartitions()
        .forEach(
            (id, offset) -> {
              OffsetAndMetadata divergent = divergentOffsets.get(id);
              suspendPartition(
                  requireNonNull(partitions.get(id)),
                  new AssignedPartition.OutOfRange(
                      offset, divergent == null ? -1 : divergent.offset()));
            });
  }

  /** Pauses {@code partition} until a later sample has arrived. */
  private void suspendPartition(AssignedPartition partition, Suspension suspension) {
    pauseUntilSeek(partition, suspension);
    partition.pendingSample = null;
    nextSampleNanos = System.nanoTime();
  }

  private void pauseUntilSeek(AssignedPartition partition, Suspension suspension) {
    partition.suspension = suspension;
    consumer.pause(List.of(partition.id));
    // Without a valid position, even a paused partition would fail every poll.
    consumer.seek(partition.id, 0);
  }

  private void commitOffsets() {
    Map<TopicPartition, OffsetAndMetadata> offsets = findNewCommits(partitions.values());
    if (offsets.isEmpty()) {
      return;
    }
    List<AssignedPartition> owners = offsets.keySet().stream().map(partitions::get).toList();
    isCommitting = true;
    try {
      consumer.commitAsync(offsets, (_, failure) -> handleCommit(owners, offsets, failure));
    } catch (KafkaException e) {
      isCommitting = false;
      throw e;
    }
  }

  private void handleCommit(
      List<AssignedPartition> owners,
      Map<TopicPartition, OffsetAndMetadata> offsets,
      @Nullable Exception failure) {
    isCommitting = false;
    if (failure != null) {
      reportCommitFailure(failure);
      return;
    }
    for (AssignedPartition partition : owners) {
      OffsetAndMetadata commit = requireNonNull(offsets.get(partition.id));
      partition.lastCommit = commit;
      components
          .loop()
          .execute(() -> components.forwarder().handleCommit(partition.backlog, commit.offset()));
    }
  }

  private void reportCommitFailure(Exception failure) {
    if (!(failure instanceof RebalanceInProgressException
        || failure instanceof CommitFailedException)) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      components.health().recordFailure(Health.Activity.COMMITTING, cause.toString());
    }
  }

  private static Map<TopicPartition, OffsetAndMetadata> findNewCommits(
      Collection<AssignedPartition> partitions) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (AssignedPartition partition : partitions) {
      OffsetAndMetadata commit = partition.findNewCommit();
      if (commit != null) {
        offsets.put(partition.id, commit);
      }
    }
    return offsets;
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> ids) {
    components.health().setMember(true);
    for (TopicPartition id : ids) {
      var partition = new AssignedPartition(id, components.metrics());
      partitions.put(id, partition);
      suspendPartition(partition, new AssignedPartition.Assigned());
    }
    LOG.info("Forwarding {} partitions", partitions.size());
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> ids) {
    List<AssignedPartition> revoked =
        ids.stream().map(partitions::get).filter(Objects::nonNull).toList();
    try {
      long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT_NANOS;
      for (AssignedPartition partition : revoked) {
        partition.backlog.waitUntilEmpty(deadlineNanos);
      }
      consumer.commitSync(findNewCommits(revoked), REQUEST_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (KafkaException e) {
      reportCommitFailure(e);
    }
    removePartitions(ids);
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> ids) {
    LOG.warn("The group has removed this instance, and reassigned {}", ids);
    components.health().setMember(false);
    removePartitions(ids);
  }

  private void removePartitions(Collection<TopicPartition> ids) {
    for (TopicPartition id : ids) {
      AssignedPartition partition = partitions.remove(id);
      if (partition != null) {
        partition.backlog.revoke();
        partition.removeGauges.run();
        components.loop().execute(() -> components.forwarder().removeBacklog(partition.backlog));
      }
    }
  }
}
