package dev.mailrun.bench;

import dev.mailrun.options.AccessOptions;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.transport.netty.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say how to reach the cluster. */
final class ClusterOptions {
  enum Interface {
    sdk,
    http
  }

  @Option(
      names = "--addresses",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Client ports of some nodes (default: " + ConnectionOptions.DEFAULT_ADDRESS + ").")
  List<String> addresses = new ArrayList<>(List.of(ConnectionOptions.DEFAULT_ADDRESS));

  @Option(
      names = "--http-addresses",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "HTTP ports, for sends and server CPU (default: one below each of --addresses).")
  List<String> httpAddresses = new ArrayList<>();

  @Mixin AccessOptions access = new AccessOptions();

  @Option(
      names = "--interface",
      paramLabel = "sdk|http",
      description = "How events are sent (default: http for the workload webhook, else sdk).")
  @Nullable Interface sendInterface;

  @Option(
      names = "--http-connections",
      paramLabel = "N",
      description = "The most HTTP connections, over all nodes (default: ${DEFAULT-VALUE}).")
  int httpConnectionCount = 8_192;

  @Option(
      names = "--http-batch",
      paramLabel = "N",
      description = "Send up to N events in each HTTP request (default: 0, for single sends).")
  int httpBatchSize;

  @Option(names = "--http-close", description = "Open a new connection for each HTTP send.")
  boolean closesHttpConnections;

  @Option(
      names = "--http-threads",
      paramLabel = "N",
      description = "I/O threads for HTTP (default: ${DEFAULT-VALUE}).")
  int httpThreadCount = 2;

  @Option(
      names = "--server-pids",
      split = ",",
      paramLabel = "PID",
      description = "Local nodes whose CPU time is reported (default: read from /metrics).")
  List<Long> serverPids = new ArrayList<>();

  @Option(
      names = "--worker-pids",
      split = ",",
      paramLabel = "PID",
      description = "Local workers whose CPU time is reported.")
  List<Long> workerPids = new ArrayList<>();

  @Option(
      names = "--disk-stats",
      split = ",",
      paramLabel = "FILE",
      description = "Report the I/O of local disks, from files such as /sys/block/vda/stat.")
  List<Path> diskStatFiles = new ArrayList<>();

  @Option(
      names = "--data-dirs",
      split = ",",
      paramLabel = "DIR",
      description = "The data directories of local nodes, whose size is reported.")
  List<Path> dataDirectories = new ArrayList<>();

  MailrunClient createClient() throws IOException {
    return MailrunClient.builder(
            new ConnectionOptions(addresses, access.readToken(), access.getCaFile()))
        .callbackExecutor(Runnable::run)
        .independentSends()
        .build();
  }

  ConnectionOptions createHttpOptions() throws IOException {
    List<String> targets =
        httpAddresses.isEmpty()
            ? addresses.stream().map(ClusterOptions::deriveHttpAddress).toList()
            : httpAddresses;
    return new ConnectionOptions(targets, access.readToken(), access.getCaFile());
  }

  private static String deriveHttpAddress(String clientAddress) {
    int clientPort = Addresses.parse(clientAddress).getPort();
    return clientAddress.substring(0, clientAddress.lastIndexOf(':') + 1) + (clientPort - 1);
  }
}
