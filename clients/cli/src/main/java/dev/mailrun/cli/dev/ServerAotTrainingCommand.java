package dev.mailrun.cli.dev;

import static java.util.concurrent.CompletableFuture.runAsync;

import dev.mailrun.bench.BenchCommand;
import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.cli.common.Parsers;
import dev.mailrun.cli.process.ProcessLifetime;
import dev.mailrun.sdk.ConnectionOptions;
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
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * The training run for the ahead-of-time caches of nodes and workers. It puts a temporary cluster
 * with TLS under 15 s of load, and keeps the classes and method profiles of one node and one
 * worker. A process that starts from them parses no classes, and compiles its hot paths without
 * profiling them first (journal/restart.md).
 */
@Command(hidden = true, description = "Train and write the AOT caches of nodes and workers.")
public final class ServerAotTrainingCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final Duration LOAD_DURATION = Duration.ofSeconds(15);
  private static final Duration CACHE_CREATION_TIMEOUT = Duration.ofMinutes(5);

  /** The loads run side by side. A method gets a profile only if one of them makes it hot. */
  private static final List<List<String>> LOADS =
      List.of(
          List.of(
              "--prefix=short", "--runs=2000", "--rate=1000", "--storm-runs=3000", "--storm-at=2s"),
          List.of("--prefix=long", "--workload=long", "--runs=200", "--rate=2500"),
          List.of(
              "--prefix=webhook",
              "--workload=webhook",
              "--runs=50",
              "--rate=500",
              "--http-connections=24"));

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

  private void trainProcesses(Path directory, CredentialsDirectory credentials)
      throws IOException, InterruptedException {
    ClusterLayout layout = createLayout(directory, credentials);
    try (var cluster = new DevCluster(layout)) {
      ProcessLifetime.addShutdownHook(cluster::close);
      try {
        cluster.start();
        runLoads(layout, credentials);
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

  private static void runLoads(ClusterLayout layout, CredentialsDirectory credentials)
      throws IOException {
    var connection =
        new ConnectionOptions(
            layout.getClientAddresses(),
            Files.readString(credentials.getTokenFile("admin")).strip(),
            credentials.getCaFile());
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> benchmarks =
          LOADS.stream()
              .map(load -> runAsync(() -> runBench(layout, credentials, load), executor))
              .toList();
      int runCount = FeatureTrainingLoad.runLoad(connection, LOAD_DURATION);
      System.err.println(runCount + " runs of the feature load have completed");
      benchmarks.forEach(CompletableFuture::join);
    }
  }

  private static void moveCache(ChildProcess stopping, Path directory, Path target)
      throws IOException, InterruptedException {
    stopping.awaitStop(CACHE_CREATION_TIMEOUT);
    Path cache = directory.resolve("pid" + stopping.getPid() + ".aot");
    Files.move(cache, target, StandardCopyOption.REPLACE_EXISTING);
  }

  private static ClusterLayout createLayout(Path directory, CredentialsDirectory credentials) {
    List<String> recordingOptions =
        List.of(
            "-J-XX:AOTCacheOutput=" + directory.resolve("%p.aot"),
            "-J-XX:+UnlockDiagnosticVMOptions",
            // Cached adapters are machine code for this CPU, and the cache may be copied to
            // another.
            "-J-XX:-AOTAdapterCaching",
            "-J-XX:TieredStopAtLevel=4",
            "-J-XX:CICompilerCount=4",
            // By default, the JVM stops profiling while its optimizing compiler has a queue.
            "-J-XX:Tier3DelayOn=1000000");
    // The other nodes leave the cores to the compilers of the first.
    List<String> nodeOptions =
        List.of(
            "-J-Xmx512m", "-J-XX:TieredStopAtLevel=1", "--state-dir=" + directory.resolve("state"));
    return new ClusterLayout(
        DevCommand.getLauncher(),
        directory.resolve("cluster"),
        LocalResources.findFreePorts(NODE_COUNT * ClusterLayout.PORTS_PER_NODE),
        new ClusterLayout.Group(NODE_COUNT, nodeOptions, List.of(), recordingOptions),
        new ClusterLayout.Group(1, List.of("-J-Xmx512m"), List.of(), recordingOptions),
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
                "--duration=" + LOAD_DURATION.toSeconds() + "s"));
    arguments.addAll(loadOptions);
    int exitCode =
        Parsers.configureParser(new CommandLine(BenchCommand.class))
            .execute(arguments.toArray(String[]::new));
    if (exitCode != ExitCode.OK) {
      throw new CommandException("The training load " + loadOptions + " exited with " + exitCode);
    }
  }
}
