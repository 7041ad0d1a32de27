package dev.mailrun.cli.process;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.map.MapForks.NodeAddresses;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.server.security.Webhook;
import dev.mailrun.transport.netty.Addresses;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's identity, addresses and credentials. */
final class NetworkOptions {
  private static final int CLIENT_PORT_OFFSET = 1;
  private static final int PEER_PORT_OFFSET = 2;
  private static final int MAX_PORT = 65_535 - PEER_PORT_OFFSET;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "The interface of all three ports; 0.0.0.0 is every one. Default: 127.0.0.1.")
  private String listenHost = "127.0.0.1";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The HTTP port. The SDK uses PORT+1, and other nodes PORT+2. Default: 7420.")
  private int port = 7420;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "The host by which others reach this node. Default: the value of --listen.")
  private @Nullable String advertisedHost;

  @Option(
      names = "--seeds",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "HOST[:PEER_PORT]",
      description = "A few nodes of the cluster, the same on every node. Default: this node.")
  private List<String> seeds = List.of();

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Identifies the node, also with an empty disk. Default: its peer address.")
  private @Nullable String name;

  @Option(names = "--zone", paramLabel = "ZONE", description = "The node's failure domain.")
  private String zone = "";

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description =
          "The 'node' directory of 'mailrun credentials create'. Turns on TLS and tokens.")
  private @Nullable Path credentials;

  // Saves about 15 us of CPU for each HTTP request. Off because whoever reaches a port then
  // controls
  // the cluster. Turn it on only in a network of trusted hosts. See journal/security.md.
  @Option(
      names = "--insecure-plaintext",
      description = "Listen beyond loopback without TLS or tokens, on a fully trusted network.")
  private boolean insecurePlaintext;

  @Option(names = "--webhooks", paramLabel = "FILE", description = "The signed webhooks.")
  private @Nullable Path webhooksFile;

  String getHttpListenAddress() {
    return formatAddress(listenHost, 0);
  }

  String getClientListenAddress() {
    return formatAddress(listenHost, CLIENT_PORT_OFFSET);
  }

  /** Returns the addresses of a node whose advertised host and port are {@code httpAddress}. */
  static NodeAddresses deriveAddresses(String httpAddress) {
    InetSocketAddress parsed = Addresses.parse(httpAddress);
    var options = new NetworkOptions();
    options.advertisedHost = parsed.getHostString();
    options.port = parsed.getPort();
    return options.getAdvertisedAddresses();
  }

  private NodeAddresses getAdvertisedAddresses() {
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("--port must be 1 to " + MAX_PORT + ", but is " + port);
    }
    String host = advertisedHost == null ? listenHost : advertisedHost;
    return new NodeAddresses(
        formatAddress(host, PEER_PORT_OFFSET),
        formatAddress(host, CLIENT_PORT_OFFSET),
        formatAddress(host, 0));
  }

  MemberSettings createMemberSettings(ClusterTimeouts timeouts) throws IOException {
    NodeAddresses advertised = getAdvertisedAddresses();
    if (advertisedHost == null && resolveListenHost().isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "--listen " + listenHost + " needs --advertise with the host name of this node");
    }
    return new MemberSettings(
        name == null ? advertised.peer() : name,
        zone,
        formatAddress(listenHost, PEER_PORT_OFFSET),
        advertised.peer(),
        advertised.client(),
        advertised.http(),
        seeds.stream().map(this::completeSeed).toList(),
        timeouts);
  }

  NodeSecurity loadSecurity() throws IOException {
    if (credentials != null && insecurePlaintext) {
      throw new IllegalArgumentException("Give --credentials or --insecure-plaintext, not both");
    }
    if (credentials == null && !insecurePlaintext && !resolveListenHost().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          ("--listen %s is reachable from other machines and needs --credentials (see 'mailrun"
                  + " credentials create'), or --insecure-plaintext on a fully trusted network")
              .formatted(listenHost));
    }
    NodeSecurity security =
        credentials == null ? NodeSecurity.NONE : NodeSecurity.load(credentials);
    return webhooksFile == null ? security : security.withWebhooks(Webhook.loadAll(webhooksFile));
  }

  private InetAddress resolveListenHost() throws IOException {
    return InetAddress.getByName(Addresses.parse(getHttpListenAddress()).getHostString());
  }

  private String completeSeed(String seed) {
    if (!seed.contains(":") || NetUtil.isValidIpV6Address(seed)) {
      return formatAddress(seed, PEER_PORT_OFFSET);
    }
    Addresses.parse(seed);
    return seed;
  }

  private String formatAddress(String host, int portOffset) {
    if (!NetUtil.isValidIpV6Address(host) && !host.matches("[A-Za-z0-9_.-]+")) {
      throw new IllegalArgumentException(
          "'" + host + "' is not a host name or an IP address; the port is set with --port");
    }
    return NetUtil.toSocketAddressString(host, port + portOffset);
  }
}
