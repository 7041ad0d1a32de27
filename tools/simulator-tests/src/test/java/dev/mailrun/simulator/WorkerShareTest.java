package dev.mailrun.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.SimulatedWorker;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Small workers share several workflows whose handlers last for a random number of rounds. After
 * each round, no run waits while a worker has room for it, and no workflow fills a shared worker.
 */
class WorkerShareTest {
  private static final List<String> WORKFLOWS = List.of("first", "second", "third");

  /** A task that crosses the revocation of its credit moves on after 750 ms. */
  private static final Duration ROUND_DURATION = Duration.ofSeconds(4);

  private record Handler(String workflow, Runnable completion) {}

  private record WorkerState(int maxHandlerCount, List<String> workflows, List<Handler> handlers) {
    long countHandlers(String workflow) {
      return handlers.stream().filter(handler -> handler.workflow().equals(workflow)).count();
    }

    int getWorkflowLimit() {
      return workflows.size() == 1 ? maxHandlerCount : Math.max(1, 3 * maxHandlerCount / 4);
    }

    boolean hasRoom(String workflow) {
      long freeCount = (long) maxHandlerCount - handlers.size();
      long count = countHandlers(workflow);
      return count < getWorkflowLimit() && (workflows.size() == 1 || count < 3 * freeCount);
    }
  }

  private final List<WorkerState> workers = new ArrayList<>();
  private final Map<String, Integer> waitingCounts = new HashMap<>();
  private int runCount;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("workerShareSeedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void runsWaitOnlyWhileNoWorkerHasRoom(long seed) {
    Simulation simulation = Simulation.start(Scenario.PARKED_RETRY, seed, null);
    SplittableRandom random = simulation.random.split();
    var operator = new Operator(simulation.scheduler, simulation.cluster, random.split());
    for (int count = random.nextInt(1, 13); count > 0; count--) {
      int maxHandlerCount = random.nextInt(1, random.nextInt(4) == 0 ? 33 : 5);
      addWorker(simulation, maxHandlerCount, WORKFLOWS.subList(0, random.nextInt(1, 4)));
    }

    for (int round = 0; round < 12; round++) {
      double completionProbability = random.nextBoolean() ? 0 : random.nextDouble();
      for (WorkerState worker : workers) {
        for (Handler handler : List.copyOf(worker.handlers())) {
          if (random.nextDouble() < completionProbability) {
            worker.handlers().remove(handler);
            handler.completion().run();
          }
        }
      }
      String workflow = WORKFLOWS.get(random.nextInt(WORKFLOWS.size()));
      int startCount = random.nextInt(1, random.nextBoolean() ? 4 : 25);
      waitingCounts.merge(workflow, startCount, Integer::sum);
      operator.executeCommands(Stream.generate(() -> createStart(workflow)).limit(startCount));
      simulation.scheduler.runFor(ROUND_DURATION);

      workers.forEach(this::verifyShares);
    }
  }

  /** The mean is 20 tasks. Equal shares for nodes and partitions would give those runs 6 each. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void runsOfACrowdedPartitionGetTheirShareOfTheOnlyHandler(long seed) {
    IntSummaryStatistics crowdedCounts = countTasksOfCrowdedRuns(seed);

    assertThat(crowdedCounts.getAverage()).isGreaterThan(8);
    assertThat(crowdedCounts.getMin()).isGreaterThanOrEqualTo(3);
  }

  @Test
  @ExpectedToFail(
      reason = "journal/bugs/k75-crowded-partition-gets-small-share.md",
      messagePattern = "greater than or equal to:\\s+10")
  void everyRunGetsHalfOfTheEvenShareOfTheOnlyHandler() {
    assertThat(countTasksOfCrowdedRuns(2).getMin()).isGreaterThanOrEqualTo(10);
  }

  private static IntSummaryStatistics countTasksOfCrowdedRuns(long seed) {
    Simulation simulation = Simulation.start(Scenario.PARKED_RETRY, seed, null);
    var operator =
        new Operator(simulation.scheduler, simulation.cluster, simulation.random.split());
    Map<String, Integer> taskCountsByRunId = new TreeMap<>();
    for (int index = 0; taskCountsByRunId.size() < 24; index++) {
      if (isInCrowdedPartition("run-" + index) || taskCountsByRunId.size() < 9) {
        taskCountsByRunId.put("run-" + index, 0);
      }
    }
    Workflow<Void, Boolean> handler =
        (context, _) -> {
          while (true) {
            context.step(
                "count",
                Integer.class,
                _ -> taskCountsByRunId.merge(context.runId(), 1, Integer::sum));
            context.sleep(Duration.ofMillis(100));
          }
        };
    List<WorkflowDefinition<?>> definitions =
        List.of(WorkflowDefinition.of("first", Void.class, handler));
    simulation.cluster.addWorker(definitions);
    SimulatedWorker worker = simulation.cluster.getWorkers().getLast();
    worker.setMaxConcurrentTasks(1);
    Queue<Runnable> completions = new ArrayDeque<>();
    worker.interceptHandlers((_, completion) -> completions.add(completion));
    worker.deploy("build", definitions);
    var start = StartRun.newBuilder().setWorkflow("first");
    operator.executeCommands(
        taskCountsByRunId.keySet().stream()
            .map(runId -> Command.newBuilder().setRunId(runId).setStart(start).build()));

    for (int count = 0; count < 20 * taskCountsByRunId.size(); count++) {
      simulation.scheduler.runFor(Duration.ofMillis(300));
      Stream.ofNullable(completions.poll()).forEach(Runnable::run);
    }

    return taskCountsByRunId.keySet().stream()
        .filter(WorkerShareTest::isInCrowdedPartition)
        .mapToInt(taskCountsByRunId::get)
        .summaryStatistics();
  }

  private static boolean isInCrowdedPartition(String runId) {
    return Slots.computeSlot(runId) < 16;
  }

  private void verifyShares(WorkerState worker) {
    for (String workflow : worker.workflows()) {
      long count = worker.countHandlers(workflow);
      assertThat(count).isLessThanOrEqualTo(worker.getWorkflowLimit());
      if (worker.hasRoom(workflow)) {
        assertThat(waitingCounts.getOrDefault(workflow, 0))
            .as(
                "waiting runs of %s, which has %d of %d handlers",
                workflow, count, worker.maxHandlerCount())
            .isZero();
      }
    }
  }

  private Command createStart(String workflow) {
    return Command.newBuilder()
        .setRunId("run-" + runCount++)
        .setStart(StartRun.newBuilder().setWorkflow(workflow))
        .build();
  }

  private void addWorker(Simulation simulation, int maxHandlerCount, List<String> workflows) {
    Workflow<Void, Boolean> handler = (_, _) -> true;
    List<WorkflowDefinition<?>> definitions =
        workflows.stream()
            .<WorkflowDefinition<?>>map(name -> WorkflowDefinition.of(name, Void.class, handler))
            .toList();
    var state = new WorkerState(maxHandlerCount, workflows, new ArrayList<>());
    workers.add(state);
    simulation.cluster.addWorker(definitions);
    SimulatedWorker worker = simulation.cluster.getWorkers().getLast();
    worker.setMaxConcurrentTasks(maxHandlerCount);
    worker.interceptHandlers(
        (workflow, completion) -> {
          state.handlers().add(new Handler(workflow, completion));
          waitingCounts.merge(workflow, -1, Integer::sum);
        });
    worker.deploy("build", definitions);
  }
}
