package dev.mailrun.cli.dev;

import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.cli.process.ProcessLifetime;
import dev.mailrun.server.security.CredentialsDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code mailrun dev}. */
@Command(
    description = "Run a local cluster of separate processes, with workers for the examples.",
    sortOptions = false)
public final class DevCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--nodes", paramLabel = "N", description = "Default: 3.")
  private int nodeCount = 3;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 2.")
  private int workerCount = 2;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Holds data, logs and cluster.json. Default: mailrun-dev.")
  private Path directory = Path.of("mailrun-dev");

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first node's HTTP port; each further node adds 10. Default: 7420.")
  private int basePort = 7420;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "Use TLS and tokens from the directory of 'mailrun credentials create'.")
  private @Nullable Path credentials;

  @Option(
      names = "--server-option",
      paramLabel = "OPTION",
      description = "An argument for every node, as --server-option=-J-Xmx1g. Repeatable.")
  private List<String> serverOptions = List.of();

  @Option(names = "--worker-option", paramLabel = "OPTION", description = "The same for workers.")
  private List<String> workerOptions = List.of();

  @Option(
      names = "--node-cpus",
      split = "/",
      paramLabel = "CPUS",
      description = "Pin the nodes with taskset, one CPU list each, as 0-1/2-3/4-5.")
  private List<String> nodeCpus = List.of();

  @Option(
      names = "--worker-cpus",
      split = "/",
      paramLabel = "CPUS",
      description = "The same for workers.")
  private List<String> workerCpus = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var layout =
        new ClusterLayout(
            getLauncher(),
            directory.toAbsolutePath().normalize(),
            basePort,
            new ClusterLayout.Group(nodeCount, serverOptions, nodeCpus),
            new ClusterLayout.Group(workerCount, workerOptions, workerCpus),
            credentials == null ? null : new CredentialsDirectory(credentials.toAbsolutePath()));
    try (var cluster = new DevCluster(layout)) {
      ProcessLifetime.addShutdownHook(cluster::close);
      cluster.start();
      printSummary(cluster, spec.commandLine().getOut());
      ProcessLifetime.waitForStopRequest();
    }
    return ExitCode.OK;
  }

  static Path getLauncher() {
    String launcher = System.getProperty("mailrun.launcher");
    if (launcher == null) {
      throw new CommandException("This command must be started through bin/mailrun");
    }
    return Path.of(launcher);
  }

  private static void printSummary(DevCluster cluster, PrintWriter output) {
    ClusterLayout layout = cluster.getLayout();
    for (int index = 0; index < layout.nodes().count(); index++) {
      output.println(ClusterLayout.getNodeName(index) + "  " + layout.getHttpUrl(index));
    }
    output.printf(
        "The cluster is ready, with %d workers. Data and logs are in %s. Ctrl-C stops it.%n",
        layout.workers().count(), layout.directory());
    output.flush();
    for (ChildProcess child : cluster.getChildren()) {
      var _ =
          child
              .onExit()
              .thenAccept(
                  status -> {
                    if (!cluster.isClosed()) {
                      output.println(child.getName() + " exited with status " + status);
                    }
                  });
    }
  }
}
