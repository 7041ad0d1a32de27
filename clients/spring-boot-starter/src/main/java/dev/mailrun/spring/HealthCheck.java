package dev.mailrun.spring;

import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RequestRefusedException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Determines the health of the client and the worker, without Spring Boot's types for it. */
final class HealthCheck {
  /** {@code status} is the code of one of Spring Boot's standard statuses. */
  record Result(String status, Map<String, String> details) {}

  private static final String PROBE_RUN_ID = "mailrun-health-probe";
  private static final String REACHABLE = "REACHABLE";

  /** Longer than a failover, and shorter than the client's request timeout. */
  private static final int PROBE_TIMEOUT_SECONDS = 3;

  private final MailrunClient client;
  private final @Nullable WorkerLifecycle worker;
  private CompletableFuture<String> probe = CompletableFuture.completedFuture(REACHABLE);

  HealthCheck(MailrunClient client, @Nullable WorkerLifecycle worker) {
    this.client = client;
    this.worker = worker;
  }

  Result checkHealth() {
    String clusterState =
        startProbe()
            .copy()
            .completeOnTimeout(
                "No answer within " + PROBE_TIMEOUT_SECONDS + " s",
                PROBE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS)
            .join();
    Map<String, String> details = new LinkedHashMap<>();
    details.put("cluster", clusterState);
    String status = "UP";
    if (worker != null) {
      WorkerLifecycle.State state = worker.getState();
      details.put("worker", state.name());
      status =
          switch (state) {
            case NO_WORKFLOWS, ATTACHED -> "UP";
            case STOPPED -> "OUT_OF_SERVICE";
            case CONNECTING, FAILED -> "DOWN";
          };
    }
    return new Result(clusterState.equals(REACHABLE) ? status : "DOWN", details);
  }

  /** Concurrent checks share one probe, so that an outage does not accumulate requests. */
  private synchronized CompletableFuture<String> startProbe() {
    if (probe.isDone()) {
      probe = CompletableFuture.supplyAsync(this::probeCluster, Thread::startVirtualThread);
    }
    return probe;
  }

  private String probeCluster() {
    try {
      var unused = client.describe(PROBE_RUN_ID);
      return REACHABLE;
    } catch (RequestRefusedException e) {
      // A node has accepted the token, which need not have the read right.
      return e.getCode() == ErrorCode.PERMISSION_DENIED
          ? REACHABLE
          : String.valueOf(e.getMessage());
    }
  }
}
