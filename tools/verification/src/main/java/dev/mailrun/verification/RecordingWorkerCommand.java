package dev.mailrun.verification;

import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.verification.trace.TraceWriter;
import dev.mailrun.verification.workload.RecordingWorkflows;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mailrun verify worker}, which the other subcommands start. */
@Command(name = "worker", hidden = true, description = "Run one recording worker.")
final class RecordingWorkerCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--trace-dir", required = true, paramLabel = "DIR")
  private Path traceDirectory = Path.of("");

  @Option(names = "--release", required = true, paramLabel = "N")
  private int release;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var trace = new TraceWriter(traceDirectory, "worker");
    Worker worker = RecordingWorkflows.startWorker(cluster.createAccess(), trace, release);
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
    Thread.ofPlatform().daemon().start(RecordingWorkerCommand::exitAtInputEnd);
    worker.awaitTermination();
    return 0;
  }

  /** The parent holds the pipe of the standard input until it exits or is killed. */
  private static void exitAtInputEnd() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().exit(1);
    }
  }
}
