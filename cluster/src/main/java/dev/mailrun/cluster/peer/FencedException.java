package dev.mailrun.cluster.peer;

/** Stops a process that a peer has found to have no right to its node ID. */
public final class FencedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  FencedException(int peerNodeId, String reason) {
    this("Node %d refuses this process: %s".formatted(peerNodeId, reason));
  }

  private FencedException(String message) {
    super(message);
  }

  /** Returns the exception for a ban of {@code nodeId} that a client has delivered. */
  public static FencedException createForRelayedBan(int nodeId) {
    return new FencedException(describeBan(nodeId));
  }

  static String describeBan(int nodeId) {
    return "`mailrun cluster recover` declared node %d lost; empty its data directory to join again"
        .formatted(nodeId);
  }
}
