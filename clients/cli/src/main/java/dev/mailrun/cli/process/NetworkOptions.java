package dev.mailrun.cli.process;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.NodeLocation;
import dev.mailrun.cluster.map.MapForks.NodeAddresses;
import dev.mailrun.server.SystemMonotonicClock;
import dev.mailrun.transport.netty.Addresses;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's identity, addresses and credentials. */
final class NetworkOptions extends ListenOptions {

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

  @Option(names = "--region", paramLabel = "REGION", description = "The region of the node's zone.")
  private String region = "";

  @Option(names = "--zone", paramLabel = "ZONE", description = "The node's availability zone.")
  private String zone = "";

  @Option(
      names = "--host-id",
      paramLabel = "NAME",
      description = "Names the node's machine, for replica placement. Default: detected.")
  private String hostId = "";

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
        new NodeLocation(region, zone, hostId, SystemMonotonicClock.readBootId()),
        formatAddress(listenHost, PEER_PORT_OFFSET),
        advertised.peer(),
        advertised.client(),
        advertised.http(),
        seeds.stream().map(this::completeSeed).toList(),
        timeouts);
  }

  private String completeSeed(String seed) {
    if (!seed.contains(":") || NetUtil.isValidIpV6Address(seed)) {
      return formatAddress(seed, PEER_PORT_OFFSET);
    }
    Addresses.parse(seed);
    return seed;
  }
}
