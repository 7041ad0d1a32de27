package dev.mailrun.cli.process;

import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.examples.ExampleWorkflows;
import dev.mailrun.options.AccessOptions;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.worker.Worker;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mailrun worker}. */
@Command(description = "Run a worker that hosts the example workflows.", sortOptions = false)
public final class WorkerCommand implements Callable<Integer> {
  @Option(
      names = "--addresses",
      split = ",",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:MAILRUN_ADDRESSES:-" + ConnectionOptions.DEFAULT_ADDRESS + "}",
      description =
          "The client ports of some nodes (or MAILRUN_ADDRESSES). Default: "
              + ConnectionOptions.DEFAULT_ADDRESS
              + ".")
  private List<String> addresses = List.of();

  @Mixin private AccessOptions access = new AccessOptions();

  @Option(
      names = "--max-concurrent-tasks",
      paramLabel = "N",
      description = "How many handlers execute at once.")
  private @Nullable Integer maxConcurrentTasks;

  @Option(names = "--no-handler-cache", description = "Replay a run from its start in every task.")
  private boolean noHandlerCache;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Worker.Builder builder =
        Worker.builder(new ConnectionOptions(addresses, access.readToken(), access.getCaFile()))
            .registerAll(ExampleWorkflows.ALL);
    if (maxConcurrentTasks != null) {
      builder.maxConcurrentTasks(maxConcurrentTasks);
    }
    if (noHandlerCache) {
      builder.maxCachedHandlers(0);
    }
    Worker worker = builder.start();
    ProcessLifetime.addShutdownHook(worker::close);
    worker.awaitTermination();
    return ExitCode.OK;
  }
}
