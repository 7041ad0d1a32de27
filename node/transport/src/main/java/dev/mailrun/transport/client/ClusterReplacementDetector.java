package dev.mailrun.transport.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Detects that most seeds belong to another cluster than before, as they do after a restore. */
public final class ClusterReplacementDetector {
  private final List<String> seedAddresses;
  private final Set<String> seedsOfOtherCluster = new HashSet<>();

  public ClusterReplacementDetector(List<String> seedAddresses) {
    this.seedAddresses = seedAddresses;
  }

  /** Notes that the node at {@code address} has accepted the known cluster ID. */
  public void recordSameCluster(String address) {
    seedsOfOtherCluster.remove(address);
  }

  /**
   * Notes that the node at {@code address} belongs to another cluster. Returns true, and starts
   * over, once most seeds do.
   */
  public boolean recordOtherCluster(String address) {
    if (seedAddresses.contains(address)) {
      seedsOfOtherCluster.add(address);
    }
    boolean isReplaced = seedsOfOtherCluster.size() > seedAddresses.size() / 2;
    if (isReplaced) {
      seedsOfOtherCluster.clear();
    }
    return isReplaced;
  }
}
