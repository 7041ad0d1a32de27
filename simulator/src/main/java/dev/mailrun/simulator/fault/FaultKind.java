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
  /** Without a power loss the node detects any damage itself, so this overlaps other faults. */
  CORRUPT_FILE_AFTER_KILL,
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
  REMOVE_NODE;

  /** Returns whether a node can lose synced data without any trace on its own disk. */
  boolean isLocallyInvisible() {
    return this == RESTORED_VOLUME || this == CORRUPT_FILE;
  }

  /** Returns whether the node votes with a stale disk until a peer reports the loss. */
  boolean needsWitness() {
    return isLocallyInvisible() || this == RESTORED_OLD_VOLUME;
  }

  Scope getScope() {
    return switch (this) {
      case CLOCK_JUMP, CLOCK_DRIFT, KILL_WORKER, PAUSE_WORKER, BLOCK_HANDLERS, WORKER_CLOCK_JUMP ->
          Scope.NO_WITNESS;
      case CLUSTER_POWER_LOSS,
          ZONE_POWER_LOSS,
          SUSPEND_CLUSTER,
          SLEEP_CLUSTER,
          RANDOM_PARTITION,
          SLOW_NETWORK,
          SLOW_DISK,
          SINGLE_WITNESS_ROLLBACK ->
          Scope.ANY_NODE;
      default -> Scope.TARGET_NODE;
    };
  }

  /** The nodes that a fault can keep from reporting a rollback, or from hearing that report. */
  enum Scope {
    NO_WITNESS,
    TARGET_NODE,
    ANY_NODE
  }
}
