package dev.mailrun.replication;

/** What other nodes say about a remounted disk that is the only voter of a group. */
public enum ProbeResult {
  /** Every node has answered, and none knows of a later cluster. */
  PASSED,

  /** Some node has not answered. */
  INCOMPLETE,

  /** The cluster has changed since the disk was written. */
  FAILED
}
