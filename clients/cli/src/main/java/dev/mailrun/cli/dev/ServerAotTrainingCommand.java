package dev.mailrun.cli.dev;

import dev.mailrun.bench.BenchCommand;
import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.cli.common.Parsers;
import dev.mailrun.cli.process.ProcessLifetime;
import dev.mailrun.server.security.CredentialsDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * The training run for the ahead-of-time caches of nodes and workers. It puts a temporary cluster
 * with TLS under a few seconds of load, and keeps the classes and method profiles of one node and
 * one worker. A process that starts from them parses no classes, and compiles its hot paths without
 * profiling them first (journal/restart.md).
 */
@Command(hidden = true, description = "Train and write the AOT caches of nodes and workers.")
public final class ServerAotTrainingCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final Duration CACHE_CREATION_TIMEOUT = Duration.ofMinutes(5);

  private static final List<String> SDK_LOAD =
      List.of("--prefix=sdk", "--runs=3000", "--rate=2500", "--storm-runs=3000", "--storm-at=2s");
  private static final List<String> HTTP_LOAD =
      List.of(
          "--prefix=http",
          "--runs=1000",
          "--rate=750",
          "--interface=http",
          "--http-connections=24",
          "--json-payloads");

  @Parameters(index = "0", paramLabel = "SERVER_CACHE")
  private Path serverCacheFile = Path.of("");

  @Parameters(index = "1", paramLabel = "WORKER_CACHE")
  private Path workerCacheFile = Path.of("");

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    Path directory = Files.createTempDirectory("mailrun-training-").toAbsolutePath();
    try {
      var credentials = new CredentialsDirectory(directory.resolve("credentials"));
      credentials.generate(List.of("127.0.0.1"), Duration.ofDays(1));
      trainProcesses(directory, credentials);
    } finally {
      LocalResources.deleteContents(directory);
      Files.delete(directory);
    }
    return ExitCode.OK;
  }

  /** Every process records, but only those that exit normally write a cache. */
  private void trainProcesses(Path directory, CredentialsDirectory credentials)
      throws IOException, InterruptedException {
    ClusterLayout layout = createLayout(directory, credentials);
    try (var cluster = new DevCluster(layout)) {
      ProcessLifetime.addShutdownHook(cluster::close);
      try {
        cluster.start();
        var httpLoad = CompletableFuture.runAsync(() -> runBench(layout, credentials, HTTP_LOAD));
        runBench(layout, credentials, SDK_LOAD);
        httpLoad.join();
        ChildProcess node = cluster.getNodes().getFirst();
        ChildProcess worker = cluster.getWorkers().getFirst();
        worker.requestStop();
        node.requestStop();
        moveCache(worker, directory, workerCacheFile);
        moveCache(node, directory, serverCacheFile);
      } finally {
        for (ChildProcess child : cluster.getChildren()) {
          child.kill();
        }
      }
    }
  }

  private static void moveCache(ChildProcess stopping, Path directory, Path target)
      throws IOException, InterruptedException {
    stopping.awaitStop(CACHE_CREATION_TIMEOUT);
    Path cache = directory.resolve("pid" + stopping.getPid() + ".aot");
    Files.move(cache, target, StandardCopyOption.REPLACE_EXISTING);
  }

  private static ClusterLayout createLayout(Path directory, CredentialsDirectory credentials) {
    // Cached adapters are machine code for this CPU, and the cache may be copied to another.
    List<String> javaOptions =
        List.of(
            "-J-Xmx512m",
            "-J-XX:AOTCacheOutput=" + directory.resolve("%p.aot"),
            "-J-XX:+UnlockDiagnosticVMOptions",
            "-J-XX:-AOTAdapterCaching");
    List<String> nodeOptions = new ArrayList<>(javaOptions);
    nodeOptions.add("--state-dir=" + directory.resolve("state"));
    return new ClusterLayout(
        DevCommand.getLauncher(),
        directory.resolve("cluster"),
        LocalResources.findFreePorts(NODE_COUNT * ClusterLayout.PORTS_PER_NODE),
        new ClusterLayout.Group(NODE_COUNT, nodeOptions, List.of()),
        new ClusterLayout.Group(1, javaOptions, List.of()),
        credentials);
  }

  private static void runBench(
      ClusterLayout layout, CredentialsDirectory credentials, List<String> loadOptions) {
    var arguments =
        new ArrayList<>(
            List.of(
                "--addresses=" + String.join(",", layout.getClientAddresses()),
                "--ca-file=" + credentials.getCaFile(),
                "--token-file=" + credentials.getTokenFile("admin"),
                "--warmup=0s",
                "--duration=4s"));
    arguments.addAll(loadOptions);
    int exitCode =
        Parsers.configureParser(new CommandLine(BenchCommand.class))
            .execute(arguments.toArray(String[]::new));
    if (exitCode != ExitCode.OK) {
      throw new CommandException("The training load " + loadOptions + " exited with " + exitCode);
    }
  }
}
