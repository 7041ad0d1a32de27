package dev.mailrun.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toMap;

import dev.mailrun.kafka.AssignedPartition.Commit;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.jspecify.annotations.Nullable;

/** Commits the partitions of one consumer, in rounds that do not overlap. */
final class Committer {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** The interval while records wait for a commit, unless the last one has failed. */
  private static final long URGENT_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** The default of the brokers' {@code offset.metadata.max.bytes}. */
  private static final int MAX_METADATA_LENGTH = 4_096;

  /**
   * The group's coordinator writes a request as one record batch, which {@code message.max.bytes}
   * limits to 1 MiB by default. With the longest metadata, a request has about a quarter of that.
   */
  private static final int MAX_PARTITIONS_PER_REQUEST = 64;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final Consumer<byte[], byte[]> consumer;
  private final TopicInspector inspector;
  private final Supplier<String> clusterIdentity;
  private final Health health;
  private long lastStartNanos = System.nanoTime();
  private int pendingRequestCount;
  private boolean isUrgent;
  private boolean hasFailed;

  /** {@code clusterIdentity} is empty until Mailrun has answered. */
  Committer(
      Consumer<byte[], byte[]> consumer,
      TopicInspector inspector,
      Supplier<String> clusterIdentity,
      Health health) {
    this.consumer = consumer;
    this.inspector = inspector;
    this.clusterIdentity = clusterIdentity;
    this.health = health;
  }

  /** Returns whether records waited for a commit at the last call of {@link #commitIfDue}. */
  boolean isUrgent() {
    return isUrgent;
  }

  void commitIfDue(Collection<AssignedPartition> partitions) throws InterruptedException {
    long startNanos = System.nanoTime();
    isUrgent = partitions.stream().anyMatch(partition -> partition.needsCommit(startNanos));
    long intervalNanos = isUrgent && !hasFailed ? URGENT_INTERVAL_NANOS : INTERVAL_NANOS;
    if (pendingRequestCount > 0 || startNanos - lastStartNanos < intervalNanos) {
      return;
    }
    lastStartNanos = startNanos;
    Map<AssignedPartition, Commit> commits = createCommits(partitions, false);
    if (commits.isEmpty()) {
      return;
    }
    hasFailed = false;
    for (Map<AssignedPartition, Commit> request : splitCommits(commits)) {
      pendingRequestCount++;
      try {
        consumer.commitAsync(
            getOffsets(request), (_, failure) -> handleResult(request, startNanos, failure));
      } catch (KafkaException e) {
        pendingRequestCount--;
        throw e;
      }
    }
  }

  /** Makes the last commit of {@code partitions}, which read no further record. */
  void commitRevoked(Collection<AssignedPartition> partitions) throws InterruptedException {
    try {
      for (Map<AssignedPartition, Commit> request : splitCommits(createCommits(partitions, true))) {
        consumer.commitSync(getOffsets(request), REQUEST_TIMEOUT);
      }
    } catch (KafkaException e) {
      reportFailure(e);
    }
  }

  private static List<Map<AssignedPartition, Commit>> splitCommits(
      Map<AssignedPartition, Commit> commits) {
    return commits.entrySet().stream()
        .gather(Gatherers.windowFixed(MAX_PARTITIONS_PER_REQUEST))
        .map(entries -> entries.stream().collect(toMap(Map.Entry::getKey, Map.Entry::getValue)))
        .toList();
  }

  private Map<AssignedPartition, Commit> createCommits(
      Collection<AssignedPartition> partitions, boolean isRevoked) throws InterruptedException {
    Map<AssignedPartition, Commit> commits = new HashMap<>();
    String cluster = clusterIdentity.get();
    for (AssignedPartition partition : partitions) {
      if (!cluster.isEmpty() && checkCluster(partition, cluster)) {
        Commit commit = partition.findNewCommit(cluster, isRevoked, MAX_METADATA_LENGTH);
        if (commit != null) {
          commits.put(partition, commit);
        }
      }
    }
    // A deleted topic's leader epoch would make the consumer discard the new topic's metadata.
    for (String topic : commits.keySet().stream().map(key -> key.id.topic()).distinct().toList()) {
      String identity = readIdentity(topic);
      commits
          .keySet()
          .removeIf(key -> key.id.topic().equals(topic) && !key.topicIdentity.equals(identity));
    }
    return commits;
  }

  private @Nullable String readIdentity(String topic) throws InterruptedException {
    try {
      return inspector.readIdentity(topic);
    } catch (ExecutionException e) {
      reportFailure(e);
      return null;
    }
  }

  /** A partition without a commit gets no lease, and so sends nothing. */
  private boolean checkCluster(AssignedPartition partition, String cluster) {
    String committedCluster = partition.inherited.clusterIdentity();
    if (committedCluster.isEmpty() || committedCluster.equals(cluster)) {
      return true;
    }
    health.recordFailure(
        Health.Activity.SENDING,
        partition.id + ": " + RemoteCluster.describeReplacement(committedCluster, cluster));
    return false;
  }

  private static Map<TopicPartition, OffsetAndMetadata> getOffsets(
      Map<AssignedPartition, Commit> commits) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    commits.forEach((partition, commit) -> offsets.put(partition.id, commit.offset()));
    return offsets;
  }

  private void handleResult(
      Map<AssignedPartition, Commit> commits, long startNanos, @Nullable Exception failure) {
    pendingRequestCount--;
    hasFailed |= failure != null;
    if (failure == null) {
      commits.forEach((partition, commit) -> partition.handleCommit(commit, startNanos));
    } else {
      reportFailure(failure);
    }
  }

  private void reportFailure(Exception failure) {
    if (failure instanceof OffsetMetadataTooLarge) {
      health.recordFailure(
          Health.Activity.COMMITTING,
          "The brokers' offset.metadata.max.bytes must be at least " + MAX_METADATA_LENGTH);
    } else if (!(failure instanceof RebalanceInProgressException
        || failure instanceof CommitFailedException)) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      health.recordFailure(Health.Activity.COMMITTING, cause.toString());
    }
  }
}
