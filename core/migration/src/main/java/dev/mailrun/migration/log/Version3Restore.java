package dev.mailrun.migration.log;

import dev.mailrun.engine.cache.RunCache;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.restore.Restore;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.SlotRange;

/** The restores of state machine version 3, which leave no run marked as restored. */
class Version3Restore extends Restore {
  Version3Restore(SlotRange slots, RunCache cache, PartitionMetadata stored) {
    super(slots, cache, stored);
  }

  @Override
  protected boolean mayFinish(PartitionPolicy policy) {
    return policy.getTimeoutsHeld() && !policy.getAwaitingRestore();
  }

  @Override
  protected void markRestored(RunRecord.Builder record) {}
}
