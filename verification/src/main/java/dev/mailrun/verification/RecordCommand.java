package dev.mailrun.verification;

import dev.mailrun.verification.trace.TrueTime;
import dev.mailrun.verification.workload.ClusterAccess;
import dev.mailrun.verification.workload.WorkerPool;
import dev.mailrun.verification.workload.Workload;
import dev.mailrun.verification.workload.WorkloadSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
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
  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private AccessOptions accessOptions = new AccessOptions();
  @Mixin private OutputDirectory directory = new OutputDirectory();
  @Mixin private WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(names = "--duration", paramLabel = "DURATION", description = "Default: 2m.")
  private Duration duration = Duration.ofMinutes(2);

  @Option(
      names = "--worker-kill-interval",
      paramLabel = "DURATION",
      description = "Kill and restart a random worker this often. Default: never.")
  private @Nullable Duration workerKillInterval;

  @Override
  public Integer call() throws IOException, InterruptedException {
    WorkloadSettings settings = workloadOptions.createSettings();
    ClusterAccess access = accessOptions.createAccess();
    Path trace = directory.getTraceDirectory();
    PrintWriter output = spec.commandLine().getOut();
    int workerCount = workloadOptions.getWorkerCount();
    try (var workers = new WorkerPool(directory.createLauncher(), access, trace, workerCount);
        var workload = new Workload(access, settings, trace, output)) {
      workload.waitForWorker();
      workload.generateLoadDuring(() -> killWorkersUntilEnd(workers));
      workload.readBack();
    }
    return 0;
  }

  private void killWorkersUntilEnd(WorkerPool workers) throws IOException, InterruptedException {
    long endMicros = TrueTime.getMicros() + duration.toMillis() * 1_000;
    Duration interval = workerKillInterval;
    if (interval != null && interval.isPositive()) {
      RandomGenerator random = RandomGenerator.getDefault();
      for (long count = duration.dividedBy(interval); count > 0; count--) {
        Thread.sleep(interval);
        workers.pickWorker(random).restart();
      }
    }
    TrueTime.sleepUntilMicros(endMicros);
  }
}
