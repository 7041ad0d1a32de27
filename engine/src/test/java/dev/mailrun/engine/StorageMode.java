package dev.mailrun.engine;

/** The two extremes of cache state and layout, under which every result must be the same. */
enum StorageMode {
  INLINE_AND_CACHED,
  SPILLED_AND_RESTARTED;

  TestPartition createPartition() {
    return createPartition(PartitionEngine.STATE_MACHINE_VERSION);
  }

  TestPartition createPartition(int stateMachineVersion) {
    boolean spilled = this == SPILLED_AND_RESTARTED;
    var partition =
        new TestPartition(
            spilled ? TestPartition.TINY_LIMITS : InlineLimits.DEFAULT, stateMachineVersion);
    partition.restartsBeforeCommands = spilled;
    return partition;
  }
}
