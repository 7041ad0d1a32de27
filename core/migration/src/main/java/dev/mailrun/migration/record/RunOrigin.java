package dev.mailrun.migration.record;

import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.PartitionMetadataOrBuilder;
import dev.mailrun.engine.format.RestorePhase;
import dev.mailrun.engine.format.RunRecord;

/**
 * What a partition knows of its runs from before state machine version 4.
 *
 * @param skippedVersion2 whether those from before version 3 come directly from version 1, by an
 *     upgrade or a restore
 * @param version1EndTime a log time after which version 1 accepted no event, or 0
 * @param version2StartTime the log time at which version 2 followed version 1, or 0 if unknown
 * @param version3EndTime a time after which version 3 recorded no entry, or 0
 * @param isRestored whether the partition has loaded a backup, of any version
 */
public record RunOrigin(
    boolean skippedVersion2,
    long version1EndTime,
    long version2StartTime,
    long version3EndTime,
    boolean isRestored) {
  public static RunOrigin readFrom(PartitionMetadataOrBuilder stored) {
    return new RunOrigin(
        stored.getSkippedVersion2(),
        stored.getVersion1EndTime(),
        stored.getVersion2StartTime(),
        stored.getVersion3EndTime(),
        stored.getRestore().getPhase() != RestorePhase.RESTORE_PHASE_NONE);
  }

  /** Returns whether the partition may have a run from before version 3. */
  public boolean hasEarlierRuns() {
    return skippedVersion2 || version1EndTime > 0;
  }

  /**
   * Returns false only if version 1 cannot have closed the run. A backup of version 3 has the end
   * time in its records. A rewind before a backup leaves times that no end time bounds.
   */
  boolean mayHaveClosedAtVersion1(RunRecord.Builder record) {
    return record.getClosedAt() > 0
        && (record.getClosedAt() <= Math.max(version1EndTime, record.getVersion1EndTime())
            || record.getPrecedesRewind());
  }

  /** The rule of version 3, which misses a run after a rewind or without a start of version 2. */
  public boolean hasLettersFromBeforeVersion2(RunRecord.Builder record) {
    return record.getDeadLetterCount() > 0
        && record.getClosedAt() > 0
        && record.getClosedAt() <= version2StartTime
        && record.getTotalRewindMs() == 0;
  }

  void writeTo(PartitionMetadata.Builder metadata) {
    metadata
        .setSkippedVersion2(skippedVersion2)
        .setVersion1EndTime(version1EndTime)
        .setVersion2StartTime(version2StartTime);
  }
}
