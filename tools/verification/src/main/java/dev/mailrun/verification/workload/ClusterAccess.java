package dev.mailrun.verification.workload;

import dev.mailrun.protocol.TextFiles;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.OutcomeUnknownException;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.transport.netty.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the workload reaches a cluster.
 *
 * @param httpAddresses each node's {@code host:port}; its client port is the next one
 * @param tokenFile holds a token with all rights, or null for that of {@code MAILRUN_TOKEN}
 * @param caFile the cluster's CA certificate, or null for plain text
 */
public record ClusterAccess(
    List<String> httpAddresses, @Nullable Path tokenFile, @Nullable Path caFile) {

  /** Throws unless the cluster answers a read. The workload retries every failed request. */
  public void checkConnection(Duration timeout) throws IOException {
    try (var client =
        MailrunClient.builder(createConnectionOptions()).requestTimeout(timeout).build()) {
      client.describe("connection-check");
    } catch (RequestRefusedException | OutcomeUnknownException e) {
      throw new IOException(
          "Cannot read from the cluster at %s %s TLS: %s. Check the addresses, --ca-file and --token-file"
              .formatted(httpAddresses, caFile == null ? "without" : "with", e.getMessage()),
          e);
    }
  }

  ConnectionOptions createConnectionOptions() throws IOException {
    List<String> clientAddresses =
        httpAddresses.stream()
            .map(Addresses::parse)
            .map(address -> address.getHostString() + ":" + (address.getPort() + 1))
            .toList();
    return new ConnectionOptions(clientAddresses, readToken(), caFile);
  }

  String readToken() throws IOException {
    return TextFiles.readAccessToken(tokenFile);
  }

  /** Returns the command-line options that give another process the same access. */
  List<String> toArguments() {
    var arguments = new ArrayList<>(List.of("--nodes=" + String.join(",", httpAddresses)));
    if (tokenFile != null) {
      arguments.add("--token-file=" + tokenFile);
    }
    if (caFile != null) {
      arguments.add("--ca-file=" + caFile);
    }
    return arguments;
  }
}
