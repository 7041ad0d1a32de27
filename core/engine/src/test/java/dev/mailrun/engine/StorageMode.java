package dev.mailrun.engine;

import dev.mailrun.engine.item.InlineLimits;

/** The two extremes of cache state and layout, under which every result must be the same. */
public enum StorageMode {
  INLINE_AND_CACHED,
  SPILLED_AND_RESTARTED;

  public TestPartition createPartition() {
    return createPartition(PartitionEngine.STATE_MACHINE_VERSION, Migration.NONE);
  }

  public TestPartition createPartition(int stateMachineVersion, Migration migration) {
    boolean spilled = this == SPILLED_AND_RESTARTED;
    var partition =
        new TestPartition(
            spilled ? TestPartition.TINY_LIMITS : InlineLimits.DEFAULT,
            stateMachineVersion,
            migration);
    partition.restartsBeforeCommands = spilled;
    return partition;
  }
}
