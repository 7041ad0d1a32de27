package dev.mailrun.verification;

import dev.mailrun.verification.workload.ClusterAccess;
import dev.mailrun.verification.workload.Launcher;
import dev.mailrun.verification.workload.PeriodicTask;
import dev.mailrun.verification.workload.WorkerPool;
import dev.mailrun.verification.workload.Workload;
import dev.mailrun.verification.workload.WorkloadSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code mailrun verify record}. */
@Command(
    name = "record",
    sortOptions = false,
    description = "Run the workload against a cluster whose faults something else injects.")
final class RecordCommand implements Callable<Integer> {
  private static final Duration WARM_UP_DURATION = Duration.ofMinutes(1);
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(15);

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private OutputDirectory directory = new OutputDirectory();
  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(names = "--duration", paramLabel = "DURATION", description = "Default: 2m.")
  private Duration duration = Duration.ofMinutes(2);

  @Option(
      names = "--worker-deploy-interval",
      paramLabel = "DURATION",
      description = "Start a rolling deploy with a guarded change this often. Default: never.")
  private Duration workerDeployInterval = Duration.ZERO;

  @Option(
      names = "--warm-up-nodes",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "First run the workload for 1m against this other cluster, with the same credentials,"
              + " so that the recording does not measure the compilation of the senders' code.")
  private List<String> warmUpAddresses = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterAccess access = clusterOptions.createAccess();
    if (!Collections.disjoint(warmUpAddresses, access.httpAddresses())) {
      throw new IllegalArgumentException(
          "--warm-up-nodes " + warmUpAddresses + " must not contain an address of --nodes");
    }
    access.checkConnection(CONNECTION_TIMEOUT);
    Launcher launcher = directory.createLauncher();
    if (!warmUpAddresses.isEmpty()) {
      OutputDirectory warmUp = directory.resolve("warm-up");
      var warmUpAccess = new ClusterAccess(warmUpAddresses, access.tokenFile(), access.caFile());
      warmUpAccess.checkConnection(CONNECTION_TIMEOUT);
      recordTrace(
          warmUpAccess, warmUp.createLauncher(), warmUp.getTraceDirectory(), WARM_UP_DURATION);
      spec.commandLine().getOut().println("The warm-up has ended; its cluster can be stopped");
    }
    recordTrace(access, launcher, directory.getTraceDirectory(), duration);
    return 0;
  }

  private void recordTrace(
      ClusterAccess access, Launcher launcher, Path trace, Duration loadDuration)
      throws IOException, InterruptedException {
    WorkloadSettings settings = workloadOptions.createSettings();
    try (var workers = new WorkerPool(launcher, access, trace, workloadOptions.getWorkerCount());
        var workload = new Workload(access, settings, trace, spec.commandLine().getOut())) {
      workload.waitForWorker();
      workload.generateLoadDuring(() -> restartWorkersDuring(loadDuration, workers));
      workload.readBack();
    }
  }

  private void restartWorkersDuring(Duration loadDuration, WorkerPool workers)
      throws IOException, InterruptedException {
    try (var _ = workloadOptions.startWorkerKills(workers);
        var _ = new PeriodicTask(workerDeployInterval, workers::deployNextRelease)) {
      Thread.sleep(loadDuration);
    }
  }
}
