package dev.mailrun.migration.log;

import dev.mailrun.engine.cache.RunCache;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.SlotRange;

/** The restores of state machine versions 1 and 2. */
final class Version2Restore extends Version3Restore {
  Version2Restore(SlotRange slots, RunCache cache, PartitionMetadata stored) {
    super(slots, cache, stored);
  }

  @Override
  protected CommandResult answerAfterFinish(CommandResult success) {
    return success;
  }

  /** Version 1 has no timeout holds. */
  @Override
  protected boolean mayFinish(PartitionPolicy policy) {
    return policy.getStateMachineVersion() == 1 || super.mayFinish(policy);
  }
}
