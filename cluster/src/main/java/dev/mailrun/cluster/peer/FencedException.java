package dev.mailrun.cluster.peer;

/** Stops a process that a peer has found to have no right to its node ID. */
public final class FencedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  FencedException(int peerNodeId, String reason) {
    super("Node %d refuses this process: %s".formatted(peerNodeId, reason));
  }
}
