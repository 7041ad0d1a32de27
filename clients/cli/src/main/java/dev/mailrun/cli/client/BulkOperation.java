package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.common.ExitCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies an action to the runs of a listing, in paced batches. It repeats a batch whose outcome is
 * unknown, so the action must be idempotent or have preconditions.
 */
final class BulkOperation {
  /**
   * Each shard alternates between a page and its batch. Together they leave two thirds of a node's
   * least admission limit to live traffic.
   */
  private static final int SHARD_COUNT = 8;

  private static final int MAX_BATCH_SIZE = 250;
  private static final int MAX_PAGE_SIZE = 1_000;

  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final Duration FIRST_BACKOFF = Duration.ofMillis(50);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(3);
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final ApiClient client;
  private final @Nullable ApiRequest batchRequest;
  private final Function<JsonNode, ObjectNode> createBody;
  private final int rate;
  private final BulkSummary summary;

  /** The batches in progress, and those that have ended with an attempt in doubt. */
  private final AtomicInteger unansweredBatchCount = new AtomicInteger();

  private long nextBatchNanos = System.nanoTime();
  private long nextProgressNanos = System.nanoTime() + SECOND_NANOS;

  /**
   * Prepares an operation on at most {@code rate} runs a second.
   *
   * @param batchRequest a route under /v1/run-batches, or null to count the runs only
   * @param createBody returns the fields of the action for an item of a listing, which also has the
   *     {@code stateMachineVersion} of its page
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
  void execute(ApiRequest listing, Consumer<String> progress)
      throws IOException, InterruptedException {
    try {
      ParallelCalls.runForEach(
          IntStream.range(0, SHARD_COUNT).boxed().toList(),
          index ->
              applyToListing(listing.withParameter("shard", index + "/" + SHARD_COUNT), progress));
    } catch (ApiException e) {
      if (!summary.isEmpty()) {
        progress.accept(
            "Stopped after " + summary.describeProgress() + ". The command may be repeated");
      }
      if (!summary.mayHaveChangedRuns(unansweredBatchCount.get())) {
        throw e;
      }
      throw new ApiException(
          summary
              .toJson()
              .put("code", ApiException.OUTCOME_UNKNOWN)
              .put("detail", "Stopped, and runs may have changed. " + e.getMessage()));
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

  /** Returns the number of pages. */
  private int applyToListing(ApiRequest listing, Consumer<String> progress)
      throws IOException, InterruptedException {
    int pageSize = batchRequest == null ? MAX_PAGE_SIZE : Math.clamp(rate / 10, 1, MAX_BATCH_SIZE);
    int pageCount = 0;
    String pageToken = null;
    do {
      JsonNode page =
          readPage(
              listing.withParameter("pageSize", pageSize).withParameter("pageToken", pageToken));
      List<JsonNode> runs = page.path("runs").valueStream().toList();
      int version = page.path("stateMachineVersion").asInt();
      runs.forEach(run -> ((ObjectNode) run).put("stateMachineVersion", version));
      if (batchRequest == null) {
        runs.forEach(
            run -> summary.addResult(run.path("runId").asText(), ApiClient.createObject()));
      } else if (!runs.isEmpty()) {
        TimeUnit.NANOSECONDS.sleep(reserveStartNanos(runs.size()) - System.nanoTime());
        applyBatch(batchRequest.withNewIdempotencyKey(), runs);
      }
      reportProgress(progress);
      pageCount++;
      pageToken = page.path("nextPageToken").textValue();
    } while (pageToken != null);
    return pageCount;
  }

  /** Returns when a batch of {@code runCount} may start. A delay of up to 0.1 s is made up for. */
  private synchronized long reserveStartNanos(int runCount) {
    long startNanos = Math.max(nextBatchNanos, System.nanoTime() - SECOND_NANOS / 10);
    nextBatchNanos = startNanos + SECOND_NANOS * runCount / rate;
    return startNanos;
  }

  private synchronized void reportProgress(Consumer<String> progress) {
    if (System.nanoTime() - nextProgressNanos >= 0) {
      nextProgressNanos = System.nanoTime() + SECOND_NANOS;
      progress.accept(summary.describeProgress());
    }
  }

  /** Repeats the runs whose result is retryable. No refusal settles an attempt in doubt. */
  private void applyBatch(ApiRequest request, List<JsonNode> batch)
      throws IOException, InterruptedException {
    List<JsonNode> remaining = batch;
    Set<JsonNode> runsInDoubt = new HashSet<>();
    unansweredBatchCount.incrementAndGet();
    for (int attempt = 1; ; attempt++) {
      boolean isLast = attempt == MAX_ATTEMPT_COUNT;
      try {
        int previousCount = remaining.size();
        remaining = attemptBatch(request, remaining, runsInDoubt, isLast);
        if (remaining.size() < previousCount) {
          // Nodes pace the commands for large runs, so a batch may need any number of attempts.
          attempt = 0;
        }
      } catch (ApiException e) {
        if (e.getExitCode() == ExitCode.OUTCOME_UNKNOWN) {
          runsInDoubt.addAll(remaining);
        }
        if (!e.isRetryable() || isLast) {
          if (runsInDoubt.isEmpty()) {
            unansweredBatchCount.decrementAndGet();
          }
          throw e;
        }
      }
      if (remaining.isEmpty()) {
        unansweredBatchCount.decrementAndGet();
        return;
      }
      backOff(attempt);
    }
  }

  private List<JsonNode> attemptBatch(
      ApiRequest request, List<JsonNode> runs, Set<JsonNode> runsInDoubt, boolean isLast)
      throws IOException, InterruptedException {
    ObjectNode body = ApiClient.createObject();
    ArrayNode items = body.putArray("runs");
    runs.forEach(run -> items.add(createBody.apply(run).put("runId", run.path("runId").asText())));
    JsonNode results = client.call(request.withJson(body)).path("results");
    List<JsonNode> remaining = new ArrayList<>();
    for (int index = 0; index < runs.size(); index++) {
      JsonNode result = results.required(index);
      JsonNode run = runs.get(index);
      int exitCode = result.has("code") ? new ApiException(result).getExitCode() : ExitCode.OK;
      if (exitCode == ExitCode.OUTCOME_UNKNOWN) {
        runsInDoubt.add(run);
      }
      if (!isLast && result.has("code") && new ApiException(result).isRetryable()) {
        remaining.add(run);
      } else if (runsInDoubt.contains(run)) {
        summary.addResultInDoubt(run.path("runId").asText(), result);
      } else {
        summary.addResult(run.path("runId").asText(), result);
      }
    }
    return remaining;
  }

  private static void backOff(int attempt) throws InterruptedException {
    long maxMillis = Math.min(FIRST_BACKOFF.toMillis() << attempt, MAX_BACKOFF.toMillis());
    Thread.sleep(ThreadLocalRandom.current().nextLong(maxMillis / 2, maxMillis));
  }
}
