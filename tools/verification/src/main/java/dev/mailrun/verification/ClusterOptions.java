package dev.mailrun.verification;

import dev.mailrun.options.AccessOptions;
import dev.mailrun.verification.workload.ClusterAccess;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name an existing cluster. */
final class ClusterOptions {
  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The HTTP port of every node.")
  private List<String> httpAddresses = List.of();

  @Mixin private AccessOptions access = new AccessOptions();

  ClusterAccess createAccess() {
    return new ClusterAccess(httpAddresses, access.getTokenFile(), access.getCaFile());
  }
}
