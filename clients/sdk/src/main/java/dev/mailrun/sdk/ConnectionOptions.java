package dev.mailrun.sdk;

import dev.mailrun.transport.netty.Addresses;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a client or a worker reaches a cluster.
 *
 * <pre>{@code
 * var connection = ConnectionOptions.of("10.0.0.1:7421", "10.0.0.2:7421")
 *     .withAccessToken(token)
 *     .withCaFile(Path.of("ca.crt"));
 * }</pre>
 *
 * @param addresses client ports of some nodes, each as {@code host:port}
 * @param accessToken empty if the cluster requires none; surrounding white space, such as the line
 *     break of a token file, is ignored
 * @param caFile the PEM certificate of the cluster's authority, or null for plain text
 */
public record ConnectionOptions(List<String> addresses, String accessToken, @Nullable Path caFile) {
  /** The client port of a local node with default settings. */
  public static final String DEFAULT_ADDRESS = "127.0.0.1:7421";

  public ConnectionOptions {
    addresses = List.copyOf(addresses);
    accessToken = accessToken.strip();
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("addresses must not be empty");
    }
    addresses.forEach(Addresses::parse);
  }

  /** Returns options without credentials. The other nodes are discovered from these. */
  public static ConnectionOptions of(String... addresses) {
    return of(List.of(addresses));
  }

  /** See {@link #of(String...)}. */
  public static ConnectionOptions of(List<String> addresses) {
    return new ConnectionOptions(addresses, "", null);
  }

  /** Returns a copy that presents {@code token} to the nodes. */
  public ConnectionOptions withAccessToken(String token) {
    return new ConnectionOptions(addresses, token, caFile);
  }

  /** Returns a copy that uses TLS and trusts only the PEM certificate in {@code file}. */
  public ConnectionOptions withCaFile(Path file) {
    return new ConnectionOptions(addresses, accessToken, file);
  }

  /** Omits the access token. */
  @Override
  public String toString() {
    return "ConnectionOptions[addresses=" + addresses + ", caFile=" + caFile + "]";
  }
}
