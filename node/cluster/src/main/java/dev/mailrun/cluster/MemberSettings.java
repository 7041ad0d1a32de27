package dev.mailrun.cluster;

import dev.mailrun.cluster.map.NodeLabels;
import java.util.List;
import java.util.stream.Stream;

/**
 * How one node takes part in a cluster. Addresses have the form host:port, and all but {@code
 * peerListenAddress} are advertised to other nodes and to clients.
 *
 * @param name identifies the node after its data directory was emptied
 * @param seedAddresses peer addresses, equal on all founding nodes; empty means only this node
 */
public record MemberSettings(
    String name,
    NodeLocation location,
    String peerListenAddress,
    String peerAddress,
    String clientAddress,
    String httpAddress,
    List<String> seedAddresses,
    ClusterTimeouts timeouts) {

  public MemberSettings {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("The node name must not be empty");
    }
    if (!Stream.of(
            name,
            location.region(),
            location.zone(),
            location.hostId(),
            peerAddress,
            clientAddress,
            httpAddress)
        .allMatch(NodeLabels::isValid)) {
      throw new IllegalArgumentException(
          "The node's name, region, zone, host ID and addresses must each have " + NodeLabels.RULE);
    }
    if (location.region().contains(",")) {
      throw new IllegalArgumentException("The region must have no comma: " + location.region());
    }
    seedAddresses = seedAddresses.isEmpty() ? List.of(peerAddress) : List.copyOf(seedAddresses);
  }
}
