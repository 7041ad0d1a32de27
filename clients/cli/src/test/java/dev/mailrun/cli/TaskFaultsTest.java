package dev.mailrun.cli;

import static dev.mailrun.cli.TestCluster.TIMEOUT;
import static dev.mailrun.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When steps repeat, and what holds them up, with workers in this JVM and three node processes. */
final class TaskFaultsTest extends SdkTestBase {
  private final Map<String, Integer> executionCounts = new ConcurrentHashMap<>();
  private final CountDownLatch stepsMayEnd = new CountDownLatch(1);
  private final List<Worker> workers = new ArrayList<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    connectClient(TestCluster.start(directory, 3, 0, "--run-quota=1MiB"));
  }

  @AfterEach
  void stopWorkers() {
    stepsMayEnd.countDown();
    workers.forEach(Worker::close);
  }

  @Test
  void refusedCommitRecordsItsStepAndParksTheRun() throws Exception {
    var keys = IntStream.range(0, 257).mapToObj(i -> EventKey.of("e" + i, String.class)).toList();
    startWorker(
        4,
        define(
            "refused",
            (context, _) -> {
              context.step("charge", _ -> countExecution("charge"));
              return context.waitForAny(keys, WaitOptions.NO_TIMEOUT).toString();
            }));

    client.start("refused", "refused", 0);

    waitUntil("the run is parked", () -> getState("refused") == RunState.PARKED);
    assertThat(client.describe("refused").orElseThrow().toString()).contains("257");
    assertThat(client.readHistory("refused")).hasSize(1);
    assertThat(executionCounts).containsEntry("charge", 1);
  }

  /** Beyond its quota the run parks at every commit, while its handler is blocked before a step. */
  @Test
  void workerThatGetsARunBackDoesNotRepeatTheStepOfAnother() throws Exception {
    int stepCount = 25;
    var workflow =
        define(
            "over-quota",
            (context, _) -> {
              int wrongResultCount = 0;
              for (int index = 0; index < stepCount; index++) {
                byte[] expected = new byte[50_000];
                new Random(index).nextBytes(expected);
                String stepId = "scan-" + index;
                byte[] result =
                    context.step(
                        "scan",
                        byte[].class,
                        _ -> {
                          countExecution(stepId);
                          return expected;
                        });
                wrongResultCount += Arrays.equals(result, expected) ? 0 : 1;
              }
              return wrongResultCount;
            });
    startWorker(1, workflow, defineBlocking("occupying"));
    client.start("over-quota", "over-quota", 0);
    assertThat(waitUntilNotRunning("over-quota")).isEqualTo(RunState.PARKED);
    startRuns("occupying", 40);
    waitUntil(
        "the first worker is busy",
        () -> executionCounts.keySet().stream().anyMatch(id -> id.startsWith("occupying")));
    Worker second = startWorker(1, workflow);
    client.resume("over-quota");
    assertThat(waitUntilNotRunning("over-quota")).isEqualTo(RunState.PARKED);
    workers.remove(second);
    second.close();

    stepsMayEnd.countDown();
    while (waitUntilNotRunning("over-quota") == RunState.PARKED) {
      client.resume("over-quota");
    }

    assertThat(awaitResult("over-quota", Integer.class)).isZero();
    assertThat(client.readHistory("over-quota")).hasSize(stepCount);
    assertThat(executionCounts.values()).containsOnly(1);
  }

  @Test
  void runsThatWereOnThreeLostWorkersExecuteConcurrently() throws Exception {
    List<String> runIds = startRuns("suspect", 60);
    for (int count = 0; count < 3; count++) {
      CrashingWorker.takeTasks(cluster.getClientAddresses(), "suspect", runIds.size());
    }

    startWorker(64, defineBlocking("suspect"));

    waitUntil("every step runs", () -> executionCounts.size() == runIds.size());
    stepsMayEnd.countDown();
    awaitResults(runIds);
  }

  @Test
  void parallelStepsLackTheThreadLocalsOfTheirHandlerAsInTheTestKit() throws Exception {
    var tenant = new InheritableThreadLocal<String>();
    Step<Boolean> hasTenant = Step.of("read", Boolean.class, _ -> tenant.get() != null);
    startWorker(
        1,
        define(
            "thread-local",
            (context, _) -> {
              tenant.set("tenant");
              return context.parallel(List.of(hasTenant, hasTenant)).contains(true);
            }));

    assertThat(awaitResult(startRuns("thread-local", 1).getFirst(), Boolean.class)).isFalse();
  }

  @Test
  void runningStepsSurviveTheRestartAndTheDeathOfNodes() throws Exception {
    startWorker(64, defineBlocking("survivor"));
    startWorker(64, defineBlocking("survivor"));
    List<String> runIds = startRuns("survivor", 24);
    waitUntil("every step runs", () -> executionCounts.size() == runIds.size());

    cluster.getNode(0).requestStop();
    cluster.getNode(0).awaitStop(TIMEOUT);
    cluster.getNode(0).restart();
    cluster.waitUntilReady(0);
    cluster.getNode(1).kill();
    stepsMayEnd.countDown();
    cluster.getNode(1).restart();

    awaitResults(runIds);
    cluster.waitUntilReady(1);
    assertThat(executionCounts.values()).hasSize(2 * runIds.size()).containsOnly(1);
  }

  @Test
  void stoppingWorkerRecordsItsStepAndStartsNoOther() throws Exception {
    Worker worker = startWorker(4, defineBlocking("stopping"));
    List<String> runIds = startRuns("stopping", 1);
    waitUntil("the step runs", () -> !executionCounts.isEmpty());

    Thread closer = Thread.ofPlatform().start(worker::close);
    waitUntil("close waits", () -> closer.getState() == Thread.State.WAITING);
    assertThat(getState(runIds.getFirst())).isEqualTo(RunState.RUNNING);
    stepsMayEnd.countDown();
    closer.join();
    workers.clear();

    assertThat(executionCounts).containsOnlyKeys("stopping-0/first");
    startWorker(4, defineBlocking("stopping"));
    awaitResults(runIds);
    assertThat(executionCounts.values()).containsExactly(1, 1);
  }

  @Test
  void terminationInterruptsTheStepAndFreesItsSlot() throws Exception {
    startWorker(1, defineBlocking("terminated"));
    client.start("terminated", "terminated", 0);
    waitUntil("the step runs", () -> executionCounts.containsKey("terminated/first"));

    client.terminate("terminated", "test");
    client.start("successor", "terminated", 0);

    waitUntil("the next run starts", () -> executionCounts.containsKey("successor/first"));
  }

  @Test
  void cancellationInterruptsACancellableStep() throws Exception {
    startWorker(
        1,
        define(
            "cancelled",
            (context, _) ->
                context.step(
                    "block",
                    Integer.class,
                    StepOptions.DEFAULT.cancellable(),
                    _ -> block("block"))));
    client.start("cancelled", "cancelled", 0);
    waitUntil("the step runs", () -> !executionCounts.isEmpty());

    client.cancel("cancelled", "test");

    waitUntil("the run is cancelled", () -> getState("cancelled") == RunState.CANCELLED);
  }

  @Test
  void blockedRunsLeaveRoomForAnotherWorkflow() throws Exception {
    startWorker(32, defineBlocking("blocked"), define("beside-blocked", (_, _) -> 0));
    startRuns("blocked", 200);
    waitUntil("half of the slots are taken", () -> executionCounts.size() >= 16);

    awaitResults(startRuns("beside-blocked", 50));

    assertThat(executionCounts).hasSizeLessThan(32);
  }

  @Test
  void stepsThatComputeOnEveryCoreDoNotStallOtherRuns() throws Exception {
    int coreCount = Runtime.getRuntime().availableProcessors();
    Workflow<Integer, Integer> computing =
        (context, _) -> {
          context.step("compute", _ -> compute(context.runId()));
          return 0;
        };
    startWorker(2_048, define("computing", computing), define("beside-computing", (_, _) -> 0));
    startRuns("computing", coreCount);
    waitUntil("every step computes", () -> executionCounts.size() == coreCount);

    awaitResults(startRuns("beside-computing", 1));

    assertThat(getState("computing-0")).isEqualTo(RunState.RUNNING);
  }

  private int countExecution(String stepId) {
    return executionCounts.merge(stepId, 1, Integer::sum);
  }

  private int block(String stepId) throws InterruptedException {
    int count = countExecution(stepId);
    stepsMayEnd.await();
    return count;
  }

  private void compute(String stepId) {
    countExecution(stepId);
    while (stepsMayEnd.getCount() > 0) {
      Thread.onSpinWait();
    }
  }

  private WorkflowDefinition<Integer> defineBlocking(String name) {
    return define(
        name,
        (context, _) -> {
          context.step("first", _ -> block(context.runId() + "/first"));
          context.step("second", _ -> countExecution(context.runId() + "/second"));
          return 0;
        });
  }

  private Worker startWorker(int maxConcurrentTasks, WorkflowDefinition<?>... workflows) {
    workers.add(
        Worker.builder(createConnection())
            .maxConcurrentTasks(maxConcurrentTasks)
            .registerAll(List.of(workflows))
            .start());
    return workers.getLast();
  }

  private static List<String> startRuns(String workflow, int runCount) {
    List<String> runIds = IntStream.range(0, runCount).mapToObj(i -> workflow + "-" + i).toList();
    runIds.stream()
        .map(runId -> client.startAsync(runId, workflow, 0))
        .toList()
        .forEach(CompletableFuture::join);
    return runIds;
  }

  private static void awaitResults(List<String> runIds) throws Exception {
    for (String runId : runIds) {
      assertThat(awaitResult(runId, Integer.class)).isZero();
    }
  }

  private static RunState waitUntilNotRunning(String runId) throws Exception {
    waitUntil(runId + " is parked or closed", () -> getState(runId) != RunState.RUNNING);
    return getState(runId);
  }

  private static RunState getState(String runId) {
    return client.describe(runId).orElseThrow().state();
  }
}
