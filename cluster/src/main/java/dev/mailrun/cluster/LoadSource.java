package dev.mailrun.cluster;

/** The measurements of a node's partitions that the controller balances by. */
public interface LoadSource {
  /** Returns the cumulative command count of a local partition. The count may restart. */
  long getCommandCount(int partitionId);

  /**
   * Returns the mean time from proposal to application of the entries that this node has proposed
   * since the previous call, or 0 if there were none.
   */
  default long pollCommitLatencyMicros() {
    return 0;
  }
}
