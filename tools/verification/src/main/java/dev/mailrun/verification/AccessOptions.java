package dev.mailrun.verification;

import dev.mailrun.verification.workload.ClusterAccess;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name an existing cluster. */
final class AccessOptions {
  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The HTTP port of every node.")
  private List<String> httpAddresses = List.of();

  @Option(names = "--token-file", paramLabel = "FILE", description = "Holds an admin token.")
  private @Nullable Path tokenFile;

  @Option(names = "--ca-file", paramLabel = "FILE", description = "The CA certificate, for TLS.")
  private @Nullable Path caFile;

  ClusterAccess createAccess() {
    return new ClusterAccess(httpAddresses, tokenFile, caFile);
  }
}
