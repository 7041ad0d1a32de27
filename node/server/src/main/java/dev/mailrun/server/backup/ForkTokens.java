package dev.mailrun.server.backup;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.server.backup.format.Manifest;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells apart the backups of two forks that have one cluster ID. A manifest has the ID of its fork,
 * and the random tokens of the forked data directories. Those identify a fork below state machine
 * version 5, and one whose ID a recovery of the controller group has lost.
 */
final class ForkTokens {
  private ForkTokens() {}

  /** Returns the tokens for a child of {@code parent}, by node ID. */
  static Map<Integer, Long> mergeTokens(Manifest parent, ClusterMap map) {
    Map<Integer, Long> tokens = new TreeMap<>(parent.getForkTokensMap());
    map.getNodesList().stream()
        .filter(node -> node.getForkToken() != 0)
        .forEach(node -> tokens.put(node.getId(), node.getForkToken()));
    return tokens;
  }

  /** Throws if another fork than that of {@code map} has written {@code manifest}. */
  static void checkOwner(Manifest manifest, ClusterMap map) throws IOException {
    boolean hasToken = false;
    boolean sharesToken = false;
    boolean hasConflict = false;
    for (NodeInfo node : map.getNodesList()) {
      long recorded = manifest.getForkTokensOrDefault(node.getId(), 0);
      hasToken |= node.getForkToken() != 0;
      sharesToken |= recorded != 0 && recorded == node.getForkToken();
      hasConflict |= recorded != 0 && recorded != node.getForkToken();
    }
    boolean isOwner;
    if (manifest.getForkId() != 0) {
      isOwner = sharesToken || manifest.getForkId() == map.getForkId();
    } else {
      // A node that joins a fork gets no token. So forked directories that the manifest does not
      // know at all are those of another fork, even if their node IDs differ.
      isOwner = sharesToken || !hasToken || manifest.getForkTokensCount() == 0;
    }
    if (hasConflict || !isOwner) {
      throw new IOException(
          ("The backup-location has backups of another fork with the cluster ID %s. Give this"
                  + " cluster another backup-location, or delete those backups")
              .formatted(map.getClusterId()));
    }
  }
}
