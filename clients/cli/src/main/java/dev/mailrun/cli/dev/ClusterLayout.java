package dev.mailrun.cli.dev;

import dev.mailrun.cluster.map.MapForks.NodeAddresses;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.server.security.CredentialsDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ports, directories and commands of a local cluster. Each command is complete, so running it
 * again from any directory restarts its process. Indexes start at 0, and names at 1.
 *
 * @param launcher the absolute path of {@code bin/mailrun}
 * @param directory an absolute path
 * @param credentials turns on TLS and tokens
 */
public record ClusterLayout(
    Path launcher,
    Path directory,
    int basePort,
    Group nodes,
    Group workers,
    @Nullable CredentialsDirectory credentials) {
  public static final int PORTS_PER_NODE = 10;

  private static final String HOST = "127.0.0.1";
  private static final String NODE_NAME_PREFIX = "node";
  private static final int MAX_PORT = 65_535;
  private static final int MAX_FOUNDING_SEEDS = 5;

  /**
   * The processes of one kind.
   *
   * @param options extra arguments; those that start with -J go to the JVM
   * @param cpuLists arguments for taskset, which the processes use in turn; empty for no pinning
   * @param firstJavaOptions further options of the form -J, for the process with index 0 alone
   */
  public record Group(
      int count, List<String> options, List<String> cpuLists, List<String> firstJavaOptions) {
    public Group(int count, List<String> options, List<String> cpuLists) {
      this(count, options, cpuLists, List.of());
    }
  }

  public ClusterLayout {
    if (nodes.count() < 1 || workers.count() < 0) {
      throw new IllegalArgumentException("--nodes must be at least 1, and --workers at least 0");
    }
    if (basePort < 1 || basePort + (long) PORTS_PER_NODE * nodes.count() - 1 > MAX_PORT) {
      throw new IllegalArgumentException(
          "--base-port %d leaves no room for %d nodes with %d ports each"
              .formatted(basePort, nodes.count(), PORTS_PER_NODE));
    }
  }

  public String getHttpUrl(int index) {
    return (credentials == null ? "http://" : "https://") + HOST + ":" + getHttpPort(index);
  }

  public int getHttpPort(int index) {
    return basePort + PORTS_PER_NODE * index;
  }

  public List<String> getClientAddresses() {
    return IntStream.range(0, nodes.count())
        .mapToObj(index -> HOST + ":" + (getHttpPort(index) + 1))
        .toList();
  }

  /** Returns the addresses that this layout gives a member, by its name. */
  NodeAddresses getAddresses(NodeInfo node) {
    if (!node.getName().matches(NODE_NAME_PREFIX + "[0-9]{1,4}")) {
      return NodeAddresses.of(node);
    }
    int port =
        getHttpPort(Integer.parseInt(node.getName().substring(NODE_NAME_PREFIX.length())) - 1);
    return new NodeAddresses(HOST + ":" + (port + 2), HOST + ":" + (port + 1), HOST + ":" + port);
  }

  public Path getDataDirectory(int index) {
    return directory.resolve(getNodeName(index));
  }

  static String getNodeName(int index) {
    return NODE_NAME_PREFIX + (index + 1);
  }

  /** Returns the command of a node. An index beyond the node count gives a node that joins. */
  public List<String> createNodeCommand(int index) {
    String seeds =
        IntStream.range(0, Math.min(nodes.count(), MAX_FOUNDING_SEEDS))
            .mapToObj(seed -> HOST + ":" + (getHttpPort(seed) + 2))
            .collect(Collectors.joining(","));
    var arguments =
        new ArrayList<>(
            List.of(
                "server",
                "--name=" + getNodeName(index),
                "--data-dir=" + getDataDirectory(index),
                "--listen=" + HOST,
                "--port=" + getHttpPort(index),
                "--seeds=" + seeds));
    // The nodes share a machine, which their warm-ups would saturate.
    if (nodes.options().stream().noneMatch(option -> option.startsWith("--warm-up"))) {
      arguments.add("--warm-up=0s");
    }
    if (credentials != null) {
      arguments.add("--credentials=" + credentials.getNodeDirectory());
    }
    return createCommand(nodes, index, arguments);
  }

  public List<String> createWorkerCommand(int index) {
    var arguments =
        new ArrayList<>(List.of("worker", "--addresses=" + String.join(",", getClientAddresses())));
    if (credentials != null) {
      arguments.add("--ca-file=" + credentials.getCaFile());
      arguments.add("--token-file=" + credentials.getTokenFile("worker"));
    }
    return createCommand(workers, index, arguments);
  }

  private List<String> createCommand(Group group, int index, List<String> arguments) {
    var command = new ArrayList<String>();
    if (!group.cpuLists().isEmpty()) {
      command.addAll(
          List.of("taskset", "-c", group.cpuLists().get(index % group.cpuLists().size())));
    }
    command.add(launcher.toString());
    group.options().stream().filter(option -> option.startsWith("-J")).forEach(command::add);
    if (index == 0) {
      command.addAll(group.firstJavaOptions());
    }
    command.addAll(arguments);
    group.options().stream().filter(option -> !option.startsWith("-J")).forEach(command::add);
    return command;
  }
}
