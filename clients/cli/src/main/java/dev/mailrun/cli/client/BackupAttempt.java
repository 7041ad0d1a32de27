package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.protocol.Slots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates the backup sessions of all nodes that lead a partition. The backup is consistent
 * because each step ends on every node before the next one starts on any.
 */
final class BackupAttempt {
  static final String INTERRUPTED = "backup_interrupted";

  private static final int MAX_CHUNKS_IN_MEMORY = 16;

  private final String backupId = UUID.randomUUID().toString();
  private final Semaphore chunkPermits = new Semaphore(MAX_CHUNKS_IN_MEMORY, true);
  private final List<String> earlierIds;
  private final JsonNode cluster;
  private final List<ApiClient> leaders;

  /** Adds its ID to {@code attemptIds}, which has those of the command's earlier attempts. */
  BackupAttempt(ApiClient client, List<String> attemptIds)
      throws IOException, InterruptedException {
    earlierIds = List.copyOf(attemptIds);
    attemptIds.add(backupId);
    cluster = client.call(ApiRequest.of("GET", "v1", "cluster"));
    Set<Integer> leaderIds =
        cluster
            .path("partitions")
            .valueStream()
            .map(partition -> partition.path("leaderNodeId").asInt())
            .collect(Collectors.toSet());
    leaders =
        cluster
            .path("nodes")
            .valueStream()
            .filter(node -> leaderIds.contains(node.path("id").asInt()))
            .map(node -> client.selectAddress(node.path("httpAddress").asText()))
            .toList();
  }

  /** Writes the backup and returns its manifest. After a failure, no file exists. */
  ObjectNode writeBackup(Path file) throws IOException, InterruptedException {
    try (var writer = new BackupFile.Writer(file)) {
      // Connecting first keeps the TLS handshakes out of the time that deliveries are blocked.
      callLeaders(ApiRequest.of("GET", "health", "live"));
      ObjectNode manifest = takeSnapshots();
      ParallelCalls.runForEach(leaders, leader -> downloadChunks(leader, writer));
      writer.finish(manifest);
      return manifest.without(BackupCommand.RANDOM_SECRET);
    } finally {
      ParallelCalls.runForEach(leaders, leader -> closeSession(leader, backupId) == null);
    }
  }

  private ObjectNode takeSnapshots() throws IOException, InterruptedException {
    List<JsonNode> opened = callLeaders(this::openSession);
    checkSlotCoverage(opened);
    callLeaders(ApiRequest.of("POST", "v1", "backups", backupId, "snapshot"));
    List<JsonNode> confirmed =
        callLeaders(ApiRequest.of("POST", "v1", "backups", backupId, "confirm"));
    ObjectNode manifest =
        ApiClient.createObject()
            .put("backupId", backupId)
            .put("clusterId", cluster.path("clusterId").asText())
            .put("stateMachineVersion", cluster.path("stateMachineVersion").asInt())
            .put("windowStart", getTimes(opened).getFirst())
            .put("windowEnd", getTimes(confirmed).getLast())
            .set("settings", cluster.get("settings"));
    BuildsJson.writeBuilds(
        manifest, LastBuilds.selectLast(confirmed.stream().flatMap(BuildsJson::readBuilds)));
    confirmed.stream()
        .map(session -> session.get(BackupCommand.RANDOM_SECRET))
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(secret -> manifest.set(BackupCommand.RANDOM_SECRET, secret));
    return manifest;
  }

  /** A node that an earlier attempt could not reach at its end still has that session. */
  private JsonNode openSession(ApiClient leader) throws IOException, InterruptedException {
    ApiRequest request = ApiRequest.of("PUT", "v1", "backups", backupId);
    try {
      return leader.call(request);
    } catch (ApiException e) {
      if (!e.getCode().equals("backup_in_progress")) {
        throw e;
      }
    }
    for (String earlierId : earlierIds) {
      ApiException failure = closeSession(leader, earlierId);
      if (failure != null && failure.isRetryable()) {
        throw failure;
      }
    }
    return leader.call(request);
  }

  private static List<Long> getTimes(List<JsonNode> sessions) {
    return sessions.stream()
        .filter(session -> !session.path("slotRanges").isEmpty())
        .map(session -> session.path("time").asLong())
        .sorted()
        .toList();
  }

  private static void checkSlotCoverage(List<JsonNode> sessions) {
    List<JsonNode> ranges =
        sessions.stream()
            .flatMap(session -> session.path("slotRanges").valueStream())
            .sorted(Comparator.comparingInt(range -> range.path("firstSlot").asInt()))
            .toList();
    int nextSlot = 0;
    for (JsonNode range : ranges) {
      if (range.path("firstSlot").asInt() != nextSlot) {
        throw createCoverageFailure(Math.min(nextSlot, range.path("firstSlot").asInt()));
      }
      nextSlot = range.path("endSlot").asInt();
    }
    if (nextSlot != Slots.COUNT) {
      throw createCoverageFailure(nextSlot);
    }
  }

  private static ApiException createCoverageFailure(int slot) {
    return new ApiException(INTERRUPTED, "Slot " + slot + " does not have exactly one leader");
  }

  /** Returns the number of chunks. */
  private long downloadChunks(ApiClient leader, BackupFile.Writer writer)
      throws IOException, InterruptedException {
    for (long index = 0; ; index++) {
      chunkPermits.acquire();
      try {
        byte[] chunk =
            leader.callForBytes(ApiRequest.of("POST", "v1", "backups", backupId, "chunks", index));
        if (chunk.length == 0) {
          return index;
        }
        writer.writeChunk(chunk);
      } finally {
        chunkPermits.release();
      }
    }
  }

  /** Returns null if the node confirmed. Otherwise its session, if it has one, times out. */
  private static @Nullable ApiException closeSession(ApiClient leader, String sessionId)
      throws IOException, InterruptedException {
    try {
      leader.call(ApiRequest.of("DELETE", "v1", "backups", sessionId));
      return null;
    } catch (ApiException e) {
      return e;
    }
  }

  private List<JsonNode> callLeaders(ApiRequest request) throws IOException, InterruptedException {
    return callLeaders(leader -> leader.call(request));
  }

  /** Waits for all nodes even if one fails, so that no request can arrive after the clean-up. */
  private List<JsonNode> callLeaders(ParallelCalls.Call<ApiClient, JsonNode> call)
      throws IOException, InterruptedException {
    var failures = new ConcurrentLinkedQueue<ApiException>();
    List<JsonNode> answers =
        ParallelCalls.runForEach(
            leaders,
            leader -> {
              try {
                return call.run(leader);
              } catch (ApiException e) {
                failures.add(e);
                return e.getProblem();
              }
            });
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
    return answers;
  }
}
