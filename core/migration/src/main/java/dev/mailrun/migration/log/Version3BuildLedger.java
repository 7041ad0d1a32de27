package dev.mailrun.migration.log;

import dev.mailrun.engine.build.BuildLedger;
import dev.mailrun.engine.format.BackupBuilds;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.protocol.BuildRecord;
import java.util.List;

/**
 * The builds of state machine version 3, whose backups release 0.3.0 can restore. It gives a
 * runnable run version 0 of each change that its record does not list.
 */
final class Version3BuildLedger extends BuildLedger {
  /** Bounds the total length of the change IDs in one exported record. */
  private static final int MAX_EXPORTED_CHANGE_ID_LENGTH = 2_048;

  Version3BuildLedger(PartitionMetadata stored) {
    super(stored);
  }

  @Override
  public BuildLedger createCopy() {
    PartitionMetadata.Builder metadata = PartitionMetadata.newBuilder();
    writeTo(metadata);
    return new Version3BuildLedger(metadata.build());
  }

  @Override
  protected void exportChanges(
      RunRecord.Builder record, List<BuildRecord> builds, BackupBuilds.Builder exported) {
    int totalLength = 0;
    for (String changeId : listCommonChangeIds(record, builds)) {
      totalLength += changeId.length();
      if (totalLength > MAX_EXPORTED_CHANGE_ID_LENGTH) {
        break;
      }
      exported.addChangeIds(changeId);
    }
  }
}
