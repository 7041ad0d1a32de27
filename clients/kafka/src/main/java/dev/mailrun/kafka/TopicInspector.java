package dev.mailrun.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.FeatureMetadata;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the facts about topics that a consumer does not report. */
final class TopicInspector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicInspector.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 30_000;
  private static final int SAMPLE_TIMEOUT_MILLIS = 5_000;

  /**
   * The state of a partition at or after {@code timeMillis} and {@code timeNanos}.
   *
   * @param identity the IDs of the cluster and the topic, which differ for a re-created topic
   * @param stableOffset where the first open transaction begins, or else {@code endOffset}
   * @param endOffset includes the records of open transactions
   * @param committed the group's offset, or null if it has none
   */
  record Sample(
      String identity,
      long startOffset,
      long stableOffset,
      long endOffset,
      @Nullable OffsetAndMetadata committed,
      long timeMillis,
      long timeNanos) {}

  private final Admin admin;
  private final String bootstrapServers;
  private final Map<String, String> identitiesByTopic = new HashMap<>();
  private final AtomicBoolean areIdentitiesStale = new AtomicBoolean();
  private final BrokerMonitor brokers = new BrokerMonitor(this::requestMetadataOffset);
  private final String group;
  private final String clusterId;

  /** {@code clusterId} is the result of {@link #checkTopics}, and may be empty for that call. */
  TopicInspector(KafkaProperties properties, String clusterId) {
    admin = properties.createAdmin();
    bootstrapServers = properties.getBootstrapServers();
    group = properties.getGroup();
    this.clusterId = clusterId;
  }

  /** Checks that the topics can serve their purposes, and returns the ID of their cluster. */
  String checkTopics(List<String> topics, String deadLetterTopic)
      throws IOException, InterruptedException {
    try {
      var options = new DescribeClusterOptions().timeoutMs(CONNECT_TIMEOUT_MILLIS);
      String id = String.valueOf(admin.describeCluster(options).clusterId().get());
      for (String topic : topics) {
        requireTopic(topic);
      }
      requireTopic(deadLetterTopic);
      requireNoCompaction(deadLetterTopic);
      return id;
    } catch (ExecutionException e) {
      throw new IOException("Cannot use Kafka at " + bootstrapServers + ": " + e.getCause(), e);
    }
  }

  private void requireTopic(String topic) throws ExecutionException, InterruptedException {
    try {
      admin.describeTopics(List.of(topic)).allTopicNames().get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        throw new IllegalArgumentException("The topic '" + topic + "' does not exist", e);
      }
      throw e;
    }
  }

  private void requireNoCompaction(String topic) throws ExecutionException, InterruptedException {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      for (var config : admin.describeConfigs(List.of(resource)).all().get().values()) {
        var policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG);
        if (policy != null && policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
          throw new IllegalArgumentException(
              "The dead-letter topic '%s' has cleanup.policy=%s, which keeps only the last dead letter of each key"
                  .formatted(topic, policy.value()));
        }
      }
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof AuthorizationException)) {
        throw e;
      }
      LOG.warn("Without the right DescribeConfigs, cannot check that {} is not compacted", topic);
    }
  }

  /** Notes that the consumer has new metadata, and so may fetch a re-created topic. Thread-safe. */
  void invalidateIdentities() {
    areIdentitiesStale.set(true);
  }

  /** Returns an identity that is no older than the consumer's metadata. It rarely blocks. */
  String readIdentity(String topic) throws ExecutionException, InterruptedException {
    if (areIdentitiesStale.getAndSet(false)) {
      identitiesByTopic.clear();
    }
    String identity = identitiesByTopic.get(topic);
    if (identity == null) {
      identity = formatIdentity(requireNonNull(describeTopics(List.of(topic)).get(topic)).get());
      identitiesByTopic.put(topic, identity);
    }
    return identity;
  }

  /** The identity of a deleted topic is empty, and a topic that cannot be described is omitted. */
  Map<String, String> readLatestIdentities(List<String> topics) throws InterruptedException {
    Map<String, String> identities = new HashMap<>();
    for (var entry : describeTopics(topics).entrySet()) {
      try {
        identities.put(entry.getKey(), formatIdentity(entry.getValue().get()));
      } catch (ExecutionException e) {
        if (e.getCause() instanceof UnknownTopicOrPartitionException) {
          identities.put(entry.getKey(), "");
        }
      }
    }
    return identities;
  }

  private String formatIdentity(TopicDescription topic) {
    return clusterId + "/" + topic.topicId();
  }

  private Map<String, KafkaFuture<TopicDescription>> describeTopics(List<String> topics) {
    var options = new DescribeTopicsOptions().timeoutMs(SAMPLE_TIMEOUT_MILLIS);
    return admin.describeTopics(topics, options).topicNameValues();
  }

  /**
   * Does not block. An unavailable partition fails only its own sample. {@code health} gets the
   * failures of {@code topics}, since a missing one has no partition to sample.
   */
  Map<TopicPartition, CompletableFuture<Sample>> requestSamples(
      List<String> topics, Collection<TopicPartition> partitions, Health health) {
    long timeMillis = System.currentTimeMillis();
    long timeNanos = System.nanoTime();
    Map<String, CompletableFuture<TopicDescription>> descriptions = new HashMap<>();
    describeTopics(topics).forEach((topic, future) -> descriptions.put(topic, toFuture(future)));
    var described =
        CompletableFuture.allOf(descriptions.values().toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> checkDescriptions(descriptions, health))
            .exceptionally(_ -> null);
    if (partitions.isEmpty()) {
      return Map.of();
    }
    var starts = listOffsets(partitions, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
    var stableEnds = listOffsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    var ends = listOffsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    var commits = requestCommits(partitions);
    Map<TopicPartition, CompletableFuture<Sample>> samples = new HashMap<>();
    for (TopicPartition partition : partitions) {
      var topic = requireNonNull(descriptions.get(partition.topic()));
      var start = toFuture(starts.partitionResult(partition));
      var stableEnd = toFuture(stableEnds.partitionResult(partition));
      var end = toFuture(ends.partitionResult(partition));
      samples.put(
          partition,
          CompletableFuture.allOf(described, topic, start, stableEnd, end, commits)
              .thenApply(
                  _ ->
                      new Sample(
                          formatIdentity(topic.join()),
                          start.join().offset(),
                          stableEnd.join().offset(),
                          end.join().offset(),
                          getCommit(commits.join(), partition),
                          timeMillis,
                          timeNanos)));
    }
    return samples;
  }

  /**
   * The admin client omits a partition that had an error, and maps one without a commit to null.
   */
  private static @Nullable OffsetAndMetadata getCommit(
      Map<TopicPartition, OffsetAndMetadata> commits, TopicPartition partition) {
    if (!commits.containsKey(partition)) {
      throw new IllegalStateException("The group's coordinator did not return its offset");
    }
    return commits.get(partition);
  }

  private void checkDescriptions(
      Map<String, CompletableFuture<TopicDescription>> descriptions, Health health) {
    Set<Integer> replicaIds = new HashSet<>();
    descriptions.forEach(
        (topic, description) -> {
          if (description.isCompletedExceptionally()) {
            health.recordFailure(
                Health.Activity.SAMPLING, topic + ": " + description.exceptionNow());
          } else {
            for (var partition : description.join().partitions()) {
              partition.replicas().forEach(broker -> replicaIds.add(broker.id()));
            }
          }
        });
    brokers.requestOffsets(replicaIds, System.nanoTime());
  }

  /** A broker reports its offset in the metadata log as the epoch of the finalized features. */
  private CompletableFuture<Optional<Long>> requestMetadataOffset(int brokerId) {
    var options = new DescribeFeaturesOptions().nodeId(brokerId).timeoutMs(SAMPLE_TIMEOUT_MILLIS);
    return toFuture(admin.describeFeatures(options).featureMetadata())
        .thenApply(FeatureMetadata::finalizedFeaturesEpoch);
  }

  boolean areBrokersCurrent() {
    return brokers.areBrokersCurrent();
  }

  /** Returns the ID of a broker that has been behind for longer than a sample may take, or null. */
  @Nullable Integer findStaleBroker() {
    return brokers.findStaleBroker(System.nanoTime() - MILLISECONDS.toNanos(SAMPLE_TIMEOUT_MILLIS));
  }

  /** The consumer's own method would adopt the leader epoch in the commit of a deleted topic. */
  private CompletableFuture<Map<TopicPartition, OffsetAndMetadata>> requestCommits(
      Collection<TopicPartition> partitions) {
    var specs = Map.of(group, new ListConsumerGroupOffsetsSpec().topicPartitions(partitions));
    var options = new ListConsumerGroupOffsetsOptions().timeoutMs(SAMPLE_TIMEOUT_MILLIS);
    return toFuture(admin.listConsumerGroupOffsets(specs, options).partitionsToOffsetAndMetadata());
  }

  private ListOffsetsResult listOffsets(
      Collection<TopicPartition> partitions, OffsetSpec spec, IsolationLevel isolation) {
    return admin.listOffsets(
        partitions.stream().collect(toMap(partition -> partition, _ -> spec)),
        new ListOffsetsOptions(isolation).timeoutMs(SAMPLE_TIMEOUT_MILLIS));
  }

  private static <T> CompletableFuture<T> toFuture(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
