package dev.mailrun.engine;

import dev.mailrun.engine.item.InlineLimits;

/** The two extremes of cache state and layout, under which every result must be the same. */
public enum StorageMode {
  INLINE_AND_CACHED,
  SPILLED_AND_RESTARTED;

  public TestPartition createPartition() {
    return createPartition(PartitionEngine.STATE_MACHINE_VERSION);
  }

  public TestPartition createPartition(int stateMachineVersion) {
    boolean spilled = this == SPILLED_AND_RESTARTED;
    var partition =
        new TestPartition(
            spilled ? TestPartition.TINY_LIMITS : InlineLimits.DEFAULT, stateMachineVersion);
    partition.restartsBeforeCommands = spilled;
    return partition;
  }
}
