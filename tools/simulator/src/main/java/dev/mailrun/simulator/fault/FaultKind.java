package dev.mailrun.simulator.fault;

/** The kinds of faults and operator actions. Each seed draws from a random subset of them. */
public enum FaultKind {
  KILL_NODE,
  POWER_LOSS,
  POWER_LOSS_DURING_IO,
  CLUSTER_POWER_LOSS,
  /** Without zones, this strikes one node. */
  ZONE_POWER_LOSS,
  GRACEFUL_RESTART,
  PAUSE_NODE,
  SUSPEND_MACHINE,
  /** Suspends all machines, or all but one. */
  SUSPEND_CLUSTER,
  /** Suspends all machines in a way that {@code CLOCK_BOOTTIME} counts, so time must not lag. */
  SLEEP_CLUSTER,
  ISOLATE_NODE,
  ONE_WAY_PARTITION,
  PARTIAL_PARTITION,
  RANDOM_PARTITION,
  RESET_CONNECTIONS,
  SLOW_NETWORK,
  DROP_AND_REPEAT_FRAMES,
  SLOW_DISK,
  FULL_DISK,
  FAILED_SYNC,
  EMPTY_DISK,
  RESTORED_FILES,
  /** Rolls back to a volume snapshot from before anything that the peers remember. */
  RESTORED_OLD_VOLUME,
  /** Rolls back to a volume snapshot of any age. */
  RESTORED_VOLUME,
  CORRUPT_FILE,
  /** See {@link SingleWitnessRollback}. */
  SINGLE_WITNESS_ROLLBACK,
  LOST_STORE,
  /** Rolls back the store but not the log, as a truncated RocksDB manifest does. */
  RESTORED_STORE,
  DESTROY_NODE,
  CLOCK_JUMP,
  CLOCK_DRIFT,
  KILL_WORKER,
  PAUSE_WORKER,
  /** Handlers on one worker last until the fault ends, as with long steps. */
  BLOCK_HANDLERS,
  WORKER_CLOCK_JUMP,
  ADD_NODE,
  DRAIN_NODE,
  REMOVE_NODE
}
