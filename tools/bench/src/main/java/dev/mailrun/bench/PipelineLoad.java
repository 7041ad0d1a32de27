package dev.mailrun.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.bench.load.Dispatcher;
import dev.mailrun.bench.model.PhaseClock;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.examples.PipelineWorkflow;
import dev.mailrun.examples.PipelineWorkflow.Input;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.SendResult;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Runs whose commits wait for each other, beside the main load. Each is timed from the send that
 * wakes it until the client has its result.
 */
final class PipelineLoad {
  private static final Input STEPS = new Input(0, 10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private interface RunAction {
    void execute() throws InterruptedException, TimeoutException;
  }

  private final Benchmark.Context context;
  private final Workload workload;
  private final int backlogEventCount;
  private final long warmupNanos;
  private final long endNanos;

  /** The Poisson arrival times of the sends to runs with steps. */
  private final long[] sendNanos;

  PipelineLoad(Benchmark.Context context, LoadOptions options, Workload workload) {
    this.context = context;
    this.workload = workload;
    this.backlogEventCount = options.shardIndex == 0 ? options.backlogEventCount : 0;
    this.warmupNanos = SECONDS.toNanos(options.warmup.toSeconds());
    this.endNanos = warmupNanos + SECONDS.toNanos(options.duration.toSeconds());
    long sendCount = Math.round(options.stepsRate / options.shardCount * (double) endNanos / 1e9);
    this.sendNanos =
        new SplittableRandom(workload.seed()).longs(sendCount, 0, endNanos).sorted().toArray();
  }

  /** Starts one run with steps for each send. */
  void startRuns(Dispatcher dispatcher) {
    for (int index = 0; index < sendNanos.length; index++) {
      dispatcher.start(formatStepsId(index), PipelineWorkflow.NAME, STEPS, () -> {});
      dispatcher.requireOpenCount(2_000, context.timeout());
    }
    dispatcher.requireOpenCount(0, context.timeout());
  }

  /** Generates the load on threads of {@code executor}, which must accept jobs until it ends. */
  CompletableFuture<Void> startLoad(PhaseClock clock, ExecutorService executor) {
    return CompletableFuture.allOf(
        CompletableFuture.runAsync(() -> wakeRunsWithSteps(clock, executor), executor),
        CompletableFuture.runAsync(() -> repeatBacklogRuns(clock), executor));
  }

  private void wakeRunsWithSteps(PhaseClock clock, ExecutorService executor) {
    for (int index = 0; index < sendNanos.length; index++) {
      long scheduledNanos = sendNanos[index];
      while (clock.getElapsedNanos() < scheduledNanos) {
        LockSupport.parkNanos(scheduledNanos - clock.getElapsedNanos());
      }
      String runId = formatStepsId(index);
      RunAction action =
          () -> {
            finishRun(runId, STEPS, 0);
            recordLatency("steps.sendToResult", clock, scheduledNanos);
          };
      executor.execute(() -> reportFailure(runId, action));
    }
  }

  private void repeatBacklogRuns(PhaseClock clock) {
    var input = new Input(backlogEventCount, 0);
    boolean continues = backlogEventCount > 0;
    for (int index = 0; continues && clock.getElapsedNanos() < endNanos; index++) {
      String runId = workload.prefix() + "-backlog-" + index;
      continues =
          reportFailure(
              runId,
              () -> {
                context.client().start(runId, PipelineWorkflow.NAME, input);
                long itemSum = sendItems(runId);
                long startNanos = clock.getElapsedNanos();
                finishRun(runId, input, itemSum);
                recordLatency("backlog.sendToResult", clock, startNanos);
              });
    }
    context.summary().addMaximum("backlog.events", backlogEventCount);
  }

  /** Returns the sum of the items. */
  private long sendItems(String runId) throws InterruptedException, TimeoutException {
    List<CompletableFuture<SendResult>> results =
        IntStream.range(0, backlogEventCount)
            .mapToObj(index -> sendEvent(runId, PipelineWorkflow.ITEM, index))
            .toList();
    long sum = 0;
    for (int index = 0; index < backlogEventCount; index++) {
      if (results.get(index).join() instanceof SendResult.Refused) {
        sendUntilStored(runId, PipelineWorkflow.ITEM, index);
      }
      sum += computePayload(runId, index);
    }
    return sum;
  }

  /** Wakes the run, awaits its result and checks it. */
  private void finishRun(String runId, Input input, long itemSum)
      throws InterruptedException, TimeoutException {
    sendUntilStored(runId, PipelineWorkflow.BEGIN, -1);
    Long result = context.client().awaitResult(runId, Long.class, context.timeout());
    long expected = computePayload(runId, -1) + itemSum;
    for (int count = 0; count < input.stepCount(); count++) {
      expected = PipelineWorkflow.transformValue(expected);
    }
    if (result == null || result != expected) {
      context.findings().addWrongAnswer(runId, "returned " + result + ", expected " + expected);
    }
  }

  private void sendUntilStored(String runId, EventKey<Long> key, int eventIndex)
      throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + context.timeout().toNanos();
    while (sendEvent(runId, key, eventIndex).join() instanceof SendResult.Refused refused) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException("the last send was refused with " + refused.code());
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private CompletableFuture<SendResult> sendEvent(
      String runId, EventKey<Long> key, int eventIndex) {
    long payload = computePayload(runId, eventIndex);
    return context
        .client()
        .sendAsync(runId, key, payload, ReferenceId.of(Workload.formatReferenceId(payload)));
  }

  private long computePayload(String runId, int eventIndex) {
    return workload.computeEventSeed(runId, eventIndex);
  }

  private void recordLatency(String name, PhaseClock clock, long startNanos) {
    if (startNanos >= warmupNanos && startNanos < endNanos) {
      context.summary().addLatency(name, (clock.getElapsedNanos() - startNanos) / 1_000);
    }
  }

  /** Returns false, and reports the run as unchecked, if {@code action} throws. */
  private boolean reportFailure(String runId, RunAction action) {
    try {
      action.execute();
      return true;
    } catch (InterruptedException | TimeoutException | RuntimeException e) {
      context.findings().addIncompleteCheck(runId, e.toString());
      return false;
    }
  }

  private String formatStepsId(int index) {
    return workload.prefix() + "-steps-" + index;
  }
}
