package dev.mailrun.cli.process;

import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.cluster.formation.Fork;
import dev.mailrun.cluster.map.MapForks.NodeAddresses;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.NodeInfo;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code mailrun fork}. */
@Command(
    description = "Make a stopped data directory part of a new cluster, for a drill or a move.",
    footer = "%nRun it on the directory of every node, with the same NAME and options.")
public final class ForkCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(paramLabel = "NAME", description = "A name that no earlier fork had.")
  private String name = "";

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "It is changed in place.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--nodes",
      required = true,
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "NODE=HOST:PORT",
      description = "For every node, by name or ID: its new --advertise and --port.")
  private Map<String, String> httpAddressesByNode = new LinkedHashMap<>();

  @Option(
      names = "--accept-data-loss",
      description = "Serve even if copies of different ages have lost deliveries between runs.")
  private boolean acceptsDataLoss;

  @Option(
      names = "--copied-after-upgrade",
      description = "For copies of 0.3.0: state that none was taken during the upgrade to it.")
  private boolean isCopiedAfterUpgrade;

  @Override
  public Integer call() {
    Map<String, NodeAddresses> addressesByNode = new LinkedHashMap<>();
    httpAddressesByNode.forEach(
        (node, address) -> addressesByNode.put(node, NetworkOptions.deriveAddresses(address)));
    var fork = new Fork(name, addressesByNode, acceptsDataLoss, isCopiedAfterUpgrade);
    StoppedDirectory.editDirectory(
        dataDirectory,
        directory -> {
          NodeInfo node =
              fork.applyTo(directory, PartitionEngine.STATE_MACHINE_VERSION, new SecureRandom());
          spec.commandLine()
              .getOut()
              .printf(
                  "%s is node %d of cluster %s, at %s.%n"
                      + "Timeouts are held until 'mailrun timeouts release --cluster'.%n",
                  dataDirectory, node.getId(), Fork.readClusterId(directory), node.getHttpAddress())
              .flush();
        });
    return ExitCode.OK;
  }
}
