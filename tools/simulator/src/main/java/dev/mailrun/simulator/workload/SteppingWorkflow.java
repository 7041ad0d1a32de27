package dev.mailrun.simulator.workload;

import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.ThreadedWorker;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A workflow of steps that take time and fail, in a handler that crashes. It checks that only a
 * failed attempt or a fault of its worker repeats a step, that an at-most-once step never repeats,
 * that no step starts after its result was recorded, and that every replay sees the same results.
 * Half of the runs use a recorded loop with nested scopes.
 */
public final class SteppingWorkflow {
  public static final String NAME = "stepping";

  /** The first step of this run kills its worker, until {@link #fixLethalRun}. */
  public static final String LETHAL_RUN_ID = "lethal";

  private static final int STEP_COUNT = 6;
  private static final int AT_MOST_ONCE_INDEX = 3;
  private static final int MAX_CRASH_COUNT = 2;

  /** Enough markers to make the handler block and be cached, instead of being replayed. */
  private static final int UUID_COUNT = 32;

  private static final List<Latency> STEP_DURATIONS =
      List.of(Latency.ofMillis(0, 2), Latency.ofMillis(0, 500), Latency.ofMillis(0, 4_000));
  private static final StepOptions RETRYING =
      StepOptions.DEFAULT.withBackoff(Duration.ofMillis(20), Duration.ofMillis(200));

  /** A pause can cost a worker its tasks this much later, when its next heartbeat is due. */
  private static final Duration PAUSE_EFFECT = Duration.ofSeconds(1);

  private static final int UNKNOWN_OUTCOME = -1;
  private static final TypeToken<List<Integer>> RESULTS_TYPE = new TypeToken<>() {};

  private record Execution(ThreadedWorker worker, long startNanos) {}

  private static final class StepRecord {
    /** The executions that have not failed. The result of each is its index. */
    final List<Execution> executions = new ArrayList<>();

    @Nullable Integer durableResult;
    @Nullable String key;
  }

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<String, StepRecord> stepsById = new HashMap<>();
  private final Map<String, Integer> crashCounts = new HashMap<>();
  private final Map<ThreadedWorker, Long> lastFaultEndNanos = new HashMap<>();
  private final Set<String> usedKeys = new HashSet<>();
  private boolean lethalRunFixed;
  private final List<Boolean> lethalAttemptKills = new ArrayList<>();

  public SteppingWorkflow(Scheduler scheduler, SplittableRandom random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** The input says whether the run has a long history. */
  public WorkflowDefinition<Boolean> createDefinition(ThreadedWorker worker) {
    return WorkflowDefinition.of(
        NAME, Boolean.class, (context, isLong) -> run(worker, context, isLong));
  }

  /** Excuses the repetition of what {@code worker} starts before {@code duration} has passed. */
  public void recordWorkerFault(ThreadedWorker worker, Duration duration) {
    long endNanos = scheduler.getNowNanos() + duration.plus(PAUSE_EFFECT).toNanos();
    lastFaultEndNanos.merge(worker, endNanos, Math::max);
  }

  public void fixLethalRun() {
    lethalRunFixed = true;
  }

  /** Returns a live list that tells, for each attempt of the lethal step, whether it killed. */
  public List<Boolean> getLethalAttemptKills() {
    return lethalAttemptKills;
  }

  private boolean run(ThreadedWorker worker, WorkflowContext context, boolean isLong) {
    for (int count = 0; isLong && count < UUID_COUNT; count++) {
      context.randomUuid();
    }
    if (context.runId().hashCode() % 2 == 0) {
      List<Integer> results = List.of();
      while (results.size() < STEP_COUNT) {
        results = runIteration(worker, context, results);
      }
    } else {
      context.loop(
          "work",
          RESULTS_TYPE,
          List.of(),
          earlier -> {
            List<Integer> results =
                earlier.size() % 2 == 0
                    ? context.scope(
                        "work", RESULTS_TYPE, () -> runIteration(worker, context, earlier))
                    : runIteration(worker, context, earlier);
            return new Loop<>(results, results.size() == STEP_COUNT);
          });
    }
    return true;
  }

  private List<Integer> runIteration(
      ThreadedWorker worker, WorkflowContext context, List<Integer> earlierResults) {
    String runId = context.runId();
    int index = earlierResults.size();
    List<Integer> results = new ArrayList<>(earlierResults);
    StepOptions options = index == AT_MOST_ONCE_INDEX ? RETRYING.atMostOnce() : RETRYING;
    try {
      results.add(
          context.step(
              "work",
              Integer.class,
              options,
              step -> executeStep(worker, runId, step.idempotencyKey(), earlierResults)));
    } catch (StepFailedException e) {
      check(!lastFaultEndNanos.isEmpty(), runId, index, "is unknown without a worker fault");
      results.add(UNKNOWN_OUTCOME);
    }
    // A crash during a replay could follow the start marker of the at-most-once step.
    boolean isLastStep =
        index != AT_MOST_ONCE_INDEX - 1 && getStep(runId, index).durableResult == null;
    if (isLastStep
        && random.nextInt(20) == 0
        && crashCounts.merge(runId, 1, Integer::sum) <= MAX_CRASH_COUNT) {
      throw createFailure("the handler crashes");
    }
    if (index % 3 == 1) {
      context.sleep(Duration.ofMillis(50));
    }
    return results;
  }

  private int executeStep(
      ThreadedWorker worker, String runId, String key, List<Integer> earlierResults) {
    int index = earlierResults.size();
    for (int earlier = 0; earlier < index; earlier++) {
      StepRecord step = getStep(runId, earlier);
      Integer result = earlierResults.get(earlier);
      check(
          step.durableResult == null || step.durableResult.equals(result),
          runId,
          earlier,
          "has two results");
      step.durableResult = result;
    }
    StepRecord step = getStep(runId, index);
    check(
        step.key == null ? usedKeys.add(key) : step.key.equals(key),
        runId,
        index,
        "has a changed or reused idempotency key");
    step.key = key;
    check(step.durableResult == null, runId, index, "starts after its result was recorded");
    for (Execution execution : step.executions) {
      check(index != AT_MOST_ONCE_INDEX, runId, index, "is at-most-once, and repeats");
      check(
          lastFaultEndNanos.getOrDefault(execution.worker(), 0L) > execution.startNanos(),
          runId,
          index,
          "repeats without a failed attempt or a fault of " + execution.worker().getMachine());
    }
    boolean fails = index != AT_MOST_ONCE_INDEX && random.nextInt(8) == 0;
    boolean isLethal = runId.equals(LETHAL_RUN_ID) && !lethalRunFixed;
    if (isLethal) {
      lethalAttemptKills.add(!fails);
    }
    if (fails) {
      throw createFailure("the attempt fails");
    }
    int result = step.executions.size();
    step.executions.add(new Execution(worker, scheduler.getNowNanos()));
    scheduler.trace("STEP", runId, index, worker.getMachine());
    if (isLethal) {
      recordWorkerFault(worker, Duration.ZERO);
      scheduler.schedule(Duration.ofMillis(20), worker::kill);
      worker.sleep(Duration.ofHours(1));
    }
    worker.sleep(STEP_DURATIONS.get(random.nextInt(STEP_DURATIONS.size())).draw(random));
    return result;
  }

  private StepRecord getStep(String runId, int index) {
    return stepsById.computeIfAbsent(runId + "/" + index, _ -> new StepRecord());
  }

  /** Throws on the simulation's thread, because the worker would catch a handler's exception. */
  private void check(boolean condition, String runId, int index, String description) {
    if (!condition) {
      scheduler.schedule(
          Duration.ZERO,
          () -> {
            throw new Violation("steps", "step %d of %s %s".formatted(index, runId, description));
          });
    }
  }

  /** The stack trace is stored in the run, and would differ between JDKs. */
  private static RuntimeException createFailure(String message) {
    var failure = new IllegalStateException(message);
    failure.setStackTrace(new StackTraceElement[0]);
    return failure;
  }
}
