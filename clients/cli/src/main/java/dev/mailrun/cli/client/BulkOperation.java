package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies an action to the runs of some listings, in paced batches. It repeats a batch whose
 * outcome is unknown, so the action must be idempotent or have preconditions.
 */
final class BulkOperation {
  private static final int PAGE_SIZE = 1_000;

  /** Together these leave two thirds of a node's least admission limit to live traffic. */
  private static final int MAX_BATCH_SIZE = 250;

  private static final int MAX_PENDING_BATCHES = 8;

  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final Duration FIRST_BACKOFF = Duration.ofMillis(50);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(3);
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final ApiClient client;
  private final @Nullable ApiRequest batchRequest;
  private final Function<JsonNode, ObjectNode> createBody;
  private final int rate;
  private final BulkSummary summary;
  private final ArrayDeque<Future<?>> pendingBatches = new ArrayDeque<>();
  private long nextBatchNanos = System.nanoTime();
  private long nextProgressNanos = System.nanoTime() + SECOND_NANOS;

  /**
   * Prepares an operation on at most {@code rate} runs a second.
   *
   * @param batchRequest a route under /v1/run-batches, or null to count the runs only
   * @param createBody returns the fields of the action for an item of a listing
   */
  BulkOperation(
      ApiClient client,
      @Nullable ApiRequest batchRequest,
      Function<JsonNode, ObjectNode> createBody,
      int rate,
      BulkSummary summary) {
    this.client = client;
    this.batchRequest = batchRequest;
    this.createBody = createBody;
    this.rate = rate;
    this.summary = summary;
  }

  /** Returns once every run has a result in the summary. Reports progress each second. */
  void execute(List<ApiRequest> listings, Consumer<String> progress)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (ApiRequest listing : listings) {
        String pageToken = null;
        do {
          JsonNode page =
              readPage(
                  listing
                      .withParameter("pageSize", PAGE_SIZE)
                      .withParameter("pageToken", pageToken));
          submitRuns(page.path("runs").valueStream().toList(), executor, progress);
          pageToken = page.path("nextPageToken").textValue();
        } while (pageToken != null);
      }
      waitForBatches(0);
    } catch (ApiException e) {
      if (!summary.isEmpty()) {
        progress.accept(
            "Stopped after " + summary.describeProgress() + ". The command may be repeated");
      }
      throw e;
    }
  }

  private JsonNode readPage(ApiRequest request) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return client.call(request);
      } catch (ApiException e) {
        // A wrong URL is reported at once.
        if (!e.isRetryable()
            || attempt == MAX_ATTEMPT_COUNT
            || (summary.isEmpty() && e.getCode().equals(ApiException.UNREACHABLE))) {
          throw e;
        }
        backOff(attempt);
      }
    }
  }

  private void submitRuns(List<JsonNode> runs, ExecutorService executor, Consumer<String> progress)
      throws IOException, InterruptedException {
    reportProgress(progress);
    if (batchRequest == null) {
      runs.forEach(run -> summary.addResult(run.path("runId").asText(), ApiClient.createObject()));
      return;
    }
    int batchSize = Math.clamp(rate / 10, 1, MAX_BATCH_SIZE);
    for (int index = 0; index < runs.size(); index += batchSize) {
      List<JsonNode> batch = runs.subList(index, Math.min(index + batchSize, runs.size()));
      waitForBatches(MAX_PENDING_BATCHES - 1);
      // The time of reading one page is made up for, but no longer delay.
      nextBatchNanos = Math.max(nextBatchNanos, System.nanoTime() - SECOND_NANOS / 10);
      TimeUnit.NANOSECONDS.sleep(nextBatchNanos - System.nanoTime());
      nextBatchNanos += SECOND_NANOS * batch.size() / rate;
      pendingBatches.add(executor.submit(() -> applyBatch(batchRequest, batch)));
      reportProgress(progress);
    }
  }

  private void reportProgress(Consumer<String> progress) {
    if (System.nanoTime() - nextProgressNanos >= 0) {
      nextProgressNanos = System.nanoTime() + SECOND_NANOS;
      progress.accept(summary.describeProgress());
    }
  }

  private void waitForBatches(int maxPendingCount) throws IOException, InterruptedException {
    try {
      while (pendingBatches.size() > maxPendingCount) {
        pendingBatches.remove().get();
      }
    } catch (ExecutionException e) {
      throw ParallelCalls.unwrapFailure(e);
    }
  }

  /** Repeats the runs whose result is retryable, and returns the number of attempts. */
  private int applyBatch(ApiRequest request, List<JsonNode> batch)
      throws IOException, InterruptedException {
    List<JsonNode> remaining = batch;
    for (int attempt = 1; ; attempt++) {
      boolean isLast = attempt == MAX_ATTEMPT_COUNT;
      try {
        remaining = attemptBatch(request, remaining, isLast);
      } catch (ApiException e) {
        if (!e.isRetryable() || isLast) {
          throw e;
        }
      }
      if (remaining.isEmpty()) {
        return attempt;
      }
      backOff(attempt);
    }
  }

  private List<JsonNode> attemptBatch(ApiRequest request, List<JsonNode> runs, boolean isLast)
      throws IOException, InterruptedException {
    ObjectNode body = ApiClient.createObject();
    ArrayNode items = body.putArray("runs");
    runs.forEach(run -> items.add(createBody.apply(run).put("runId", run.path("runId").asText())));
    JsonNode results = client.call(request.withJson(body)).path("results");
    List<JsonNode> remaining = new ArrayList<>();
    for (int index = 0; index < runs.size(); index++) {
      JsonNode result = results.required(index);
      if (!isLast && result.has("code") && new ApiException(result).isRetryable()) {
        remaining.add(runs.get(index));
      } else {
        summary.addResult(runs.get(index).path("runId").asText(), result);
      }
    }
    return remaining;
  }

  private static void backOff(int attempt) throws InterruptedException {
    long maxMillis = Math.min(FIRST_BACKOFF.toMillis() << attempt, MAX_BACKOFF.toMillis());
    Thread.sleep(ThreadLocalRandom.current().nextLong(maxMillis / 2, maxMillis));
  }
}
