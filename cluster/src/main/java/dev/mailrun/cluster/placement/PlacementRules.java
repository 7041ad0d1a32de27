package dev.mailrun.cluster.placement;

/** The sizes and limits that initial placement and later planning share. */
public final class PlacementRules {
  public static final int DEFAULT_REPLICATION_FACTOR = 3;
  public static final int DEFAULT_PARTITIONS_PER_NODE = 4;
  public static final int MAX_PARTITIONS_PER_NODE = 64;

  private static final int MIN_NODES_FOR_FIVE_CONTROLLERS = 20;

  private PlacementRules() {}

  static int getControllerCount(int replicationFactor, int nodeCount) {
    int count = nodeCount >= MIN_NODES_FOR_FIVE_CONTROLLERS ? 5 : replicationFactor;
    return Math.min(count, nodeCount);
  }

  /**
   * Returns how many replicas of one group may share a zone: a minority if there are enough zones,
   * and otherwise as few as possible. Allowing any minority lets unequal zones balance their load.
   */
  static int getZoneLimit(int replicaCount, int zoneCount) {
    return Math.max((replicaCount - 1) / 2, Math.ceilDiv(replicaCount, zoneCount));
  }

  /** Returns the number of other nodes with which balancing lets one node share partitions. */
  static int getPeerLimit(int replicationFactor) {
    return 6 * (replicationFactor - 1);
  }
}
