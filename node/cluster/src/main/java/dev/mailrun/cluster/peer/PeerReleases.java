package dev.mailrun.cluster.peer;

import dev.mailrun.cluster.wire.Handshake;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a handshake whether the release of a peer may exchange messages with this node.
 * Either side may open the one connection between two nodes, so both directions are checked.
 */
public final class PeerReleases {
  /** The receiver logs this, so it is worded for the operator of that node. */
  public static final String FULL_STOP_REFUSAL =
      "nodes of 0.1.0 to 0.3.0 cannot run beside later ones. Stop every node, and then start each"
          + " with release 0.5.0 or later";

  private PeerReleases() {}

  /** Returns why the sender of {@code handshake}, a hello or its answer, is refused, or null. */
  static @Nullable String checkHandshake(Handshake handshake) {
    return handshake.getMinSupportedVersion() == 0 ? FULL_STOP_REFUSAL : null;
  }
}
