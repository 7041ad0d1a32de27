package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.server.backup.RestoreService;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has the nodes of a cluster read a continuous backup from their location, a range at a time. */
final class StoredBackupLoader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_FAILURES = 30;
  private static final int PROGRESS_STEPS = 10;

  private final String attemptId = UUID.randomUUID().toString();
  private final ObjectNode manifest;
  private final List<ApiClient> nodes;

  /**
   * Selects the newest backup whose window ended by {@code time}. The backups of the cluster itself
   * count only for a verification, so a repeated restore selects the same one.
   */
  StoredBackupLoader(
      ApiClient client, String time, @Nullable String sourceClusterId, boolean isVerifyOnly)
      throws IOException, InterruptedException {
    long maxTime = parseTime(time);
    JsonNode cluster = RestoreCommand.callWithRetry(client, ApiRequest.of("GET", "v1", "cluster"));
    JsonNode catalog = RestoreCommand.callWithRetry(client, BackupsCommand.LIST);
    // A damaged backup is selected too, so that the command fails instead of loading an older one.
    List<JsonNode> backups =
        Stream.of("backups", "damagedBackups")
            .flatMap(field -> catalog.path(field).valueStream())
            .toList();
    String clusterId =
        sourceClusterId != null ? sourceClusterId : selectCluster(backups, cluster, isVerifyOnly);
    String backupId =
        backups.stream()
            .filter(backup -> backup.path("clusterId").asText().equals(clusterId))
            .filter(backup -> backup.path("windowEnd").asLong() <= maxTime)
            .map(backup -> backup.path("backupId").asText())
            .max(Comparator.naturalOrder())
            .orElseThrow(
                () ->
                    new ApiException(
                        "not_found",
                        "Cluster %s has no backup for --at %s; see 'mailrun backups'"
                            .formatted(clusterId, time)));
    manifest = describeBackup(client, backupId);
    String newestId =
        backups.stream()
            .filter(backup -> backup.path("clusterId").asText().equals(clusterId))
            .map(backup -> backup.path("backupId").asText())
            .max(Comparator.naturalOrder())
            .orElseThrow();
    if (!isVerifyOnly && !newestId.equals(backupId)) {
      addLaterBuilds(client, newestId);
    }
    nodes =
        cluster
            .path("nodes")
            .valueStream()
            .map(node -> client.selectAddress(node.path("httpAddress").asText()))
            .toList();
  }

  private ObjectNode describeBackup(ApiClient client, String backupId)
      throws IOException, InterruptedException {
    return (ObjectNode)
        RestoreCommand.callWithRetry(
            client,
            ApiRequest.of("GET", "v1", "stored-backups", backupId)
                .withParameter("attemptId", attemptId));
  }

  /** A build of a later backup may have taken the restored runs past a change too. */
  private void addLaterBuilds(ApiClient client, String laterBackupId)
      throws IOException, InterruptedException {
    List<SourceBuild> builds;
    try {
      builds = BuildsJson.mergeBuilds(manifest, describeBackup(client, laterBackupId));
    } catch (ApiException e) {
      if (e.isRetryable()) {
        throw e;
      }
      // The later backup is damaged. Without builds, every version needs a choice.
      builds = List.of();
    }
    BuildsJson.writeBuilds(manifest, builds);
  }

  private static long parseTime(String time) {
    try {
      Instant instant = time.equals("latest") ? null : OffsetDateTime.parse(time).toInstant();
      return instant == null ? Long.MAX_VALUE : instant.toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "--at must be 'latest' or a time like 2027-01-31T14:05:00Z, but is '" + time + "'", e);
    }
  }

  private static String selectCluster(
      List<JsonNode> backups, JsonNode cluster, boolean isVerifyOnly) {
    String ownId = cluster.path("clusterId").asText();
    List<String> clusterIds =
        backups.stream().map(backup -> backup.path("clusterId").asText()).distinct().toList();
    if (isVerifyOnly && clusterIds.contains(ownId)) {
      return ownId;
    }
    List<String> otherIds = clusterIds.stream().filter(id -> !id.equals(ownId)).toList();
    if (otherIds.isEmpty()) {
      throw new ApiException(
          "not_found",
          "The backup-location has no complete backup"
              + (isVerifyOnly ? "" : " of another cluster"));
    }
    if (isVerifyOnly && !cluster.path("awaitingRestore").asBoolean()) {
      throw new ApiException(
          "not_found",
          "The backup-location has no complete backup of this cluster, %s. To verify one of %s, add --source-cluster"
              .formatted(ownId, String.join(" or ", otherIds)));
    }
    if (otherIds.size() > 1) {
      throw new ApiException(
          "invalid_argument",
          "The backup-location has backups of the clusters %s; select one with --source-cluster"
              .formatted(String.join(", ", otherIds)));
    }
    return otherIds.getFirst();
  }

  /** Returns the backup's description, which has {@code runCount} after {@link #loadRanges}. */
  JsonNode getManifest() {
    return manifest;
  }

  void loadRanges(boolean isVerifyOnly, Consumer<String> progress)
      throws IOException, InterruptedException {
    int rangeCount = manifest.path("rangeCount").asInt();
    var nextIndex = new AtomicInteger();
    var doneCount = new AtomicInteger();
    int callerCount = Math.min(rangeCount, nodes.size() * RestoreService.MAX_JOBS);
    List<Long> runCounts =
        ParallelCalls.runForEach(
            IntStream.range(0, callerCount).boxed().toList(),
            caller -> {
              var nodeIndex = new AtomicInteger(caller);
              long runCount = 0;
              for (int index; (index = nextIndex.getAndIncrement()) < rangeCount; ) {
                runCount += loadRange(nodeIndex, index, isVerifyOnly);
                int count = doneCount.incrementAndGet();
                if (count % Math.max(PROGRESS_STEPS, rangeCount / PROGRESS_STEPS) == 0) {
                  progress.accept(count + " of " + rangeCount + " ranges of slots have been read");
                }
              }
              return runCount;
            });
    manifest.put("runCount", runCounts.stream().mapToLong(Long::longValue).sum());
  }

  /** Returns the number of runs. After a failure, the next node starts the range again. */
  private long loadRange(AtomicInteger nodeIndex, int rangeIndex, boolean isVerifyOnly)
      throws IOException, InterruptedException {
    String backupId = manifest.path("backupId").asText();
    ApiRequest request =
        ApiRequest.of("POST", "v1", "stored-backups", backupId, "ranges", rangeIndex)
            .withParameter("attemptId", attemptId)
            .withParameter("verifyOnly", isVerifyOnly);
    for (int failureCount = 0; ; Thread.sleep(POLL_INTERVAL)) {
      try {
        JsonNode load = nodes.get(nodeIndex.get() % nodes.size()).call(request);
        if (load.path("done").asBoolean()) {
          return load.path("runCount").asLong();
        }
      } catch (ApiException e) {
        if (!e.isRetryable() || ++failureCount == MAX_FAILURES) {
          throw e;
        }
        nodeIndex.incrementAndGet();
        Thread.sleep(RETRY_DELAY);
      }
    }
  }
}
