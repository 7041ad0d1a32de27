package dev.mailrun.migration.log;

import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.time.LogClock;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.PartitionPolicy;

/** The time of state machine versions 1 to 3. */
final class EarlierClock extends LogClock {
  private final int version;

  EarlierClock(PartitionMetadata stored) {
    super(stored);
    version = stored.getPolicy().getStateMachineVersion();
  }

  private EarlierClock(
      EarlierClock previous, CommandBatch batch, int version, boolean isRestoring) {
    super(previous, batch, isRestoring);
    this.version = version;
  }

  /** Returns the clock that applies the first entry of version 4. */
  PartitionClock toPresentClock() {
    PartitionMetadata.Builder metadata = PartitionMetadata.newBuilder();
    writeTo(metadata);
    return new LogClock(metadata.build());
  }

  @Override
  public PartitionClock advance(CommandBatch batch, PartitionPolicy policy, boolean isRestoring) {
    return new EarlierClock(this, batch, policy.getStateMachineVersion(), isRestoring);
  }

  @Override
  public boolean isRewindDue(long upperBound) {
    return version >= 2 && super.isRewindDue(upperBound);
  }

  @Override
  protected long getLagOfRewoundTime() {
    return version >= 3 ? super.getLagOfRewoundTime() : getRewoundMillis();
  }

  @Override
  protected void prepareRewind(RunRecord.Builder record, long rewindMillis) {
    if (version >= 3) {
      super.prepareRewind(record, rewindMillis);
    } else {
      record.setDeliveryFence(Math.min(record.getDeliveryFence(), rewinds.getRewoundAt()));
    }
  }
}
