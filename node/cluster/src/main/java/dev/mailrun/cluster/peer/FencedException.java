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

  /** Returns the exception for a directory that led alone, although {@code nodeId} had joined. */
  public static FencedException createForSupersededDirectory(int nodeId) {
    return new FencedException(
        ("This data directory predates the join of node %d, and has served without the cluster."
                + " Start the node with an empty one. `mailrun fork` makes this one readable")
            .formatted(nodeId));
  }

  static String describeBan(int nodeId) {
    return "`mailrun cluster recover` declared node %d lost; empty its data directory to join again"
        .formatted(nodeId);
  }
}
