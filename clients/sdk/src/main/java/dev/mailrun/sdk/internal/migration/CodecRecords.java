package dev.mailrun.sdk.internal.migration;

import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.codec.CodecVersion;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import java.util.Set;
import java.util.function.Predicate;

/** Infers and reads the {@link CodecRecord} of a generation. */
public final class CodecRecords {
  private CodecRecords() {}

  /**
   * Returns the record of {@code task}, or else the one that its first commit must carry.
   *
   * @param hasPositionKeys whether a worker of 0.1.0 may have begun the generation
   * @param assumptions those that the workflow's definition makes about the run
   */
  public static CodecRecord selectRecord(
      Task task, boolean hasPositionKeys, Set<ReplayAssumption> assumptions) {
    // Only from state machine version 4 does a record keep the workers of 0.3.0 away.
    int version =
        task.getStateMachineVersion() >= 4 ? CodecVersion.CURRENT : CodecVersion.SECOND_STRICT;
    CodecRecord recorded = task.getCodec();
    if (recorded.getVersion() >= version) {
      return recorded;
    }
    CodecRecord.Builder record = CodecRecord.newBuilder().setVersion(version);
    int length = task.getHistoryLength();
    int lostProtocolVersion = task.getEarlierBuilds().getMinProtocolVersion();
    int earlierVersion;
    if (task.hasCodec()) {
      earlierVersion = recorded.getVersion();
      if (recorded.getEarlierVersion() != 0) {
        record.setPrevious(recorded);
      }
    } else if (length > 0 || hasPositionKeys) {
      // A worker of 0.2.0 has decoded all values again, and later entries follow from its results.
      boolean isLenient =
          mayBeLenient(task, hasPositionKeys)
              && (!task.getHasProtocol2Commit()
                  || assumptions.contains(ReplayAssumption.LAST_WORKER_WAS_0_1_0));
      earlierVersion = isLenient ? CodecVersion.LENIENT : CodecVersion.FIRST_STRICT;
    } else if (lostProtocolVersion >= CodecVersion.FIRST_STRICT && lostProtocolVersion < version) {
      earlierVersion = lostProtocolVersion;
    } else if (task.getMayFollowVersion3Task()) {
      earlierVersion = CodecVersion.SECOND_STRICT;
    } else {
      return record.build();
    }
    // Nothing depends on the value of the last entry, unless a lost task has started a step. A
    // worker that records versions commits its record first.
    int firstRecordingVersion = task.hasCodec() ? version : CodecVersion.SECOND_STRICT;
    boolean mayHaveUsedLastEntry =
        (task.hasEarlierBuilds() && lostProtocolVersion < firstRecordingVersion)
            || (task.hasCodec() && task.getMayFollowVersion3Task());
    return record
        .setFirstPosition(mayHaveUsedLastEntry ? length : Math.max(0, length - 1))
        .setEarlierLength(length)
        .setEarlierVersion(earlierVersion)
        .build();
  }

  /**
   * Returns whether the history does not show which of 0.1.0 and 0.2.0 has last decoded its values.
   */
  static boolean hasUnknownWriter(Task task, boolean hasPositionKeys) {
    // A node infers a commit of 0.2.0 also from its time, and may not have seen a worker of 0.1.0.
    return !task.hasCodec() && mayBeLenient(task, hasPositionKeys) && task.getHasProtocol2Commit();
  }

  private static boolean mayBeLenient(Task task, boolean hasPositionKeys) {
    return hasPositionKeys && task.getKeyScheme() == KeyScheme.KEY_SCHEME_UNSPECIFIED;
  }

  /**
   * Returns the {@link CodecVersion} of a value.
   *
   * @param isEarlier tests whether the value precedes the version of a record
   */
  public static int findVersion(CodecRecord record, Predicate<CodecRecord> isEarlier) {
    if (record.getEarlierVersion() == 0 || !isEarlier.test(record)) {
      return record.getVersion();
    }
    return record.hasPrevious()
        ? findVersion(record.getPrevious(), isEarlier)
        : record.getEarlierVersion();
  }

  /** Returns the record that the generation got first. */
  public static CodecRecord getFirstRecord(CodecRecord record) {
    return record.hasPrevious() ? getFirstRecord(record.getPrevious()) : record;
  }
}
