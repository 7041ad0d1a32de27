package dev.mailrun.cluster.peer;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Opens the connections of a broadcast a few at a time. Each costs this node two handshakes, so
 * hundreds at once would saturate its loop, and most would time out after their work had begun.
 */
final class ConnectQueue {
  private static final int MAX_PENDING_COUNT = 8;

  private final SequencedSet<Peer> waitingPeers = new LinkedHashSet<>();
  private final Set<Peer> pendingPeers = new HashSet<>();

  void addPeer(Peer peer) {
    waitingPeers.add(peer);
    connectPeers();
  }

  void onConnectEnded(Peer peer) {
    if (pendingPeers.remove(peer)) {
      connectPeers();
    }
  }

  /** Stops counting the pending connections, since those to unreachable nodes cost nothing. */
  void tick() {
    pendingPeers.clear();
    connectPeers();
  }

  private void connectPeers() {
    while (pendingPeers.size() < MAX_PENDING_COUNT && !waitingPeers.isEmpty()) {
      Peer peer = waitingPeers.removeFirst();
      if (peer.connectIfRequested()) {
        pendingPeers.add(peer);
      }
    }
  }
}
