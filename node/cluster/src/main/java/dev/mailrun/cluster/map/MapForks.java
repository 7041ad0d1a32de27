package dev.mailrun.cluster.map;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Translates the maps of a cluster into those of its fork. No function changes a version. */
public final class MapForks {
  /** No cluster that init has formed has such an ID. */
  public static final String CLUSTER_ID_PREFIX = "fork-";

  private static final int FORK_ID_VERSION = 5;

  /** For a node that joined after the forked map. The name never resolves (RFC 6761). */
  private static final String NO_ADDRESS = "not-forked.invalid:1";

  /** The advertised addresses of one node. */
  public record NodeAddresses(String peer, String client, String http) {
    public static NodeAddresses of(NodeInfo node) {
      return new NodeAddresses(
          node.getPeerAddress(), node.getClientAddress(), node.getHttpAddress());
    }
  }

  private MapForks() {}

  /** Returns {@code map} with {@code clusterId}, and with none of its own addresses. */
  public static ClusterMap replaceIdentity(
      ClusterMap map, String clusterId, Map<Integer, NodeAddresses> addressesByNodeId) {
    ClusterMap.Builder fork = map.toBuilder().setClusterId(clusterId).clearForkId();
    var unreachable = new NodeAddresses(NO_ADDRESS, NO_ADDRESS, NO_ADDRESS);
    for (NodeInfo.Builder node : fork.getNodesBuilderList()) {
      NodeAddresses addresses = addressesByNodeId.getOrDefault(node.getId(), unreachable);
      // An empty node without --name applies under its new peer address.
      if (node.getName().equals(node.getPeerAddress()) && !addresses.equals(unreachable)) {
        node.setName(addresses.peer());
      }
      node.setPeerAddress(addresses.peer())
          .setClientAddress(addresses.client())
          .setHttpAddress(addresses.http())
          .clearForkToken();
    }
    return fork.build();
  }

  /** Returns whether {@code map} is that of a fork whose controller has yet to choose its ID. */
  public static boolean needsForkId(ClusterMap map) {
    return map.getForkId() == 0
        && map.getClusterId().startsWith(CLUSTER_ID_PREFIX)
        && map.getStateMachineVersion() >= FORK_ID_VERSION;
  }

  public static ClusterMap assignForkId(ClusterMap map, RandomGenerator random) {
    return needsForkId(map)
        ? map.toBuilder().setForkId(random.nextLong(1, Long.MAX_VALUE)).build()
        : map;
  }

  public static Map<Integer, NodeAddresses> indexAddresses(ClusterMap map) {
    return map.getNodesList().stream()
        .collect(Collectors.toMap(NodeInfo::getId, NodeAddresses::of));
  }

  /** Returns {@code original} with the identity and the timeout hold of {@code fork}. */
  static ClusterMap translateMap(ClusterMap original, ClusterMap fork) {
    return replaceIdentity(original, fork.getClusterId(), indexAddresses(fork)).toBuilder()
        .setForkId(fork.getForkId())
        .setSettings(SettingsEdits.mergeIntoFork(original.getSettings(), fork.getSettings()))
        .setStateMachineVersion(
            Math.max(original.getStateMachineVersion(), fork.getStateMachineVersion()))
        .build();
  }
}
