package dev.mailrun.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.kafka.AssignedPartition.StartPosition;
import dev.mailrun.kafka.AssignedPartition.Suspension;
import dev.mailrun.kafka.TopicInspector.Sample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls one consumer, and keeps the position of each assigned partition. A new connector replaces
 * one whose Kafka clients cannot recover by themselves.
 */
final class Connector implements ConsumerRebalanceListener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Connector.class);
  private static final Duration IDLE_POLL_TIMEOUT = Duration.ofMillis(100);

  /** The interval at which paused partitions are checked. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(5);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);
  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** An eviction visits all targets of its partition. */
  private static final long EVICTION_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** For how long a revoked partition may complete its records, which saves duplicates. */
  private static final long DRAIN_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** One poll copies at most this fraction of the buffer, beside it. */
  private static final int POLL_SIZE_DIVISOR = 4;

  /**
   * The parts that outlive a connector.
   *
   * @param clusterIdentity that of Mailrun, or empty until it has answered
   * @param maxPendingBytes the size of the buffer, which the assigned partitions share equally
   */
  record Components(
      KafkaProperties kafka,
      List<String> topics,
      RecordDispatcher dispatcher,
      DeletedPartitions deletedPartitions,
      Supplier<String> clusterIdentity,
      Health health,
      long maxPendingBytes) {}

  private final Components components;
  private final Health health;
  private final TopicInspector inspector;
  private final BoundedDeserializer deserializer;
  private final Consumer<byte[], byte[]> consumer;
  private final Committer committer;
  private final Map<TopicPartition, AssignedPartition> partitions = new HashMap<>();
  private long nextCheckNanos = System.nanoTime();
  private long nextSampleNanos = nextCheckNanos;

  /** The total duration of the polls that returned nothing. */
  private long idleNanos;

  private long pendingBytes;
  private boolean hasPausedPartition;
  private boolean hasFailedSinceAssignment;
  private @Nullable String replacementReason;

  Connector(Components components, TopicInspector inspector) {
    this.components = components;
    this.health = components.health();
    this.inspector = inspector;
    deserializer =
        new BoundedDeserializer(
            components.maxPendingBytes() / POLL_SIZE_DIVISOR, inspector::invalidateIdentities);
    consumer = components.kafka().createConsumer(deserializer);
    committer = new Committer(consumer, inspector, components.clusterIdentity(), health);
  }

  /** Returns once {@code isStopped}, or if this connector must be replaced. */
  void forwardTopics(BooleanSupplier isStopped) throws InterruptedException {
    consumer.subscribe(components.topics(), this);
    while (!isStopped.getAsBoolean() && replacementReason == null) {
      try {
        waitWhileSaturated();
        checkPartitions();
        pollRecords();
      } catch (OffsetOutOfRangeException e) {
        handleOutOfRange(e);
      } catch (FencedInstanceIdException e) {
        throw e;
      } catch (KafkaException e) {
        hasFailedSinceAssignment = true;
        health.recordFailure(Health.Activity.READING, e.toString());
        Thread.sleep(FAILURE_DELAY);
      }
      // With group.protocol=consumer, an error of the group is final, and is thrown only once.
      if (hasFailedSinceAssignment && partitions.isEmpty()) {
        replacementReason = "The consumer has failed, and has no partition";
      }
    }
    if (replacementReason != null) {
      LOG.warn("{}. Connecting to Kafka again", replacementReason);
    }
  }

  private void pollRecords() throws InterruptedException {
    deserializer.beginPoll();
    long startNanos = System.nanoTime();
    Duration timeout =
        hasPausedPartition || committer.isUrgent() ? CHECK_INTERVAL : IDLE_POLL_TIMEOUT;
    ConsumerRecords<byte[], byte[]> records = consumer.poll(timeout);
    if (records.isEmpty()) {
      idleNanos += Math.min(System.nanoTime() - startNanos, timeout.toNanos());
    }
    try {
      // A position also advances without a record, over the markers and aborts of transactions.
      for (var entry : records.nextOffsets().entrySet()) {
        addRecords(requireNonNull(partitions.get(entry.getKey())), records, entry.getValue());
      }
    } catch (KafkaException e) {
      replacementReason = "The consumer's positions have passed records that were not forwarded";
      throw e;
    }
  }

  /** The wait is limited, because commits and rebalances need polls. */
  private void waitWhileSaturated() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + IDLE_POLL_TIMEOUT.toNanos();
    while (components.dispatcher().forwarder().isSaturated()
        && deadlineNanos - System.nanoTime() > 0) {
      Thread.sleep(1);
    }
  }

  private void addRecords(
      AssignedPartition partition, ConsumerRecords<byte[], byte[]> records, OffsetAndMetadata next)
      throws InterruptedException {
    Backlog backlog = partition.backlog;
    // The entry of an empty response has no leader epoch, which reveals a later truncation.
    if (partition.suspension != null
        || next.offset() == backlog.getReadPosition().offset()
        || !checkIdentity(partition)) {
      return;
    }
    long previousBytes = backlog.getSizeBytes();
    if (!components
        .dispatcher()
        .addRecords(backlog, records.records(partition.id), next, computeFreeBytes(partition))) {
      consumer.seek(partition.id, backlog.getReadPosition());
    }
    pendingBytes += backlog.getSizeBytes() - previousBytes;
    updateFullness(partition);
  }

  /**
   * Returns whether the polled records continue the earlier ones, and otherwise arranges to read
   * them again. A consumer keeps its position in a re-created topic, and so skips its first
   * records.
   */
  private boolean checkIdentity(AssignedPartition partition) throws InterruptedException {
    try {
      if (inspector.readIdentity(partition.id.topic()).equals(partition.topicIdentity)) {
        return true;
      }
      replaceDeletedPartition(partition);
    } catch (ExecutionException e) {
      health.recordFailure(Health.Activity.READING, e.toString());
      consumer.seek(partition.id, partition.backlog.getReadPosition());
    }
    return false;
  }

  private long computeFreeBytes(AssignedPartition partition) {
    long maxBytes = components.maxPendingBytes();
    return Math.min(
        maxBytes / partitions.size() - partition.backlog.getSizeBytes(), maxBytes - pendingBytes);
  }

  private void updateFullness(AssignedPartition partition) {
    boolean isFull = computeFreeBytes(partition) <= 0;
    if (isFull && !partition.isFull) {
      consumer.pause(List.of(partition.id));
    } else if (!isFull && partition.isFull && partition.suspension == null) {
      consumer.resume(List.of(partition.id));
    }
    if (isFull && System.nanoTime() - partition.nextEvictionNanos >= 0) {
      partition.nextEvictionNanos = System.nanoTime() + EVICTION_INTERVAL_NANOS;
      var source = new RecordReloader.Source(partition.id, partition.topicIdentity);
      components.dispatcher().evictRecords(partition.backlog, source);
    }
    partition.isFull = isFull;
    hasPausedPartition |= isFull || partition.suspension != null;
  }

  private void checkPartitions() throws InterruptedException {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextCheckNanos < 0) {
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL.toNanos();
    hasPausedPartition = false;
    pendingBytes = components.deletedPartitions().updatePendingBytes();
    for (AssignedPartition partition : List.copyOf(partitions.values())) {
      checkSample(partition);
      pendingBytes += partition.backlog.getSizeBytes();
    }
    partitions.values().forEach(this::updateFullness);
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      requestSamples();
    }
    committer.commitIfDue(partitions.values());
  }

  private void requestSamples() {
    List<TopicPartition> ids =
        partitions.values().stream()
            .filter(partition -> partition.pendingSample == null)
            .map(partition -> partition.id)
            .toList();
    inspector
        .requestSamples(components.topics(), ids, health)
        .forEach((id, sample) -> requireNonNull(partitions.get(id)).pendingSample = sample);
    Integer brokerId = inspector.findStaleBroker();
    if (brokerId != null) {
      requestReplacement("Broker " + brokerId + " gets no metadata from Kafka's controller");
    }
  }

  private void requestReplacement(String reason) {
    health.recordFailure(Health.Activity.READING, reason);
    replacementReason = reason;
  }

  private void checkSample(AssignedPartition partition) {
    CompletableFuture<Sample> future = partition.pendingSample;
    if (future == null || !future.isDone()) {
      return;
    }
    partition.pendingSample = null;
    if (future.isCompletedExceptionally()) {
      health.recordFailure(Health.Activity.SAMPLING, partition.id + ": " + future.exceptionNow());
      return;
    }
    Sample sample = future.join();
    // A re-created topic that is not longer than the position yields no record to check.
    if (!partition.topicIdentity.isEmpty() && !partition.topicIdentity.equals(sample.identity())) {
      replaceDeletedPartition(partition);
      return;
    }
    partition.renewLease(sample);
    if (partition.suspension instanceof AssignedPartition.OutOfRange) {
      partition.backlog.truncationOffset = sample.endOffset();
    }
    // The pending records may no longer exist anywhere else, and they precede the new position.
    if (partition.suspension != null && partition.backlog.getSizeBytes() == 0) {
      seekPartition(partition, partition.suspension, sample);
    }
    if (partition.suspension == null && inspector.areBrokersCurrent()) {
      partition.lag.addSample(sample.endOffset(), sample.timeMillis());
    }
    checkProgress(partition, sample);
  }

  /** Reports a partition whose records can be read, but are not. */
  private void checkProgress(AssignedPartition partition, Sample sample) {
    switch (partition.detectStall(sample, idleNanos)) {
      case NONE -> {}
      case PAUSED ->
          health.recordFailure(
              Health.Activity.READING,
              partition.id + " is paused until records that wait for their targets are complete");
      case NOT_FETCHED -> requestReplacement("The consumer gets no record of " + partition.id);
    }
  }

  private void seekPartition(AssignedPartition partition, Suspension suspension, Sample sample) {
    TopicPartition id = partition.id;
    StartPosition start = AssignedPartition.chooseStart(suspension, sample.committed(), sample);
    if (suspension instanceof AssignedPartition.Assigned) {
      partition.inheritCommit(sample);
      RecordDispatcher dispatcher = components.dispatcher();
      dispatcher.setPredecessors(
          partition.backlog, components.deletedPartitions().listBacklogs(id));
      if (!partition.inherited.resetNotice().isEmpty()) {
        dispatcher.addResetNotice(id, partition.backlog, partition.inherited.resetNotice());
      }
    }
    consumer.seek(id, start.position());
    consumer.resume(List.of(id));
    String message = start.resetMessage();
    if (message != null) {
      components.dispatcher().addResetNotice(id, partition.backlog, message);
    }
    partition.backlog.addRecords(List.of(), start.position());
    partition.backlog.truncationOffset = Long.MAX_VALUE;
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
    partition.suspension = suspension;
    partition.pendingSample = null;
    nextSampleNanos = System.nanoTime();
    consumer.pause(List.of(partition.id));
    // Without a valid position, even a paused partition would fail every poll.
    consumer.seek(partition.id, 0);
  }

  private void addPartition(TopicPartition id) {
    var partition = new AssignedPartition(id, components.dispatcher().metrics());
    partitions.put(id, partition);
    suspendPartition(partition, new AssignedPartition.Assigned());
  }

  private void replaceDeletedPartition(AssignedPartition partition) {
    removeDeletedPartition(partition);
    addPartition(partition.id);
  }

  private void removeDeletedPartition(AssignedPartition partition) {
    partitions.remove(partition.id);
    partition.removeGauges.run();
    components.deletedPartitions().addPartition(partition.id, partition.backlog);
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> ids) {
    health.setMember(true);
    hasFailedSinceAssignment = false;
    ids.forEach(this::addPartition);
    LOG.info("Forwarding {} partitions", partitions.size());
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> ids) {
    try {
      List<AssignedPartition> revoked = separateDeletedPartitions(ids);
      long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT_NANOS;
      for (AssignedPartition partition : revoked) {
        partition.backlog.waitUntilEmpty(deadlineNanos);
      }
      committer.commitRevoked(revoked);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    removePartitions(ids);
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> ids) {
    LOG.warn("The group has removed this instance, and reassigned {}", ids);
    health.setMember(false);
    try {
      var _ = separateDeletedPartitions(ids);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    removePartitions(ids);
  }

  /** The deletion of a topic revokes its partitions. Returns those of {@code ids} that exist. */
  private List<AssignedPartition> separateDeletedPartitions(Collection<TopicPartition> ids)
      throws InterruptedException {
    List<AssignedPartition> revoked =
        ids.stream().map(partitions::get).filter(Objects::nonNull).toList();
    Map<String, String> identities =
        inspector.readLatestIdentities(ids.stream().map(TopicPartition::topic).distinct().toList());
    List<AssignedPartition> existing = new ArrayList<>();
    for (AssignedPartition partition : revoked) {
      String identity = partition.topicIdentity;
      if (identity.isEmpty()
          || identities.getOrDefault(partition.id.topic(), identity).equals(identity)) {
        existing.add(partition);
      } else {
        removeDeletedPartition(partition);
      }
    }
    return existing;
  }

  private void removePartitions(Collection<TopicPartition> ids) {
    for (TopicPartition id : ids) {
      AssignedPartition partition = partitions.remove(id);
      if (partition != null) {
        partition.removeGauges.run();
        components.dispatcher().removeBacklog(partition.backlog);
      }
    }
  }

  /** Commits, and leaves the group. */
  @Override
  public void close() {
    try {
      consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    } catch (KafkaException e) {
      LOG.warn("Cannot leave the consumer group: {}", e.toString());
    }
    health.setMember(false);
    removePartitions(List.copyOf(partitions.keySet()));
  }
}
