package dev.mailrun.verification;

import dev.mailrun.verification.workload.PeriodicTask;
import dev.mailrun.verification.workload.Scenario;
import dev.mailrun.verification.workload.WorkerPool;
import dev.mailrun.verification.workload.WorkloadSettings;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Random;
import picocli.CommandLine.Option;

/** The options that size the workload and its workers. */
final class WorkloadOptions {
  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Multiplies the default rates, which add up to 845 runs/s. Default: 1.")
  private double scale = 1;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "SCENARIO=RUNS_PER_SECOND",
      description =
          "Sets a rate: race, duplicates, mailbox, storm, hot, reads, family, edge, recovery,"
              + " limits, steps, pipeline, long, keys or combined.")
  private Map<Scenario, Double> rateOverrides = Map.of();

  @Option(
      names = "--storm-period",
      paramLabel = "DURATION",
      description = "The storm runs of one period share a deadline. Default: 30s.")
  private Duration stormPeriod = Duration.ofSeconds(30);

  @Option(
      names = "--settle-timeout",
      paramLabel = "DURATION",
      description = "How long a run may stay open after the workload. Default: 2m.")
  private Duration settleTimeout = Duration.ofMinutes(2);

  @Option(names = "--workers", paramLabel = "N", description = "Worker processes. Default: 2.")
  private int workerCount = 2;

  @Option(
      names = "--worker-kill-interval",
      paramLabel = "DURATION",
      description =
          "Kill and restart a random worker this often, beside any other fault. Default: never.")
  private Duration workerKillInterval = Duration.ZERO;

  @Option(
      names = "--max-worker-kills",
      paramLabel = "N",
      description = "Each of those kills hits 1 to N workers together. Default: 1.")
  private int maxWorkerKillCount = 1;

  PeriodicTask startWorkerKills(WorkerPool workers) throws InterruptedException {
    var random = new Random();
    return new PeriodicTask(
        workerKillInterval,
        () -> workers.killWorkers(1 + random.nextInt(maxWorkerKillCount), Duration.ZERO, random));
  }

  WorkloadSettings createSettings() {
    Map<Scenario, Double> rates = new EnumMap<>(Scenario.class);
    for (Scenario scenario : Scenario.values()) {
      rates.put(scenario, rateOverrides.getOrDefault(scenario, scenario.getDefaultRate() * scale));
    }
    return new WorkloadSettings(rates, stormPeriod, settleTimeout);
  }

  int getWorkerCount() {
    if (workerCount < 1) {
      throw new IllegalArgumentException("--workers must be at least 1, but is " + workerCount);
    }
    if (maxWorkerKillCount < 1 || maxWorkerKillCount > workerCount) {
      throw new IllegalArgumentException(
          "--max-worker-kills must be between 1 and --workers, but is " + maxWorkerKillCount);
    }
    return workerCount;
  }
}
