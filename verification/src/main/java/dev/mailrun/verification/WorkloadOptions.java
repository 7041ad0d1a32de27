package dev.mailrun.verification;

import dev.mailrun.verification.workload.Scenario;
import dev.mailrun.verification.workload.WorkloadSettings;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that size the workload. */
final class WorkloadOptions {
  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Multiplies the default rates, which add up to 827 runs/s. Default: 1.")
  private double scale = 1;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "SCENARIO=RUNS_PER_SECOND",
      description =
          "Sets a rate: race, duplicates, mailbox, storm, hot, reads, family, edge, recovery or"
              + " limits.")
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
    return workerCount;
  }
}
