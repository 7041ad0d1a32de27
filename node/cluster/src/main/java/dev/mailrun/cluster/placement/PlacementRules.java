package dev.mailrun.cluster.placement;

/** The sizes and limits that initial placement and later planning share. */
public final class PlacementRules {
  public static final int DEFAULT_REPLICATION_FACTOR = 3;
  public static final int DEFAULT_PARTITIONS_PER_NODE = 4;
  public static final int MAX_PARTITIONS_PER_NODE = 64;

  /** Balancing starts when a node's weight differs from the mean by more than this fraction. */
  static final double BALANCE_TOLERANCE = 0.08;

  /**
   * A transfer of weight w must narrow a gap of at least this many w. Exactly 1 would be enough to
   * terminate, but noise in the measured load would then move the same partition back and forth.
   */
  static final double MIN_GAP_RATIO = 1.45;

  /** The snapshots that one node may receive, and send, at a time. */
  static final int MAX_MOVES_PER_NODE = 2;

  private static final int MIN_NODES_FOR_FIVE_CONTROLLERS = 20;
  private static final int MIN_NODES_PER_SEPARATE_CONTROLLER = 4;

  private PlacementRules() {}

  public static boolean isValidReplicationFactor(int factor) {
    return factor == 3 || factor == 5;
  }

  /** Returns how many moves, or splits, may be in progress in the whole cluster. */
  static int getConcurrencyLimit(int nodeCount) {
    return Math.max(6, nodeCount / 8);
  }

  static int getControllerCount(int replicationFactor, int nodeCount) {
    int count = nodeCount >= MIN_NODES_FOR_FIVE_CONTROLLERS ? 5 : replicationFactor;
    return Math.min(count, nodeCount);
  }

  /**
   * Returns how many replicas of one partition may be on controller nodes. In a large enough
   * cluster it is a minority, so that partitions keep serving when all those nodes are down.
   */
  static int getControllerOverlapLimit(int replicaCount, int controllerCount, int nodeCount) {
    boolean separable = nodeCount >= MIN_NODES_PER_SEPARATE_CONTROLLER * controllerCount;
    return separable ? Math.max(1, (replicaCount - 1) / 2) : replicaCount;
  }

  /** Returns the number of other nodes with which balancing lets one node share partitions. */
  static int getPeerLimit(int replicationFactor) {
    return 8 * (replicationFactor - 1);
  }
}
