package dev.mailrun.migration.log;

import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.PartitionPolicy;

/**
 * The builds of state machine versions 1 and 2, which keep no time of the last worker of protocol
 * version 1. Version 1 lists no builds, so all of them are unknown.
 */
final class Version2BuildLedger extends BuildLedger {
  private final PartitionPolicy policy;
  private boolean unknownBuildsUseOccurrenceKeys;

  Version2BuildLedger(PartitionMetadata stored) {
    super(addUnknownBuilds(stored.toBuilder()).build());
    policy = stored.getPolicy();
    unknownBuildsUseOccurrenceKeys = stored.getUnknownBuildsUseOccurrenceKeys();
  }

  /** Sets the time up to which builds are unknown, which version 1 does not store. */
  static PartitionMetadata.Builder addUnknownBuilds(PartitionMetadata.Builder metadata) {
    return metadata.getPolicy().getStateMachineVersion() == 1
        ? metadata.setBuildsUnknownUntil(metadata.getLogTime())
        : metadata;
  }

  @Override
  public BuildLedger createCopy() {
    PartitionMetadata.Builder metadata = PartitionMetadata.newBuilder();
    metadata.getPolicyBuilder().setStateMachineVersion(2);
    writeState(metadata);
    return new Version2BuildLedger(metadata.build());
  }

  @Override
  public void writeTo(PartitionMetadata.Builder metadata) {
    writeState(metadata);
    if (policy.getStateMachineVersion() == 1) {
      metadata.clearBuildsUnknownUntil();
    }
  }

  private void writeState(PartitionMetadata.Builder metadata) {
    super.writeTo(metadata);
    metadata
        .clearProtocol1ActiveAt()
        .setUnknownBuildsUseOccurrenceKeys(unknownBuildsUseOccurrenceKeys);
  }

  @Override
  public long getProtocol1ActiveAt() {
    return 0;
  }

  @Override
  public void setBackupVersion(int stateMachineVersion, long indexTime) {
    unknownBuildsUseOccurrenceKeys = stateMachineVersion >= 2;
  }

  @Override
  public void recordEntry(CommandBatch batch, long indexTime, boolean isRestoring) {
    super.recordEntry(batch, indexTime, isRestoring || policy.getStateMachineVersion() == 1);
  }

  @Override
  public void exportRecord(RunRecord.Builder record) {}

  @Override
  protected void evictRecord(BuildRecord oldest) {
    super.evictRecord(oldest);
    unknownBuildsUseOccurrenceKeys &= oldest.getProtocolVersion() >= 2;
  }

  @Override
  protected boolean mayUnknownBuildsUsePositionKeys(long runnableSince) {
    return !unknownBuildsUseOccurrenceKeys;
  }
}
