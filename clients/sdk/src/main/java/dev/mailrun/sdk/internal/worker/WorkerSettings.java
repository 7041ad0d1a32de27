package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.DeclaredChanges;
import java.util.List;
import java.util.Map;

/**
 * The configuration of a {@link WorkerCore}.
 *
 * @param seedAddresses client addresses, used until the cluster map names reachable nodes
 * @param accessToken empty if the cluster has no tokens
 * @param maxConcurrentTasks the number of handlers that execute at once
 * @param maxTaskBytes the serialized size of tasks and their results. What handlers accumulate
 *     takes as much again. Cached handlers, and the expected results of running steps, each take
 *     half as much
 * @param maxCachedHandlers the number of suspended handlers of long runs that stay in memory
 * @param declaredChanges by workflow. One without an entry declares that it has no change
 */
public record WorkerSettings(
    List<String> seedAddresses,
    String accessToken,
    String workerId,
    String buildId,
    int maxConcurrentTasks,
    long maxTaskBytes,
    int maxCachedHandlers,
    Map<String, DeclaredChanges> declaredChanges) {
  public static final int DEFAULT_MAX_CONCURRENT_TASKS = 2048;
  public static final int DEFAULT_MAX_CACHED_HANDLERS = 256;

  /** Validates the ranges. */
  public WorkerSettings {
    seedAddresses = List.copyOf(seedAddresses);
    if (seedAddresses.isEmpty()) {
      throw new IllegalArgumentException("at least one node address is required");
    }
    if (maxConcurrentTasks < 1) {
      throw new IllegalArgumentException(
          "maxConcurrentTasks must be at least 1, but is " + maxConcurrentTasks);
    }
    if (maxCachedHandlers < 0) {
      throw new IllegalArgumentException(
          "maxCachedHandlers must not be negative, but is " + maxCachedHandlers);
    }
  }

  /** Creates the settings of a worker whose code has no call for any change. */
  public WorkerSettings(
      List<String> seedAddresses,
      String accessToken,
      String workerId,
      String buildId,
      int maxConcurrentTasks,
      long maxTaskBytes,
      int maxCachedHandlers) {
    this(
        seedAddresses,
        accessToken,
        workerId,
        buildId,
        maxConcurrentTasks,
        maxTaskBytes,
        maxCachedHandlers,
        Map.of());
  }

  /** Creates settings with default limits and no access token. */
  public static WorkerSettings of(List<String> seedAddresses, String workerId, String buildId) {
    return new WorkerSettings(
        seedAddresses,
        "",
        workerId,
        buildId,
        DEFAULT_MAX_CONCURRENT_TASKS,
        64 << 20,
        DEFAULT_MAX_CACHED_HANDLERS);
  }
}
