package dev.mailrun.simulator;

import dev.mailrun.simulator.history.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Runs a range of seeds on several threads. Some seeds run twice and must produce the same trace
 * hash, which detects a source of nondeterminism in the production code.
 */
final class SeedRunner {
  /** A prime, so that every scenario of the default rotation is repeated. */
  private static final int REPEATED_SEED_INTERVAL = 37;

  record Job(Scenario scenario, long seed) {}

  record Failure(Scenario scenario, long seed, Throwable cause) {
    String describe() {
      return "%s%nRepeat with: bin/mailrun simulate --scenario %s --seed %d --trace"
          .formatted(cause, scenario, seed);
    }
  }

  record Summary(long passedCount, List<Failure> failures, Map<String, Long> counters) {}

  private final int maxFailureCount;
  private final Consumer<Failure> onFailure;
  private final List<Failure> failures = new ArrayList<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private long passedCount;

  SeedRunner(int maxFailureCount, Consumer<Failure> onFailure) {
    this.maxFailureCount = maxFailureCount;
    this.onFailure = onFailure;
  }

  /** Runs consecutive seeds, each with the scenario that {@code getScenario} returns for it. */
  Summary run(LongFunction<Scenario> getScenario, long firstSeed, long seedCount, int threadCount) {
    return runJobs(
        offset -> new Job(getScenario.apply(firstSeed + offset), firstSeed + offset),
        seedCount,
        threadCount);
  }

  Summary runJobs(LongFunction<Job> getJob, long seedCount, int threadCount) {
    AtomicLong nextOffset = new AtomicLong();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int i = 0; i < threadCount; i++) {
        executor.execute(
            () -> {
              long offset;
              while (shouldContinue() && (offset = nextOffset.getAndIncrement()) < seedCount) {
                Job job = getJob.apply(offset);
                runSeed(job.scenario(), job.seed());
              }
            });
      }
    }
    return summarize();
  }

  private void runSeed(Scenario scenario, long seed) {
    try {
      Simulation.Result result = Simulation.run(scenario, seed, null);
      if (seed % REPEATED_SEED_INTERVAL == 0
          && !result.equals(Simulation.run(scenario, seed, null))) {
        throw new Violation("determinism", "two executions of the seed differ");
      }
      addResult(result);
    } catch (RuntimeException | Error e) {
      addFailure(new Failure(scenario, seed, e));
    }
  }

  private synchronized boolean shouldContinue() {
    return failures.size() < maxFailureCount;
  }

  private synchronized void addResult(Simulation.Result result) {
    passedCount++;
    result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
  }

  private synchronized void addFailure(Failure failure) {
    failures.add(failure);
    onFailure.accept(failure);
  }

  synchronized Summary summarize() {
    return new Summary(
        passedCount,
        failures.stream().sorted(Comparator.comparingLong(Failure::seed)).toList(),
        new TreeMap<>(counters));
  }
}
