package dev.mailrun.cluster.peer;

import dev.mailrun.cluster.wire.Handshake;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a handshake whether the release of a peer may exchange messages with this node.
 * Either side may open the one connection between two nodes, so both directions are checked.
 */
public final class PeerReleases {
  /** The receiver logs this, so it is worded for the operator of that node. */
  public static final String FULL_STOP_REFUSAL =
      "nodes of 0.1.0 and 0.2.0 cannot run beside later ones. Stop every node, and then start each"
          + " with release 0.4.0 or later";

  private PeerReleases() {}

  /** Returns why the sender of the hello in {@code handshake} is refused, or null. */
  static @Nullable String checkHello(Handshake handshake, ClusterMap map) {
    return handshake.getHello().hasLineage()
        ? checkSwitchedCluster(handshake, map)
        : FULL_STOP_REFUSAL;
  }

  /**
   * Returns why a node that has accepted this node's hello is refused, or null. The answers of
   * 0.1.0 to 0.3.0 are equal, but a cluster with a member before 0.3.0 is below version 3. A node
   * of 0.3.0 in such a cluster can still open the connection itself.
   */
  static @Nullable String checkAnswer(Handshake answer, ClusterMap map) {
    return answer.getMinSupportedVersion() == 0
            && map.getStateMachineVersion() < Limits.MIN_SUPPORTED_VERSION
        ? FULL_STOP_REFUSAL
        : checkSwitchedCluster(answer, map);
  }

  /** A node that was down during the switch has a map that lets 0.3.0 start. */
  private static @Nullable String checkSwitchedCluster(Handshake handshake, ClusterMap map) {
    return handshake.getMinSupportedVersion() == 0
            && map.getStateMachineVersion() > Limits.MIN_SUPPORTED_VERSION
        ? "the cluster uses state machine version %d, which needs release 0.4.0 or later on every node"
            .formatted(map.getStateMachineVersion())
        : null;
  }
}
