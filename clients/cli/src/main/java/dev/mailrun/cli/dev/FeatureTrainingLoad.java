package dev.mailrun.cli.dev;

import static java.util.concurrent.CompletableFuture.runAsync;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.OutcomeUnknownException;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * The part of the AOT training that uses the features which the benchmark does not. The optimizing
 * compiler omits each branch that the training has not taken, and compiles the method again when a
 * user's traffic takes it. A low rate is enough to prevent that. See journal/cold-nodes.md.
 */
final class FeatureTrainingLoad {
  private static final String PARENT = "training-parent";
  private static final String CHILD = "training-child";
  private static final EventKey<byte[]> FIRST = EventKey.of("first", byte[].class);
  private static final EventKey<byte[]> SECOND = EventKey.of("second", byte[].class);
  private static final List<EventKey<byte[]>> EVENT_KEYS = List.of(FIRST, SECOND);
  private static final int SENDER_COUNT = 16;
  private static final int MAX_PAYLOAD_BYTES = 16 << 10;
  private static final Duration SHORT_DELAY = Duration.ofMillis(5);

  /** No wait is longer, so a run also ends if one of its events is refused. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final MailrunClient client;
  private final long endNanos;
  private final AtomicInteger startedCount = new AtomicInteger();
  private final AtomicInteger completedCount = new AtomicInteger();

  private FeatureTrainingLoad(MailrunClient client, Duration duration) {
    this.client = client;
    this.endNanos = System.nanoTime() + duration.toNanos();
  }

  /** Starts runs for {@code duration}, and returns the number whose result it has read. */
  static int runLoad(ConnectionOptions connection, Duration duration) {
    try (Worker _ =
            Worker.builder(connection)
                .buildId("training")
                .register(
                    WorkflowDefinition.of(PARENT, Integer.class, FeatureTrainingLoad::runParent))
                .register(
                    WorkflowDefinition.of(CHILD, Integer.class, FeatureTrainingLoad::runChild))
                .start();
        MailrunClient client = MailrunClient.builder(connection).independentSends().build();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var load = new FeatureTrainingLoad(client, duration);
      IntStream.range(0, SENDER_COUNT)
          .mapToObj(_ -> runAsync(load::driveRuns, executor))
          .toList()
          .forEach(CompletableFuture::join);
      return load.completedCount.get();
    }
  }

  private void driveRuns() {
    while (System.nanoTime() - endNanos < 0) {
      try {
        driveRun(startedCount.incrementAndGet());
        completedCount.incrementAndGet();
      } catch (RequestRefusedException | OutcomeUnknownException | TimeoutException overloaded) {
        // A slow machine trains with fewer runs.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  private void driveRun(int index) throws InterruptedException, TimeoutException {
    String runId = "training-" + index;
    int eventCount = 1 << index % 6;
    client.start(runId, PARENT, eventCount);
    for (int count = 0; count < eventCount; count++) {
      client.send(runId, EVENT_KEYS.get(count % 2), createPayload());
    }
    client.describe(runId);
    client.awaitResult(runId, Integer.class, TIMEOUT);
  }

  /** Each power of two is an equally likely bound of the size. */
  private static byte[] createPayload() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    var payload = new byte[random.nextInt(MAX_PAYLOAD_BYTES >> random.nextInt(10))];
    random.nextBytes(payload);
    return payload;
  }

  private static Integer runParent(WorkflowContext context, Integer eventCount) {
    if (eventCount == 0) {
      return runChildren(context);
    }
    context.setLabel("events", eventCount.toString());
    context.claimKey(context.runId());
    for (int count = 0; count < eventCount; count++) {
      context.waitForAny(EVENT_KEYS, WaitOptions.timeout(TIMEOUT));
      context.step("record", byte[].class, _ -> createPayload());
      context.setStatusValue(count);
    }
    context.sleep(SHORT_DELAY);
    context.waitFor(FIRST, WaitOptions.timeout(SHORT_DELAY));
    return context.continueAsNew(0);
  }

  private static Integer runChildren(WorkflowContext context) {
    String prefix = context.runId() + "/";
    ChildRun<Integer> single = context.startChild(prefix + "single", CHILD, 8, Integer.class);
    List<ChildRun<Integer>> batch =
        context.startChildren(
            List.of(new ChildRequest(prefix + 0, CHILD, 0), new ChildRequest(prefix + 1, CHILD, 0)),
            Integer.class);
    try {
      context.send(single.runId(), FIRST, new byte[1]);
    } catch (SendRefusedException childClosed) {
      // On a slow machine, the child's wait can time out first.
    }
    context.parallel(
        List.of(Step.of("left", Integer.class, _ -> 0), Step.of("right", Integer.class, _ -> 1)));
    return single.awaitResult() + context.awaitResults(batch).size();
  }

  private static Integer runChild(WorkflowContext context, Integer stepCount) {
    if (stepCount > 0) {
      context.waitForBatch(EVENT_KEYS, stepCount, WaitOptions.timeout(TIMEOUT));
    }
    for (int count = 0; count < stepCount; count++) {
      boolean isLast = count == stepCount - 1;
      context.step(
          "step",
          StepOptions.DEFAULT.withBackoff(SHORT_DELAY, SHORT_DELAY),
          step -> {
            if (isLast && step.attempt() == 1) {
              throw new IOException("The training fails the first attempt of this step");
            }
          });
    }
    return stepCount;
  }
}
