package dev.mailrun.verification;

import dev.mailrun.verification.check.HistoryChecker;
import dev.mailrun.verification.faults.FaultKind;
import dev.mailrun.verification.faults.FaultLog;
import dev.mailrun.verification.faults.FaultRunner;
import dev.mailrun.verification.faults.LocalCluster;
import dev.mailrun.verification.faults.Maintenance;
import dev.mailrun.verification.trace.Fault;
import dev.mailrun.verification.trace.TraceWriter;
import dev.mailrun.verification.workload.Launcher;
import dev.mailrun.verification.workload.PeriodicTask;
import dev.mailrun.verification.workload.WorkerPool;
import dev.mailrun.verification.workload.Workload;
import dev.mailrun.verification.workload.WorkloadSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code mailrun verify faults}. */
@Command(
    name = "faults",
    sortOptions = false,
    description = "Start a local cluster, inject faults under load, and check the trace.")
final class FaultsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private OutputDirectory directory = new OutputDirectory();
  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(names = "--nodes", paramLabel = "N", description = "At least 3. Default: 3.")
  private int nodeCount = 3;

  @Option(
      names = "--regions",
      description = "Put the nodes into three regions, with round trips of 20, 60 and 70 ms.")
  private boolean hasRegions;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first node's HTTP port; each further node adds 10. Default: 7420.")
  private int basePort = 7420;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "Each round injects all of them. Default: every one of ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> kinds = List.of(FaultKind.values());

  @Option(names = "--rounds", paramLabel = "N", description = "Default: 1.")
  private int roundCount = 1;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Continue with further rounds until this time has passed.")
  private Duration minDuration = Duration.ZERO;

  @Option(
      names = "--fault-interval",
      paramLabel = "DURATION",
      description = "The least time from a healthy cluster to the next fault. Default: 6s.")
  private Duration faultInterval = Duration.ofSeconds(6);

  @Option(names = "--seed", paramLabel = "N", description = "Selects the faults. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--ignore-time-limits",
      description = "Measure delays without judging them, on a slow or shared machine.")
  private boolean ignoresTimeLimits;

  @Option(
      names = "--server-option",
      paramLabel = "OPTION",
      description = "An argument for every node, as --server-option=-J-Xmx2g. Repeatable.")
  private List<String> serverOptions = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    Path faultLog = directory.getPath().resolve("faults.log");
    boolean clusterRecovered = recordTrace(faultLog, output);
    var settings =
        new HistoryChecker.Settings(
            Duration.ZERO, Fault.readLog(faultLog), !ignoresTimeLimits, hasRegions);
    boolean violated =
        HistoryChecker.checkTrace(directory.getTraceDirectory(), settings, output).hasViolations();
    if (!clusterRecovered) {
      output.println("FAILED: the cluster did not recover from the last fault by itself");
    }
    return violated || !clusterRecovered ? 1 : 0;
  }

  private boolean recordTrace(Path faultLog, PrintWriter output)
      throws IOException, InterruptedException {
    WorkloadSettings settings = workloadOptions.createSettings();
    int workerCount = workloadOptions.getWorkerCount();
    boolean proxied = hasRegions || kinds.stream().anyMatch(FaultKind::needsProxy);
    // Each of three nodes has a replica of every group, and so stands for a zone without a label.
    boolean hasZones = nodeCount > 3 && kinds.contains(FaultKind.CUT_ZONE);
    var layout =
        new LocalCluster.Layout(
            directory.getPath(), nodeCount, basePort, serverOptions, proxied, hasZones, hasRegions);
    Launcher launcher = directory.createLauncher();
    Path trace = directory.getTraceDirectory();
    try (var cluster = new LocalCluster(launcher, layout);
        var workers = new WorkerPool(launcher, cluster.getAccess(), trace, workerCount);
        var workload = new Workload(cluster.getAccess(), settings, trace, output)) {
      cluster.formCluster();
      var runner =
          new FaultRunner(cluster, workers, settings, new FaultLog(faultLog, output), seed);
      workload.waitForWorker();
      var maintenance =
          new Maintenance(
              cluster, launcher, directory.getPath(), new TraceWriter(trace, "operator"));
      Duration interval = settings.hasCombinedScenario() ? Maintenance.INTERVAL : Duration.ZERO;
      workload.generateLoadDuring(
          () -> {
            try (var _ = workloadOptions.startWorkerKills(workers);
                var _ = new PeriodicTask(interval.dividedBy(4), maintenance::changeSettings);
                var _ = new PeriodicTask(interval, maintenance::takeBackup)) {
              runner.injectFaults(kinds, roundCount, minDuration, faultInterval);
            }
            if (settings.hasCombinedScenario() && runner.hasRecovered()) {
              maintenance.takeFinalBackup();
            }
          });
      workload.readBack();
      return runner.hasRecovered();
    }
  }
}
