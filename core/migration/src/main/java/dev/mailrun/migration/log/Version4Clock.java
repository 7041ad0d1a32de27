package dev.mailrun.migration.log;

import dev.mailrun.engine.format.CatchUpState;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.time.CatchUpCounter;
import dev.mailrun.engine.time.LogClock;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.PartitionPolicy;

/**
 * The time of state machine version 4. A pending catch-up postpones waits that open after it, and a
 * stall of log time cancels as much of a pending catch-up.
 */
final class Version4Clock extends LogClock {
  Version4Clock(PartitionMetadata stored) {
    super(stored);
  }

  private Version4Clock(Version4Clock previous, CommandBatch batch, boolean isRestoring) {
    super(previous, batch, isRestoring);
  }

  @Override
  public PartitionClock advance(CommandBatch batch, PartitionPolicy policy, boolean isRestoring) {
    return new Version4Clock(this, batch, isRestoring);
  }

  @Override
  protected long getCountingErrorMillis() {
    return COUNTING_ERROR_MILLIS;
  }

  @Override
  protected CatchUpCounter createCounter(CatchUpState state) {
    return new CatchUpCounter(state) {
      @Override
      protected long getCountedStallMillis(long addedStallMillis) {
        return 0;
      }
    };
  }
}
