package dev.mailrun.cli.dev;

import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.cli.process.ProcessLifetime;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code mailrun demo}. It keeps its temporary directory only if it does not finish. */
@Command(
    description = "Run and verify shipments on a temporary cluster while processes are killed.")
public final class DemoCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final int WORKER_COUNT = 2;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    Path directory = Files.createTempDirectory("mailrun-demo-").toAbsolutePath();
    var layout =
        new ClusterLayout(
            DevCommand.getLauncher(),
            directory,
            LocalResources.findFreePorts(NODE_COUNT * ClusterLayout.PORTS_PER_NODE),
            new ClusterLayout.Group(
                NODE_COUNT, List.of("--state-dir=" + directory.resolve("state")), List.of()),
            new ClusterLayout.Group(WORKER_COUNT, List.of(), List.of()),
            null);
    output.printf(
        "Starting %d nodes and %d workers as separate processes, in %s%n",
        NODE_COUNT, WORKER_COUNT, directory);
    try (var cluster = new DevCluster(layout)) {
      ProcessLifetime.addShutdownHook(cluster::close);
      cluster.start();
      new Demo(cluster, output).run();
    }
    LocalResources.deleteContents(directory);
    Files.delete(directory);
    output.println("Stopped all processes and removed their data.");
    return ExitCode.OK;
  }
}
