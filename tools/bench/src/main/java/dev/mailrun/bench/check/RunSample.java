package dev.mailrun.bench.check;

import dev.mailrun.bench.load.BenchException;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.RunInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A few shipment runs, evenly spaced over a range of indexes, whose state is polled. */
public final class RunSample {
  private static final int SIZE = 200;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration PURGE_POLL_INTERVAL = Duration.ofMillis(500);

  private final MailrunClient client;
  private final List<String> runIds;

  public RunSample(MailrunClient client, Workload workload, int firstIndex, int runCount) {
    this.client = client;
    int size = Math.min(SIZE, runCount);
    this.runIds =
        IntStream.range(0, size)
            .map(index -> firstIndex + runCount - 1 - (int) ((long) index * runCount / size))
            .mapToObj(workload::formatShipmentId)
            .toList();
  }

  /** Waits until workers have caught up with the sample. */
  public void awaitHandlers(Duration timeout) {
    if (!awaitAll(
            run -> run.openWait().isPresent() || run.state().isClosed(), POLL_INTERVAL, timeout)
        .join()) {
      throw new BenchException(
          "No handler ran within " + timeout.toSeconds() + " s; is a worker hosting the examples?");
    }
  }

  /** Returns the wall-clock time by which every run was read without an open wait. */
  public CompletableFuture<Long> awaitDecisions(Duration timeout) {
    return awaitAll(run -> run.openWait().isEmpty(), POLL_INTERVAL, timeout)
        .thenApply(_ -> System.currentTimeMillis());
  }

  /** Returns the wall-clock time by which every run was missing, or the timeout had elapsed. */
  public CompletableFuture<Long> awaitPurges(Duration timeout) {
    return awaitAll(_ -> false, PURGE_POLL_INTERVAL, timeout)
        .thenApply(_ -> System.currentTimeMillis());
  }

  private CompletableFuture<Boolean> awaitAll(
      Predicate<RunInfo> condition, Duration interval, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    return runIds.stream()
        .map(
            runId ->
                CompletableFuture.supplyAsync(
                    () -> pollRun(runId, condition, interval, deadlineNanos),
                    Thread::startVirtualThread))
        .reduce(
            CompletableFuture.completedFuture(true),
            (first, second) -> first.thenCombine(second, Boolean::logicalAnd));
  }

  private boolean pollRun(
      String runId, Predicate<RunInfo> condition, Duration interval, long deadlineNanos) {
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        // The final check reports a run that is missing.
        if (client.describe(runId).map(condition::test).orElse(true)) {
          return true;
        }
      } catch (RequestRefusedException e) {
        if (!e.getCode().isRetryable()) {
          return false;
        }
      }
      LockSupport.parkNanos(interval.toNanos());
    }
    return false;
  }
}
