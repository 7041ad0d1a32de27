package dev.mailrun.verification;

import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.verification.trace.TraceWriter;
import dev.mailrun.verification.workload.RecordingWorkflows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mailrun verify worker}, which the other subcommands start. */
@Command(name = "worker", hidden = true, description = "Run one recording worker.")
final class RecordingWorkerCommand implements Callable<Integer> {
  @Mixin private AccessOptions access = new AccessOptions();

  @Option(names = "--trace-dir", required = true, paramLabel = "DIR")
  private Path traceDirectory = Path.of("");

  @Option(names = "--release", required = true, paramLabel = "N")
  private int release;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var trace = new TraceWriter(traceDirectory, "worker");
    Worker worker = RecordingWorkflows.startWorker(access.createAccess(), trace, release);
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
    worker.awaitTermination();
    return 0;
  }
}
