package dev.mailrun.simulator;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code mailrun simulate}. It exits with status 1 if any seed fails. */
@Command(
    name = "simulate",
    description = "Run whole clusters under faults in a deterministic simulator, and check them.")
public final class SimulateCommand implements Callable<Integer> {
  private static final long PROGRESS_INTERVAL_SECONDS = 30;

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  private CommandSpec spec;

  @Option(names = "--seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds (default: ${DEFAULT-VALUE}).")
  private long seedCount = 1;

  @Option(
      names = "--scenario",
      description = "One of ${COMPLETION-CANDIDATES} (default: most of them in rotation).")
  private @Nullable Scenario scenario;

  @Option(names = "--all-scenarios", description = "Rotate through every scenario equally.")
  private boolean allScenarios;

  @Option(names = "--threads", description = "Seeds to run at once (default: one per core).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      description = "Stop after this many failed seeds (default: ${DEFAULT-VALUE}).")
  private int maxFailureCount = 10;

  @Option(names = "--trace", description = "Print the faults, answers and logs of one seed.")
  private boolean trace;

  @Override
  public Integer call() {
    if (seedCount < 1 || threadCount < 1 || maxFailureCount < 1 || (trace && seedCount > 1)) {
      throw new ParameterException(
          spec.commandLine(),
          "--count, --threads and --max-failures must be positive, and --trace needs --count 1");
    }
    if (allScenarios && scenario != null) {
      throw new ParameterException(
          spec.commandLine(), "--scenario and --all-scenarios are mutually exclusive");
    }
    System.setProperty("org.slf4j.simpleLogger.log.dev.mailrun", trace ? "debug" : "off");
    // A trace names the thread after the simulated time and machine.
    System.setProperty("org.slf4j.simpleLogger.showThreadName", "true");
    System.setProperty("org.slf4j.simpleLogger.showDateTime", "false");
    PrintWriter out = spec.commandLine().getOut();
    return trace ? traceSeed(out) : runSeeds(out);
  }

  Scenario getScenario(long seed) {
    if (allScenarios) {
      return Scenario.getFromAll(seed);
    }
    return scenario != null ? scenario : Scenario.getDefault(seed);
  }

  private int traceSeed(PrintWriter out) {
    try {
      Simulation.Result result = Simulation.run(getScenario(firstSeed), firstSeed, out::println);
      out.printf("Passed with trace hash %016x: %s%n", result.traceHash(), result.counters());
      return 0;
    } catch (RuntimeException | AssertionError e) {
      e.printStackTrace(out);
      out.flush();
      return 1;
    }
  }

  private int runSeeds(PrintWriter out) {
    long startNanos = System.nanoTime();
    SeedRunner runner = new SeedRunner(maxFailureCount, failure -> out.println(failure.describe()));
    SeedRunner.Summary summary;
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleAtFixedRate(
              () -> printTotals(out, runner.summarize(), startNanos),
              PROGRESS_INTERVAL_SECONDS,
              PROGRESS_INTERVAL_SECONDS,
              TimeUnit.SECONDS);
      summary = runner.run(this::getScenario, firstSeed, seedCount, threadCount);
    }
    summary.counters().forEach((name, count) -> out.printf("%-32s %,15d%n", name, count));
    printTotals(out, summary, startNanos);
    return summary.passedCount() == seedCount ? 0 : 1;
  }

  private void printTotals(PrintWriter out, SeedRunner.Summary summary, long startNanos) {
    out.printf(
        "%,d of %,d seeds passed and %,d failed in %d s%n",
        summary.passedCount(),
        seedCount,
        summary.failures().size(),
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
  }
}
