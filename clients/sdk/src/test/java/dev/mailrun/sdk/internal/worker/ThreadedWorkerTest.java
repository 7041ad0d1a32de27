package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.internal.foreign.ForeignContext;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What depends on handler threads: the cache, timeouts, concurrency and lost tasks. */
final class ThreadedWorkerTest {
  private static final EventKey<Integer> NUMBER = EventKey.of("number", Integer.class);

  private final WorkerHarness harness = new WorkerHarness(true);
  private final AtomicInteger executionCount = new AtomicInteger();

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  private int sumUntilZero(WorkflowContext context, Integer unused) {
    executionCount.incrementAndGet();
    int sum = 0;
    while (true) {
      int number = context.waitFor(NUMBER).payload();
      if (number == 0) {
        return sum;
      }
      sum += context.step("add", Integer.class, step -> number);
    }
  }

  /** A handler with 70 earlier steps blocks at its announcement, and one with none unwinds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void announcedStepThatFindsNoHandlerMovesToAnotherWorker(int earlierStepCount) {
    var chargeCount = new AtomicInteger();
    var exportStarted = new CountDownLatch(1);
    Workflow<Integer, Object> handler =
        (context, input) -> {
          if (input != null) {
            context.step(
                "export",
                step -> {
                  exportStarted.countDown();
                  new CountDownLatch(1).await();
                });
            return 0;
          }
          IntStream.range(0, earlierStepCount).forEach(index -> context.step("load", step -> {}));
          context.waitFor(NUMBER);
          return context.parallel(
              List.of(
                  Step.of("ship", Integer.class, step -> step.attempt()),
                  new Step<>(
                      "charge",
                      Integer.class,
                      StepOptions.DEFAULT.atMostOnce(),
                      step -> chargeCount.incrementAndGet())));
        };
    harness.setLimits(1, 1 << 26, 0);
    harness.run(handler);
    harness.update(
        node -> {
          node.dropsNextCommitResult = true;
          node.defersReclaims = true;
        });
    harness.submitSend(WorkerHarness.RUN_ID, NUMBER, 1);
    harness.submitStart("export", 1);
    harness.waitUntil(() -> exportStarted.getCount() == 0);

    harness.update(
        node -> {
          node.receivedFrames.clear();
          node.defersReclaims = false;
        });
    harness.waitUntil(
        () -> harness.getCommits().stream().anyMatch(commit -> commit.getEntries(0).hasStep()));
    assertThat(chargeCount).hasValue(0);
    harness.setLimits(2, 1 << 26, 0);
    harness.deploy(handler);
    harness.waitUntil(() -> harness.describe().getStatus() != RunStatus.RUN_STATUS_RUNNING);

    assertThat(harness.getResultJson()).isEqualTo("[1,1]");
  }

  @Test
  void longRunResumesWithoutReplay() {
    harness.run(this::sumUntilZero);
    IntStream.range(0, 40).forEach(index -> harness.send(NUMBER, 1));
    int countBeforeResumes = executionCount.get();
    IntStream.range(0, 40).forEach(index -> harness.send(NUMBER, 1));
    harness.send(NUMBER, 0);
    assertThat(harness.getResultJson()).isEqualTo("80");
    assertThat(executionCount).hasValue(countBeforeResumes);
  }

  @Test
  void evictedHandlersReplayFromTheTop() {
    harness.setLimits(8, 1 << 20, 1);
    harness.run(this::sumUntilZero);
    harness.submitStart("other", null);
    for (int index = 0; index < 40; index++) {
      harness.send(NUMBER, 1);
      harness.submitSend("other", NUMBER, 1);
      harness.waitUntilIdle();
    }
    int countBeforeResume = executionCount.get();
    harness.send(NUMBER, 0);
    assertThat(harness.getResultJson()).isEqualTo("40");
    assertThat(executionCount).hasValue(countBeforeResume + 1);
  }

  @Test
  void someHandlersResumeAmongMoreRunsThanTheCacheHolds() {
    harness.setLimits(8, 1 << 20, 1);
    harness.run(this::sumUntilZero);
    List<String> otherRunIds = List.of("first", "second", "third");
    otherRunIds.forEach(runId -> harness.submitStart(runId, null));
    Runnable sendRound =
        () -> {
          for (String runId : otherRunIds) {
            harness.send(NUMBER, 1);
            harness.submitSend(runId, NUMBER, 1);
            harness.waitUntilIdle();
          }
        };
    IntStream.range(0, 25).forEach(round -> sendRound.run());
    executionCount.set(0);

    IntStream.range(0, 20).forEach(round -> sendRound.run());

    // Consecutive tasks belong to different runs, so admitting each would replay all 120.
    assertThat(executionCount.get()).isLessThanOrEqualTo(105);
  }

  @Test
  void attemptTimeoutInterruptsTheStepAndRetries() {
    var interrupted = new AtomicBoolean();
    var options = StepOptions.DEFAULT.withAttemptTimeout(Duration.ofMillis(300)).withMaxAttempts(2);
    harness.run(
        (context, unused) ->
            context.step(
                "slow",
                Integer.class,
                options,
                step -> {
                  try {
                    Thread.sleep(Duration.ofHours(1));
                    return 0;
                  } finally {
                    interrupted.set(true);
                  }
                }));
    harness.advanceTime(Duration.ofSeconds(1));
    harness.waitUntil(interrupted::get);
    assertThat(harness.describe().getHistoryLength()).isEqualTo(3);
    assertThat(harness.describe().getFailure().getMessage())
        .endsWith("exceeded attemptTimeout PT0.3S");
  }

  @Test
  void parallelStepsOverlap() {
    var barrier = new CyclicBarrier(3);
    Step<Boolean> meet = Step.of("meet", Boolean.class, step -> barrier.await() >= 0);
    harness.run((context, unused) -> context.parallel(List.of(meet, meet, meet)));
    assertThat(harness.getResultJson()).isEqualTo("[true,true,true]");
  }

  @Test
  void handlerThatSwallowsSuspensionInALoopIsParked() {
    harness.run(
        (context, unused) -> {
          while (true) {
            try {
              return context.waitFor(NUMBER).payload();
            } catch (Throwable suspension) {
              executionCount.incrementAndGet();
            }
          }
        });
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    assertThat(harness.describe().getFailure().getType()).isEqualTo("SuspensionCaught");
  }

  @Test
  void taskOfAClosedConnectionStartsNoStep() {
    var firstExecutionMayProceed = new CountDownLatch(1);
    var finishedCount = new AtomicInteger();
    var stepCount = new AtomicInteger();
    harness.deploy(
        (context, unused) -> {
          if (executionCount.incrementAndGet() == 1) {
            firstExecutionMayProceed.await();
          }
          try {
            return context.step("ship", Integer.class, step -> stepCount.incrementAndGet());
          } finally {
            finishedCount.incrementAndGet();
          }
        });
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntil(() -> executionCount.get() == 1);
    harness.update(EngineNode::disconnect);
    harness.waitUntilIdle();
    firstExecutionMayProceed.countDown();
    harness.waitUntil(() -> finishedCount.get() == 2);
    assertThat(stepCount).hasValue(1);
    assertThat(harness.getResultJson()).isEqualTo("1");
  }

  @Test
  void onlyATaskWithUnrecordedWorkIsReclaimed() {
    List<String> runIds = List.of("first", "second");
    var startedRunIds = new CopyOnWriteArrayList<String>();
    harness.update(node -> node.suspectRunIds.addAll(runIds)); // One of them stays queued.
    runIds.forEach(runId -> harness.submitStart(runId, null));
    harness.deploy(
        (context, unused) -> {
          context.step(
              "block",
              step -> {
                startedRunIds.add(context.runId());
                new CountDownLatch(1).await();
              });
          return null;
        });
    harness.waitUntil(() -> startedRunIds.size() == 1);

    harness.update(EngineNode::disconnect);
    harness.waitUntil(() -> startedRunIds.size() == 2);

    assertThat(harness.getFrames())
        .flatMap(ClientFrame::getRequestsList)
        .filteredOn(Request::hasReclaimTask)
        .map(request -> request.getReclaimTask().getRunId())
        .containsOnly(startedRunIds.getFirst());
  }

  /** One result of the largest size fits. Its step ends after two paced handlers have unwound. */
  @Test
  void pacedStepStartsAlthoughItsReplayReadsTheHistory() {
    var unwoundHandlers = new CountDownLatch(2);
    harness.setLimits(100, 4 << 20, 100);
    List<String> runIds = List.of("first", "second", "third");
    runIds.forEach(runId -> harness.submitStart(runId, null));
    harness.deploy(
        (context, unused) -> {
          IntStream.range(0, 70).forEach(index -> context.step("prepare", step -> {}));
          try {
            return context.step(
                "book",
                String.class,
                step -> {
                  unwoundHandlers.await();
                  return "booking";
                });
          } finally {
            unwoundHandlers.countDown();
          }
        });

    harness.waitUntilIdle();

    assertThat(runIds)
        .map(runId -> harness.describe(runId).getStatus())
        .containsOnly(RunStatus.RUN_STATUS_COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"3, 1000000, false, 3", "100, 1, false, 1", "100, 1000000, true, 1"})
  void boundsConcurrentHandlers(
      int maxConcurrentTasks, long maxTaskBytes, boolean isolated, int expectedPeak) {
    var peak = new AtomicInteger();
    harness.setLimits(maxConcurrentTasks, maxTaskBytes, 0);
    List<String> runIds = IntStream.range(0, 20).mapToObj(index -> "run-" + index).toList();
    harness.update(node -> node.suspectRunIds.addAll(isolated ? runIds : List.of()));
    runIds.forEach(runId -> harness.submitStart(runId, null));
    harness.deploy(
        (context, unused) ->
            context.step(
                "work",
                Integer.class,
                step -> {
                  peak.accumulateAndGet(executionCount.incrementAndGet(), Math::max);
                  Thread.sleep(5);
                  return executionCount.decrementAndGet();
                }));
    harness.waitUntilIdle();
    assertThat(peak.get()).isBetween(1, expectedPeak);
    assertThat(runIds).allMatch(runId -> harness.describe(runId).hasResult());
  }

  @Test
  void suspectIsReportedBeforeItRunsAndReleasedOnStop() {
    var announcedCount = new AtomicInteger(-1);
    var stepMayEnd = new CountDownLatch(1);
    harness.update(node -> node.suspectRunIds.add(WorkerHarness.RUN_ID));
    harness.deploy(
        (context, unused) -> {
          announcedCount.set(
              harness.getFrames().stream().mapToInt(ClientFrame::getSuspectReportsCount).sum());
          context.step("block", step -> stepMayEnd.await());
          return null;
        });
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntil(() -> announcedCount.get() >= 0);
    harness.stopWorker();
    stepMayEnd.countDown();
    assertThat(announcedCount).hasValue(1);
    assertThat(harness.getFrames().getLast().getReleasedTasksCount()).isEqualTo(1);
  }

  @Test
  void failureWhoseResultIsLostCountsOnce() {
    harness.update(node -> node.dropsNextFailureResult = true);
    harness.run(
        (context, unused) -> {
          throw new IllegalStateException("defect");
        });
    harness.waitUntil(() -> listRequests().anyMatch(Request::hasReclaimTask));
    harness.waitUntilIdle();

    assertThat(listRequests()).filteredOn(request -> request.getCommand().hasFailTask()).hasSize(1);
  }

  private Stream<Request> listRequests() {
    return harness.getFrames().stream().flatMap(frame -> frame.getRequestsList().stream());
  }

  @Test
  void stoppingWorkerLeavesTheNextAtMostOnceStepToAnother() {
    var firstStepMayEnd = new CountDownLatch(1);
    var chargeCount = new AtomicInteger();
    Workflow<Integer, Integer> handler =
        (context, unused) -> {
          context.step(
              "reserve",
              step -> {
                executionCount.incrementAndGet();
                firstStepMayEnd.await();
              });
          return context.step(
              "charge",
              Integer.class,
              StepOptions.DEFAULT.atMostOnce(),
              step -> chargeCount.incrementAndGet());
        };
    harness.deploy(handler);
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntil(() -> executionCount.get() == 1);

    var stopped = harness.beginStop(Duration.ofHours(1));
    firstStepMayEnd.countDown();
    harness.waitUntil(stopped::isDone);

    assertThat(chargeCount).hasValue(0);
    harness.deploy(handler);
    harness.waitUntilIdle();
    assertThat(harness.getResultJson()).isEqualTo("1");
    assertThat(executionCount).hasValue(1);
  }

  @Test
  void shutdownRecordsTheFinishedStepsOfAParallelRound() {
    var slowAttempts = new CopyOnWriteArrayList<Integer>();
    var fastThread = new AtomicReference<Thread>();
    var testEnded = new Semaphore(0);
    Step<Integer> slow =
        Step.of(
            "slow",
            Integer.class,
            step -> {
              slowAttempts.add(step.attempt());
              if (slowAttempts.size() == 1) {
                testEnded.acquireUninterruptibly();
              }
              return slowAttempts.size();
            });
    Step<Integer> fast =
        Step.of(
            "fast",
            Integer.class,
            step -> {
              fastThread.set(Thread.currentThread());
              return executionCount.incrementAndGet();
            });
    Workflow<Integer, ?> handler = (context, unused) -> context.parallel(List.of(slow, fast));
    harness.deploy(handler);
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntil(() -> !slowAttempts.isEmpty() && hasLeftStep(fastThread.get()));

    harness.deploy(handler);
    harness.advanceTime(Duration.ofMillis(1));
    testEnded.release();

    assertThat(harness.getResultJson()).isEqualTo("[2,1]");
    assertThat(slowAttempts).containsExactly(1, 1);
  }

  private static boolean hasLeftStep(Thread thread) {
    return thread != null
        && Stream.of(thread.getStackTrace())
            .noneMatch(frame -> frame.getClassName().equals(FutureTask.class.getName()));
  }

  @Test
  void attemptTimeoutExcludesTheWaitForAThread() {
    var pool = new HandlerThreadPool("test-handler").createQueue();
    var delayingPool = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, pool);
    // The clock stands still once the attempt starts, so its execution takes no time.
    var clockNanos = new AtomicLong();
    var environment =
        new HandlerEnvironment(
            job ->
                delayingPool.execute(
                    () -> {
                      clockNanos.addAndGet(Duration.ofSeconds(1).toNanos());
                      job.run();
                    }),
            true,
            clockNanos::get,
            System::currentTimeMillis,
            new Random(1));
    var options = StepOptions.DEFAULT.withMaxAttempts(1).withAttemptTimeout(Duration.ofMillis(1));
    try (var delayed = new WorkerHarness(environment)) {
      delayed.run((context, unused) -> context.step("quote", Integer.class, options, step -> 1));

      assertThat(delayed.getResultJson()).isEqualTo("1");
    }
  }

  /** Each handler reads 4 MB of outcomes in one task. Only the first may exceed the budget. */
  @Test
  void handlerThatAccumulatesTooMuchBesideAnEarlierOneIsReleased() {
    EventKey<String> document = EventKey.of("document", String.class);
    var holderCount = new AtomicInteger();
    var end = new CountDownLatch(1);
    harness.setLimits(100, 2 << 20, 0);
    List<String> runIds = List.of("first", "second");
    for (String runId : runIds) {
      harness.submitStart(runId, null);
      IntStream.range(0, 40)
          .forEach(index -> harness.submitSend(runId, document, "x".repeat(100_000)));
    }

    harness.deploy(
        (context, unused) -> {
          IntStream.range(0, 40).forEach(index -> context.waitFor(document));
          return context.step(
              "hold",
              Boolean.class,
              step -> holderCount.incrementAndGet() > 0 && end.await(1, TimeUnit.MINUTES));
        });
    harness.waitUntil(() -> hasReleasedIdleTask() || holderCount.get() == 2);

    assertThat(hasReleasedIdleTask()).isTrue();
    end.countDown();
    harness.waitUntil(() -> areCompleted(runIds));
    assertThat(holderCount).hasValue(2);
  }

  @Test
  void handlerAboveTheMemoryBudgetExecutesBesideAnEarlierOneThatFits() {
    var holderCount = new AtomicInteger();
    var end = new CountDownLatch(1);
    harness.setLimits(100, 1 << 20, 0);
    harness.deploy(
        (context, unused) ->
            ((ForeignContext) context)
                .callHolding(
                    holderCount.get() == 0 ? 100_000 : 2 << 20,
                    () ->
                        context.step(
                            "hold",
                            Boolean.class,
                            step ->
                                holderCount.incrementAndGet() > 0
                                    && end.await(1, TimeUnit.MINUTES))));
    harness.submitStart("small", null);
    harness.waitUntil(() -> holderCount.get() == 1);

    harness.submitStart("large", null);
    harness.waitUntil(() -> hasReleasedIdleTask() || holderCount.get() == 2);
    int concurrentCount = holderCount.get();
    end.countDown();

    assertThat(concurrentCount).isEqualTo(2);
    harness.waitUntil(() -> areCompleted(List.of("small", "large")));
  }

  private boolean hasReleasedIdleTask() {
    return harness.getFrames().stream().anyMatch(frame -> frame.getIdleReleasedTasksCount() > 0);
  }

  @Test
  void handlerThatIsRefusedMemoryRecordsItsStepAndContinuesLater() {
    var bookCount = new AtomicInteger();
    var holderCount = new AtomicInteger();
    var end = new CountDownLatch(1);
    harness.setLimits(100, 1 << 20, 0);
    harness.deploy(
        (context, unused) -> {
          context.step("book", Integer.class, step -> bookCount.incrementAndGet());
          context.setLabel("stage", "booked");
          return ((ForeignContext) context)
              .callHolding(
                  1 << 20,
                  () ->
                      context.step(
                          "hold",
                          Boolean.class,
                          step ->
                              holderCount.incrementAndGet() > 0 && end.await(1, TimeUnit.MINUTES)));
        });
    harness.submitStart("first", null);
    harness.waitUntil(() -> holderCount.get() == 1);

    harness.submitStart("second", null);
    harness.waitUntil(() -> hasReleasedIdleTask() || holderCount.get() > 1);
    assertThat(holderCount).hasValue(1);
    end.countDown();
    harness.waitUntil(() -> areCompleted(List.of("first", "second")));

    assertThat(bookCount).hasValue(2);
    assertThat(harness.describe("second").toString()).contains("booked");
  }

  @Test
  void repliesThatFillACommitAreCommittedBeforeTheNext() {
    var commitCounts = new ArrayList<Integer>();
    harness.submitStart(WorkerHarness.RUN_ID, null);
    IntStream.range(0, 20)
        .forEach(index -> harness.submitSend(WorkerHarness.RUN_ID, NUMBER, index));

    harness.deploy(
        (context, unused) -> {
          for (var event : context.closeMailbox()) {
            event.reply("x".repeat(1_000_000));
            commitCounts.add(harness.getCommits().size());
          }
          return 0;
        });
    harness.waitUntilIdle();

    assertThat(commitCounts).hasSize(20);
    assertThat(commitCounts.getLast()).isGreaterThan(commitCounts.getFirst());
    assertThat(harness.getResultJson()).isEqualTo("0");
  }

  private boolean areCompleted(List<String> runIds) {
    return runIds.stream()
        .allMatch(runId -> harness.describe(runId).getStatus() == RunStatus.RUN_STATUS_COMPLETED);
  }

  /** The worker has memory for one such round. */
  @Test
  void smallStepsOverlapSoonAfterARoundOfLargeResults() {
    int smallRunCount = 30;
    var overlap = new CountDownLatch(8);
    harness.setLimits(100, 8 << 20, 0);
    harness.run(
        (context, index) ->
            index == null
                ? context
                    .parallel(
                        Collections.nCopies(
                            4, Step.of("export", String.class, step -> "x".repeat(1_000_000))))
                    .size()
                : context.step(
                    "export",
                    Integer.class,
                    step -> {
                      if (index >= smallRunCount) {
                        overlap.countDown();
                        overlap.await();
                      }
                      return index;
                    }));
    for (int index = 0; index < smallRunCount + 8; index++) {
      harness.submitStart("small-" + index, index);
      if (index < smallRunCount) {
        harness.waitUntilIdle();
      }
    }

    harness.waitUntil(() -> overlap.getCount() == 0);
  }

  /** The worker has memory for one step of unknown result size, and paces the others. */
  @Test
  void stoppingWorkerLeavesPacedAtMostOnceStepsToAnother() {
    int runCount = 100;
    var startedCount = new AtomicInteger();
    var options = StepOptions.DEFAULT.atMostOnce();
    harness.setLimits(runCount, 2 << 20, 0);
    harness.deploy(
        (context, unused) -> {
          executionCount.incrementAndGet();
          return context.step(
              "charge",
              String.class,
              options,
              step -> {
                startedCount.incrementAndGet();
                new CountDownLatch(1).await();
                return "";
              });
        });
    IntStream.range(0, runCount).forEach(index -> harness.submitStart("run-" + index, index));
    harness.waitUntil(() -> executionCount.get() > runCount && startedCount.get() > 0);

    harness.setLimits(runCount, 1 << 30, 0);
    harness.deploy((context, unused) -> context.step("charge", String.class, options, step -> ""));
    harness.waitUntilIdle();

    // The pacer admits one step a second, and the harness times out long before it admits all.
    assertThat(IntStream.range(0, runCount).mapToObj(index -> harness.describe("run-" + index)))
        .filteredOn(run -> run.getStatus() == RunStatus.RUN_STATUS_COMPLETED)
        .hasSizeGreaterThan(runCount / 3);
  }

  /** The memory for results holds eight of {@code export}, and then no result of the other. */
  @Test
  void blockedStepsWithLargeResultsLeaveMemoryForAnotherWorkflow() {
    var blockedCount = new AtomicInteger();
    harness.setLimits(100, 8_100_000, 0);
    harness.deployAll(
        WorkflowDefinition.of(
            "export",
            Integer.class,
            (context, index) ->
                context
                    .step(
                        "export",
                        String.class,
                        step -> {
                          if (index != null) {
                            blockedCount.incrementAndGet();
                            new CountDownLatch(1).await();
                          }
                          return "x".repeat(500_000);
                        })
                    .length()),
        WorkflowDefinition.of("order", Integer.class, (context, unused) -> "x".repeat(400_000)));
    harness.submitStart("export", "first-export", null);
    harness.submitStart("order", "first-order", null);
    harness.waitUntilIdle();
    IntStream.range(0, 20).forEach(index -> harness.submitStart("export", "run-" + index, index));
    harness.waitUntil(() -> blockedCount.get() >= 6);

    harness.submitStart("order", "order", null);

    harness.waitUntil(
        () -> harness.describe("order").getStatus() == RunStatus.RUN_STATUS_COMPLETED);
  }
}
