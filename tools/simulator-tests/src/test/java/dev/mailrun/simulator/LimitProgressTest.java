package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.server.environment.NodeLimits;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.DrawnLimits;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps start when their rate limit has permits. All runs are in one partition. */
class LimitProgressTest {
  private static final String WORKFLOW = "limited";

  /** A leader keeps this many queues, instead of the 4,096 of production. */
  private static final int QUEUE_CAPACITY = 32;

  private final Scheduler scheduler = new Scheduler(null);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(scheduler, createShape(), List.of(), random.split());
  private final Operator operator = new Operator(scheduler, cluster, random.split());

  /** The run of each attempt that has started. */
  private final List<String> attemptRunIds = new ArrayList<>();

  @BeforeEach
  void formCluster() {
    cluster.initialize();
    cluster.startWorkers();
    // A new leader of a limit issues its first permit early, so the leaders must settle first.
    scheduler.runFor(Duration.ofSeconds(10));
  }

  @Test
  void stepUnderAnUnusedLimitStartsWhileAQueueIsFree() {
    verifyUnusedLimit(QUEUE_CAPACITY - 1);
  }

  @Test
  void stepUnderAnUnusedLimitStartsWhileAllQueuesHaveWaitingRuns() {
    verifyUnusedLimit(QUEUE_CAPACITY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsBeyondTheCapacityAreServedInTurn(boolean hasConcurrencyLimit) {
    cluster.addWorker(
        defineWorkflow(
            3,
            runId -> {
              double perSecond = runId.startsWith("waiting-") ? 0.001 : 0.2;
              StepOptions options = StepOptions.DEFAULT.withRateLimit(runId, perSecond);
              return hasConcurrencyLimit ? options.withConcurrencyLimit(runId, 1) : options;
            }));
    List<String> waitingRunIds = startRuns("waiting-", 4 * QUEUE_CAPACITY);
    List<String> servedRunIds = startRuns("served-", QUEUE_CAPACITY);

    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(waitingRunIds).allMatch(runId -> Collections.frequency(attemptRunIds, runId) == 1);
    assertThat(servedRunIds).allMatch(runId -> Collections.frequency(attemptRunIds, runId) == 3);
  }

  @Test
  void raisedRateAppliesToABacklog() {
    verifyRaisedRate(StepOptions.DEFAULT);
  }

  @Test
  void raisedRateAppliesToABacklogWithAConcurrencyLimit() {
    verifyRaisedRate(StepOptions.DEFAULT.withConcurrencyLimit("carrier", 20));
  }

  @Test
  void stepStartsOnAWorkerWithin795Millis() {
    verifyDistantWorker(600);
  }

  @Test
  void stepStartsOnAWorkerBeyond795Millis() {
    verifyDistantWorker(900);
  }

  /** Each of {@code waitingRunCount} runs waits 1,000 s for the second permit of its own limit. */
  private void verifyUnusedLimit(int waitingRunCount) {
    cluster.addWorker(defineWorkflow(2, runId -> StepOptions.DEFAULT.withRateLimit(runId, 0.001)));
    startRuns("waiting-", waitingRunCount);
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(attemptRunIds).hasSize(waitingRunCount).doesNotHaveDuplicates();

    String unusedRunId = startRuns("unused-", 1).getFirst();
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(Collections.frequency(attemptRunIds, unusedRunId))
        .as("attempts under the unused limit")
        .isOne();
  }

  private void verifyRaisedRate(StepOptions options) {
    SimulatedWorker worker =
        cluster.addWorker(defineWorkflow(1, _ -> options.withRateLimit("carrier", 2)), "");
    startRuns("old-", 600);
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(attemptRunIds).hasSizeBetween(1, 25);

    worker.deploy("build-2", defineWorkflow(1, _ -> options.withRateLimit("carrier", 50)));
    scheduler.runFor(Duration.ofSeconds(5));
    startRuns("new-", 20);
    scheduler.runFor(Duration.ofSeconds(3));
    attemptRunIds.clear();
    scheduler.runFor(Duration.ofSeconds(5));

    assertThat(attemptRunIds).as("attempts in 5 s at the raised rate").hasSizeGreaterThan(100);
  }

  private void verifyDistantWorker(int latencyMillis) {
    cluster
        .addWorker(defineWorkflow(1, _ -> StepOptions.DEFAULT.withRateLimit("carrier", 10)), "")
        .getMachine()
        .setExtraNetworkLatency(Latency.ofMillis(latencyMillis, latencyMillis));
    String runId = startRuns("run-", 1).getFirst();
    scheduler.runFor(Duration.ofMinutes(1));

    // A run has a request only after the worker has executed its handler.
    assertThat(!attemptRunIds.isEmpty() || operator.describeRun(runId).hasPermitRequest())
        .as("the handler has reached its step")
        .isTrue();
    assertThat(attemptRunIds).as("attempts on the distant worker").isNotEmpty();
  }

  private List<WorkflowDefinition<?>> defineWorkflow(
      int stepCount, Function<String, StepOptions> optionsByRunId) {
    Workflow<Void, Boolean> handler =
        (context, _) -> {
          StepOptions options = optionsByRunId.apply(context.runId());
          for (int index = 0; index < stepCount; index++) {
            context.step("call", Boolean.class, options, step -> attemptRunIds.add(step.runId()));
          }
          return true;
        };
    return List.of(WorkflowDefinition.of(WORKFLOW, Void.class, handler));
  }

  private List<String> startRuns(String runIdPrefix, int runCount) {
    List<String> runIds =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> runIdPrefix + index)
            .filter(runId -> Slots.computeSlot(runId) < Slots.COUNT / 8)
            .limit(runCount)
            .toList();
    var start = StartRun.newBuilder().setWorkflow(WORKFLOW);
    operator.executeCommands(
        runIds.stream().map(runId -> Command.newBuilder().setRunId(runId).setStart(start).build()));
    return runIds;
  }

  private static ClusterShape createShape() {
    DrawnLimits production = DrawnLimits.PRODUCTION;
    NodeLimits node = production.node();
    var limits =
        new NodeLimits(
            node.inline(),
            QUEUE_CAPACITY,
            node.maxCommandCount(),
            node.maxQueryCount(),
            node.maxLongPollCount(),
            node.readBudgetBytes(),
            node.assignmentBytes());
    return new ClusterShape(
        /* nodeCount= */ 3,
        /* spareCount= */ 0,
        /* zoneCount= */ 0,
        /* hostIds= */ List.of(),
        /* regionIndexes= */ List.of(),
        /* replicationFactor= */ 3,
        /* partitionCount= */ 3,
        /* workerCount= */ 0,
        /* specializedWorkers= */ false,
        /* networkLatency= */ Latency.ofMicros(50, 200),
        /* diskLatency= */ Latency.ofMicros(200, 500),
        /* smallBuffers= */ false,
        PartitionEngine.DEFAULT_POLICY,
        new DrawnLimits(limits, production.runCacheBytes(), production.maxBacklogBytes()));
  }
}
