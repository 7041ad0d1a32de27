package dev.mailrun.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the facts about topics that a consumer does not report. */
final class TopicInspector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicInspector.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 30_000;
  private static final int SAMPLE_TIMEOUT_MILLIS = 5_000;

  /**
   * The state of a partition at or after {@code timeMillis}.
   *
   * @param identity the IDs of the cluster and the topic, which differ for a re-created topic
   * @param endOffset includes the records of open transactions
   */
  record Sample(String identity, long startOffset, long endOffset, long timeMillis) {}

  private final Admin admin;
  private final String bootstrapServers;
  private final Map<String, String> identitiesByTopic = new HashMap<>();
  private final AtomicBoolean areIdentitiesStale = new AtomicBoolean();
  private String clusterId = "";

  TopicInspector(KafkaProperties properties) {
    admin = properties.createAdmin();
    bootstrapServers = properties.getBootstrapServers();
  }

  /** Connects to the cluster, and checks that the topics can serve their purposes. */
  void checkTopics(List<String> topics, String deadLetterTopic)
      throws IOException, InterruptedException {
    try {
      var options = new DescribeClusterOptions().timeoutMs(CONNECT_TIMEOUT_MILLIS);
      clusterId = admin.describeCluster(options).clusterId().get();
      for (String topic : topics) {
        requireTopic(topic);
      }
      requireTopic(deadLetterTopic);
      requireNoCompaction(deadLetterTopic);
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

  private String formatIdentity(TopicDescription topic) {
    return clusterId + "/" + topic.topicId();
  }

  private Map<String, KafkaFuture<TopicDescription>> describeTopics(List<String> topics) {
    var options = new DescribeTopicsOptions().timeoutMs(SAMPLE_TIMEOUT_MILLIS);
    return admin.describeTopics(topics, options).topicNameValues();
  }

  /** Does not block. An unavailable partition fails only its own sample. */
  Map<TopicPartition, CompletableFuture<Sample>> requestSamples(
      Collection<TopicPartition> partitions) {
    long timeMillis = System.currentTimeMillis();
    var topics = describeTopics(partitions.stream().map(TopicPartition::topic).distinct().toList());
    ListOffsetsResult starts = listOffsets(partitions, OffsetSpec.earliest());
    ListOffsetsResult ends = listOffsets(partitions, OffsetSpec.latest());
    return partitions.stream()
        .collect(
            toMap(
                partition -> partition,
                partition -> {
                  var topic = toFuture(requireNonNull(topics.get(partition.topic())));
                  var start = toFuture(starts.partitionResult(partition));
                  var end = toFuture(ends.partitionResult(partition));
                  return CompletableFuture.allOf(topic, start, end)
                      .thenApply(
                          _ ->
                              new Sample(
                                  formatIdentity(topic.join()),
                                  start.join().offset(),
                                  end.join().offset(),
                                  timeMillis));
                }));
  }

  private ListOffsetsResult listOffsets(Collection<TopicPartition> partitions, OffsetSpec spec) {
    return admin.listOffsets(
        partitions.stream().collect(toMap(partition -> partition, _ -> spec)),
        new ListOffsetsOptions().timeoutMs(SAMPLE_TIMEOUT_MILLIS));
  }

  private static <T> CompletableFuture<T> toFuture(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
