package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.codec.CodecVersion;

/** Infers the decoding rules of a generation whose workers have recorded none. */
final class CodecRecords {
  private CodecRecords() {}

  /** Returns the record of {@code task}, or else the one that its first commit must carry. */
  static CodecRecord selectRecord(Task task) {
    if (task.hasCodec()) {
      return task.getCodec();
    }
    CodecRecord.Builder record = CodecRecord.newBuilder().setVersion(CodecVersion.CURRENT);
    boolean wasBegunByProtocol1 = StepKeys.selectScheme(task) == KeyScheme.KEY_SCHEME_POSITION;
    int length = task.getHistoryLength();
    int lostProtocolVersion = task.getEarlierBuilds().getMinProtocolVersion();
    if (length == 0 && !wasBegunByProtocol1 && lostProtocolVersion != 2) {
      return record.build();
    }
    // Nothing depends on the value of the last entry, unless a lost task has started a step.
    boolean mayHaveUsedLastEntry = task.hasEarlierBuilds() && lostProtocolVersion < 3;
    // A worker of protocol 2 has decoded all values again, and later entries follow from its
    // results.
    boolean isLenient =
        task.getKeyScheme() == KeyScheme.KEY_SCHEME_UNSPECIFIED
            && wasBegunByProtocol1
            && !task.getHasProtocol2Commit();
    return record
        .setFirstPosition(mayHaveUsedLastEntry ? length : Math.max(0, length - 1))
        .setEarlierLength(length)
        .setEarlierVersion(isLenient ? CodecVersion.LENIENT : CodecVersion.FIRST_STRICT)
        .build();
  }
}
