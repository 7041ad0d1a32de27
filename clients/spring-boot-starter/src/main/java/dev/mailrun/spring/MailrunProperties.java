package dev.mailrun.spring;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.internal.worker.WorkerSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The properties below {@code mailrun}. The parameter descriptions become configuration metadata.
 *
 * @param addresses Client ports of some nodes, each as host:port. The other nodes are discovered.
 * @param caFile File with the cluster's CA certificate in PEM format. Setting it enables TLS.
 * @param token Access token of a secured cluster.
 * @param tokenFile File with the access token, as an alternative to mailrun.token.
 */
@ConfigurationProperties(prefix = "mailrun", ignoreUnknownFields = false)
record MailrunProperties(
    @DefaultValue(ConnectionOptions.DEFAULT_ADDRESS) List<String> addresses,
    @Nullable Path caFile,
    @Nullable String token,
    @Nullable Path tokenFile,
    @DefaultValue ClientProperties client,
    @DefaultValue WorkerProperties worker) {

  /**
   * The properties below {@code mailrun.client}.
   *
   * @param requestTimeout How long one request is retried.
   * @param failOnUnknownConflict Whether a repeated send or start throws ConflictUnknownException
   *     if it cannot be compared with the first.
   */
  record ClientProperties(
      @DefaultValue("15s") Duration requestTimeout,
      @DefaultValue("false") boolean failOnUnknownConflict) {}

  /**
   * The properties below {@code mailrun.worker}.
   *
   * @param enabled Whether this process hosts its workflow beans.
   * @param token Access token of the worker, if it differs from that of the client.
   * @param tokenFile File with the worker's token, as an alternative to mailrun.worker.token.
   * @param id Name of the worker in the logs of nodes. Defaults to the process ID and a random
   *     suffix.
   * @param buildId Identifier of the deployed code; a new value retries parked runs. Defaults to a
   *     checksum of the workflow classes.
   * @param maxConcurrentTasks Maximum number of handlers that execute at once.
   * @param maxCachedHandlers Maximum number of suspended handlers that stay in memory.
   * @param shutdownTimeout How long a shutdown waits for running steps before it interrupts them.
   */
  record WorkerProperties(
      @DefaultValue("true") boolean enabled,
      @Nullable String token,
      @Nullable Path tokenFile,
      @Nullable String id,
      @Nullable String buildId,
      @DefaultValue("" + WorkerSettings.DEFAULT_MAX_CONCURRENT_TASKS) int maxConcurrentTasks,
      @DefaultValue("" + WorkerSettings.DEFAULT_MAX_CACHED_HANDLERS) int maxCachedHandlers,
      @DefaultValue("10s") Duration shutdownTimeout) {}
}
